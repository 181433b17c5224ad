package router

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// maxCrossSlotPopArguments bounds the calls that one blocked client has.
const maxCrossSlotPopArguments = 256

func canBlock(cmd *command.Command, args [][]byte) bool {
	_, canBlock := cmd.FindBlockTimeout(args)
	return canBlock
}

// splitPop turns a pop whose keys span slots into one for each key, in their order. It returns any other command as it is.
func splitPop(cmd *command.Command, args [][]byte) (alternatives [][][]byte) {
	if _, _, err := cmd.FindSlot(args); err == nil || len(args) > maxCrossSlotPopArguments {
		return [][][]byte{args}
	}
	keys := cmd.AppendKeys(nil, args)
	for _, key := range keys {
		switch cmd.Name {
		case "blpop", "brpop", "bzpopmin", "bzpopmax":
			alternatives = append(alternatives, [][]byte{args[0], key, args[len(args)-1]})
		case "blmpop", "bzmpop":
			alternatives = append(alternatives, slices.Concat(args[:2], [][]byte{[]byte("1"), key}, args[3+len(keys):]))
		default:
			return [][][]byte{args}
		}
	}
	return alternatives
}

// listAttempts returns the requests of a blocking command, of which at most one may take effect.
func (c *connection) listAttempts(cmd *command.Command, args [][]byte) (attempts []shardclient.Request, _ error) {
	byteCount := 0
	for _, alternative := range splitPop(cmd, args) {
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
	attempts, err := c.listAttempts(cmd, args)
	if err != nil {
		return err
	}
	timeout, _ := cmd.FindBlockTimeout(args)
	invalidation, watches := c.encodeBlockingInvalidation(cmd, args), c.watches
	err = c.startTask(args, func(ctx context.Context, _ [][]byte) taskResult {
		result := c.executeBlocking(ctx, watches, attempts, timeout)
		return func() error { return c.finishBlockingCommand(attempts, result, invalidation) }
	})
	c.work.task.isBlocking = true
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
		return c.queueScratchReply()
	default:
		e := &entry{Request: request{reply: result.Payload, stream: result.Stream, invalidation: invalidation}}
		c.work.chargeReply(&e.Request)
		c.work.queue.PushAnswered(e)
		return nil
	}
	return result.Err
}

// executeBlocking alternates between the attempts and a wait that has no effect, so that no element is popped for a client
// that has left. A timeout of 0 means no limit.
func (c *connection) executeBlocking(ctx context.Context, watches *watchSet, attempts []shardclient.Request, timeout time.Duration) shardclient.Result {
	r, start, deadline := c.router, time.Now(), time.Time{}
	if timeout > 0 {
		deadline = start.Add(timeout)
	}
	for {
		for index, attempt := range attempts {
			attempt.Deadline = c.computeTaskDeadline()
			attempt.Watches = watches.listRenewableWatches(attempt.Slot)
			result, err := r.shards.Execute(ctx, attempt)
			watches.renewTokens(attempt.Watches, result.WatchToken)
			if err != nil || !result.IsBlocked {
				return result
			}
			if len(result.Detail) > 0 {
				attempts[index].Payload = result.Detail
			}
		}
		if timeout > 0 && !time.Now().Before(deadline) {
			return shardclient.Result{IsBlocked: true}
		}
		result := r.waitForAny(ctx, attempts, start, deadline)
		// After a pause of the process, the end of the wait can precede the poller's event.
		if ctx.Err() != nil || clientconn.HasPeerClosed(c.socket.Descriptor) {
			return shardclient.Result{IsBlocked: true}
		}
		if result.Err.Kind != 0 || result.IsBlocked {
			return result
		}
	}
}

// waitForAny waits for all attempts at once, and returns the result of the wait that ends first.
func (r *Router) waitForAny(ctx context.Context, attempts []shardclient.Request, start, deadline time.Time) shardclient.Result {
	r.counters.blockedClients.Add(1)
	defer r.counters.blockedClients.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan shardclient.Result, len(attempts))
	waitForKeys := func(wait shardclient.Request) {
		wait.Mode, wait.WaitRank, wait.Deadline = wire.ModeWait, uint64(start.UnixMicro()), deadline
		result, _ := r.shards.Execute(ctx, wait) // The result holds the error too.
		results <- result
		cancel()
	}
	for _, attempt := range attempts[1:] {
		go waitForKeys(attempt)
	}
	waitForKeys(attempts[0])
	return <-results
}
