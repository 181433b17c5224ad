// Package pubsub delivers the messages of shard channels to direct clients: in the order of execution, once they are committed, to the
// subscribers on this node and through relays to those on other nodes. It knows no connection.
package pubsub

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

// messageOverheadBytes estimates the memory of a queued message besides its text.
const messageOverheadBytes = 128

// Message is shared by the queues of all its subscribers.
type Message struct {
	Channel string
	Payload []byte
	// Epoch is that of the channel's slot when the message was published.
	Epoch api.Epoch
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
	config   Config
	lifetime context.Context

	mutex     sync.RWMutex
	byChannel map[string]map[Subscriber]struct{}
	// feeds receive the messages of all channels.
	feeds []*feed

	// publications wait for their commit, in the order of execution. Their publishers learn the outcomes in any order.
	publicationMutex sync.Mutex
	publications     []publication

	// relays maps an api.ShardID to its *Relay.
	relays sync.Map
}

// NewBroker returns a broker whose streams end with lifetime.
func NewBroker(lifetime context.Context, config Config) *Broker {
	return &Broker{config: config, lifetime: lifetime, byChannel: map[string]map[Subscriber]struct{}{}}
}

// NewMessage copies its arguments. The caller holds one reference.
func (b *Broker) NewMessage(channel, payload []byte) (*Message, error) {
	message := &Message{memory: membudget.Reservation{Budget: b.config.Memory}}
	if !message.memory.TryGrow(len(channel) + len(payload) + messageOverheadBytes) {
		return nil, membudget.ErrExhausted
	}
	message.Channel, message.Payload = string(channel), bytes.Clone(payload)
	message.referenceCount.Store(1)
	return message, nil
}

// GetEpoch returns the epoch of slot id, which local leads.
func (b *Broker) GetEpoch(local *shard.Shard, id slot.ID) api.Epoch {
	owner, _ := b.config.View.GetOwner(id)
	if owner.Shard != local.ID() && owner.Epoch > 0 {
		owner.Epoch-- // The view learns of a handoff just before the shard does.
	}
	return owner.Epoch
}

// AddSubscriber is idempotent.
func (b *Broker) AddSubscriber(channel string, subscriber Subscriber) {
	b.publicationMutex.Lock()
	defer b.publicationMutex.Unlock()
	b.broadcastConfirmed()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byChannel[channel] == nil {
		b.byChannel[channel] = map[Subscriber]struct{}{}
	}
	b.byChannel[channel][subscriber] = struct{}{}
}

// RemoveSubscriber undoes AddSubscriber.
func (b *Broker) RemoveSubscriber(channel string, subscriber Subscriber) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.byChannel[channel], subscriber)
	if len(b.byChannel[channel]) == 0 {
		delete(b.byChannel, channel)
	}
}

// CountSubscribers omits those on other nodes.
func (b *Broker) CountSubscribers(channel string) int {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return len(b.byChannel[channel])
}

// ListChannels returns the channels that have a subscriber, in any order.
func (b *Broker) ListChannels() []string {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return slices.Collect(maps.Keys(b.byChannel))
}

// BroadcastMessage passes message to the subscribers on this node.
func (b *Broker) BroadcastMessage(message *Message) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for subscriber := range b.byChannel[message.Channel] {
		subscriber.EnqueueMessage(message)
	}
}
