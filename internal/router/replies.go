package router

import (
	"io"
	"net"
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// maxWriteBytes ends the collection of replies for one write. A larger reply is sent by a goroutine of its own.
const maxWriteBytes = 64 << 10

// queueReply answers the current command with value, as session.WriteValue encodes it. It returns the result of a handler.
func (c *connection) queueReply(value any) error {
	session.WriteValue(&c.work.scratch, value)
	return c.queueScratchReply()
}

// queueStatus is queueReply for a simple string.
func (c *connection) queueStatus(text string) error {
	c.work.scratch.WriteSimple(text)
	return c.queueScratchReply()
}

// queueScratchReply is queueReply for the contents of workspace.scratch.
func (c *connection) queueScratchReply() error {
	e := entryPool.Get().(*entry)
	c.work.chargeInput(&e.Request)
	c.moveScratchReply(e)
	c.work.queue.PushAnswered(e)
	return nil
}

func (c *connection) moveScratchReply(e *entry) {
	e.Request.reply = c.work.takeScratch(e.Request.reply)
	c.work.chargeReply(&e.Request)
}

// takeScratch moves the contents of scratch to buffer.
func (w *workspace) takeScratch(buffer []byte) []byte {
	buffer = append(buffer[:0], w.scratch.Bytes()...)
	w.scratch.Reset()
	w.scratch.Shrink(maxPooledBufferBytes)
	return buffer
}

// setError answers a request that has no result.
func (c *connection) setError(e *entry, err outcome.Error) {
	r, scratch := &e.Request, &c.work.scratch
	c.router.counters.countError(err)
	// Some clients ignore the reply to WATCH, or take a refused read for a missing key.
	if r.watches != nil && (err.Kind != outcome.Failed || r.mode == wire.ModeWatch) {
		r.watches.isFailed = true
	}
	if r.mode == wire.ModeTransaction {
		r.closesConnection = c.detectLibrary().AdaptToTransaction(r.form).WriteExecError(scratch, err, r.commandCount)
	} else {
		scratch.WriteError(c.detectLibrary().FormatError(err))
	}
	c.moveScratchReply(e)
}

func (r *request) isLarge() bool { return r.stream != nil || len(r.reply) > maxWriteBytes }

// sendReplies sends the replies that are due, as far as that does not block.
func (c *connection) sendReplies() {
	w := c.work
	for isFull := true; isFull && !c.isAborted && !c.socket.HasUnsent(); {
		isLast := false
		for len(w.output) < maxWriteBytes && !isLast {
			e := w.queue.PeekAnswered()
			if e == nil || e.Request.isLarge() {
				break
			}
			w.output, isLast = append(append(w.output, e.Request.reply...), e.Request.invalidation...), e.Request.closesConnection
			c.popRequest(e)
		}
		c.advanceBarriers()
		if len(w.output) == 0 && !isLast {
			return
		}
		c.socket.IsNonBlocking = true
		c.writeBytes(w.output)
		c.socket.IsNonBlocking = false
		c.repliedAt = w.now
		isFull, w.output = len(w.output) >= maxWriteBytes, w.output[:0]
		if isLast {
			c.abortOnError(net.ErrClosed)
		}
	}
}

// popRequest leaves the order after a refusal to a barrier, which covers the input that has not been parsed yet.
func (c *connection) popRequest(e *entry) {
	c.logIfSlow(e)
	if c.work.queue.Pop() {
		c.barriers.Raise(e.Slot, outcome.EarlierRefusal, c.work.now)
	}
	if c.work.unsentRefusal == e {
		c.work.unsentRefusal = nil
	}
	c.releaseRequest(e)
}

// postponesBarriers bounds the visits of thousands of barriers, which each result of a long pipeline would cause. They only end later.
func (c *connection) postponesBarriers() bool {
	const minBarrierCount, inputBytesPerVisit = 64, 4
	count := c.barriers.Len()
	return count >= minBarrierCount && c.hasWaitingInput() && c.input.ConsumedBytes-c.barriersAdvancedOffset < int64(count)*inputBytesPerVisit
}

func (c *connection) advanceBarriers() {
	if c.postponesBarriers() {
		return
	}
	c.barriersAdvancedOffset = c.input.ConsumedBytes
	if !c.barriers.CoversInput() || c.work.unsentRefusal != nil {
		return
	}
	isBehind := !c.input.IsEmpty() || c.socket.Stream.HasUnreadInput()
	hasBacklog := c.socket.DrainKernel() && isBehind
	position := refusal.InputPosition{
		ConsumedEnd: c.input.ConsumedBytes, ArrivedEnd: c.measureArrivedInput(), HasBacklog: hasBacklog,
		HasOpenRequest: c.transaction != nil || c.work.deferredArgs != nil,
	}
	c.barriers.Advance(position, c.work.now)
}

func (c *connection) writeBytes(data []byte) {
	if len(data) > 0 && !c.isAborted {
		_, err := c.socket.Stream.Write(data)
		c.abortOnError(err)
	}
}

func (c *connection) mustWaitForClient() bool {
	return c.socket.HasUnsent() || c.work.queue.PeekAnswered() != nil && c.work.queue.PeekAnswered().Request.isLarge()
}

// sendBlocking sends what the socket has not accepted, and then a large reply if one is due.
func (c *connection) sendBlocking() {
	w, start := c.work, time.Now()
	c.abortOnError(c.socket.SendUnsent(nil))
	if e := w.queue.PeekAnswered(); e != nil && e.Request.isLarge() {
		c.writeBytes(e.Request.reply)
		if e.Request.stream != nil && !c.isAborted {
			// A part of the reply has been sent, so only a disconnect can report the loss of the rest.
			_, err := io.Copy(c.socket.Stream, e.Request.stream)
			c.abortOnError(err)
		}
		c.writeBytes(e.Request.invalidation)
		c.popRequest(e)
	}
	c.repliedAt = time.Now()
	if w.queue.Len() > 0 && c.repliedAt.Sub(start) > time.Millisecond {
		w.resumedAt = c.repliedAt
	}
}
