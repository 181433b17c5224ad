package shardservice

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// maxOutputBeforeChunk bounds the chunks that a small reply finds ahead of it.
	maxOutputBeforeChunk = 2 * wire.MaxChunkBytes
	// A reply is aborted after creditTimeout without credit, and that of a read after creditCheckInterval while client memory is under pressure.
	creditTimeout       = time.Minute
	creditCheckInterval = time.Second
	// framingFactor allows for the RESP headers of a payload within resp.Limits.MaxCommandBytes.
	framingFactor = 2
	// roundRobinInterval gives the part of the reads' bandwidth that does not go to the shortest reply.
	roundRobinInterval = 8
)

var errReplyAborted = errors.New("the reply was cancelled, or has had no credit for too long")

// transfer is the state of a call that waits on a goroutine of its own: for memory, a payload or credit.
type transfer struct {
	// signaled follows each event that such a wait depends on.
	signaled chan struct{}
	// replyShare is guarded by the service's replyLimiter.
	replyShare replyShare
	// The call's goroutine owns these.
	claim         scheduler.Claim
	hasClaim      bool
	payloadMemory membudget.Reservation
	// hasStreams is set if the size of the reply is unknown.
	hasStreams bool
	// The stream's mutex guards these. upload is nil unless the call accepts chunks.
	upload      []byte
	replyCredit int
	// isBlocked is set while the call is one of the stream's blockedSenders, with unsentBytes of its reply.
	isBlocked   bool
	unsentBytes int
}

func (c *call) getTransfer() *transfer {
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	if c.transfer == nil {
		c.transfer = &transfer{signaled: make(chan struct{}, 1), replyCredit: wire.InitialReplyCredit}
		c.transfer.replyShare.stream = &c.stream.replyWindow
		c.transfer.claim.Wake, c.transfer.payloadMemory.Budget = c.signal, c.stream.service.config.ClientMemory
	}
	return c.transfer
}

func (c *call) signal() {
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	c.signalLocked()
}

func (c *call) signalLocked() {
	if c.listener != nil && c.isCancelled.Load() {
		c.stream.listenerEvents = append(c.stream.listenerEvents, listenerEvent{stopped: c.listener})
		c.listener = nil
		c.stream.conn.Wake()
	}
	c.resumePoll()
	if c.waiter != nil {
		c.waiter.requestTurn()
	}
	if c.transfer != nil {
		c.transfer.signal()
	}
}

func (t *transfer) signal() {
	select {
	case t.signaled <- struct{}{}:
	default:
	}
}

// waitUntil evaluates isMet after each signal, and reports whether it held within timeout and before a cancellation.
func (c *call) waitUntil(timeout time.Duration, isMet func() bool) bool {
	signaled, timedOut := c.getTransfer().signaled, time.After(timeout)
	for !c.isCancelled.Load() {
		if isMet() {
			return true
		}
		select {
		case <-signaled:
		case <-timedOut:
			return false
		}
	}
	return false
}

func (c *call) claimMemory(byteCount int, timeout time.Duration) (isGranted bool) {
	config, t := &c.stream.service.config, c.getTransfer()
	t.hasClaim = true
	return c.waitUntil(timeout, func() bool { return config.LargeRequests.Request(&t.claim, byteCount) })
}

// AwaitLease implements Origin.
func (c *call) AwaitLease() bool {
	return c.claimMemory(math.MaxInt, c.stream.service.config.ClaimTimeout)
}

// GetInputBytes implements Origin.
func (c *call) GetInputBytes() int { return c.request.PayloadBytes }

func (c *call) releaseMemory() {
	bytepool.Put(c.frame)
	c.setBudgetBytes(0)
	if t := c.transfer; t != nil && t.hasClaim {
		t.hasClaim, c.request.Payload = false, nil
		t.payloadMemory.Release()
		c.stream.service.config.LargeRequests.Release(&t.claim)
	}
}

// receivePayload claims the memory of an announced payload, and schedules the call once that has arrived.
func (c *call) receivePayload() {
	st, t, byteCount := c.stream, c.getTransfer(), c.request.PayloadBytes
	config := &st.service.config
	defer st.conn.Wake()
	if limit := config.CommandLimits.MaxCommandBytes; byteCount > framingFactor*limit {
		c.finishWithError(outcome.NewFailure(fmt.Sprintf("ERR request size in bytes is %d, which exceeds the limit of %d", byteCount, limit)))
		return
	}
	claimTimeout := config.ClaimTimeout
	if c.request.Timeout > 0 && c.request.Mode != wire.ModeWait {
		// Behind a long queue, a request that could wait for its whole timeout would be admitted when it has no time left.
		claimTimeout = min(claimTimeout, c.request.Timeout/2)
	}
	if !c.claimMemory(byteCount, claimTimeout) {
		c.finishWithError(outcome.NewRefusal(outcome.Overloaded))
		return
	}
	if !t.payloadMemory.TryGrow(byteCount) {
		c.finishWithError(outcome.NewRefusal(outcome.Memory))
		return
	}
	if c.request.Timeout > 0 {
		c.request.Timeout = max(c.request.Timeout-time.Since(c.arrival), 1)
	}
	buffer := membudget.GrowBuffer(nil, byteCount)
	output := st.lockOutput(0)
	t.upload = buffer
	st.unlockOutput((&wire.Credit{CallID: c.request.CallID, ByteCount: byteCount}).AppendFrame(output))
	st.conn.Wake()

	isComplete := c.waitUntil(config.ClaimTimeout, func() bool {
		st.mutex.Lock()
		defer st.mutex.Unlock()
		return len(t.upload) == byteCount
	})
	st.mutex.Lock()
	c.request.Payload, t.upload = t.upload, nil
	st.mutex.Unlock()
	if !isComplete {
		c.finishWithError(outcome.NewRefusal(outcome.Timeout))
		return
	}
	c.arrival = time.Now()
	c.schedule()
}

