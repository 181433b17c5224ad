package server

import (
	"errors"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shard"
)

// errEarlierFailure stops an operation that could overtake a dropped predecessor.
var errEarlierFailure = errors.New("an earlier command of the connection failed")

// requester is the origin of a batch's operations: a client or a routedBatch. The rules that both follow are methods of batch.
type requester interface {
	// runOperation executes batch.operation under the locks of its tags.
	runOperation(context *command.Context) error
	// registerStreams follows an operation whose reply is streamed.
	registerStreams()
	// measureInputBytes returns the client memory of the request. A requester without input cannot wait for memory.
	measureInputBytes() (byteCount int, hasInput bool)
	// waitForLease waits until no other large request grows, and then for earlier.
	waitForLease(earlier shard.CommitFuture) (isGranted bool)
}

func (b *batch) getRequester() requester {
	if b.routed != nil {
		return b.routed
	}
	return b.client
}

// admitOperation refuses op if it has waited too long for its turn, or writes to a throttled slot.
func (b *batch) admitOperation(op *operation, mayRunOnFollower bool) shard.Status {
	id, status := op.route.slot, shard.Executed
	switch {
	case !op.route.hasSlot:
		return status
	case op.route.kind != refusal.Subscription && b.turn.ShouldRefuse(id) && (op.shard.IsOpen(id) || mayRunOnFollower):
		status = shard.Overloaded
	case op.flags&command.Write != 0 && (op.shard.IsThrottled(id) || b.routed == nil && op.shard.RefusesDirectWrite(id)):
		status = shard.Throttled
	default:
		return status
	}
	op.shard.RecordRefusal(id)
	return status
}

// prepareRequest lets the woken blocked clients of the slot go first, and makes b.request execute op.
func (b *batch) prepareRequest(op *operation) {
	b.yieldToWaiters(op)
	b.operation = *op
	b.request.Slot, b.request.Key, b.request.IsWrite = op.route.slot, op.key, op.flags&command.Write != 0
	b.request.Arrival, b.request.FreesSpace = b.arrival, op.flags&command.FreesSpace != 0
	b.request.Turn = requestTurn{b}
	b.request.UsesOnlyMessageLog = op.flags&command.PubSub != 0 && (op.command != nil || b.routed != nil && b.routed.current.IsInternal)
	b.request.IsImporter = op.flags&command.Importer != 0
}

// runRequest is the Run of b.request.
func (b *batch) runRequest(context *command.Context) error {
	b.request.ExemptWatcher = nil
	// An earlier run of the operation may have prepared publications.
	b.cancelCallbacks()
	if count := len(b.pending); count > 0 && b.pending[count-1].future.BlocksSuccessor() {
		return errEarlierFailure
	}
	if b.mustYield(&b.operation) {
		return errWaiterReady
	}
	context.IsNested = false
	b.meter.Start()
	defer b.meter.Stop()
	b.publicationRefusal = nil
	err := b.getRequester().runOperation(context)
	if err != nil && b.publicationRefusal != nil && !outcome.Classify(err).IsRefusal() {
		// A script turns the refusal into an ordinary error, behind which the pipeline would continue.
		return b.publicationRefusal
	} else if err != nil {
		return err
	}
	if b.output.HasStreams() {
		b.meter.ChargeScratch(stalledStreamBytes)
		b.getRequester().registerStreams()
	}
	return b.meter.GetError()
}

// countLookups follows an operation that has succeeded on a slot.
func (b *batch) countLookups() {
	if lookups := &b.context.Lookups; !b.request.IsWrite {
		b.timing.hitCount += int(lookups.Total - lookups.Missed)
		b.timing.missCount += int(lookups.Missed)
	}
}

// hasUsedTurn reports whether the remaining commands must wait for a later turn.
func (b *batch) hasUsedTurn() bool {
	return b.turn.ShouldEnd(b.timing.commandStart - b.timing.queueWait - b.request.Waits.Disk*(diskWaitDivisor-1)/diskWaitDivisor)
}

// finishPendingReplies follows the outcome of the last pending reply.
func (b *batch) finishPendingReplies() {
	b.cancelCallbacks()
	for _, callback := range b.callbacks {
		callback.run(b.pending[callback.pendingIndex].future.Wait() == shard.Confirmed)
	}
	b.callbacks = nil
	for index := range b.pending {
		b.pending[index].forwardable.release()
	}
	clear(b.pending)
	b.pending = b.pending[:0]
}

// releaseEffectMemory follows the commit of the effects.
func (b *batch) releaseEffectMemory() {
	if keptBytes := b.output.Cap() + b.streamBytes; b.memory.GetBytes() > keptBytes {
		b.memory.Grow(keptBytes - b.memory.GetBytes())
	}
}

// releaseOutputMemory follows the sending of the output.
func (b *batch) releaseOutputMemory() {
	b.streamBytes = 0
	b.output.Shrink(maxPooledOutputBytes)
	b.memory.Release()
}
