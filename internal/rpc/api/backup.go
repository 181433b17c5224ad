package api

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// RestoreStep is an operation of a restore that carries no data.
type RestoreStep string

// The steps of a restore, in order. The batches follow RestoreStepClear, and RestoreStepCancel reverts RestoreStepFence.
const (
	RestoreStepInspect RestoreStep = "survey"
	RestoreStepFence   RestoreStep = "fence"
	RestoreStepCancel  RestoreStep = "cancel"
	RestoreStepClear   RestoreStep = "clear"
	RestoreStepRelease RestoreStep = "release"
	// RestoreStepConfirm records that the command has reported its success, so that no later one is its repetition.
	RestoreStepConfirm RestoreStep = "confirm"
)

// RestoreLeaseDuration bounds the delay of a request that could otherwise change a slot after its command has ended.
// Such a request needs the lease that the leader has granted to the latest inspection with AcquiresLease. A lease also
// ends with RestoreStepCancel, and when the slot changes its leader.
const RestoreLeaseDuration = 10 * time.Second

// NeedsLease is false for the steps that only affect slots which are fenced with the request's own ID.
func (s RestoreStep) NeedsLease() bool {
	return s == RestoreStepFence || s == ImportStepFence
}

// The steps of a live import, which fences slots as a restore does. RestoreID is then the import's ID, and
// ReplacesKeys lets ImportStepFence accept keys. The other two fail on a slot without the fence of that import.
const (
	ImportStepFence   RestoreStep = "import-fence"
	ImportStepRelease RestoreStep = "import-release"
	ImportStepAbandon RestoreStep = "import-abandon"
)

// RestoreStepRequest runs Step on each of Slots.
type RestoreStepRequest struct {
	Shard ShardID `json:"shard"`
	// RestoreID is not 0. Its high 32 bits identify the backup, and the others are random.
	RestoreID    uint64      `json:"restore_id"`
	Step         RestoreStep `json:"step"`
	Slots        slot.Set    `json:"slots"`
	ReplacesKeys bool        `json:"replaces_keys,omitempty"`
	LeaseID      uint64      `json:"lease_id,omitempty"`
	// Timestamp is below the commit timestamps of the step.
	Timestamp hlc.Timestamp `json:"timestamp,omitzero"`
	// AcquiresLease and QuotedKey belong to RestoreStepInspect. With the key of a RestoreTagRequest, it reports
	// only SlotsByRestoreID, SlotRestoredAt and TagRefusal, for that tag.
	AcquiresLease bool   `json:"acquires_lease,omitempty"`
	QuotedKey     string `json:"key,omitempty"`
	// TagBytes announces the size of the Puts of that request, so that a node refuses them before it holds them.
	TagBytes       int `json:"tag_bytes,omitempty"`
	TagRecordCount int `json:"tag_record_count,omitempty"`
}

// RestoreInspection is the result of RestoreStepInspect. It is valid for the committed slots.
type RestoreInspection struct {
	WithKeys slot.Set `json:"with_keys"`
	Fenced   slot.Set `json:"fenced"`
	// Loaded slots have received all their data from a restore of the same backup.
	Loaded slot.Set `json:"loaded"`
	// SlotsByRestoreID groups the slots by their last restore or import. It lacks those that have had none.
	SlotsByRestoreID map[uint64]slot.Set `json:"slots_by_restore_id,omitempty"`
	// KeyCount is the number of keys in the committed slots.
	KeyCount int64 `json:"key_count,omitzero"`
	// Importing slots are those of Fenced that a live import has fenced.
	Importing slot.Set `json:"importing,omitzero"`
	// SlotRestoredAt is when a restore of slots last cleared the slot of QuotedKey or a live import fenced it, or 0.
	SlotRestoredAt hlc.Timestamp `json:"slot_restored_at,omitzero"`
	// TagRefusal is set if the tag has more keys than its restore can delete. An inspection with a lease omits it.
	TagRefusal string `json:"tag_refusal,omitzero"`
}

// RestoreTagRequest replaces the keys of one hash tag. A repetition with the same RestoreID changes nothing.
type RestoreTagRequest struct {
	Shard     ShardID `json:"shard"`
	RestoreID uint64  `json:"restore_id"`
	LeaseID   uint64  `json:"lease_id,omitempty"`
	// QuotedKey is any key with the tag, as a Go string literal.
	QuotedKey    string `json:"key"`
	ReplacesKeys bool   `json:"replaces_keys,omitempty"`
	// Timestamp is below the commit timestamp of the transaction.
	Timestamp hlc.Timestamp `json:"timestamp,omitzero"`
	// Puts comes from keyspace.CollectTag, and Checksum is its XXH3 hash.
	Puts     []byte `json:"puts"`
	Checksum uint64 `json:"checksum"`
}

