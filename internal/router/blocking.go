package router

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func (c *connection) startBlockingCommand(cmd *command.Command, args [][]byte, id slot.ID) error {
	refusal := c.checkBarrier(id, isWrite(cmd))
	if refusal.Kind != 0 {
		return refusal
	}
	invalidation := c.encodeInvalidation(c.appendTrackedKeys(nil, cmd, args))
	err := c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		attempt := c.newShardRequest(wire.ModePipeline, wire.AppendCommand(nil, args...))
		attempt.Slot, attempt.IsWrite = id, isWrite(cmd)
		result, err := c.router.executeBlocking(ctx, attempt, cmd.FindBlockTimeout(args))
		return func() error {
			switch {
			case result.IsDenied:
				c.handleDenial()
			case outcome.IsNotExecuted(err), outcome.IsUnknown(err):
				c.barriers.Raise(id, outcome.EarlierRefusal, c.work.now)
			case result.IsBlocked:
				c.work.scratch.WriteNullArray()
				return c.queueScratchReply()
			case err == nil:
				e := &entry{Request: request{reply: result.Payload, stream: result.Stream, invalidation: invalidation}}
				c.work.chargeReply(&e.Request)
				c.work.queue.PushAnswered(e)
			}
			return err
		}
	})
	c.work.task.isBlocking = true
	return err
}

// executeBlocking alternates between attempt and a wait that has no effect, so that no element is popped for a client that has left.
// A timeout of 0 means no limit.
func (r *Router) executeBlocking(ctx context.Context, attempt shardclient.Request, timeout time.Duration) (shardclient.Result, error) {
	wait := attempt
	wait.Mode, wait.WaitRank = wire.ModeWait, uint64(time.Now().UnixMicro())
	if timeout > 0 {
		wait.Deadline = time.Now().Add(timeout)
	}
	for {
		attempt.Deadline = time.Now().Add(r.config.RequestTimeout)
		result, err := r.shards.Execute(ctx, attempt)
		if err != nil || !result.IsBlocked {
			return result, err
		}
		if len(result.Detail) > 0 {
			attempt.Payload, wait.Payload = result.Detail, result.Detail
		}
		r.counters.blockedClients.Add(1)
		result, err = r.shards.Execute(ctx, wait)
		r.counters.blockedClients.Add(-1)
		result.IsBlocked = result.IsBlocked || ctx.Err() != nil
		if err != nil || result.IsBlocked {
			return result, err
		}
	}
}
