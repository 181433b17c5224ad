package pubsub

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

type publication struct {
	message    *Message
	future     shard.CommitFuture
	isResolved bool
}

// EnqueuePublications must run under the locks of the operation that has prepared messages.
func (b *Broker) EnqueuePublications(messages []*Message, future shard.CommitFuture) {
	b.publicationMutex.Lock()
	defer b.publicationMutex.Unlock()
	for _, message := range messages {
		message.isQueued = true
		message.referenceCount.Add(1)
		b.publications = append(b.publications, publication{message: message, future: future})
	}
}

// BroadcastResolved follows the outcome of message. It broadcasts all messages that are confirmed by now.
func (b *Broker) BroadcastResolved(message *Message) {
	b.publicationMutex.Lock()
	defer b.publicationMutex.Unlock()
	if message.isQueued {
		b.broadcastConfirmed()
	}
}

// broadcastConfirmed requires publicationMutex. It also precedes each new subscriber, which could otherwise get a late message
// of an earlier leadership or ownership, and then miss those that another node has published since.
func (b *Broker) broadcastConfirmed() {
	// Futures resolve in the order of execution, so in reverse no message is found resolved without its predecessors.
	for index := len(b.publications) - 1; index >= 0; index-- {
		b.publications[index].isResolved = b.publications[index].future.IsResolved()
	}
	for _, entry := range b.publications {
		if !entry.isResolved {
			continue
		}
		entry.message.isQueued = false
		// A command can outlast its term. The subscriptions of that term have ended, and those of a later one may have newer messages.
		if entry.future.Wait() == shard.Confirmed && (entry.message.Forwarder != nil || !entry.future.IsSuperseded()) {
			b.deliverConfirmed(entry.message)
		}
		entry.message.Release()
	}
	b.publications = slices.DeleteFunc(b.publications, func(entry publication) bool { return entry.isResolved })
}

func (b *Broker) deliverConfirmed(message *Message) {
	if message.Forwarder != nil {
		message.Forwarder.EnqueueMessage(message)
		return
	}
	b.retainMessage(message)
	b.BroadcastMessage(message)
	if message.Kind == wire.ShardChannel {
		b.relayMessage(message)
	}
}

// unsettledMessages counts the messages of a slot that are prepared, and neither delivered nor dropped.
type unsettledMessages struct {
	count     int
	callbacks []func()
}

// BeginPublication follows the preparation of a message on slot id. The caller calls settle once that is delivered or dropped.
func (b *Broker) BeginPublication(id slot.ID) (settle func()) {
	b.unsettledMutex.Lock()
	defer b.unsettledMutex.Unlock()
	if b.unsettled[id] == nil {
		b.unsettled[id] = new(unsettledMessages)
	}
	messages := b.unsettled[id]
	messages.count++
	return func() {
		b.unsettledMutex.Lock()
		defer b.unsettledMutex.Unlock()
		messages.count--
		if messages.count == 0 {
			delete(b.unsettled, id)
			for _, callback := range messages.callbacks {
				callback()
			}
		}
	}
}

// DeferUntilSettled reports whether slot id has unsettled messages. If so, callback follows the last one, and must not block.
func (b *Broker) DeferUntilSettled(id slot.ID, callback func()) (isDeferred bool) {
	b.unsettledMutex.Lock()
	defer b.unsettledMutex.Unlock()
	messages := b.unsettled[id]
	if messages != nil {
		messages.callbacks = append(messages.callbacks, callback)
	}
	return messages != nil
}
