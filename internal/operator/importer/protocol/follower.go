package protocol

import "github.com/slotkv/slotkv/internal/base/slot"

// FollowerPhase is the durable phase of one Assignment.
type FollowerPhase int

const (
	// Receiving lasts until a whole snapshot is on the disk.
	Receiving FollowerPhase = iota
	// Loading replaces the slots' keys with those of the snapshot.
	Loading
	// Streaming applies the writes after the snapshot.
	Streaming
)

// FollowerState is the durable progress of one Assignment. Offsets are those of the replication stream.
type FollowerState struct {
	Phase FollowerPhase `json:"phase"`
	// Generation identifies a snapshot and the stream that follows it.
	Generation int64 `json:"generation"`
	// ReplicationID is empty while Receiving.
	ReplicationID  string `json:"replication_id"`
	SnapshotOffset int64  `json:"snapshot_offset"`
	// ReceivedOffset is the durable end of the spool. Nothing beyond it is applied, so a primary that
	// agrees to continue from it has every write that the destination has.
	ReceivedOffset int64 `json:"received_offset"`
	// AppliedOffset is a lower bound for all slots, outside any transaction. Database is the one selected there.
	AppliedOffset int64 `json:"applied_offset"`
	Database      int64 `json:"database"`
	// SourceOffset, if above ReceivedOffset, is the offset of the primary at the last poll.
	SourceOffset int64 `json:"source_offset,omitempty"`
	// UnverifiedSlots have had a deletion, which may be a MIGRATE, since the primary last listed its open slots.
	UnverifiedSlots slot.Set `json:"unverified_slots,omitzero"`
	// LostSlots were replaced at the source by a command that names no keys, and are no longer applied.
	LostSlots slot.Set `json:"lost_slots,omitzero"`
	// ForeignSlots are outside the assignment, and have had keys on its shard.
	ForeignSlots slot.Set `json:"foreign_slots,omitzero"`
}

// RecordSnapshot starts Loading. minGeneration differs from the generations of all other followers of the slots.
func (s *FollowerState) RecordSnapshot(replicationID string, offset, minGeneration int64) {
	*s = FollowerState{
		Phase: Loading, Generation: max(s.Generation+1, minGeneration), ReplicationID: replicationID,
		SnapshotOffset: offset, ReceivedOffset: offset, AppliedOffset: offset,
	}
}

// RecordLoad starts Streaming.
func (s *FollowerState) RecordLoad(database int64, foreignSlots slot.Set) {
	s.Phase, s.Database, s.ForeignSlots = Streaming, database, foreignSlots
}

// DiscardSnapshot returns to Receiving.
func (s *FollowerState) DiscardSnapshot() { *s = FollowerState{Generation: s.Generation} }
