package router

import (
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

var (
	errEarlierRefusal = outcome.NewRefusal(outcome.EarlierRefusal)
	errResultDropped  = outcome.NewUnknown(outcome.Memory).WithDetailf(
		"the router has no memory for the reply; the command may or may not have been executed")
)

// batch is one call for requests of a connection on one shard.
type batch struct {
	call       shardclient.Call
	connection *connection
	work       *workspace
	// entries has consecutive requests of each slot, slot after slot. isWrite has an element for each, which other goroutines may read.
	entries                        []*entry
	isWrite                        []bool
	payloadBytes, transactionCount int
	// isOldest is set if no earlier reply was left when the batch was sent.
	isOldest bool
	sentAt   time.Time
	// index is the position in workspace.batches.
	index        int
	nextFinished *batch

	// commands and otherSlots back the request of several entries. The others back the slices of call.Result.
	commands, payload, detail []byte
	lengths                   []int
	otherSlots                []slot.ID
	memory                    membudget.Reservation
	// isDeferred is set if the result of a read was dropped, because too many replies wait for an earlier one.
	isDeferred bool
}

// HandleResult implements shardclient.Handler. Another goroutine may own the connection.
func (b *batch) HandleResult(call *shardclient.Call) {
	result := &call.Result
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
	return canBufferReply(b.memory.Budget, b.isWrite[min(commandIndex, len(b.isWrite)-1)])
}

func (b *batch) publishResult() {
	c, w := b.connection, b.work
	for isPushed := false; !isPushed; {
		b.nextFinished = w.finished.Load()
		isPushed = w.finished.CompareAndSwap(b.nextFinished, b)
	}
	c.router.loop.WakeSoon(&c.socket)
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

// applyResult gives the requests of b their replies. Those without one form the next batches of their slots.
func (c *connection) applyResult(b *batch) {
	w, result, payload := c.work, &b.call.Result, b.payload
	b.entries[0].Request.watches.renewTokens(b.call.Request.Watches, result.WatchToken)
	c.recordDelay(b)
	answeredCount, hasLargeResults := min(result.Count, len(b.entries)), len(payload) >= minEndingResultBytes || result.Stream != nil
	for index, e := range b.entries[:answeredCount] {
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
		r.reply = c.cutOutboxPrefix(e.Slot, r.reply)
		c.observeReply(e, b.detail)
		c.finishTracking(r, result, index)
		w.chargeReply(r)
		c.protectWriteResult(r)
	}
	if result.Err.Kind == 0 {
		c.adaptBatchSize(b, answeredCount, hasLargeResults)
	}
	for start, end := 0, 1; end <= len(b.entries); end++ {
		if end == len(b.entries) || b.entries[end].Slot != b.entries[start].Slot {
			c.finishSlot(b, b.entries[start:end], answeredCount-start)
			start = end
		}
	}
	if result.IsDenied {
		c.handleDenial()
	}
}

// finishSlot takes the entries of one slot of b. answeredCount is negative if the result has ended at an earlier slot.
func (c *connection) finishSlot(b *batch, entries []*entry, answeredCount int) {
	w, id, err := c.work, entries[0].Slot, b.call.Result.Err
	if b.isDeferred {
		w.queue.DeferBatch(id)
		return
	} else if answeredCount >= len(entries) {
		w.queue.FinishBatch(id, len(entries))
		return
	}
	isCause, answeredCount := answeredCount >= 0, max(answeredCount, 0)
	switch next := entries[answeredCount]; {
	case err.Kind == 0, c.shouldRepeatBatch(b, next):
		w.queue.FinishBatch(id, answeredCount)
	case !isCause && err.Kind == outcome.Unknown:
		c.refuseSlot(next, len(entries), outcome.NewUnknown(err.Cause))
	case !isCause && !b.call.Result.IsDenied && err.Cause != outcome.NoLeader && err.Cause != outcome.Overloaded:
		// The error may concern only its own slot, as that of a lock or a throttle does.
		next.Request.needsOwnBatch = true
		w.queue.FinishBatch(id, 0)
	case err.Kind == outcome.Failed && !err.IsRefusal() && !b.call.Result.IsDenied:
		c.setError(next, err)
		w.queue.FinishBatch(id, answeredCount+1)
	default:
		c.refuseSlot(next, len(entries)-answeredCount, err)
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
func (c *connection) refuseSlot(first *entry, sentCount int, err outcome.Error) {
	w := c.work
	c.setError(first, err)
	for index, e := 1, first.GetNextInSlot(); e != nil; index, e = index+1, e.GetNextInSlot() {
		if index < sentCount && err.Kind == outcome.Unknown {
			c.setError(e, outcome.NewUnknown(err.Cause)) // The detail may be true only of first.
		} else {
			c.setError(e, errEarlierRefusal)
		}
	}
	w.queue.RefuseBatch(first)
	if isTimeout(err) {
		w.expiredAt = w.now
	}
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) releaseBatch() {
	b.work.unsentBytes.Add(-int64(b.memory.GetBytes()))
	b.memory.Release()
	b.connection, b.work, b.nextFinished, b.isDeferred, b.payloadBytes, b.transactionCount = nil, nil, nil, false, 0, 0
	clear(b.entries)
	b.entries, b.isWrite, b.otherSlots = b.entries[:0], b.isWrite[:0], b.otherSlots[:0]
	b.call.Request, b.call.Result = shardclient.Request{}, shardclient.Result{}
	b.commands, b.payload = recycleBuffer(b.commands, maxPooledBufferBytes), recycleBuffer(b.payload, maxPooledRequestBytes)
	b.detail, b.lengths = b.detail[:0], b.lengths[:0]
	batchPool.Put(b)
}
