package shardservice

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// popTimeout is how long a probe that has ended keeps its successors waiting, unless its key changes first.
	popTimeout = 50 * time.Millisecond
	// These estimate a waiter with its call, and the queue entry of each key.
	waiterOverheadBytes = 1 << 10
	waitKeyBytes        = 192
)

// waiter is a call of wire.ModeWait. It shares the queues of direct clients, so it pops before the pusher's next command runs.
type waiter struct {
	call *call
	// queued is set from the first run that blocks until the waiter leaves the queues.
	queued           Waiter
	isProbe          bool
	memory           membudget.Reservation
	stopSessionWatch func() bool

	ticket scheduler.Ticket
	// eventCount is not 0 from an event until a turn has handled it, and never again after the last turn.
	eventCount atomic.Int32
	// timer ends the request's timeout, and after the reply popTimeout. It is nil without either.
	timer      *time.Timer
	hasReplied bool
	deadline   time.Time
}

func (w *waiter) requestTurn() {
	if w.eventCount.Add(1) == 1 {
		w.call.stream.service.config.Scheduler.Add(&w.ticket, scheduler.Wakeup)
	}
}

func (w *waiter) setDeadline(deadline time.Time) {
	w.stopTimer()
	w.deadline, w.timer = deadline, time.AfterFunc(time.Until(deadline), w.requestTurn)
}

func (w *waiter) stopTimer() {
	if w.timer != nil {
		w.timer.Stop()
	}
}

func (w *waiter) hasTimedOut() bool { return w.timer != nil && !time.Now().Before(w.deadline) }

func (c *call) startWait(turn *scheduler.Turn) {
	w := &waiter{call: c, memory: membudget.Reservation{Budget: c.stream.service.config.WatchMemory}}
	w.ticket.Task, w.stopSessionWatch = w, context.AfterFunc(c.session, c.drain)
	w.eventCount.Store(1)
	c.stream.mutex.Lock()
	c.waiter = w
	c.stream.mutex.Unlock()
	if c.request.Timeout > 0 {
		w.setDeadline(c.arrival.Add(c.request.Timeout))
	}
	w.RunTurn(turn)
}

// RunTurn implements scheduler.Task.
func (w *waiter) RunTurn(turn *scheduler.Turn) {
	eventCount, st := w.eventCount.Load(), w.call.stream
	if w.hasReplied {
		st.isSilent.CompareAndSwap(false, w.hasTimedOut())
		w.leaveQueues(false)
		return
	}
	x := w.call.beginExecution(turn, time.Now())
	isDone := w.tryCommand(x)
	x.batch.EndTurn()
	if isDone {
		w.sendReply(x, turn)
	} else {
		x.release()
	}
	if w.queued != nil && w.eventCount.Add(-eventCount) > 0 {
		st.service.config.Scheduler.Add(&w.ticket, scheduler.Wakeup)
	}
}

// tryCommand reports whether x has the reply.
func (w *waiter) tryCommand(x *execution) (isDone bool) {
	hasTimedOut := w.hasTimedOut()
	// A probe need not confirm that its key is empty, because its router makes a last attempt.
	if w.call.isCancelled.Load() || w.isProbe && hasTimedOut {
		x.reply.Status = w.call.getCancelledStatus()
		return true
	}
	err := w.prepareOperation(x)
	if err != nil {
		x.setError(outcome.Classify(err))
		return true
	}
	var result shard.Result
	if w.queued == nil {
		result = x.batch.Execute(&x.operation)
	} else if result, isDone = w.queued.Retry(hasTimedOut, func() shard.Result { return x.batch.Execute(&x.operation) }); !isDone {
		return false
	}
	condition, isBlocked := errors.AsType[*command.BlockedError](result.Err)
	switch {
	case result.Status != shard.Executed:
		_ = x.setRefusal(result.Status) // The statistics have counted the command when it blocked.
		w.leaveQueues(result.Status != shard.Fenced && result.Status != shard.Evicted)
	case isBlocked && !hasTimedOut:
		return !w.joinQueues(x, condition)
	case isBlocked:
		x.addFuture(result.CommitFuture)
		x.reply.Status = wire.StatusBlocked
	case outcome.IsNotExecuted(result.Err):
		x.addFuture(result.CommitFuture)
		x.setError(outcome.Classify(result.Err))
	case !w.isProbe:
		x.addResult(result.CommitFuture, result.Err)
	}
	return true
}

