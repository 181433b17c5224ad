// Package pubsub delivers the messages of channels: in the order of execution, once they are committed, to the
// subscribers on this node and through relays to those on other nodes. It knows no connection.
package pubsub

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// messageOverheadBytes estimates the memory of a queued message besides its text.
const messageOverheadBytes = 128

// Message is shared by the queues of all its subscribers.
type Message struct {
	// ID is unique among the messages of a Broker, and not 0.
	ID      uint64
	Channel string
	Payload []byte
	// Kind and Pattern are as in wire.Message. Position is complete from the broadcast on.
	Kind     wire.TopicKind
	Pattern  []byte
	Position wire.Position
	// Forwarder, if set, receives the confirmed message instead of the subscribers.
	Forwarder Subscriber
	// Relay is the source of the message, or nil if this node has executed it.
	Relay *Relay

	memory         membudget.Reservation
	referenceCount atomic.Int32
	// isQueued is guarded by Broker.publicationMutex.
	isQueued bool
}

// Release drops one reference.
func (m *Message) Release() {
	if m.referenceCount.Add(-1) == 0 {
		m.memory.Release()
	}
}

// Subscriber receives the messages of its channels from every source.
type Subscriber interface {
	// EnqueueMessage must not block.
	EnqueueMessage(*Message)
}

// Config configures a Broker.
type Config struct {
	View *topology.View
	// Memory is charged for each message until its last release.
	Memory *membudget.Budget
	// Endpoint and DialTimeout are used by SubscribeThroughLeader.
	Endpoint    *transport.Endpoint
	DialTimeout time.Duration
}

// Broker holds the channels of one process.
type Broker struct {
	config        Config
	lifetime      context.Context
	lastMessageID atomic.Uint64

	mutex   sync.RWMutex
	byTopic map[wire.Topic]map[Subscriber]struct{}
	// patterns holds the names of the topics of wire.ChannelPattern.
	patterns map[string][]byte
	// feeds receive the messages of all channels.
	feeds []*feed

	// publications wait for their commit, in the order of execution. Their publishers learn the outcomes in any order.
	publicationMutex sync.Mutex
	publications     []publication
	history          history

	unsettledMutex sync.Mutex
	unsettled      map[slot.ID]*unsettledMessages

	// relays maps an api.ShardID to its *Relay.
	relays sync.Map
}

// NewBroker returns a broker whose streams end with lifetime.
func NewBroker(lifetime context.Context, config Config) *Broker {
	return &Broker{
		config: config, lifetime: lifetime,
		byTopic:  map[wire.Topic]map[Subscriber]struct{}{},
		patterns: map[string][]byte{}, unsettled: map[slot.ID]*unsettledMessages{},
	}
}

// NewMessage copies its arguments. The caller holds one reference.
func (b *Broker) NewMessage(channel, payload []byte) (*Message, error) {
	message := &Message{memory: membudget.Reservation{Budget: b.config.Memory}}
	if !message.memory.TryGrow(len(channel) + len(payload) + messageOverheadBytes) {
		return nil, membudget.ErrExhausted
	}
	message.ID, message.Channel, message.Payload = b.lastMessageID.Add(1), string(channel), bytes.Clone(payload)
	message.referenceCount.Store(1)
	return message, nil
}

// AddSubscriber is idempotent.
func (b *Broker) AddSubscriber(topic wire.Topic, subscriber Subscriber) {
	b.publicationMutex.Lock()
	defer b.publicationMutex.Unlock()
	b.broadcastConfirmed()
	b.insertSubscriber(topic, subscriber)
}

func (b *Broker) insertSubscriber(topic wire.Topic, subscriber Subscriber) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byTopic[topic] == nil {
		b.byTopic[topic] = map[Subscriber]struct{}{}
	}
	b.byTopic[topic][subscriber] = struct{}{}
	if topic.Kind == wire.ChannelPattern {
		b.patterns[topic.Name] = []byte(topic.Name)
	}
}

// RemoveSubscriber undoes AddSubscriber.
func (b *Broker) RemoveSubscriber(topic wire.Topic, subscriber Subscriber) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.byTopic[topic], subscriber)
	if len(b.byTopic[topic]) == 0 {
		delete(b.byTopic, topic)
		if topic.Kind == wire.ChannelPattern {
			delete(b.patterns, topic.Name)
		}
	}
}

// CountSubscribers omits those on other nodes.
func (b *Broker) CountSubscribers(topic wire.Topic) int {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return len(b.byTopic[topic])
}

// CountReceivers returns the number of subscriptions on this node that match the channel of message.
func (b *Broker) CountReceivers(message *Message) (count int) {
	b.visitTopics(message, func(topic wire.Topic) { count += len(b.byTopic[topic]) })
	return count
}

// ListTopics returns the names of the topics of kind that have a subscriber, in any order.
func (b *Broker) ListTopics(kind wire.TopicKind) (names []string) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for topic := range b.byTopic {
		if topic.Kind == kind {
			names = append(names, topic.Name)
		}
	}
	return names
}

// visitTopics calls visit under the mutex, for the channel of message and each pattern that matches it.
func (b *Broker) visitTopics(message *Message, visit func(wire.Topic)) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	visit(wire.Topic{Kind: message.Kind, Name: message.Channel})
	if message.Kind != wire.ClusterChannel {
		return
	}
	channel := []byte(message.Channel)
	for name, pattern := range b.patterns {
		if command.MatchGlob(pattern, channel) {
			visit(wire.Topic{Kind: wire.ChannelPattern, Name: name})
		}
	}
}

// BroadcastMessage passes message to the subscribers on this node.
func (b *Broker) BroadcastMessage(message *Message) {
	b.visitTopics(message, func(topic wire.Topic) {
		delivered := message
		if topic.Kind == wire.ChannelPattern {
			delivered = b.deriveMessage(message, topic)
		}
		for subscriber := range b.byTopic[topic] {
			subscriber.EnqueueMessage(delivered)
		}
	})
}

// deriveMessage returns a message for topic that shares the text of original, and is charged to no budget.
func (b *Broker) deriveMessage(original *Message, topic wire.Topic) *Message {
	derived := &Message{ID: b.lastMessageID.Add(1), Channel: original.Channel, Payload: original.Payload, Kind: topic.Kind, Position: original.Position}
	if topic.Kind == wire.ChannelPattern {
		derived.Pattern = []byte(topic.Name)
	}
	derived.referenceCount.Store(1)
	return derived
}