// RestoreResponse reports the slots for which a request is committed. The others may be repeated,
// unless Refusal is set.
type RestoreResponse struct {
	Committed  slot.Set          `json:"committed"`
	Refusal    string            `json:"refusal,omitempty"`
	IsDiskFull bool              `json:"is_disk_full,omitempty"`
	Inspection RestoreInspection `json:"survey,omitzero"`
	// Timestamp is above the commit timestamps of all that the request has read or written.
	Timestamp hlc.Timestamp `json:"timestamp,omitzero"`
	// HasInexactTimestamps means that the archive will refuse the present time for this shard.
	HasInexactTimestamps bool `json:"has_inexact_timestamps,omitzero"`
	// LeaseID and ClusterVersion answer RestoreStepInspect.
	LeaseID        uint64                 `json:"lease_id,omitempty"`
	ClusterVersion clusterversion.Version `json:"cluster_version,omitempty"`
}

// DigestTagRequest asks for the present keys with the hash tag of TagKey.
type DigestTagRequest struct {
	Shard  ShardID `json:"shard"`
	TagKey []byte  `json:"tag_key"`
	// ComparesValues asks for DigestTagResponse.Change of a restore of Puts.
	ComparesValues bool   `json:"compares_values,omitzero"`
	Puts           []byte `json:"puts,omitempty"`
}

// KeyChanges counts the keys whose value or expiry time a restore would change, as clients see them.
type KeyChanges struct {
	CreatedCount int `json:"created_count"`
	ChangedCount int `json:"changed_count"`
	DeletedCount int `json:"deleted_count"`
}

// CountKeyChanges compares two maps from a key's hash to its digest.
func CountKeyChanges(present, restored map[uint64]uint64) KeyChanges {
	changes := KeyChanges{DeletedCount: len(present)}
	for keyHash, digest := range restored {
		if presentDigest, exists := present[keyHash]; !exists {
			changes.CreatedCount++
		} else if changes.DeletedCount--; presentDigest != digest {
			changes.ChangedCount++
		}
	}
	return changes
}

// DigestTagResponse is valid if the tag's slot is committed.
type DigestTagResponse struct {
	RestoreResponse
	// Digests is the result of keyspace.DigestKeys, unless IsTooLarge.
	Digests    map[uint64]uint64 `json:"digests"`
	IsTooLarge bool              `json:"is_too_large,omitzero"`
	// Change replaces Digests for ComparesValues.
	Change *KeyChanges `json:"change,omitempty"`
}

// RestoreSpaceRequest asks a replica for its space above the reserve after all but KeptSlots have been replaced
// by RestoredBytes. The answer is negative if they do not fit.
type RestoreSpaceRequest struct {
	Shard         ShardID  `json:"shard"`
	RestoredBytes int64    `json:"restored_bytes"`
	KeptSlots     slot.Set `json:"kept_slots,omitzero"`
}

// RestoreDisk answers a RestoreSpaceRequest with the values that the replicas of one file system must combine.
type RestoreDisk struct {
	// SpareBytes is the free space above the reserve after the restore, assuming that no other replica grows.
	SpareBytes int64 `json:"spare_bytes"`
	// GrowthBytes is the change of the replica's size on disk, and may be negative.
	GrowthBytes int64 `json:"growth_bytes"`
	// FileSystemID is unique across machines, or empty if it is unknown.
	FileSystemID string `json:"file_system_id"`
}

// ReclaimSpaceRequest asks a replica to free the space of the data that was deleted before Index, unless
// RestoredBytes fit beside it. It is repeated until the answer is true.
type ReclaimSpaceRequest struct {
	RestoreSpaceRequest
	Index uint64 `json:"index"`
}

// The methods of a node for restores. Those that write need the leader.
const (
	MeasureRestoreDisk  = transport.Method[RestoreSpaceRequest, RestoreDisk]("shard.restore_disk")
	ReclaimRestoreSpace = transport.Method[ReclaimSpaceRequest, bool]("shard.restore_reclaim")
	RunRestoreStep      = transport.Method[RestoreStepRequest, RestoreResponse]("shard.restore_step")
	DigestTag           = transport.Method[DigestTagRequest, DigestTagResponse]("shard.digest_tag")
	RestoreTag          = transport.Method[RestoreTagRequest, RestoreResponse]("shard.restore_tag")
)
