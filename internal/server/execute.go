package server

import (
	"errors"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/blocking"
	"github.com/slotkv/slotkv/internal/server/commandqueue"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shard"
)

// operation is one call of the shard: a command, a transaction or a registration.
type operation struct {
	route route
	// flags are those of all commands that run executes.
	flags command.Flags
	// run executes under the locks of its tags, possibly more than once.
	run     func(c *client) error
	command *command.Command
	args    [][]byte
	// key, if set, names the first tag to lock, and is sampled to find hot keys.
	key []byte
	// shard is set by submit.
	shard *shard.Shard
	// yield is how long submit has waited for blocked clients.
	yield blocking.YieldProgress
}

func (c *client) executeCommand(cmd *command.Command, args [][]byte) {
	id, hasKeys, err := cmd.FindSlot(args)
	if err != nil {
		c.failCommand(err)
		return
	}
	op := operation{route: route{slot: id, hasSlot: hasKeys}, flags: cmd.Flags, run: (*client).runCommand, command: cmd, args: args}
	if hasKeys {
		op.key = c.batch.findFirstKey(cmd, args)
		op.route.isWriteOnReplica = c.isWriteOnReplica(cmd, id)
		op.route.library = c.replies.library
	}
	reply, result := c.submit(&op)
	if blockedError := findBlockedError(result.Err); blockedError != nil {
		c.blockOnKeys(&op, blockedError)
	} else if movedSlot := findMovedScanSlot(&op); movedSlot != nil || result.Status == shard.NotLeader && !hasKeys {
		c.batch.output.Truncate(reply.start)
		c.forwardToLeader(&op, movedSlot)
	} else {
		if hasKeys && c.shouldForwardCommand(cmd, args) {
			reply.forwardable = copyForwardableCommand(cmd, args)
		}
		c.recordResult(reply, result)
	}
}

func (b *batch) findFirstKey(cmd *command.Command, args [][]byte) []byte {
	if cmd.Keys.First != 0 {
		return args[cmd.Keys.First]
	}
	b.keys = cmd.AppendKeys(b.keys[:0], args)
	return b.keys[0]
}

func (c *client) runCommand() error {
	return c.batch.context.Run(c.batch.operation.command, c.batch.operation.args)
}

// executeOperation submits op and answers it, without waiting for its outcome.
func (c *client) executeOperation(op *operation) {
	c.recordResult(c.submit(op))
}

// submitOnce is submit without a second run after a refusal of memory.
func (c *client) submitOnce(op *operation) (pendingReply, shard.Result) {
	b := c.batch
	op.shard, op.yield = c.server.config.Shard(), blocking.YieldProgress{}
	b.trackedSlots.addOperation(op)
	for {
		op.route.watches = c.watches
		reply := pendingReply{start: b.output.GetMark(), route: op.route}
		if barred := c.replies.checkBarrier(&op.route, op.flags&command.Write != 0); barred.Status != shard.Executed {
			return reply, barred
		}
		if op.shard == nil {
			return reply, shard.Result{Status: shard.NotOwner}
		}
		status := b.admitOperation(op, op.route.hasSlot && c.mayRunOnFollower(op))
		if status != shard.Executed {
			return reply, shard.Result{Status: status}
		}
		b.prepareRequest(op)
		var result shard.Result
		if op.route.hasSlot {
			result = c.executeOnSlot(op)
		} else {
			b.turn.Suspend()
			c.followerReads.clearBarrier()
			result = op.shard.ExecuteOnShard(&b.context, &b.request)
		}
		if result.Status != shard.Executed || result.Err != nil {
			b.cancelCallbacks()
		}
		switch {
		case result.Err == nil:
			return reply, result
		case errors.Is(result.Err, errEarlierFailure):
			c.replies.resolvePendingReplies()
		case !errors.Is(result.Err, errWaiterReady):
			return reply, result
		}
	}
}

func (c *client) runOperation(context *command.Context) error {
	b := c.batch
	if err := b.operation.run(c); err != nil {
		return err
	}
	if c.watches != nil && b.operation.command != nil && command.HasChangedOnlyStreamMetadata(context, b.operation.command) {
		b.request.ExemptWatcher = c.watches
	}
	return nil
}

func (c *client) registerStreams() {
	c.replies.isStreaming = true
	c.server.streams.add(c.socket)
}

// recordResult completes the reply that submit began.
func (c *client) recordResult(reply pendingReply, result shard.Result) {
	b := c.batch
	if result.Status != shard.Executed || result.Err != nil {
		b.output.Truncate(reply.start)
		b.cancelCallbacks()
	}
	if result.Status != shard.Executed {
		c.answerUnexecuted(reply, describeRefusal(result))
		return
	}
	if reply.route.hasSlot {
		c.replies.barriers.MarkExecuted(reply.route.slot)
	}
	if result.Err != nil {
		failure := outcome.Classify(result.Err)
		if failure.Kind == outcome.NotExecuted {
			c.watches.markConflict()
		}
		c.failRequest(reply.route, failure)
	} else if reply.route.hasSlot {
		b.countLookups()
	}
	if result.CommitFuture != (shard.CommitFuture{}) {
		reply.end, reply.future = b.output.GetMark(), result.CommitFuture
		b.pending = append(b.pending, reply)
		if queue := reply.forwardable.queue; queue != nil && (len(b.pending) > 1 || queue.ParsedBytes > unaccountedQueueBytes) {
			b.memory.Grow(commandqueue.ChunkBytes + queue.StoredBytes)
		}
	}
}

// answerUnexecuted answers a request that the local shard has refused.
func (c *client) answerUnexecuted(reply pendingReply, cause outcome.Error) {
	b := c.batch
	defer reply.forwardable.release()
	if reply.forwardable.queue != nil || c.watches != nil || refusal.IsRedirectable(cause) && b.hasPendingReplyOn(reply.route) {
		// The refusal of an earlier command raises a barrier for this one, and may end the WATCH.
		c.replies.resolvePendingReplies()
		reply.route.queuedCount = min(reply.route.queuedCount, b.countTrailingQueued())
	}
	if !c.replies.forwardOrRefuse(&b.output, reply, cause) && b.timing.command != nil {
		c.server.commandStats.GetCounters(b.timing.command).RejectedCount.Add(1)
	}
}

// submitAndWait executes an operation that writes no reply and waits for its
// outcome. If the slot is not served here, it returns the reason.
func (c *client) submitAndWait(op *operation) (shard.Status, error) {
	_, result := c.submit(op)
	if c.batch.turn.Suspend(); result.Status == shard.Executed && result.CommitFuture.Wait() != shard.Confirmed {
		return shard.NotLeader, nil
	}
	return result.Status, result.Err
}
