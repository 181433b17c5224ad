package router

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func canBlock(cmd *command.Command, args [][]byte) bool {
	_, canBlock := cmd.FindBlockTimeout(args)
	return canBlock
}

// listAttempts returns the requests of a blocking command, of which at most one may take effect.
func (c *connection) listAttempts(cmd *command.Command, alternatives [][][]byte) (attempts []shardclient.Request, _ error) {
	byteCount := 0
	for _, alternative := range alternatives {
		id, _, err := cmd.FindSlot(alternative)
		if err != nil {
			return nil, err
		}
		refusal := c.checkBarrier(id, isWrite(cmd))
		if refusal.Kind != 0 {
			return nil, refusal
		}
		byteCount += measureArguments(alternative)
		if !c.hasMemoryFor(byteCount) {
			c.barriers.Raise(id, outcome.Memory, c.work.now)
			return nil, membudget.ErrExhausted
		}
		attempt := c.newShardRequest(wire.ModePipeline, wire.AppendCommand(nil, alternative...))
		attempt.Slot, attempt.IsWrite = id, isWrite(cmd)
		attempts = append(attempts, attempt)
	}
	return attempts, nil
}

func (c *connection) startBlockingCommand(cmd *command.Command, args [][]byte) error {
	alternatives := splitPop(cmd, args)
	splitMemory := membudget.Reservation{Budget: &c.router.splitMemory}
	err := c.reserveMemory(&splitMemory, estimateSplitBytes(alternatives))
	if err != nil {
		return err
	}
	attempts, err := c.listAttempts(cmd, alternatives)
	if err != nil {
		splitMemory.Release()
		return err
	}
	timeout, _ := cmd.FindBlockTimeout(args)
	invalidation, watches := c.encodeBlockingInvalidation(cmd, args), c.watches
	isResumed := c.suspendedBlock != nil
	start := c.resumeBlock(attempts)
	wait := shardclient.Wait{Start: start.StartedAt, IsResumed: isResumed}
	if timeout > 0 {
		wait.End = start.timeoutStart.Add(timeout)
	}
	err = c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		var result shardclient.Result
		if len(attempts) == 1 {
			result = c.executeBlocking(ctx, watches, &attempts[0], wait, &start.HasBlocked)
		} else {
			result = c.executeMultiSlotPop(ctx, &multiSlotPop{watches: watches, wait: wait, attempts: attempts}, cmd, args, &start.HasBlocked)
		}
		isInterrupted := ctx.Err() != nil && (result.IsBlocked || result.Err.Kind == outcome.NotExecuted)
		return func() error {
			if isInterrupted && !c.isDraining && !c.isAborted {
				c.suspendBlock(args, attempts, start)
				return nil
			}
			return c.finishBlockingCommand(attempts, result, invalidation)
		}
	})
	c.work.task.isBlocking, c.work.task.splitMemory = true, splitMemory
	return err
}

func (c *connection) finishBlockingCommand(attempts []shardclient.Request, result shardclient.Result, invalidation []byte) error {
	switch {
	case result.IsDenied:
		c.handleDenial()
	case result.Err.Kind == outcome.Failed:
	case result.Err.Kind != 0:
		for _, attempt := range attempts {
			c.barriers.Raise(attempt.Slot, outcome.EarlierRefusal, c.work.now)
		}
	case result.IsBlocked:
		c.work.scratch.WriteNullArray()
		c.work.scratch.WriteRaw(invalidation)
		return c.queueScratchReply()
	default:
		e := &entry{Request: request{reply: result.Payload, stream: result.Stream, invalidation: invalidation, isWrite: attempts[0].IsWrite}}
		c.work.chargeReply(&e.Request)
		c.protectWriteResult(&e.Request)
		c.work.queue.PushAnswered(e)
		return nil
	}
	return result.Err
}

// executeBlocking runs a command on one slot, and waits if it would block. It then sets hasBlocked, with which it starts at the wait.
func (c *connection) executeBlocking(ctx context.Context, watches *watchSet, attempt *shardclient.Request,
	wait shardclient.Wait, hasBlocked *bool,
) shardclient.Result {
	if !*hasBlocked {
		result := c.executeAttempt(ctx, watches, *attempt, c.router.limitPopDeadline(c.computeTaskDeadline(), wait))
		if !result.IsBlocked || hasEnded(wait) {
			return result
		}
		*hasBlocked, attempt.Payload = true, append(attempt.Payload, result.Detail...)
	}
	request := *attempt
	if !wait.End.IsZero() {
		request.Deadline = wait.End.Add(c.timeouts.getReplyTimeout())
	}
	return c.router.waitOnNode(ctx, request, wait)
}

// limitPopDeadline shortens the deadline that all calls of one pass over the attempts share.
func (r *Router) limitPopDeadline(deadline time.Time, wait shardclient.Wait) time.Time {
	if wait.End.IsZero() {
		return deadline
	}
	return selectEarlier(deadline, r.computeWaitDeadline(wait))
}

// computeWaitDeadline returns the latest time of the reply to a blocking command, or zero if it has no timeout.
func (r *Router) computeWaitDeadline(wait shardclient.Wait) time.Time {
	if wait.End.IsZero() {
		return time.Time{}
	}
	return wait.End.Add(r.config.RequestTimeout)
}

func (c *connection) executeAttempt(ctx context.Context, watches *watchSet, attempt shardclient.Request, deadline time.Time) shardclient.Result {
	attempt.Deadline, attempt.Watches = deadline, watches.listRenewableWatches(attempt.Slot)
	result := c.router.executeBuffered(ctx, attempt)
	watches.renewTokens(attempt.Watches, result.WatchToken)
	return result
}

func hasEnded(wait shardclient.Wait) bool { return !wait.End.IsZero() && !time.Now().Before(wait.End) }

// waitOnNode has the node run request at the push.
func (r *Router) waitOnNode(ctx context.Context, request shardclient.Request, wait shardclient.Wait) shardclient.Result {
	var isQueued atomic.Bool
	wait.OnQueued = func() {
		if !isQueued.Swap(true) {
			r.counters.blockedClients.Add(1)
		}
	}
	request.Mode, request.Wait = wire.ModeWait, &wait
	result := r.executeWait(ctx, request)
	if isQueued.Load() {
		r.counters.blockedClients.Add(-1)
	}
	return result
}

// executeWait repeats a wait that is longer than wire.MaxTimeout.
func (r *Router) executeWait(ctx context.Context, request shardclient.Request) shardclient.Result {
	if request.Deadline.IsZero() {
		request.Deadline = r.computeWaitDeadline(*request.Wait)
	}
	for {
		result := r.executeBuffered(ctx, request)
		if ctx.Err() != nil && result.Err.Kind == outcome.NotExecuted {
			return shardclient.Result{IsBlocked: true}
		}
		if !result.IsBlocked || hasEnded(*request.Wait) {
			return result
		}
	}
}
