package server

import (
	"cmp"
	"errors"
	"math"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/blocking"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/shard"
)

// queuedWaiter is the part of a blocked command that direct and routed clients share. It implements shardservice.Waiter.
type queuedWaiter struct {
	*blocking.Waiter
	queues        *blocking.Queues
	registrations keyRegistrations
	isProbe       bool
}

func (s *Server) newQueuedWaiter(id slot.ID, condition *command.BlockedError, commandKeys [][]byte, wake func()) *queuedWaiter {
	w := &queuedWaiter{Waiter: s.waiters.NewWaiter(id, condition, wake), queues: s.waiters, registrations: s.newKeyRegistrations(shard.WatchReadiness)}
	w.DeclareKeys(commandKeys)
	return w
}

// NewWaiter implements shardservice.Host.
func (h streamHost) NewWaiter(op *shardservice.Operation, condition *command.BlockedError, wake func()) shardservice.Waiter {
	w := h.server.newQueuedWaiter(op.Slot, condition, op.Command.AppendKeys(nil, op.Args), wake)
	if op.IsDryRun {
		w.isProbe, w.registrations.kind = true, shard.WatchModifications
		// The registration of a probe outlasts its call, whose charge includes it.
		w.registrations.memory.Budget = &membudget.Budget{LimitBytes: math.MaxInt64}
	}
	return w
}

func (w *queuedWaiter) Join(blockedMicros uint64) { w.queues.Join(w.Waiter, blockedMicros) }

func (w *queuedWaiter) Leave(isRefused bool) {
	if len(w.registrations.byKey) > 0 {
		// A head must be registered or ready, or the command after a push would overtake its successor.
		w.queues.MarkReady(w.Waiter)
	}
	w.registrations.removeAll()
	w.queues.Leave(w.Waiter, isRefused)
}

func (w *queuedWaiter) Retry(hasTimedOut bool, execute func() shard.Result) (result shard.Result, isDone bool) {
	// A waiter behind others is woken when it reaches the head of a queue.
	if !hasTimedOut && !w.queues.MayRetry(w.Waiter) {
		return result, false
	}
	w.SkipsYield = hasTimedOut
	result = execute()
	w.ClearStall()
	return result, !errors.Is(result.Err, errTimeoutDeferred) && (hasTimedOut || findBlockedError(result.Err) == nil)
}

// runCommand registers under the lock that found the keys empty, so no push is missed.
func (w *queuedWaiter) runCommand(b *batch, run func() error) error {
	context := &b.context
	if w.queues.DropStaleWakeup(w.Waiter, &context.Transaction) {
		return errWaiterReady
	}
	if w.isProbe {
		// A dry run ends at its first write, and a probe must notice the pop that follows it.
		if err := w.watchHeadedKeys(b); err != nil {
			return err
		}
	}
	// A discarded run can be long, so only the first waiter that times out behind a ready head makes one.
	if w.SkipsYield && w.queues.HasDeferredTimeout(w.Waiter) && w.queues.DeferTimeout(w.Waiter) {
		return errTimeoutDeferred
	}
	context.Resumed = &w.Condition
	defer func() { context.Resumed = nil }()
	isServable := w.Condition.IsServable(context)
	replyStart := b.output.GetMark()
	err := run()
	if !isServable && errors.Is(err, command.ErrWrongType) {
		// A value of another type does not end the wait.
		err = &w.Condition
	}
	if w.SkipsYield && findBlockedError(err) == nil {
		// The error discards the effects, and the next run follows the earlier waiters.
		w.SkipsYield = false
		b.output.Truncate(replyStart)
		if w.queues.DeferTimeout(w.Waiter) {
			b.meter.Release() // A refusal of memory must not start a wait for the lease.
			return errTimeoutDeferred
		}
		return errWaiterReady
	}
	if err == nil {
		// The head of the queue of a BLMOVE's destination may not have registered yet.
		for _, key := range context.ReadyKeys {
			w.queues.RecordWakeup(key, w.Condition.Type)
		}
	}
	if findBlockedError(err) == nil || w.isProbe {
		return err
	}
	return cmp.Or(w.watchHeadedKeys(b), err)
}

func (w *queuedWaiter) watchHeadedKeys(b *batch) error {
	w.registrations.removeAll()
	for _, key := range w.queues.FinishRun(w.Waiter) {
		if err := w.registrations.add(b, key, w.Waiter); err != nil {
			return err
		}
	}
	return nil
}
