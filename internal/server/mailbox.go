package server

import (
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

// maxMailboxBytes bounds the messages that wait for one subscriber, which is
// disconnected beyond it. Invalidations are bounded by the budget of watched keys.
const maxMailboxBytes = 32 << 20

// mail is an event that another goroutine hands to a connection. Exactly one field is set.
type mail struct {
	message *channelMessage
	// invalidation is a tracked key that has changed.
	invalidation *invalidation
	// ended is a subscription whose slot has left this node.
	ended *subscription
	// repeated is an ended subscription whose push is sent again.
	repeated *subscription
}

// channelMessage is shared by the mailboxes of all its subscribers.
type channelMessage struct {
	channel        string
	payload        []byte
	memory         membudget.Reservation
	referenceCount atomic.Int32
	// relay is the source of the message, or nil if this node has executed it.
	relay *messageRelay
	// isQueued is guarded by the mutex of publicationQueue.
	isQueued bool
}

func (m *channelMessage) release() {
	if m.referenceCount.Add(-1) == 0 {
		m.memory.Release()
	}
}

type mailbox struct {
	mutex        sync.Mutex
	items        []mail
	messageBytes int
	isClosed     bool
}

// enqueueMail does not block, so it may be called under the lock of a tag.
func (c *client) enqueueMail(item mail) {
	if isOverflowing := c.mailbox.push(item); isOverflowing {
		c.socket.Kill()
	} else {
		c.socket.Wake()
	}
}

func (m *mailbox) push(item mail) (isOverflowing bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return false
	}
	if item.message != nil {
		if m.messageBytes > maxMailboxBytes {
			return true
		}
		m.messageBytes += item.message.memory.GetBytes()
		item.message.referenceCount.Add(1)
	}
	m.items = append(m.items, item)
	return false
}

func (m *mailbox) takeItems() []mail {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items := m.items
	m.items, m.messageBytes = nil, 0
	return items
}

// restoreItems undoes takeItems for the last items that it returned.
func (m *mailbox) restoreItems(items []mail) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, item := range items {
		if item.message != nil {
			m.messageBytes += item.message.memory.GetBytes()
		}
	}
	m.items = append(items, m.items...)
}

func (m *mailbox) close() {
	m.mutex.Lock()
	m.isClosed = true
	m.mutex.Unlock()
	for _, item := range m.takeItems() {
		if item.message != nil {
			item.message.release()
		}
	}
}

// deliverMail runs between commands, so a push never splits a reply.
func (c *client) deliverMail() {
	items := c.mailbox.takeItems()
	for index, item := range items {
		// A waiter must stay able to run, so its connection makes no write that blocks.
		if c.getWaiter() != nil && (c.batch.isFull() || c.socket.HasUnsent()) {
			c.mailbox.restoreItems(items[index:])
			c.socket.Wake()
			return
		}
		items[index] = mail{}
		switch {
		case item.message != nil:
			// A message of another source could overtake those of the subscription's own, or hide their loss.
			if s := c.subscriptions[item.message.channel]; s != nil && s.relay == item.message.relay {
				writeValue(&c.batch.output, push{"smessage", item.message.channel, item.message.payload})
			}
			item.message.release()
		case item.invalidation != nil:
			c.writeInvalidation(item.invalidation)
		case item.repeated != nil:
			c.repeatUnsubscribe(item.repeated)
		default:
			c.endSubscription(item.ended)
		}
		if c.batch.isFull() && c.getWaiter() == nil {
			c.replies.flush()
		}
	}
}
