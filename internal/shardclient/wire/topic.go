package wire

import (
	"cmp"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// ClusterChannelSlot is the slot of all cluster-wide channels, which gives their messages one order. The empty key is in it.
const ClusterChannelSlot slot.ID = 0

// TopicKind is the command that subscribes to a Topic.
type TopicKind uint8

// The kinds of SSUBSCRIBE, SUBSCRIBE and PSUBSCRIBE.
const (
	ShardChannel TopicKind = iota
	ClusterChannel
	ChannelPattern
)

// Topic is a channel, or a pattern of cluster-wide channels.
type Topic struct {
	Kind TopicKind
	Name string
}

// GetKey returns a key in the slot whose leader serves the topic.
func (t Topic) GetKey() []byte {
	if t.Kind == ShardChannel {
		return []byte(t.Name)
	}
	return []byte{}
}

// Position orders the messages of a slot across its owners and their leaders.
type Position struct{ Epoch, Term, Sequence uint64 }

// IsAfter reports whether p is later than other.
func (p Position) IsAfter(other Position) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Sequence, other.Sequence)) > 0
}

// appendFields uses numbers that are free in each frame with a position.
func (p Position) appendFields(buffer []byte) []byte {
	return appendUint(appendUint(appendUint(buffer, 40, p.Epoch), 41, p.Term), 42, p.Sequence)
}

// decodeField ignores any other field.
func (p *Position) decodeField(fields *fieldReader) {
	switch fields.number {
	case 40:
		p.Epoch = fields.getUint64()
	case 41:
		p.Term = fields.getUint64()
	case 42:
		p.Sequence = fields.getUint64()
	}
}
