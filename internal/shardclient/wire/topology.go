package wire

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Replica is a member of a shard.
type Replica struct {
	// Address is the client address.
	Address string
	Zone    string
}

// Route says how to reach a shard.
type Route struct {
	Shard api.ShardID
	// Leader is the client address of the leader of Term. It is empty if the sender knows none.
	Leader string
	Term   uint64
	// Replicas, retiring ones included, are those of the sender's map, whose version is MapVersion.
	Replicas   []Replica
	MapVersion uint64
}

func (r *Route) encodeFields() (message []byte) {
	message = appendUint(message, 1, uint64(r.Shard))
	message = appendBytes(message, 2, r.Leader)
	message = appendUint(message, 3, r.Term)
	message = appendUint(message, 4, r.MapVersion)
	for _, replica := range r.Replicas {
		message = appendNested(message, 5, appendBytes(appendBytes(nil, 1, replica.Address), 2, replica.Zone))
	}
	return message
}

func (r *Route) decodeFields(message []byte) error {
	*r = Route{}
	fields := fieldReader{rest: message}
	for fields.readField() {
		switch fields.number {
		case 1:
			r.Shard = fields.getShard()
		case 2:
			r.Leader = fields.getString()
		case 3:
			r.Term = fields.getUint64()
		case 4:
			r.MapVersion = fields.getUint64()
		case 5:
			var replica Replica
			fields.recordError(replica.decodeFields(fields.getBytes()))
			r.Replicas = append(r.Replicas, replica)
		}
	}
	return fields.err
}

func (r *Replica) decodeFields(message []byte) error {
	fields := fieldReader{rest: message}
	for fields.readField() {
		switch fields.number {
		case 1:
			r.Address = fields.getString()
		case 2:
			r.Zone = fields.getString()
		}
	}
	return fields.err
}

// ShardState is what a node knows of its own shard. Every node, also a follower, sends it first and then at once after each
// change of its shard, term, leader or replicas. A change of CommitIndex alone needs no frame.
type ShardState struct {
	// ClusterID is that of the node's map. It keeps a client from using another cluster's node at a reused address.
	ClusterID string
	// HasShard is false for a spare, and for a node that has not opened its replica. The following fields are then empty.
	HasShard bool
	Route
	// CommitIndex is any recent index of the shard's log that is committed.
	CommitIndex uint64
	// IsDegraded asks for no read that another replica can answer.
	IsDegraded bool
	// AcceptsShardPipelines is set once all replicas of the shard have ModeShardPipeline.
	AcceptsShardPipelines bool
}

// AppendFrame appends the state as a frame.
func (s *ShardState) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	if s.HasShard {
		buffer = appendNested(buffer, 1, s.encodeFields())
	}
	buffer = appendUint(buffer, 2, s.CommitIndex)
	buffer = appendBytes(buffer, 3, s.ClusterID)
	buffer = appendBool(buffer, 4, s.IsDegraded)
	buffer = appendBool(buffer, 5, s.AcceptsShardPipelines)
	return endFrame(buffer, start, FrameShardState)
}

// Decode replaces s by the message in body.
func (s *ShardState) Decode(body []byte) error {
	*s = ShardState{}
	fields := fieldReader{rest: body}
	for fields.readField() {
		switch fields.number {
		case 1:
			s.HasShard = true
			fields.recordError(s.decodeFields(fields.getBytes()))
		case 2:
			s.CommitIndex = fields.getUint64()
		case 3:
			s.ClusterID = fields.getString()
		case 4:
			s.IsDegraded = fields.getBool()
		case 5:
			s.AcceptsShardPipelines = fields.getBool()
		}
	}
	return fields.getError("shard state")
}

// SlotsMoved says that Owner has owned Slots since Epoch. It is part of a reply with StatusMoved, and a node may also push it.
type SlotsMoved struct {
	Slots slot.Range
	Epoch api.Epoch
	Owner Route
}

// AppendFrame appends the redirect as a frame of its own.
func (m *SlotsMoved) AppendFrame(buffer []byte) []byte {
	buffer, start := beginFrame(buffer)
	return endFrame(m.appendFields(buffer), start, FrameSlotsMoved)
}

func (m *SlotsMoved) appendFields(buffer []byte) []byte {
	buffer = appendUint(buffer, 1, uint64(m.Slots.First))
	buffer = appendUint(buffer, 2, uint64(m.Slots.Last))
	buffer = appendUint(buffer, 3, uint64(m.Epoch))
	return appendNested(buffer, 4, m.Owner.encodeFields())
}

// Decode replaces m by the message in body.
func (m *SlotsMoved) Decode(body []byte) error {
	*m = SlotsMoved{}
	fields := fieldReader{rest: body}
	for fields.readField() {
		switch fields.number {
		case 1:
			m.Slots.First = fields.getSlot()
		case 2:
			m.Slots.Last = fields.getSlot()
		case 3:
			m.Epoch = api.Epoch(fields.getUint64())
		case 4:
			fields.recordError(m.Owner.decodeFields(fields.getBytes()))
		}
	}
	if fields.err == nil && m.Slots.First > m.Slots.Last {
		fields.err = fmt.Errorf("first slot %d is above last slot %d", m.Slots.First, m.Slots.Last)
	}
	return fields.getError("redirect")
}
