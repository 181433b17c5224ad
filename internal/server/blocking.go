package server

import (
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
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

// getWaiter returns nil unless the connection's command waits for keys. It accepts the nil client of a routed batch.
func (c *client) getWaiter() *blocking.Waiter {
	if c == nil || c.blocked == nil || c.blocked.waiter == nil {
		return nil
	}
	return c.blocked.waiter.Waiter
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
	*blocking.Waiter
	client        *client
	operation     operation
	copiedCommand *commandqueue.Queue
	memory        membudget.Reservation
	registrations keyRegistrations
	isRefused     bool
}

// describeRequest requires an operation with a slot.
func (b *batch) describeRequest(op *operation) blocking.Request {
	return blocking.Request{
		Slot: op.route.slot, Key: op.key, Command: op.command, Shard: op.shard, Waiter: b.client.getWaiter(), Yield: op.yield,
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
	request, isWaiter := b.describeRequest(op), b.client.getWaiter() != nil || b.request.IsDryRun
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
	w.copiedCommand, w.registrations = commandqueue.Acquire(), c.server.newKeyRegistrations(shard.WatchReadiness)
	w.copiedCommand.Push(op.command, op.args)
	w.operation.args, w.operation.run = w.copiedCommand.Args, w.runCommand
	w.operation.key = c.batch.findFirstKey(op.command, w.operation.args)
	w.Waiter = c.server.waiters.NewWaiter(op.route.slot, blockedError, c.socket.Wake)
	w.DeclareKeys(op.command.AppendKeys(nil, op.args))
	if prepare := blockedError.Prepare; prepare != nil {
		op.run = func(c *client) error { return prepare(&c.batch.context) }
		// The command's next run meets the same refusal and reports it.
		_, _ = c.submitAndWait(op)
	}
	// A client that is slow to read its earlier replies must not head a queue meanwhile.
	c.markClaimIdle()
	c.replies.flush()
	c.server.waiters.Join(w.Waiter)
	c.block(blockedError.Timeout, &blockedCommand{retry: w.retry, release: w.release, waiter: w})
	c.socket.Wake()
}

func findBlockedError(err error) *command.BlockedError {
	blockedError, _ := errors.AsType[*command.BlockedError](err)
	return blockedError
}

func (w *keyWaiter) retry(hasTimedOut bool) (isDone bool) {
	c := w.client
	// A waiter behind others is woken when it reaches the head of a queue.
	if !hasTimedOut && !c.server.waiters.MayRetry(w.Waiter) {
		return false
	}
	w.SkipsYield = hasTimedOut
	reply, result := c.submit(&w.operation)
	w.ClearStall()
	if errors.Is(result.Err, errTimeoutDeferred) {
		return false
	}
	if findBlockedError(result.Err) != nil {
		if !hasTimedOut {
			return false
		}
		// The null reply says that the keys are empty, so it needs the commit future too.
		c.batch.output.WriteNullArray()
		result.Err = nil
	}
	w.isRefused = result.Status != shard.Executed
	c.recordResult(reply, result)
	return true
}

// runCommand registers under the lock that found the keys empty, so no push is missed.
func (w *keyWaiter) runCommand(c *client) error {
	context := &c.batch.context
	if c.server.waiters.DropStaleWakeup(w.Waiter, &context.Transaction) {
		return errWaiterReady
	}
	// A discarded run can be long, so only the first waiter that times out behind a ready head makes one.
	if w.SkipsYield && c.server.waiters.HasDeferredTimeout(w.Waiter) && c.server.waiters.DeferTimeout(w.Waiter) {
		return errTimeoutDeferred
	}
	context.Resumed = &w.Condition
	defer func() { context.Resumed = nil }()
	isServable := w.Condition.IsServable(context)
	replyStart := c.batch.output.GetMark()
	err := c.runCommand()
	if !isServable && errors.Is(err, command.ErrWrongType) {
		// A value of another type does not end the wait.
		err = &w.Condition
	}
	if w.SkipsYield && findBlockedError(err) == nil {
		// The error discards the effects, and the next run follows the earlier waiters.
		w.SkipsYield = false
		c.batch.output.Truncate(replyStart)
		if c.server.waiters.DeferTimeout(w.Waiter) {
			c.batch.meter.Release() // A refusal of memory must not start a wait for the lease.
			return errTimeoutDeferred
		}
		return errWaiterReady
	}
	if err == nil {
		// The head of the queue of a BLMOVE's destination may not have registered yet.
		for _, key := range context.ReadyKeys {
			c.server.waiters.RecordWakeup(key, w.Condition.Type)
		}
	}
	if findBlockedError(err) == nil {
		return err
	}
	w.registrations.removeAll()
	for _, key := range c.server.waiters.FinishRun(w.Waiter) {
		if err := w.registrations.add(c.batch, key, w.Waiter); err != nil {
			return err
		}
	}
	return err
}

func (w *keyWaiter) release() {
	if len(w.registrations.byKey) > 0 {
		// A head must be registered or ready, or the command after a push would overtake its successor.
		w.client.server.waiters.MarkReady(w.Waiter)
	}
	w.registrations.removeAll()
	w.client.server.waiters.Leave(w.Waiter, w.isRefused)
	w.copiedCommand.Release()
	w.memory.Release()
}