// receiveChunk acknowledges each chunk but the last with an empty credit. On a slow link, the router otherwise has no input.
func (c *call) receiveChunk(data wire.Data) error {
	output := c.stream.lockOutput(0)
	defer func() { c.stream.unlockOutput(output) }()
	t := c.transfer
	if t == nil || t.upload == nil {
		return nil
	}
	if missingBytes := cap(t.upload) - len(t.upload); len(data.Chunk) > missingBytes {
		return fmt.Errorf("call %d has a chunk of %d bytes, and credit for %d", data.CallID, len(data.Chunk), missingBytes)
	}
	t.upload = append(t.upload, data.Chunk...)
	if len(t.upload) == cap(t.upload) {
		c.signalLocked()
	} else {
		output = (&wire.Credit{CallID: data.CallID}).AppendFrame(output)
	}
	return nil
}

func (c *call) addCredit(byteCount int) {
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	if c.transfer != nil {
		c.transfer.replyCredit += byteCount
		c.signalLocked()
	}
}

// finishWithPayload is finish for a payload of any size, which the caller must not change afterwards.
func (c *call) finishWithPayload(reply *wire.Reply, payload []byte) {
	if len(payload) <= wire.MaxChunkBytes {
		reply.Payload = payload
		c.finish(reply)
		return
	}
	go c.sendChunkedReply(reply, func(emit func([]byte) error) error { return emit(payload) })
}

// sendChunkedReply ends the call with a reply whose payload producePayload passes to emit.
func (c *call) sendChunkedReply(reply *wire.Reply, producePayload func(emit func([]byte) error) error) {
	st := c.stream
	c.prepareReply(reply)
	c.releaseMemory()
	reply.HasMore = true
	output := st.lockOutput(0)
	c.hasReply = true
	st.unlockOutput(reply.AppendFrame(output))
	t := c.getTransfer()
	t.replyShare.readyAt = time.Now()
	err := producePayload(func(part []byte) error {
		c.isProducing.Store(false)
		defer c.isProducing.Store(t.hasStreams)
		return c.sendChunks(part)
	})
	c.isProducing.Store(false)
	output = st.lockOutput(0)
	if err == nil {
		st.service.replyLimiter.completeShare(&t.replyShare, time.Now())
	} else {
		st.service.replyLimiter.cancelShare(&t.replyShare)
	}
	st.unblockSender(c)
	delete(st.calls, c.request.CallID)
	st.unlockOutput((&wire.Data{CallID: c.request.CallID, IsLast: err == nil, IsAborted: err != nil}).AppendFrame(output))
	st.conn.Wake()
}

func (c *call) sendChunks(payload []byte) error {
	st, t := c.stream, c.getTransfer()
	trySendChunk := func() (isSent bool) {
		output := st.lockOutput(min(len(payload), wire.MaxChunkBytes))
		byteCount := min(len(payload), t.replyCredit, wire.MaxChunkBytes)
		st.service.replyLimiter.setCredit(&t.replyShare, byteCount > 0)
		if len(output) >= maxOutputBeforeChunk && byteCount > 0 {
			byteCount = 0
			st.blockSender(c, len(payload))
		} else if byteCount > 0 {
			output = (&wire.Data{CallID: c.request.CallID, Chunk: payload[:byteCount]}).AppendFrame(output)
		}
		payload, t.replyCredit = payload[byteCount:], t.replyCredit-byteCount
		st.unlockOutput(output)
		st.conn.Wake()
		return byteCount > 0
	}
	for lastProgress := time.Now(); len(payload) > 0; {
		if c.waitUntil(creditCheckInterval, trySendChunk) {
			lastProgress = time.Now()
		} else if c.isCancelled.Load() || time.Since(lastProgress) > creditTimeout ||
			c.request.ID.Sequence == 0 && st.service.config.ClientMemory.IsUnderPressure() {
			return errReplyAborted
		}
	}
	return nil
}

// blockSender requires the mutex, like the next two methods.
func (st *stream) blockSender(c *call, unsentBytes int) {
	t := c.transfer
	if !t.isBlocked {
		st.blockedSenders = append(st.blockedSenders, c)
	}
	t.isBlocked, t.unsentBytes = true, unsentBytes
	if t.hasStreams {
		t.unsentBytes = math.MaxInt
	}
}

func (st *stream) unblockSender(c *call) {
	if c.transfer.isBlocked {
		c.transfer.isBlocked = false
		st.blockedSenders = slices.DeleteFunc(st.blockedSenders, func(blocked *call) bool { return blocked == c })
	}
}

// resumeSenders resumes all writes and one read, whose attempt to send causes the next call. Reads mostly follow each other, shortest
// first. With equal shares of a slow link, they would delay the writes, and all end after their deadline.
func (st *stream) resumeSenders() {
	st.blockedSenders = slices.DeleteFunc(st.blockedSenders, func(c *call) bool {
		if c.request.ID.Sequence != 0 {
			c.transfer.isBlocked = false
			c.signalLocked()
		}
		return !c.transfer.isBlocked
	})
	if len(st.blockedSenders) == 0 {
		return
	}
	read := st.blockedSenders[0]
	if st.readTurnCount++; st.readTurnCount%roundRobinInterval != 0 {
		read = slices.MinFunc(st.blockedSenders, func(a, b *call) int {
			return cmp.Or(cmp.Compare(a.transfer.unsentBytes, b.transfer.unsentBytes), cmp.Compare(a.request.CallID, b.request.CallID))
		})
	}
	st.unblockSender(read)
	read.signalLocked()
}
