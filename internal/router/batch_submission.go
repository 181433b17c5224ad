package router

import (
	"cmp"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// minSlotBatchCount commands of one slot may share a batch even if a node has just run fewer in a turn. They cannot run in parallel.
	minSlotBatchCount = 32
	// A batch may exceed initialBatchCount only while it takes less than 1/fastBatchDivisor of the request timeout, so replies keep flowing.
	initialBatchCount, fastBatchDivisor = 128, 32
	// minEndingResultBytes of results can end a batch at a node.
	minEndingResultBytes = 4 << 10
	// maxParallelBatchCount bounds the later batches of a connection behind which the rest of its oldest one can queue.
	maxParallelBatchCount = 32
	// sharedConnectionWait bounds the wait for credit on a connection whose other callers would wait behind it.
	sharedConnectionWait = 400 * time.Millisecond
)

// submitBatches sends the next requests of each slot that has none in flight. The slots of one shard share a batch.
func (c *connection) submitBatches() {
	w, submittedCount, hasExpired := c.work, len(c.work.batches), c.work.queue.Len() > 0 && c.hasPipelineExpired()
	for first, wasDeferred := w.queue.StartBatch(); first != nil; first, wasDeferred = w.queue.StartBatch() {
		if wasDeferred && !first.Request.usesChannels {
			w.resumedAt = w.now
		}
		switch {
		case hasExpired:
			c.refuseUnsent(first, errPipelineTimeout)
		case !w.queue.IsOldest(first) && (first.Request.usesChannels || c.isReplyMemoryFull()):
			w.queue.DeferBatch(first.Slot)
		case c.isInputClosed && first.Request.isWrite:
			c.refuseUnsent(first, errInputClosed)
		default:
			c.addToBatch(first)
		}
	}
	clear(w.openBatches)
	for _, b := range w.batches[submittedCount:] {
		c.submitBatch(b)
	}
}

func (c *connection) getMaxBatchCount() int {
	return max(cmp.Or(c.maxBatchCount, initialBatchCount), c.work.queue.Len()/maxParallelBatchCount)
}

// adaptBatchSize follows a batch without an error. A node ends one after a large result, and the rest then waits for a round trip,
// whereas smaller batches of different slots run in parallel. After the end of a turn, they would only queue ahead of the oldest.
func (c *connection) adaptBatchSize(b *batch, answeredCount int, hasLargeResults bool) {
	limit := c.getMaxBatchCount()
	if 0 < answeredCount && answeredCount < len(b.entries) {
		if limit = answeredCount; !hasLargeResults {
			limit = max(limit, initialBatchCount)
		}
	} else if answeredCount >= limit {
		limit = min(2*limit, wire.MaxPipelineCommands)
	}
	if c.maxBatchCount = limit; c.work.now.Sub(b.sentAt) >= c.timeouts.requestTimeout/fastBatchDivisor {
		c.maxBatchCount = min(limit, initialBatchCount)
	}
}

// addToBatch adds first and its successors in the slot to a new batch, or to the open one of their shard.
func (c *connection) addToBatch(first *entry) {
	c.attachScriptBody(first)
	w, r := c.work, &first.Request
	shard, isShared := api.ShardID(0), false
	// The barrier behind an abandoned write must delay only its own slot.
	if (len(w.openBatches) > 0 || w.queue.HasReadySlot()) && c.canShareShardBatch(r) && !c.router.shards.HasAbandonedWrite(uint64(c.identity.ID)) {
		shard, isShared = c.router.shards.FindPipelineShard(first.Slot)
	}
	b := w.openBatches[shard]
	if !isShared || b == nil || len(b.entries) >= c.getMaxBatchCount() || !b.hasSpaceFor(r) {
		b = batchPool.Get().(*batch)
		b.connection, b.work, b.isOldest, b.index = c, w, w.queue.IsOldest(first), len(w.batches)
		w.batches = append(w.batches, b)
	}
	b.addEntry(first)
	if c.canJoinPipeline(r) {
		b.addSuccessors(first, isShared)
	}
	if isShared {
		if w.openBatches == nil {
			w.openBatches = map[api.ShardID]*batch{}
		}
		w.openBatches[shard] = b
	}
}

// canJoinPipeline reports whether r may share a batch. A transaction with watches needs the results of its predecessors.
func (c *connection) canJoinPipeline(r *request) bool {
	if r.mode != wire.ModeTransaction || r.watches != nil {
		return r.mode == wire.ModePipeline
	}
	// After the rollback of a transaction whose library then closes, the successors would commit without a reply.
	return !c.detectLibrary().AdaptToTransaction(r.form).ClosesAfterExecError(r.commandCount)
}

