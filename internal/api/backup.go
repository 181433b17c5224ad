package api

import (
	"github.com/slotkv/slotkv/internal/slot"
	"github.com/slotkv/slotkv/internal/transport"
)

// ReadSnapshotRequest selects a page of the records of Slots in a pinned state.
type ReadSnapshotRequest struct {
	SnapshotPageRequest
	Slots slot.Set `json:"slots"`
}

// RecordPage is a run of stored records in key order.
type RecordPage struct {
	// Puts is encoded as storage.Effects, and Checksum is its XXH3 hash.
	Puts     []byte `json:"puts"`
	Checksum uint64 `json:"checksum"`
	// Next is nil after the last page.
	Next *SnapshotCursor `json:"next,omitempty"`
}

// GetAttachment implements transport.AttachmentHolder.
func (p *RecordPage) GetAttachment() *[]byte { return &p.Puts }

// RestoreRequest writes at most one batch to each of some slots.
type RestoreRequest struct {
	Shard ShardID `json:"shard"`
	// RestoreID is random and not 0. With a batch's sequence number it identifies a repetition.
	RestoreID uint64         `json:"restore_id"`
	Batches   []RestoreBatch `json:"batches"`
}

// RestoreBatch is the wire form of keyspace.RestoreBatch.
type RestoreBatch struct {
	Slot           slot.ID `json:"slot"`
	Sequence       uint64  `json:"sequence,omitempty"`
	IsLast         bool    `json:"is_last,omitempty"`
	IsContinuation bool    `json:"is_continuation,omitempty"`
	Puts           []byte  `json:"puts,omitempty"`
	Checksum       uint64  `json:"checksum"`
}

// RestoreResponse reports the slots whose batches are committed. The others may be repeated,
// unless Refusal is set.
type RestoreResponse struct {
	Committed slot.Set `json:"committed"`
	Refusal   string   `json:"refusal,omitempty"`
}

// The methods of a node for backups. RestoreSlots needs the leader.
const (
	ReadSnapshot        = transport.Method[ReadSnapshotRequest, RecordPage]("snapshot.read")
	ReadSnapshotScripts = transport.Method[SnapshotID, RecordPage]("snapshot.scripts")
	RestoreSlots        = transport.Method[RestoreRequest, RestoreResponse]("shard.restore")
)