func (w *waiter) prepareOperation(x *execution) error {
	cmd, rest, err := x.prepareCommand(w.call.request.Payload)
	if err != nil {
		return err
	}
	op := &x.operation
	if !cmd.MayBlock(x.args) || !op.HasSlot {
		return newModeError(cmd)
	}
	if w.call.request.ID.Sequence != 0 {
		op.Attempt = &x.attempt
	} else if cmd.Has(command.Write) {
		w.isProbe, op.IsDryRun, op.Flags = true, true, 0
	}
	op.Waiter = w.queued
	if w.queued != nil {
		return nil
	}
	resumed, err := x.parseBlockedState(rest)
	op.Run = func(context *command.Context) error {
		context.Resumed = resumed
		defer func() { context.Resumed = nil }()
		// The command has blocked before, so a value of another type does not end its wait.
		condition := cmd.FindPopCondition(x.args)
		if condition != nil && w.isProbe {
			return condition // It runs at the head of its queues, because an element may be meant for an earlier probe.
		}
		ignoresWrongType := condition != nil && !condition.IsServable(context)
		err := context.Run(cmd, x.args)
		if ignoresWrongType && errors.Is(err, command.ErrWrongType) {
			return condition
		}
		return err
	}
	return err
}

func (x *execution) parseBlockedState(encoded []byte) (*command.BlockedError, error) {
	parser := resp.Parser{Limits: x.call.stream.service.config.CommandLimits}
	state, _, err := parser.Parse(nil, encoded)
	if err != nil && len(encoded) > 0 {
		return nil, errMalformedPayload
	}
	return command.DecodeBlockedState(state)
}

// joinQueues otherwise sets the reply's status.
func (w *waiter) joinQueues(x *execution, condition *command.BlockedError) (hasJoined bool) {
	c, st := w.call, w.call.stream
	if !w.memory.TryGrow(waiterOverheadBytes + c.measureRequest() + 2*len(c.request.Payload) + waitKeyBytes*len(condition.Keys)) {
		x.setError(errListenerMemory)
		return false
	}
	c.setBudgetBytes(0)
	if t := c.transfer; t != nil && t.hasClaim {
		st.service.config.LargeRequests.MarkIdle(&t.claim)
	}
	w.queued = st.service.config.Host.NewWaiter(&x.operation, condition, w.requestTurn)
	w.queued.Join(c.request.WaitRank)
	w.requestTurn()
	st.service.waiterCount.Add(1)
	st.unlockOutput((&wire.Reply{CallID: c.request.CallID, Status: wire.StatusListening}).AppendFrame(st.lockOutput(0)))
	return true
}

func (w *waiter) sendReply(x *execution, turn *scheduler.Turn) {
	c, st := w.call, w.call.stream
	if w.memory.GetBytes() > 0 {
		st.service.waiterCount.Add(-1)
	}
	w.hasReplied = true
	w.memory.Release()
	w.stopSessionWatch()
	if w.isProbe && w.queued != nil && x.reply.Status == wire.StatusOK && !st.isSilent.Load() {
		// Otherwise one push would end the probes of all routers.
		w.setDeadline(time.Now().Add(popTimeout))
	} else {
		w.leaveQueues(false)
	}
	c.execution = x
	if !c.answerAfterCommit(turn) {
		st.conn.Wake()
	}
}

func (w *waiter) leaveQueues(isRefused bool) {
	w.stopTimer()
	if w.queued != nil {
		w.queued.Leave(isRefused)
		w.queued = nil
	}
}
