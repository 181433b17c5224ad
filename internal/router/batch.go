package router

import (
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// A node ends a long batch early, and the rest is then sent again. These limits bound that repetition.
	maxBatchCommandCount = 256
	maxBatchBytes        = 32 << 10
	// maxInlineResultCount results of one read are sent by the stream's reader, which alone would limit a shard to 25,000 a second.
	maxInlineResultCount = 24
)

var (
	errEarlierRefusal = outcome.NewRefusal(outcome.EarlierRefusal)
	errResultDropped  = outcome.NewUnknown(outcome.Memory).WithDetailf(
		"the router has no memory for the reply; the command may or may not have been executed")
)

// batch is one call for consecutive requests of a connection on a slot.
type batch struct {
	call       shardclient.Call
	connection *connection
	work       *workspace
	first      *entry
	entryCount int
	// isWrite has an element for each entry.
	isWrite [maxBatchCommandCount]bool
	// isOldest is set if no earlier reply was left when the batch was sent.
	isOldest bool
	sentAt   time.Time
	// index is the position in workspace.batches.
	index        int
	nextFinished *batch

	// commands backs the payload of several requests. The others back the slices of call.Result.
	commands, payload, detail []byte
	lengths                   []int
	memory                    membudget.Reservation
	// isDeferred is set if the result of a read was dropped, because too many replies wait for an earlier one.
	isDeferred bool
	// holdTimer is set if lastOutboxPosition is not 0.
	holdTimer          *time.Timer
	lastOutboxPosition uint64
}

// submitBatches sends the next requests of each slot that has none in flight.
func (c *connection) submitBatches() {
	w := c.work
	for {
		first, wasDeferred := w.queue.StartBatch()
		if first == nil {
			return
		}
		if wasDeferred && !first.Request.usesChannels {
			w.resumedAt = w.now
		}
		switch {
		case !w.queue.IsOldest(first) && (first.Request.usesChannels || c.isReplyMemoryFull()):
			w.queue.DeferBatch(first.Slot)
		case c.isInputClosed && first.Request.isWrite:
			c.refuseWrite(first, errInputClosed)
		case c.wouldPassEarlierMessage(first):
			c.refuseWrite(first, errEarlierMessagePending)
		default:
			c.submitBatch(first)
		}
	}
}

func (c *connection) submitBatch(first *entry) {
	c.attachScriptBody(first)
	w, r, b := c.work, &first.Request, batchPool.Get().(*batch)
	b.connection, b.work, b.first, b.entryCount, b.isOldest, b.index = c, w, first, 1, w.queue.IsOldest(first), len(w.batches)
	b.sentAt, b.call.Handler, b.call.Request = w.now, b, c.newShardRequest(r.mode, r.payload)
	request := &b.call.Request
	b.isWrite[0] = r.isWrite
	request.Slot, request.CommandCount, request.IsWrite, request.AllowsFollower = first.Slot, r.commandCount, r.isWrite, r.allowsFollower
	request.Deadline, request.ReportsReads = c.computeBatchDeadline(first), r.tracking != nil
	request.EndsAtMove = r.script.omitsBody()
	if c.canJoinPipeline(r) {
		b.addSuccessors()
		request.Watches = r.watches.listRenewableWatches(first.Slot)
	} else if r.mode == wire.ModeTransaction && r.watches != nil {
		r.watches.attachWatches(request)
	}
	request.IsContinued, request.IsDeterministic = r.isContinued, r.isDeterministic && b.entryCount == 1
	request.ScriptCopies = c.listScriptCopies(first, b.entryCount)
	request.ForwardsOutbox, request.HasOutboxBacklog = true, c.router.slowForwardingCount.Load() > 0
	b.memory.Budget, w.batches = &c.router.memory, append(w.batches, b)
	c.router.shards.Submit(&b.call)
}

