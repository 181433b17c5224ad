package server

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxInlineWaiters connections wait for their tickets themselves, which costs
	// least at low load. Beyond that a few shared goroutines wait and write, which
	// saves a goroutine switch for each batch; see journal/connection-loop.md.
	maxInlineWaiters = 8
	// sharedWriteSlice is how long a process with one processor sends shared replies before it pauses.
	sharedWriteSlice = time.Millisecond
)

// writerPool sends replies on behalf of connections. A connection that enters a
// queue passes its ownership mutex along, so it is in a queue at most once. No
// writer ever waits for a client: it hands the connection back instead.
type writerPool struct {
	inlineWaiterCount atomic.Int32
	batches           chan *connection
	// sharedReplies has a writer of its own, so a routing storm takes one processor at most.
	sharedReplies chan *connection
	running       sync.WaitGroup
}

func startWriterPool(maxConnectionCount int) *writerPool {
	p := &writerPool{batches: make(chan *connection, maxConnectionCount), sharedReplies: make(chan *connection, maxConnectionCount)}
	for range (2*runtime.GOMAXPROCS(0) + 2) / 3 {
		p.running.Go(func() {
			for c := range p.batches {
				c.writeWithoutBlocking((*connection).flushIfConfirmed)
			}
		})
	}
	p.running.Go(p.writeSharedReplies)
	return p
}

// stop requires that all connections have closed.
func (p *writerPool) stop() {
	close(p.batches)
	close(p.sharedReplies)
	p.running.Wait()
}

func (p *writerPool) writeSharedReplies() {
	sliceStart := time.Now()
	for c := range p.sharedReplies {
		c.writeWithoutBlocking((*connection).sendDeferredReply)
		if time.Since(sliceStart) > sharedWriteSlice {
			// Only an idle processor polls the network; Gosched would leave this one busy.
			if runtime.GOMAXPROCS(0) == 1 {
				time.Sleep(sharedWriteSlice / 10)
			}
			sliceStart = time.Now()
		}
	}
}

// writeWithoutBlocking runs on a writer, and wakes the connection if work remains.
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
	pool, pending := c.server.writers, c.batch.pending
	if len(pending) > 0 {
		isIdle := c.isExecuting() && c.redirectedSlots == nil && !c.socket.hasUnreadInput()
		if isIdle && pool.inlineWaiterCount.Load() >= maxInlineWaiters {
			pending[len(pending)-1].ticket.Submit()
			c.hasUnexecutedInput = false
			pool.batches <- c
			return true
		}
		pool.inlineWaiterCount.Add(1)
		c.settleReplies()
		pool.inlineWaiterCount.Add(-1)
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
