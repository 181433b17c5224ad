package api

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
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
	// RestoreID is not 0. Its high 32 bits identify the backup, and the others are random.
	// With a batch's sequence number it identifies a repetition.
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

// RestoreStep is an operation of a restore that carries no data.
type RestoreStep string

// The steps of a restore, in order. The batches follow RestoreStepClear, and RestoreStepCancel reverts RestoreStepFence.
const (
	RestoreStepSurvey  RestoreStep = "survey"
	RestoreStepFence   RestoreStep = "fence"
	RestoreStepCancel  RestoreStep = "cancel"
	RestoreStepClear   RestoreStep = "clear"
	RestoreStepRelease RestoreStep = "release"
)

// RestoreStepRequest runs Step on each of Slots.
type RestoreStepRequest struct {
	Shard        ShardID     `json:"shard"`
	RestoreID    uint64      `json:"restore_id"`
	Step         RestoreStep `json:"step"`
	Slots        slot.Set    `json:"slots"`
	ReplacesKeys bool        `json:"replaces_keys,omitempty"`
}

// RestoreSurvey is the result of RestoreStepSurvey. It is valid for the committed slots.
type RestoreSurvey struct {
	WithKeys slot.Set `json:"with_keys"`
	Fenced   slot.Set `json:"fenced"`
	// Loaded slots have received all their data from a restore of the same backup.
	Loaded slot.Set `json:"loaded"`
}

// RestoreScriptsRequest stores script records, encoded like those of a RecordPage.
type RestoreScriptsRequest struct {
	Shard    ShardID `json:"shard"`
	Puts     []byte  `json:"puts"`
	Checksum uint64  `json:"checksum"`
}

// RestoreResponse reports the slots for which a request is committed. The others may be repeated,
// unless Refusal is set.
type RestoreResponse struct {
	Committed  slot.Set      `json:"committed"`
	Refusal    string        `json:"refusal,omitempty"`
	IsDiskFull bool          `json:"is_disk_full,omitempty"`
	Survey     RestoreSurvey `json:"survey,omitzero"`
}

// RestoreSpaceRequest asks a replica for its space above the reserve after its data has been replaced
// by RestoredBytes. The answer is negative if they do not fit.
type RestoreSpaceRequest struct {
	Shard         ShardID `json:"shard"`
	RestoredBytes int64   `json:"restored_bytes"`
}

// ReclaimSpaceRequest asks a replica to free the space of the data that was deleted before Index, unless
// RestoredBytes fit beside it. It is repeated until the answer is true.
type ReclaimSpaceRequest struct {
	RestoreSpaceRequest
	Index uint64 `json:"index"`
}

// The methods of a node for backups. Those that write need the leader.
const (
	ReadSnapshot        = transport.Method[ReadSnapshotRequest, RecordPage]("snapshot.read")
	ReadSnapshotScripts = transport.Method[SnapshotPageRequest, RecordPage]("snapshot.scripts")
	MeasureRestoreSpace = transport.Method[RestoreSpaceRequest, int64]("shard.restore_space")
	ReclaimRestoreSpace = transport.Method[ReclaimSpaceRequest, bool]("shard.restore_reclaim")
	RestoreSlots        = transport.Method[RestoreRequest, RestoreResponse]("shard.restore")
	RunRestoreStep      = transport.Method[RestoreStepRequest, RestoreResponse]("shard.restore_step")
	RestoreScripts      = transport.Method[RestoreScriptsRequest, RestoreResponse]("shard.restore_scripts")
)
