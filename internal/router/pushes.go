package router

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

const (
	// maxQueuedMessageBytes bounds the messages that wait for one client, which is disconnected beyond it.
	maxQueuedMessageBytes = 32 << 20
	pushOverheadBytes     = 64
)

// push is an event for a connection from a shard stream or a messagePoller. Exactly one of its pointers is set.
type push struct {
	invalidated *trackedKey
	// delivered is closed once the earlier pushes have been delivered.
	delivered chan struct{}
	// ended may miss a message, and receiver has the message payload.
	ended, receiver *subscription
	channel         string
	payload         []byte
	// charge is set with receiver. A push in a queue holds a reference to it.
	charge *messageCharge
	// position is in the message log.
	position uint64
}

// messageCharge reserves the memory of a message that several receivers share, until the slowest of them has released it.
type messageCharge struct {
	memory         membudget.Reservation
	referenceCount atomic.Int32
}

// newMessageCharge returns a charge with one reference.
func newMessageCharge(budget *membudget.Budget, byteCount int) *messageCharge {
	charge := &messageCharge{memory: membudget.Reservation{Budget: budget}}
	charge.memory.Grow(byteCount)
	charge.addReference()
	return charge
}

func (m *messageCharge) addReference() { m.referenceCount.Add(1) }

// dropReference accepts nil.
func (m *messageCharge) dropReference() {
	if m != nil && m.referenceCount.Add(-1) == 0 {
		m.memory.Release()
	}
}

// pushQueue holds the pushes of one connection. It is safe for concurrent use.
type pushQueue struct {
	connection *connection

	mutex        sync.Mutex
	pushes       []push
	messageBytes int
	memory       membudget.Reservation
	isClosed     bool
}

func (c *connection) acquirePushQueue() *pushQueue {
	if c.pushes == nil {
		c.pushes = &pushQueue{connection: c, memory: membudget.Reservation{Budget: &c.router.memory}}
	}
	return c.pushes
}

// addPush may be called under a lock of the shard client, so it serves the connection on another goroutine.
func (q *pushQueue) addPush(p push) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return
	}
	if p.receiver != nil {
		if q.messageBytes > maxQueuedMessageBytes || q.messageBytes > maxUnrefusedBytes && q.memory.Budget.IsExceeded() {
			q.isClosed = true
			go q.connection.socket.Kill()
			return
		}
		q.messageBytes += len(p.channel) + len(p.payload) + pushOverheadBytes
		q.memory.Grow(pushOverheadBytes)
		p.charge.addReference()
	}
	q.pushes = append(q.pushes, p)
	if q.connection.socket.Signal(clientconn.EventWoken) {
		go q.connection.serveEvents()
	}
}

// waitForDelivery is for a task with waitsForPushes.
func (q *pushQueue) waitForDelivery(ctx context.Context) {
	if !q.hasPush() {
		return
	}
	delivered := make(chan struct{})
	q.addPush(push{delivered: delivered})
	select {
	case <-delivered:
	case <-ctx.Done():
	}
}

// takePush requires a push. The caller takes over its reference to the charge.
func (q *pushQueue) takePush() push {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	p := q.pushes[0]
	q.pushes[0], q.pushes = push{}, q.pushes[1:]
	if p.receiver != nil {
		q.messageBytes -= len(p.channel) + len(p.payload) + pushOverheadBytes
		q.memory.Grow(-pushOverheadBytes)
	}
	return p
}

func (q *pushQueue) hasPush() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.pushes) > 0
}

// listPushes accepts nil.
func (q *pushQueue) listPushes() []push {
	if q == nil {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.pushes)
}

// closeQueue accepts nil.
func (q *pushQueue) closeQueue() {
	if q != nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		for _, p := range q.pushes {
			p.charge.dropReference()
		}
		q.isClosed, q.pushes = true, nil
		q.memory.Release()
	}
}

func (c *connection) hasDeliverablePush() bool {
	return c.pushes != nil && !c.isSubscribing && !c.isAborted && !c.isDraining && !c.socket.HasUnsent() && c.hasQueueCapacity() &&
		c.pushes.hasPush()
}

// deliverPushes queues the pushes behind all replies that are due, so an invalidation never passes the reply to its read.
func (c *connection) deliverPushes() {
	for c.hasDeliverablePush() {
		switch p := c.pushes.takePush(); {
		case p.invalidated != nil:
			c.deliverInvalidation(p.invalidated)
		case p.delivered != nil:
			close(p.delivered)
		case p.ended != nil:
			c.handleEndedSubscription(p.ended)
		default:
			c.deliverMessage(p.receiver, p.channel, p.payload, p.charge)
			p.charge.dropReference()
		}
	}
}
