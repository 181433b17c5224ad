package pubsub

import (
	"slices"

	"github.com/slotkv/slotkv/internal/shard"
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
		if entry.future.Wait() == shard.Confirmed && !entry.future.IsSuperseded() {
			b.BroadcastMessage(entry.message)
			b.relayMessage(entry.message)
		}
		entry.message.Release()
	}
	b.publications = slices.DeleteFunc(b.publications, func(entry publication) bool { return entry.isResolved })
}
