package wire

import (
	"fmt"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// MaxTopicBytes bounds a cluster-wide channel and a pattern, because matching them can take quadratic time.
const MaxTopicBytes = 1 << 10

// ClusterChannelSlot is the slot of all cluster-wide channels, which gives their messages one order. The empty key is in it.
const ClusterChannelSlot slot.ID = 0

// TopicKind is the command that subscribes to a Topic.
type TopicKind uint8

// The kinds of SSUBSCRIBE, SUBSCRIBE and PSUBSCRIBE. The first two equal the keyspace.MessageKind of their messages.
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

// GetSlot returns the slot whose message log has the messages of the topic.
func (t Topic) GetSlot() slot.ID {
	if t.Kind == ShardChannel {
		return slot.HashKey([]byte(t.Name))
	}
	return ClusterChannelSlot
}

// CheckName fails for a cluster-wide channel or pattern above MaxTopicBytes.
func (t Topic) CheckName() error {
	if t.Kind != ShardChannel && len(t.Name) > MaxTopicBytes {
		return outcome.NewFailure(fmt.Sprintf("ERR channel or pattern size in bytes is %d, which exceeds the limit of %d", len(t.Name), MaxTopicBytes))
	}
	return nil
}

func (t Topic) appendFields(buffer []byte) []byte {
	return appendBytes(appendUint(buffer, 1, uint64(t.Kind)), 2, t.Name)
}

// decodeField ignores any other field.
func (t *Topic) decodeField(fields *fieldReader) {
	switch fields.number {
	case 1:
		t.Kind = TopicKind(fields.getBounded(uint64(ChannelPattern)))
	case 2:
		t.Name = fields.getString()
	}
}