// newShardRequest returns a request of the connection with one command.
func (c *connection) newShardRequest(mode wire.Mode, payload []byte) shardclient.Request {
	return shardclient.Request{
		Mode: mode, Payload: payload, CommandCount: 1, Protocol: c.protocol, Principal: c.principal, ConnectionID: uint64(c.identity.ID),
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

func (b *batch) appendToPipeline(r *request) {
	if request := &b.call.Request; r.mode == wire.ModeTransaction {
		b.commands, request.Mode = wire.AppendTransactionHeader(b.commands, r.commandCount), wire.ModeMixedPipeline
	}
	b.commands = append(b.commands, r.payload...)
}

// addSuccessors extends a batch by the following commands and transactions of its slot.
func (b *batch) addSuccessors() {
	request, last, holdsAllEarlier := &b.call.Request, b.first, b.isOldest
	for e := b.first.GetNextInSlot(); e != nil && b.entryCount < maxBatchCommandCount; e = e.GetNextInSlot() {
		r := &e.Request
		b.connection.attachScriptBody(e)
		last, holdsAllEarlier = e, holdsAllEarlier && (!last.Request.mayUseOutbox || e.Slot != wire.ClusterChannelSlot) && last.FindNextUnanswered() == e
		if !b.connection.canJoinPipeline(r) || len(request.Payload)+len(r.payload) > maxBatchBytes || r.usesChannels && !holdsAllEarlier ||
			r.isWrite && b.connection.isInputClosed || b.connection.wouldPassEarlierMessage(e) {
			break
		}
		if b.entryCount == 1 {
			b.appendToPipeline(&b.first.Request)
		}
		b.appendToPipeline(r)
		b.isWrite[b.entryCount] = r.isWrite
		b.entryCount++
		request.EndsAtMove = request.EndsAtMove || r.script.omitsBody()
		request.ReportsReads = request.ReportsReads || r.tracking != nil
		request.Payload, request.CommandCount = b.commands, b.entryCount
		request.IsWrite, request.AllowsFollower = request.IsWrite || r.isWrite, request.AllowsFollower && r.allowsFollower
	}
}

// HandleResult implements shardclient.Handler. Another goroutine may own the connection.
func (b *batch) HandleResult(call *shardclient.Call) {
	result := &call.Result
	b.startHoldTimer(result)
	if !b.AdmitReply(measureResult(result.Payload, result.Stream)) {
		b.dropResult()
	}
	if len(result.Payload) > wire.MaxBodyBytes {
		b.payload = result.Payload
	} else {
		b.payload = append(b.payload, result.Payload...)
	}
	b.detail = append(b.detail, result.Detail...)
	b.lengths, result.Reads = append(b.lengths, result.Lengths...), wire.CloneReads(result.Reads)
	b.publishResult()
}

// CanBufferReply implements shardclient.ReplyLimiter.
func (b *batch) CanBufferReply(commandIndex int) bool {
	return canBufferReply(b.memory.Budget, b.isWrite[min(commandIndex, b.entryCount-1)])
}

func (b *batch) publishResult() {
	c, w, isInline := b.connection, b.work, b.call.BurstIndex < maxInlineResultCount
	for isPushed := false; !isPushed; {
		b.nextFinished = w.finished.Load()
		isPushed = w.finished.CompareAndSwap(b.nextFinished, b)
	}
	if isInline {
		c.socket.Wake()
	} else if c.socket.Signal(clientconn.EventWoken) {
		go c.serveEvents()
	}
}

// AdmitReply implements shardclient.ReplyLimiter. It leaves half of client memory to the replies that can be sent at once.
func (b *batch) AdmitReply(byteCount int) (isAdmitted bool) {
	switch memory := b.memory.Budget; {
	case byteCount <= maxPooledRequestBytes:
		isAdmitted = true
	case b.isOldest || b.call.Request.IsWrite:
		isAdmitted = hasMemoryForReply(memory, b.call.Request.IsWrite, byteCount)
	default:
		isAdmitted = b.work.unsentBytes.Load() < maxUnsentReplyBytes && !memory.IsUnderPressure()
		b.isDeferred = !isAdmitted
	}
	if !isAdmitted {
		byteCount = 0
	}
	growth := byteCount - b.memory.GetBytes()
	b.memory.Grow(growth)
	b.work.unsentBytes.Add(int64(growth))
	return isAdmitted
}

// dropResult follows a refusal by AdmitReply.
func (b *batch) dropResult() {
	result := &b.call.Result
	if result.Stream != nil {
		_ = result.Stream.Close() // It only cancels the rest.
	}
	*result = shardclient.Result{Err: outcome.NewRefusal(outcome.Memory)}
	if b.call.Request.IsWrite {
		result.Err = errResultDropped
	}
}

func (c *connection) collectResults() {
	w := c.work
	for b := w.finished.Swap(nil); b != nil; {
		next, lastIndex := b.nextFinished, len(w.batches)-1
		w.batches[b.index] = w.batches[lastIndex]
		w.batches[b.index].index = b.index
		w.batches = slices.Delete(w.batches, lastIndex, lastIndex+1)
		c.applyResult(b)
		b.releaseBatch()
		b = next
	}
}

// applyResult gives the requests of b their replies. Those without one form the slot's next batch.
func (c *connection) applyResult(b *batch) {
	w, result, e, payload := c.work, &b.call.Result, b.first, b.payload
	e.Request.watches.renewTokens(b.call.Request.Watches, result.WatchToken)
	c.clientDeadline.recordBatch(w.now.Sub(b.sentAt), result.WorkDuration, isTimeout(result.Err), c.router.config.RequestTimeout)
	answeredCount := min(result.Count, b.entryCount)
	w.answeredCount += answeredCount
	if result.IsLong() && answeredCount > 0 {
		c.excuseWait()
	}
	for index := range answeredCount {
		r, length := &e.Request, len(payload)
		if index < len(b.lengths) {
			length = b.lengths[index]
		} else {
			r.stream = result.Stream
		}
		if answeredCount == 1 {
			r.reply, b.payload = payload[:length], r.reply
		} else {
			r.reply, payload = append(r.reply, payload[:length]...), payload[length:]
		}
		w.holdForOutbox(e, b)
		c.observeReply(e, b.detail)
		c.finishTracking(r, result, index)
		w.chargeReply(r)
		c.protectWriteResult(r)
		e = e.GetNextInSlot()
	}
	switch {
	case b.isDeferred:
		w.queue.DeferBatch(b.first.Slot)
	case result.Err.Kind == 0 || answeredCount == b.entryCount:
		if !b.call.Request.IsContinued && answeredCount < b.entryCount && w.now.Sub(b.sentAt) >= scheduler.MinContinuedWait {
			for range b.entryCount - answeredCount {
				e.Request.isContinued, e = true, e.GetNextInSlot()
			}
		}
		w.queue.FinishBatch(b.first.Slot, answeredCount)
	case result.Err.Kind == outcome.Failed && !result.Err.IsRefusal() && !result.IsDenied:
		c.setError(e, result.Err)
		w.queue.FinishBatch(b.first.Slot, answeredCount+1)
	default:
		c.refuseSlot(e, b.entryCount-answeredCount, result)
	}
}

// observeReply follows the result of a request that a shard has run.
func (c *connection) observeReply(e *entry, detail []byte) {
	c.router.scripts.removeRefusedCopies(&e.Request)
	switch r := &e.Request; {
	case r.mode == wire.ModeWatch:
		r.watches.recordToken(r.payload, detail)
	case r.mode == wire.ModeTransaction && isErrorReply(r.reply):
		c.adaptExecError(r)
	case r.script.cached != nil && !r.script.omitsBody():
		shard, _ := c.router.shards.GetOwner(e.Slot)
		c.router.scripts.recordDelivery(r.script.cached, shard, c.work.now, !isErrorReply(r.reply))
	}
}

func isErrorReply(reply []byte) bool { return len(reply) > 0 && reply[0] == '-' }

// refuseSlot answers first and all later requests of its slot, of which sentCount were in the batch that has failed.
func (c *connection) refuseSlot(first *entry, sentCount int, result *shardclient.Result) {
	w := c.work
	c.setError(first, result.Err)
	for index, e := 1, first.GetNextInSlot(); e != nil; index, e = index+1, e.GetNextInSlot() {
		if index < sentCount && result.Err.Kind == outcome.Unknown {
			c.setError(e, outcome.NewUnknown(result.Err.Cause)) // The detail may be true only of first.
		} else {
			c.setError(e, errEarlierRefusal)
		}
	}
	w.queue.RefuseBatch(first)
	if result.IsDenied {
		c.handleDenial()
	}
	if r := &first.Request; isTimeout(result.Err) && r.deadline.After(r.arrival) {
		shard, _ := c.router.shards.GetOwner(first.Slot)
		c.timer.recordTimeout(shard, w.now)
		w.timedOutAt = w.now
	}
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) releaseBatch() {
	b.work.unsentBytes.Add(-int64(b.memory.GetBytes()))
	b.memory.Release()
	b.connection, b.work, b.first, b.nextFinished, b.isDeferred = nil, nil, nil, nil, false
	b.call.Request, b.call.Result, b.holdTimer = shardclient.Request{}, shardclient.Result{}, nil
	b.commands, b.payload = recycleBuffer(b.commands, maxPooledBufferBytes), recycleBuffer(b.payload, maxPooledRequestBytes)
	b.detail, b.lengths = b.detail[:0], b.lengths[:0]
	batchPool.Put(b)
}
