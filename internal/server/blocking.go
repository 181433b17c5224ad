package server

import (
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/blocking"
	"github.com/slotkv/slotkv/internal/server/commandqueue"
	"github.com/slotkv/slotkv/internal/shard"
)

// blockedCommand is a command that waits for a wakeup. The connection keeps
// polling its socket meanwhile, so it sends pushes and notices a disconnect.
type blockedCommand struct {
	// retry answers the command and returns true, or leaves it blocked.
	retry   func(hasTimedOut bool) (isDone bool)
	release func()
	// waiter is nil unless the command waits for keys.
	waiter    *keyWaiter
	deadline  time.Time
	wakeTimer *time.Timer
}

// block suspends the connection's input. A timeout of 0 means no limit.
func (c *client) block(timeout time.Duration, blocked *blockedCommand) {
	if timeout > 0 {
		blocked.deadline = time.Now().Add(timeout)
		blocked.wakeTimer = time.AfterFunc(timeout, c.socket.Wake)
	}
	c.blocked = blocked
	c.server.counters.BlockedClientCount.Add(1)
}

func (c *client) unblock() {
	if c.blocked == nil {
		return
	}
	if c.blocked.wakeTimer != nil {
		c.blocked.wakeTimer.Stop()
	}
	c.blocked.release()
	c.blocked = nil
	c.server.counters.BlockedClientCount.Add(-1)
}

// getWaiter returns nil unless the connection's command waits for keys.
func (c *client) getWaiter() *blocking.Waiter {
	if c == nil || c.blocked == nil || c.blocked.waiter == nil {
		return nil
	}
	return c.blocked.waiter.Waiter
}

// getWaiter returns nil unless the current operation is that of a queued waiter.
func (b *batch) getWaiter() *blocking.Waiter {
	if b.routed == nil {
		return b.client.getWaiter()
	}
	if w, isWaiter := b.routed.current.Waiter.(*queuedWaiter); isWaiter {
		return w.Waiter
	}
	return nil
}

// isWaiterReady reports whether other commands yield to the connection's blocked command.
func (c *client) isWaiterReady() bool {
	waiter := c.getWaiter()
	return waiter != nil && waiter.IsReady()
}

func (c *client) resumeBlocked() {
	// An element popped for a client that has gone would be lost.
	if err := c.socket.Stream.CheckDisconnect(); err != nil {
		c.replies.closeOnError(err)
		return
	}
	if c.blocked.retry(c.blocked.wakeTimer != nil && !time.Now().Before(c.blocked.deadline)) {
		c.unblock()
		c.deliverPushes()
	}
}

var (
	// errWaiterReady stops an operation that would overtake a ready waiter.
	errWaiterReady = errors.New("a blocked client of the slot must be served first")
	// errTimeoutDeferred discards the run of a waiter that stays blocked beyond its timeout.
	errTimeoutDeferred = errors.New("the timeout is deferred until the earlier blocked clients have been served")
)

// keyWaiter runs the command of a blocking.Waiter on its connection.
type keyWaiter struct {
	*queuedWaiter
	client        *client
	operation     operation
	copiedCommand *commandqueue.Queue
	memory        membudget.Reservation
	isRefused     bool
}

// describeRequest requires an operation with a slot.
func (b *batch) describeRequest(op *operation) blocking.Request {
	return blocking.Request{
		Slot: op.route.slot, Key: op.key, Command: op.command, Shard: op.shard, Waiter: b.getWaiter(), Yield: op.yield,
	}
}

// mustYield reports whether a ready waiter must run before op.
func (b *batch) mustYield(op *operation) bool {
	if !op.route.hasSlot || !b.server.waiters.HasReadyWaiter(op.route.slot) {
		return false
	}
	predecessor, _ := b.server.waiters.FindPredecessor(new(b.describeRequest(op)))
	return predecessor != nil
}

// yieldToWaiters waits until op has no predecessor.
func (b *batch) yieldToWaiters(op *operation) {
	if !op.route.hasSlot || !b.server.waiters.HasReadyWaiter(op.route.slot) {
		return
	}
	request, isWaiter := b.describeRequest(op), b.getWaiter() != nil
	b.server.waiters.Yield(&request, func() {
		b.turn.Suspend()
		if isWaiter {
			b.turn.End() // The predecessor needs a turn of the same class.
		}
	})
	op.yield = request.Yield
}

func (c *client) blockOnKeys(op *operation, blockedError *command.BlockedError) {
	w := &keyWaiter{client: c, operation: *op, memory: membudget.Reservation{Budget: &c.server.watchBudget}}
	if !w.memory.TryGrow(3 * commandqueue.MeasureArguments(op.args)) {
		c.watches.markConflict()
		c.replies.writeError(&c.batch.output, op.route, errWatchMemory)
		return
	}
	w.copiedCommand = commandqueue.Acquire()
	w.copiedCommand.Push(op.command, op.args)
	w.operation.args, w.operation.run = w.copiedCommand.Args, func(c *client) error { return w.runCommand(c.batch, c.runCommand) }
	w.operation.key = c.batch.findFirstKey(op.command, w.operation.args)
	w.queuedWaiter = c.server.newQueuedWaiter(op.route.slot, blockedError, op.command.AppendKeys(nil, op.args), c.socket.Wake)
	if prepare := blockedError.Prepare; prepare != nil {
		op.run = func(c *client) error { return prepare(&c.batch.context) }
		// The command's next run meets the same refusal and reports it.
		_, _ = c.submitAndWait(op)
	}
	// A client that is slow to read its earlier replies must not head a queue meanwhile.
	c.markClaimIdle()
	c.replies.flush()
	w.Join(0)
	c.block(blockedError.Timeout, &blockedCommand{retry: w.retry, release: w.release, waiter: w})
	c.socket.Wake()
}

func findBlockedError(err error) *command.BlockedError {
	blockedError, _ := errors.AsType[*command.BlockedError](err)
	return blockedError
}

func (w *keyWaiter) retry(hasTimedOut bool) (isDone bool) {
	c := w.client
	var reply pendingReply
	result, isDone := w.Retry(hasTimedOut, func() (result shard.Result) {
		reply, result = c.submit(&w.operation)
		return result
	})
	if !isDone {
		return false
	}
	if findBlockedError(result.Err) != nil {
		// The null reply says that the keys are empty, so it needs the commit future too.
		c.batch.output.WriteNullArray()
		result.Err = nil
	}
	w.isRefused = result.Status != shard.Executed
	c.recordResult(reply, result)
	return true
}

func (w *keyWaiter) release() {
	w.Leave(w.isRefused)
	w.copiedCommand.Release()
	w.memory.Release()
}

// HasWokenClient reports whether a blocked command on slot id has been woken before limit and has not run yet.
func (s *Server) HasWokenClient(id slot.ID, limit time.Time) bool {
	return s.waiters.HasWaiterWokenBefore(id, limit)
}
