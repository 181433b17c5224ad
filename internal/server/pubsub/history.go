package pubsub

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// historyDuration covers a router's way to a new owner or leader, and the replacement of a silent stream.
	historyDuration = 5 * time.Second
	maxHistoryBytes = 8 << 20
)

// history holds the latest broadcasts, for the subscriptions that arrive from another node or stream.
type history struct {
	lastSequence uint64
	entries      []historyEntry
	// byChannel indexes entries, so that a replay does not visit the messages of other channels.
	byChannel map[wire.Topic][]*Message
	byteCount int
}

type historyEntry struct {
	message     *Message
	broadcastAt time.Time
}

func (m *Message) measureBytes() int { return len(m.Channel) + len(m.Payload) + 2*messageOverheadBytes }

func (m *Message) getChannelTopic() wire.Topic { return wire.Topic{Kind: m.Kind, Name: m.Channel} }

// GetPosition returns the position of slot id, which local leads, without its Sequence.
func (b *Broker) GetPosition(local *shard.Shard, id slot.ID) wire.Position {
	owner, _ := b.config.View.GetOwner(id)
	if owner.Shard != local.ID() && owner.Epoch > 0 {
		owner.Epoch-- // The view learns of a handoff just before the shard does.
	}
	_, term := local.GetReplica().GetLeader()
	return wire.Position{Epoch: uint64(owner.Epoch), Term: term}
}

// retainMessage completes the position of message. It requires publicationMutex.
func (b *Broker) retainMessage(message *Message) {
	h, now, topic := &b.history, time.Now(), message.getChannelTopic()
	h.lastSequence++
	message.Position.Sequence = h.lastSequence
	if message.measureBytes() > maxHistoryBytes {
		return
	}
	if h.byChannel == nil {
		h.byChannel = map[wire.Topic][]*Message{}
	}
	retained := b.deriveMessage(message, topic)
	h.entries, h.byChannel[topic] = append(h.entries, historyEntry{retained, now}), append(h.byChannel[topic], retained)
	h.byteCount += retained.measureBytes()
	for h.byteCount > maxHistoryBytes || now.Sub(h.entries[0].broadcastAt) > historyDuration {
		h.dropOldest()
	}
}

func (h *history) dropOldest() {
	oldest := h.entries[0].message
	h.entries[0], h.entries = historyEntry{}, h.entries[1:]
	h.byteCount -= oldest.measureBytes()
	topic := oldest.getChannelTopic()
	if messages := h.byChannel[topic]; len(messages) == 1 {
		delete(h.byChannel, topic)
	} else {
		messages[0], h.byChannel[topic] = nil, messages[1:]
	}
}

func (h *history) findMessages(topic wire.Topic) (messages []*Message) {
	if topic.Kind != wire.ChannelPattern {
		return h.byChannel[topic]
	}
	for _, entry := range h.entries {
		if m := entry.message; m.Kind == wire.ClusterChannel && command.MatchGlob([]byte(topic.Name), []byte(m.Channel)) {
			messages = append(messages, m)
		}
	}
	return messages
}

// ResumeSubscription is AddSubscriber that calls start between two broadcasts. missed holds the retained messages after
// position, unless that is zero.
func (b *Broker) ResumeSubscription(topic wire.Topic, subscriber Subscriber, position wire.Position, start func(missed []*Message, lastSequence uint64)) {
	b.publicationMutex.Lock()
	defer b.publicationMutex.Unlock()
	b.broadcastConfirmed()
	var missed []*Message
	if position != (wire.Position{}) {
		for _, message := range b.history.findMessages(topic) {
			if message.Position.IsAfter(position) {
				missed = append(missed, b.deriveMessage(message, topic))
			}
		}
	}
	b.insertSubscriber(topic, subscriber)
	start(missed, b.history.lastSequence)
}
