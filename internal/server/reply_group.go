package server

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/storage/prefetch"
)

// connectionsPerWriter is the number of writes that justify the wakeup of another thread.
const connectionsPerWriter = 16

// replyGroup holds the connections whose replies wait for the same commit. Only the goroutine of the
// first one waits; it then writes for all, so a commit wakes one goroutine and not one for each
// connection. A connection that joins passes its ownership mutex along. See journal/connection-loop.md.
type replyGroup struct {
	resolved    <-chan struct{}
	connections []*connection
	// takenCount is the number of connections that a writer has taken.
	takenCount atomic.Int32
}

// replyGroups lists the groups that connections may still join.
type replyGroups struct {
	maxWriterCount int

	mutex sync.Mutex
	open  []*replyGroup
}

func newReplyGroups() *replyGroups {
	return &replyGroups{maxWriterCount: (2*runtime.GOMAXPROCS(0) + 2) / 3}
}

// flushWhenResolved has the replies of c sent once resolved is closed. It blocks only if c is the
// first of its group.
func (r *replyGroups) flushWhenResolved(c *connection, resolved <-chan struct{}) {
	group, isFirst := r.joinGroup(c, resolved)
	if !isFirst {
		return
	}
	<-resolved
	r.closeGroup(group)
	for range min(len(group.connections)/connectionsPerWriter, r.maxWriterCount) - 1 {
		go group.flushConnections()
	}
	group.flushConnections()
}

func (r *replyGroups) joinGroup(c *connection, resolved <-chan struct{}) (group *replyGroup, isFirst bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, group := range slices.Backward(r.open) {
		if group.resolved == resolved {
			group.connections = append(group.connections, c)
			return group, false
		}
	}
	group = &replyGroup{resolved: resolved, connections: append(make([]*connection, 0, 2*connectionsPerWriter), c)}
	r.open = append(r.open, group)
	return group, true
}

func (r *replyGroups) closeGroup(group *replyGroup) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.open, group)
	r.open = slices.Delete(r.open, index, index+1)
}

// flushConnections runs on each writer of a closed group.
func (g *replyGroup) flushConnections() {
	const stepCount = 8
	for connections := g.connections; ; {
		end := int(g.takenCount.Add(stepCount))
		if end-stepCount >= len(connections) {
			return
		}
		taken := connections[end-stepCount : min(end, len(connections))]
		prefetchConnections(taken)
		for _, c := range taken {
			c.writeWithoutBlocking((*connection).flushIfConfirmed)
		}
	}
}

// prefetchConnections overlaps the cache misses on memory that other processors wrote last.
func prefetchConnections(connections []*connection) {
	for _, c := range connections {
		prefetch.ValueForWrite(c)
	}
	for _, c := range connections {
		prefetch.ValueForWrite(c.batch)
	}
	for _, c := range connections {
		prefetch.ValueForWrite(&c.batch.pending[len(c.batch.pending)-1])
	}
}

// writeWithoutBlocking runs on a writer, which never waits for a client: it wakes the connection if
// work remains.
func (c *connection) writeWithoutBlocking(write func(*connection)) {
	c.socket.isNonBlocking = true
	write(c)
	c.socket.isNonBlocking = false
	hasWork := c.batch != nil || c.deferredReply != nil || c.isClosing || c.hasUnexecutedInput || len(c.socket.unsent) > 0
	c.ownership.Unlock()
	if hasWork {
		c.wake()
	}
}

// flushIfConfirmed leaves redirects to the connection, because they may wait for a leader.
func (c *connection) flushIfConfirmed() {
	if c.batch.waitForConfirmation() {
		c.flushReplies()
		c.releaseBatch()
	}
}

// flushOrDelegate sends the batch's replies, or reports that a writer now owns the connection.
func (c *connection) flushOrDelegate() (isDelegated bool) {
	if pending := c.batch.pending; len(pending) > 0 && c.isExecuting() && c.redirectedSlots == nil && !c.socket.hasUnreadInput() {
		c.hasUnexecutedInput = false
		c.server.replyGroups.flushWhenResolved(c, pending[len(pending)-1].future.Submit())
		return true
	}
	c.flushReplies()
	c.releaseBatch()
	return false
}

// finishDelegatedWrites does the waiting that a writer refused.
func (c *connection) finishDelegatedWrites() {
	if err := c.socket.sendUnsent(); err != nil {
		c.failConnection(err)
	}
	if c.batch != nil {
		c.flushReplies()
	}
	if c.deferredReply != nil {
		c.sendDeferredReply()
	}
}
