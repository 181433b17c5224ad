package server

import (
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/shard"
)

// publicationQueue holds the messages that wait for their commit, in the order of execution. Their publishers
// learn the outcomes in any order.
type publicationQueue struct {
	mutex   sync.Mutex
	entries []publication
}

type publication struct {
	message    *channelMessage
	future     shard.CommitFuture
	isResolved bool
}

// enqueuePublications runs under the locks of the operation that has prepared the messages.
func (b *batch) enqueuePublications(future shard.CommitFuture) {
	if len(b.publications) == 0 {
		return
	}
	q := &b.server.publications
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, message := range b.publications {
		message.isQueued = true
		message.referenceCount.Add(1)
		q.entries = append(q.entries, publication{message: message, future: future})
	}
	b.publications = nil
}

// broadcastResolved follows the outcome of message. It broadcasts all messages that are confirmed by now.
func (q *publicationQueue) broadcastResolved(message *channelMessage, channels *channelRegistry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !message.isQueued {
		return
	}
	// Futures resolve in the order of execution, so in reverse no message is found resolved without its predecessors.
	for index := len(q.entries) - 1; index >= 0; index-- {
		q.entries[index].isResolved = q.entries[index].future.IsResolved()
	}
	for _, entry := range q.entries {
		if !entry.isResolved {
			continue
		}
		if entry.message.isQueued = false; entry.future.Wait() == shard.Confirmed {
			channels.broadcast(entry.message)
			channels.relayMessage(entry.message)
		}
		entry.message.release()
	}
	q.entries = slices.DeleteFunc(q.entries, func(entry publication) bool { return entry.isResolved })
}
