package server

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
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
	c.server.counters.blockedClientCount.Add(1)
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
	c.server.counters.blockedClientCount.Add(-1)
}

// getWaiter returns nil unless the connection's command waits for keys. It accepts the nil client of a routed batch.
func (c *client) getWaiter() *keyWaiter {
	if c == nil || c.blocked == nil {
		return nil
	}
	return c.blocked.waiter
}

// isWaiterReady reports whether other commands yield to the connection's blocked command.
func (c *client) isWaiterReady() bool {
	waiter := c.getWaiter()
	return waiter != nil && waiter.isReady.Load()
}

func (c *client) resumeBlocked() {
	// An element popped for a client that has gone would be lost.
	if err := c.socket.Stream.CheckDisconnect(); err != nil {
		c.replies.closeOnError(err)
		return
	}
	if c.blocked.retry(c.blocked.wakeTimer != nil && !time.Now().Before(c.blocked.deadline)) {
		c.unblock()
		c.deliverMail()
	}
}

// keyWaiter is a blocking pop, move or stream read that has found its keys empty.
type keyWaiter struct {
	client        *client
	operation     operation
	copiedCommand *commandQueue
	memory        membudget.Reservation
	// condition holds copies of the keys.
	condition     command.BlockedError
	keys          []queueKey
	registrations keyRegistrations
	isRefused     bool
	// skipsYield lets a waiter that has timed out run at once, unless its command would not block.
	skipsYield bool
	// peakReadyCount is the most ready waiters that this one has seen in its slot since its last run.
	peakReadyCount int32
	// isStalled is set from markWaiterStalled to the end of the waiter's retry.
	isStalled bool
	// tags are those of the keys, sorted.
	tags []keyspace.Tag
	// keyChecksums are those of all keys of the command, such as the destination of BLMOVE, sorted.
	keyChecksums []uint32
	// The mutex of waiterQueues guards the rest, but not the loads of isReady.
	isReady        atomic.Bool
	followsRefusal bool
	// wakeups are sorted by rank.
	wakeups []wakeup
	// wakeupKeys holds the keys of wakeups.
	wakeupKeys map[string]bool
	// indexedRank is the waiter's rank in waiterQueues.rankIndex, or 0.
	indexedRank uint64
	// predecessor is the waiter to which this one has last yielded, or nil.
	predecessor *keyWaiter
	// isOverdue is set once a command has yielded to the ready waiter for maxYield.
	isOverdue bool
	// isReadyOnlyToTimeOut is set from resumeTimeoutsLocked until the waiter has run or has another cause to be ready.
	isReadyOnlyToTimeOut bool
	// nextDeferralIndex is the index in keys at which deferTimeout starts, so that it tries a key that was empty last.
	nextDeferralIndex int
}

// Notify implements shard.Watcher.
func (w *keyWaiter) Notify(key []byte) {
	w.client.server.waiters.recordWakeup(key, w.condition.Type)
	w.client.server.waiters.markReady(w)
	w.client.socket.Wake()
}

func (c *client) blockOnKeys(op *operation, blockedError *command.BlockedError) {
	w := &keyWaiter{client: c, operation: *op, memory: membudget.Reservation{Budget: &c.server.watchBudget}}
	if !w.memory.TryGrow(3 * measureArguments(op.args)) {
		c.watches.markConflict()
		c.replies.writeError(&c.batch.output, op.route, errWatchMemory)
		return
	}
	w.copiedCommand, w.registrations = acquireCommandQueue(), c.server.newKeyRegistrations(shard.WatchReadiness)
	w.copiedCommand.push(op.command, op.args)
	w.operation.args, w.operation.run = w.copiedCommand.args, w.runCommand
	w.operation.key = c.batch.findFirstKey(op.command, w.operation.args)
	w.condition = *blockedError
	w.condition.Keys, w.condition.Prepare = nil, nil
	queue := queueKey{valueType: blockedError.Type, group: blockedError.Group}
	if blockedError.IsBroadcast {
		queue.owner = w
	}
	for _, key := range slices.CompactFunc(slices.SortedFunc(slices.Values(blockedError.Keys), bytes.Compare), bytes.Equal) {
		w.tags = append(w.tags, keyspace.ComputeTag(key))
		w.condition.Keys = append(w.condition.Keys, bytes.Clone(key))
		queue.key = string(key)
		w.keys = append(w.keys, queue)
	}
	slices.Sort(w.tags)
	w.tags = slices.Compact(w.tags)
	for _, key := range op.command.AppendKeys(nil, op.args) {
		w.keyChecksums = append(w.keyChecksums, crc32.ChecksumIEEE(key))
	}
	slices.Sort(w.keyChecksums)
	if prepare := blockedError.Prepare; prepare != nil {
		op.run = func(c *client) error { return prepare(&c.batch.context) }
		// The command's next run meets the same refusal and reports it.
		_, _ = c.submitAndWait(op)
	}
	// A client that is slow to read its earlier replies must not head a queue meanwhile.
	c.markClaimIdle()
	c.replies.flush()
	c.server.waiters.join(w)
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
	if !hasTimedOut && !c.server.waiters.mayRetry(w) {
		return false
	}
	w.skipsYield = hasTimedOut
	reply, result := c.submit(&w.operation)
	w.clearStall()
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
	if c.server.waiters.dropStaleWakeup(w, &context.Transaction) {
		return errWaiterReady
	}
	// A discarded run can be long, so only the first waiter that times out behind a ready head makes one.
	if w.skipsYield && c.server.waiters.hasDeferredTimeout(w.keys) && c.server.waiters.deferTimeout(w) {
		return errTimeoutDeferred
	}
	context.Resumed = &w.condition
	defer func() { context.Resumed = nil }()
	isServable := w.condition.IsServable(context)
	replyStart := c.batch.output.GetMark()
	err := c.runCommand()
	if !isServable && errors.Is(err, command.ErrWrongType) {
		// A value of another type does not end the wait.
		err = &w.condition
	}
	if w.skipsYield && findBlockedError(err) == nil {
		// The error discards the effects, and the next run follows the earlier waiters.
		w.skipsYield = false
		c.batch.output.Truncate(replyStart)
		if c.server.waiters.deferTimeout(w) {
			c.batch.meter.Release() // A refusal of memory must not start a wait for the lease.
			return errTimeoutDeferred
		}
		return errWaiterReady
	}
	if err == nil {
		// The head of the queue of a BLMOVE's destination may not have registered yet.
		for _, key := range context.ReadyKeys {
			c.server.waiters.recordWakeup(key, w.condition.Type)
		}
	}
	if findBlockedError(err) == nil {
		return err
	}
	w.registrations.removeAll()
	for _, key := range c.server.waiters.finishRun(w) {
		if err := w.registrations.add(c.batch, key, w); err != nil {
			return err
		}
	}
	return err
}

func (w *keyWaiter) release() {
	if len(w.registrations.byKey) > 0 {
		// A head must be registered or ready, or the command after a push would overtake its successor.
		w.client.server.waiters.markReady(w)
	}
	w.registrations.removeAll()
	w.client.server.waiters.leave(w)
	w.copiedCommand.release()
	w.memory.Release()
}
