package api

import (
	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// SlotRoles lists the slots whose keys a shard may store.
type SlotRoles struct {
	Owned     slot.Set `json:"owned"`
	Importing slot.Set `json:"importing"`
	// HandedOff slots belong to another shard and are not purged yet.
	HandedOff slot.Set `json:"handed_off"`
}

// OpenSnapshotRequest asks a shard's leader to pin the shard's state at a new log index.
type OpenSnapshotRequest struct {
	Shard ShardID `json:"shard"`
	// IsOnAllReplicas pins the state on the followers too.
	IsOnAllReplicas bool `json:"is_on_all_replicas"`
	// Replica is the peer address of the one replica that pins it instead of the leader. The response then has only the ID.
	Replica string `json:"replica,omitempty"`
	// SkipsMarker pins the applied state of any replica, which needs no quorum. The response then has only AppliedIndex,
	// IsVerified, IsUnverifiedCopy and the ID, whose Index is no log index.
	SkipsMarker bool `json:"skips_marker,omitzero"`
}

// SnapshotID names a pinned state. A replica drops it when it is unused for a minute.
type SnapshotID struct {
	Shard ShardID `json:"shard"`
	Index uint64  `json:"index"`
}

// SnapshotInfo describes a pinned state.
type SnapshotInfo struct {
	SnapshotID
	Roles          SlotRoles `json:"roles"`
	EstimatedBytes int64     `json:"estimated_bytes"`
	// Timestamp is the commit timestamp of the marker.
	Timestamp hlc.Timestamp `json:"timestamp,omitzero"`
	// Catalog holds the sections that belong in a backup. It may be newer than the pinned state.
	Catalog catalog.Catalog `json:"catalog,omitempty"`
	// ClusterVersion is at least that of every record in the snapshot.
	ClusterVersion clusterversion.Version `json:"cluster_version,omitempty"`
	// AppliedIndex is the log index of a snapshot without a marker.
	AppliedIndex uint64 `json:"applied_index,omitzero"`
	// IsVerified is storage.Store.IsVerified when the state was pinned.
	IsVerified bool `json:"is_verified,omitzero"`
	// IsUnverifiedCopy is storage.Store.IsUnverifiedCopy at the same time.
	IsUnverifiedCopy bool `json:"is_unverified_copy,omitzero"`
}

// SnapshotCursor is the next storage key to read. The zero value is the start.
type SnapshotCursor struct {
	Slot slot.ID `json:"slot"`
	Key  []byte  `json:"key,omitempty"`
}

// SnapshotPageRequest selects the page of a pinned state that starts at Start.
type SnapshotPageRequest struct {
	SnapshotID
	Start SnapshotCursor `json:"start"`
	// KeyCheck, if set, also looks for corrupt keys. It is zero at first, and then ChecksumPage.KeyCheck. Releases before 0.6.0 ignore it.
	KeyCheck *KeyCheck `json:"key_check,omitempty"`
}

// KeyCheck is the progress of the check of the key at which a page starts.
type KeyCheck struct {
	NextPage []byte `json:"next_page,omitempty"`
	Balance  uint64 `json:"balance,omitempty"`
}

// CorruptKey is a key whose stored value is inconsistent.
type CorruptKey struct {
	Slot       slot.ID `json:"slot"`
	QuotedName string  `json:"quoted_name"`
}

// ChecksumPage summarizes one page of a pinned state.
type ChecksumPage struct {
	// Slots omits the slots without records. A slot may continue on the next page.
	Slots []SlotChecksum `json:"slots"`
	// These answer SnapshotPageRequest.KeyCheck.
	CorruptKeys []CorruptKey `json:"corrupt_keys,omitempty"`
	KeyCheck    KeyCheck     `json:"key_check,omitzero"`
	// Next is nil after the last page.
	Next *SnapshotCursor `json:"next,omitempty"`
}

// SlotChecksum summarizes records of one slot. All fields but Slot add up across pages.
type SlotChecksum struct {
	Slot      slot.ID `json:"slot"`
	Checksum  uint64  `json:"checksum"`
	ByteCount int64   `json:"byte_count"`
	// KeyCount counts user keys, and ForeignKeyCount those that hash to another slot.
	KeyCount        int64 `json:"key_count"`
	ForeignKeyCount int64 `json:"foreign_key_count,omitempty"`
	// RestoreFenceCount is 1 while a restore or a live import of the slot is incomplete.
	RestoreFenceCount int64 `json:"restore_fence_count,omitempty"`
	// OwnershipChecksum is set only for the ownership records, from release 0.4.0 on. Unlike Checksum and ByteCount, it
	// does not depend on the release that has stored them.
	OwnershipChecksum uint64 `json:"ownership_checksum,omitempty"`
}

// The methods of a node that inspect its shard. The first two need the leader.
const (
	GetSlotRoles     = transport.Method[ShardID, SlotRoles]("shard.slot_roles")
	OpenSnapshot     = transport.Method[OpenSnapshotRequest, SnapshotInfo]("snapshot.open")
	DescribeSnapshot = transport.Method[SnapshotID, SnapshotInfo]("snapshot.describe")
	ChecksumSnapshot = transport.Method[SnapshotPageRequest, ChecksumPage]("snapshot.checksum")
	CloseSnapshot    = transport.Method[SnapshotID, Empty]("snapshot.close")
)
