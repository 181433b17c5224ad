package server

import (
	"errors"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/shard"
)

// routedBatch implements shardservice.Batch.
type routedBatch struct {
	batch   *batch
	origin  shardservice.Origin
	shard   *shard.Shard
	current *shardservice.Operation
	// isStreaming is set while origin is in Server.streams.
	isStreaming bool
	// repetitionCause is set by a publication whose operation must run again, because a script may ignore the error.
	repetitionCause error
	// preload is nil until a command of the pipeline has waited for the disk.
	preload *pipelinePreload
}

var routedBatchPool = sync.Pool{New: func() any {
	r := &routedBatch{batch: newBatch()}
	r.batch.routed = r
	r.batch.request.OnExecuted = func(future shard.CommitFuture) {
		r.batch.enqueuePublications(future)
		if r.current.OnExecuted != nil {
			r.current.OnExecuted(&r.batch.context)
		}
	}
	return r
}}

// AcquireBatch implements shardservice.Host.
func (h streamHost) AcquireBatch(config shardservice.BatchConfig) shardservice.Batch {
	r := routedBatchPool.Get().(*routedBatch)
	r.origin, r.shard = config.Origin, config.Shard
	b := r.batch
	b.attachServer(h.server, config.Protocol)
	b.turn, b.request.HasProgress = config.Turn, config.HasProgress
	b.markQueued(time.Since(config.Arrival))
	if config.Turn != nil {
		r.shard.RecordQueueWait(config.Turn.GetWait())
	}
	return r
}

func (r *routedBatch) GetOutput() *resp.Writer { return &r.batch.output }

func (r *routedBatch) Execute(routed *shardservice.Operation) shard.Result {
	b := r.batch
	op := operation{
		route: route{slot: routed.Slot, hasSlot: routed.HasSlot},
		flags: routed.Flags, command: routed.Command, args: routed.Args, key: routed.Key, shard: r.shard,
	}
	r.current, b.request.Attempt, b.request.SlotRange, b.request.IsDryRun = routed, routed.Attempt, routed.SlotRange, routed.IsDryRun
	b.trackedSlots.addOperation(&op)
	result := b.retryAfterMemoryRefusal(func() shard.Result { return r.submitOperation(&op) })
	if result.Status != shard.Executed {
		return result
	}
	if result.Err == nil && routed.HasSlot {
		b.countLookups()
	}
	if routed.Barrier != nil {
		b.server.counters.FollowerReadCount.Add(1)
	}
	if result.CommitFuture != (shard.CommitFuture{}) && !routed.IsDryRun {
		b.pending = append(b.pending, pendingReply{future: result.CommitFuture})
	}
	return result
}

func (r *routedBatch) submitOperation(op *operation) (result shard.Result) {
	b := r.batch
	for {
		status := b.admitOperation(op, r.current.Barrier != nil)
		if status != shard.Executed {
			return shard.Result{Status: status}
		}
		b.prepareRequest(op)
		switch {
		case r.current.Barrier != nil:
			result, _ = r.shard.ExecuteOnFollower(&b.context, &b.request, r.current.Barrier)
		case op.route.hasSlot:
			result = r.shard.Execute(&b.context, &b.request)
		default:
			b.turn.Suspend()
			result = r.shard.ExecuteOnShard(&b.context, &b.request)
		}
		if result.Status != shard.Executed || result.Err != nil {
			b.cancelCallbacks()
		}
		if errors.Is(result.Err, errEarlierFailure) {
			return shard.Result{Status: shard.NotLeader}
		}
		if !errors.Is(result.Err, errWaiterReady) {
			return result
		}
	}
}

func (r *routedBatch) runOperation(context *command.Context) (err error) {
	err = r.origin.CheckStart()
	if err != nil {
		return err
	}
	op := r.current
	if op.ReadKeys != nil {
		*op.ReadKeys = shardservice.KeySet{}
	}
	r.repetitionCause, context.StoresReply = nil, op.Attempt != nil && r.batch.request.IsWrite
	if w, isWaiter := op.Waiter.(*queuedWaiter); isWaiter {
		err = w.runCommand(r.batch, func() error { return op.RunCommand(context) })
	} else {
		err = op.RunCommand(context)
	}
	if r.repetitionCause != nil {
		return r.repetitionCause
	} else if err == nil {
		r.batch.noteOutboundMessages()
		err = r.origin.CheckReply(context.Reply)
	}
	if op.Attempt != nil {
		op.Attempt.HasSideEffects = len(r.batch.publications)+len(context.AppendedMessages) > 0
	}
	return err
}

func (r *routedBatch) collectReadKeys(cmd *command.Command, args [][]byte) {
	if b := r.batch; r.current.ReadKeys != nil {
		b.keys = cmd.AppendKeys(b.keys[:0], args)
		r.current.ReadKeys.AddKeys(b.keys)
	}
}

func (r *routedBatch) registerStreams() {
	r.isStreaming = true
	r.batch.server.streams.add(r.origin)
}

func (r *routedBatch) measureInputBytes() (byteCount int, hasInput bool) {
	return r.origin.GetInputBytes(), true
}

func (r *routedBatch) waitForLease(earlier shard.CommitFuture) (isGranted bool) {
	isGranted = r.origin.AwaitLease()
	if isGranted {
		earlier.Wait()
	}
	return isGranted
}

func (r *routedBatch) RecordCommand(cmd *command.Command, args [][]byte, err error) {
	r.batch.finishCommand(cmd, args)
	if err == nil {
		return
	}
	server, failure := r.batch.server, outcome.Classify(err)
	switch {
	case failure.Kind != outcome.NotExecuted:
		server.commandStats.GetCounters(cmd).FailedCount.Add(1)
		return
	case failure.Cause == outcome.Moved || failure.Cause == outcome.NotLeader:
		server.counters.RedirectCount.Add(1)
	case failure.Cause != outcome.Fenced && failure.GetCode() == outcome.CodeUnavailable:
		server.counters.UnavailableCount.Add(1)
	}
	if failure.Cause == outcome.Overloaded {
		server.counters.OverloadCount.Add(1)
	}
	server.commandStats.GetCounters(cmd).RejectedCount.Add(1)
}

func (r *routedBatch) IsTurnOver() bool { return r.batch.isFull() || r.batch.hasUsedTurn() }

func (r *routedBatch) EndTurn() {
	b := r.batch
	b.detachTurn()
	b.reserveOutputMemory()
}

func (r *routedBatch) Resolve() {
	b := r.batch
	b.finishPendingReplies()
	b.observeReplies(func() (address, name string) { return r.origin.GetRemoteAddress().String(), routerClientName })
	b.releaseEffectMemory()
}

func (r *routedBatch) Release() {
	b := r.batch
	b.finishPendingReplies() // A run that leaves a waiter blocked is never resolved.
	b.output.Reset()
	if r.isStreaming {
		b.server.streams.remove(r.origin)
	}
	b.releaseOutputMemory()
	if r.origin.GetInputBytes() > 0 {
		b.lookaheadArgs = nil
		b.resetContext() // Stale arguments would keep a large payload alive.
	}
	b.trackedSlots = trackedSlots{ids: b.trackedSlots.ids[:0]}
	b.resetForPool()
	*r = routedBatch{batch: b}
	routedBatchPool.Put(r)
}
