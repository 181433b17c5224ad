package wire

import (
	"fmt"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// MaxTopicBytes bounds a cluster-wide channel and a pattern, because matching them can take quadratic time.
const MaxTopicBytes = 1 << 10

// ClusterChannelSlot is the slot of all cluster-wide channels, which gives their messages one order. The empty key is in it.
const ClusterChannelSlot slot.ID = 0

// The channels of keyspace notifications continue with a key, or with the name of an event. Patterns match their first MaxMatchedBytes.
const (
	KeyspaceChannelPrefix = "__keyspace@0__:"
	KeyeventChannelPrefix = "__keyevent@0__:"
	MaxMatchedBytes       = 4 * MaxTopicBytes
)

// TopicKind is the command that subscribes to a Topic.
type TopicKind uint8

// The kinds of SSUBSCRIBE, SUBSCRIBE and PSUBSCRIBE. The first two equal the keyspace.MessageKind of their messages.
const (
	ShardChannel TopicKind = iota
	ClusterChannel
	ChannelPattern
	// KeyPrefix is the kind of CLIENT TRACKING with BCAST.
	KeyPrefix
)

// Topic is a channel, or a pattern of cluster-wide channels.
type Topic struct {
	Kind TopicKind
	Name string
}

// GetSlot returns the slot whose message log has the messages of the topic.
func (t Topic) GetSlot() slot.ID {
	if t.Kind == ShardChannel {
		return slot.HashKey([]byte(t.Name))
	}
	return ClusterChannelSlot
}

// ReceivesNotifications omits the other patterns that could match one, because their subscribers would have to follow all shards.
func (t Topic) ReceivesNotifications() bool {
	return t.Kind != ShardChannel && strings.HasPrefix(t.Name, "__key") || t == Topic{ChannelPattern, "*"}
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
		t.Kind = TopicKind(fields.getBounded(uint64(KeyPrefix)))
	case 2:
		t.Name = fields.getString()
	}
}