// canShareShardBatch reports whether r may share a batch with other slots. A node finds the slot of each command by its keys.
func (c *connection) canShareShardBatch(r *request) bool {
	return r.tag != 0 && r.watches == nil && !r.usesChannels && !r.needsOwnBatch && len(r.payload) <= wire.MaxChunkBytes/2 && c.canJoinPipeline(r)
}

func (b *batch) hasSpaceFor(r *request) bool {
	const maxHeaderBytes = 32
	return len(b.entries) < wire.MaxPipelineCommands && b.payloadBytes+len(r.payload)+maxHeaderBytes*(b.transactionCount+1) <= wire.MaxChunkBytes
}

func (b *batch) addEntry(e *entry) {
	b.entries, b.isWrite, b.payloadBytes = append(b.entries, e), append(b.isWrite, e.Request.isWrite), b.payloadBytes+len(e.Request.payload)
	if e.Request.mode == wire.ModeTransaction {
		b.transactionCount++
	}
}

// addSuccessors extends a batch by the commands and transactions that follow first in its slot.
func (b *batch) addSuccessors(first *entry, isShared bool) {
	c, last, holdsAllEarlier := b.connection, first, b.work.queue.IsOldest(first)
	maxCount := max(2*c.getMaxBatchCount(), minSlotBatchCount)
	for e := first.GetNextInSlot(); e != nil && len(b.entries) < maxCount; e = e.GetNextInSlot() {
		r := &e.Request
		c.attachScriptBody(e)
		last, holdsAllEarlier = e, holdsAllEarlier && last.FindNextUnanswered() == e
		if !c.canJoinPipeline(r) || isShared && !c.canShareShardBatch(r) || !b.hasSpaceFor(r) || r.usesChannels && !holdsAllEarlier ||
			r.isWrite && c.isInputClosed {
			return
		}
		b.addEntry(e)
	}
}

func (c *connection) submitBatch(b *batch) {
	first := b.entries[0]
	r, request := &first.Request, &b.call.Request
	b.sentAt, b.memory.Budget, b.call.Handler, *request = c.work.now, &c.router.memory, b, c.newShardRequest(r.mode, r.payload)
	request.Slot, request.Tag, request.CommandCount, request.Deadline = first.Slot, uint64(r.tag), r.commandCount, c.computeBatchDeadline(first)
	request.MaxExtension = c.timeouts.computeMaxExtension(request.Deadline, c.pipeline)
	request.AllowsFollower, request.IsDeterministic = true, r.isDeterministic && len(b.entries) == 1
	for _, e := range b.entries {
		request.IsWrite, request.AllowsFollower = request.IsWrite || e.Request.isWrite, request.AllowsFollower && e.Request.allowsFollower
		request.EndsAtMove, request.ReportsReads = request.EndsAtMove || e.Request.script.omitsBody(), request.ReportsReads || e.Request.tracking != nil
	}
	if len(b.entries) > 1 {
		b.encodePipeline()
	}
	if c.canJoinPipeline(r) {
		request.Watches = r.watches.listRenewableWatches(first.Slot)
	} else if r.mode == wire.ModeTransaction && r.watches != nil {
		r.watches.attachWatches(request)
	}
	request.ScriptCopies = c.listScriptCopies(b.entries)
	c.router.shards.Submit(&b.call)
}

func (b *batch) encodePipeline() {
	request := &b.call.Request
	for index, e := range b.entries {
		if e.Request.mode == wire.ModeTransaction {
			b.commands, request.Mode = wire.AppendTransactionHeader(b.commands, e.Request.commandCount), wire.ModeMixedPipeline
		}
		if b.commands = append(b.commands, e.Request.payload...); index > 0 && e.Slot != b.entries[index-1].Slot {
			b.otherSlots = append(b.otherSlots, e.Slot)
		}
	}
	if request.Payload, request.CommandCount = b.commands, len(b.entries); len(b.otherSlots) > 0 {
		request.Mode, request.OtherSlots, request.EndsAtMove = wire.ModeShardPipeline, b.otherSlots, true
	}
}

// newShardRequest returns a request of the connection with one command.
func (c *connection) newShardRequest(mode wire.Mode, payload []byte) shardclient.Request {
	request := shardclient.Request{
		Mode: mode, Payload: payload, CommandCount: 1, Protocol: c.protocol, Principal: c.principal, ConnectionID: uint64(c.identity.ID),
		MaxExtension: c.timeouts.getMaxExtension(),
	}
	if c.timeouts.isConnectionShared && c.timeouts.declared.Duration == 0 {
		request.MaxCreditWait = sharedConnectionWait
	}
	return request
}
