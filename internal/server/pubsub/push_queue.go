package pubsub

import "sync"

// maxQueuedBytes bounds the messages that wait for one receiver, which is disconnected beyond it.
const maxQueuedBytes = 32 << 20

// Push is a message, or else an event that must keep its order among the messages.
type Push[Event any] struct {
	Message *Message
	Event   Event
}

// PushQueue holds what other goroutines hand to one connection. The caller must bound the events. Its zero value is empty.
type PushQueue[Event any] struct {
	mutex        sync.Mutex
	pushes       []Push[Event]
	messageBytes int
	isClosed     bool
}

// Add does not block. It adds a reference to the message, which the caller of TakeAll must release.
func (q *PushQueue[Event]) Add(push Push[Event]) (isOverflowing bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false
	}
	if push.Message != nil {
		if q.messageBytes > maxQueuedBytes {
			return true
		}
		q.messageBytes += push.Message.memory.GetBytes()
		push.Message.referenceCount.Add(1)
	}
	q.pushes = append(q.pushes, push)
	return false
}

// TakeAll empties the queue.
func (q *PushQueue[Event]) TakeAll() []Push[Event] {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	pushes := q.pushes
	q.pushes, q.messageBytes = nil, 0
	return pushes
}

// PutBack undoes TakeAll for the last pushes that it returned.
func (q *PushQueue[Event]) PutBack(pushes []Push[Event]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, push := range pushes {
		if push.Message != nil {
			q.messageBytes += push.Message.memory.GetBytes()
		}
	}
	q.pushes = append(pushes, q.pushes...)
}

// Close drops the queued pushes and all later ones.
func (q *PushQueue[Event]) Close() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	for _, push := range q.TakeAll() {
		if push.Message != nil {
			push.Message.Release()
		}
	}
}
