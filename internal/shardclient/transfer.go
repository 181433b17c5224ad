package shardclient

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// creditBatchBytes are read from a result stream before the node gets credit for them.
	creditBatchBytes = wire.InitialReplyCredit / 4
	// maxReplySilence without input on its stream ends the wait for a reply that has begun. It allows for a retransmission of TCP.
	maxReplySilence = 300 * time.Millisecond
)

// transfer is the state of an exchange whose request or reply takes several frames.
type transfer struct {
	// unsent is the rest of the request's payload, of which the node has allowed uploadCredit bytes.
	unsent       []byte
	uploadCredit int
	// isRepeated is set if an earlier attempt of the call has sent a chunk.
	isRepeated bool
	// streamBytes of all calls have been written from startOffset, the stream's writtenBytes at the first credit, to the latest chunk.
	startOffset, streamBytes int64
	acknowledgedBytes        int

	hasReply bool
	// reply collects the payload while the node has credit. Until then, its loss is hidden from the caller.
	reply         wire.Reply
	creditedBytes int
	// result takes the payload beyond that. The exchange then has no call.
	result *resultStream
}

func (st *stream) handleCreditFrame(body []byte, now time.Time) error {
	var credit wire.Credit
	err := credit.Decode(body)
	x := st.exchanges[credit.CallID]
	if err != nil || x == nil || x.transfer == nil || x.transfer.hasReply {
		return err
	}
	if credit.ByteCount == 0 {
		x.transfer.acknowledgedBytes += wire.MaxChunkBytes
	}
	x.recordProgress(uploadProgress, now)
	if len(x.transfer.unsent) == 0 || credit.ByteCount == 0 {
		return nil
	}
	if len(x.transfer.unsent) == len(x.call.Request.Payload) {
		x.transfer.startOffset = st.writtenBytes
	}
	if x.transfer.uploadCredit == 0 {
		st.uploads = append(st.uploads, x)
		st.driver.requestTurn()
	}
	x.transfer.uploadCredit += credit.ByteCount
	return nil
}

// appendChunks gives the uploads, which take turns, as many bytes as the frames of output have, and at least one chunk.
// So a small request waits behind little more than a chunk, and small requests cannot starve an upload.
func (st *stream) appendChunks(output []byte) []byte {
	for frameBytes := len(output); len(st.uploads) > 0 && len(output) <= 2*frameBytes; {
		x := st.uploads[0]
		t := x.transfer
		byteCount := min(len(t.unsent), t.uploadCredit, wire.MaxChunkBytes)
		data := wire.Data{CallID: x.callID, Chunk: t.unsent[:byteCount], IsLast: byteCount == len(t.unsent)}
		t.unsent, t.uploadCredit = t.unsent[byteCount:], t.uploadCredit-byteCount
		x.call.hasSentChunk, t.streamBytes = true, st.writtenBytes-t.startOffset
		x.recordProgress(uploadProgress, time.Now())
		if st.uploads = slices.Delete(st.uploads, 0, 1); data.IsLast {
			x.charge.releaseBytes()
		} else if t.uploadCredit > 0 {
			st.uploads = append(st.uploads, x)
		}
		output = data.AppendFrame(output)
	}
	if len(st.uploads) > 0 {
		st.driver.requestTurn()
	}
	return output
}

func (st *stream) removeUpload(x *exchange) {
	st.uploads = slices.DeleteFunc(st.uploads, func(upload *exchange) bool { return upload == x })
}

func (x *exchange) beginDownload(reply *wire.Reply) {
	x.stream.removeUpload(x)
	x.transfer = &transfer{hasReply: true, reply: reply.Clone()}
}

// isReceivingReply postpones a fence, because a reply that has begun is confirmed, and may be too large to have been stored.
// Its chunks may be seconds apart, because the replies of a stream share its bandwidth.
func (x *exchange) isReceivingReply(now time.Time) bool {
	return x.transfer != nil && x.transfer.hasReply && now.Sub(x.call.work.lastAt) < resultStreamTimeout &&
		(!x.stream.isUnresponsive || now.Sub(x.stream.silentSince) < maxReplySilence)
}

// admitReply closes x if the call's ReplyLimiter has no memory for byteCount bytes of its reply.
func (x *exchange) admitReply(byteCount int, now time.Time) (isAdmitted bool) {
	call, st := x.call, x.stream
	limiter, isLimited := call.Handler.(ReplyLimiter)
	if !isLimited || x == &call.fence || call.retry.IsAbandoned || limiter.AdmitReply(byteCount) {
		return true
	}
	st.setOutput((&wire.Cancel{CallID: x.callID}).AppendFrame(st.output))
	if call.retry.IsWrite {
		st.shard.handleLostReply(x, now)
	} else {
		st.shard.handleReply(x, &wire.Reply{Status: wire.StatusError, Err: outcome.NewRefusal(outcome.Memory)}, now)
	}
	return false
}

func (st *stream) handleDataFrame(body []byte, now time.Time) error {
	var data wire.Data
	err := data.Decode(body)
	x := st.exchanges[data.CallID]
	defer func() { st.lastChunkAt = now }()
	if err != nil || x == nil {
		return err
	}
	t := x.transfer
	switch {
	case t == nil || !t.hasReply:
		return fmt.Errorf("call %d has data before its reply", data.CallID)
	case data.IsAborted:
		st.shard.handleLostReply(x, now)
		return nil
	case t.result != nil:
		return t.result.addChunk(data)
	case len(t.reply.Payload)+len(data.Chunk) > t.creditedBytes+wire.InitialReplyCredit:
		return fmt.Errorf("the reply of call %d exceeds its credit", data.CallID)
	}
	if !x.admitReply(len(t.reply.Payload)+len(data.Chunk), now) {
		return nil
	}
	if len(data.Chunk) > cap(t.reply.Payload)-len(t.reply.Payload) {
		t.reply.Payload = slices.Grow(t.reply.Payload, len(t.reply.Payload)/2+len(data.Chunk))
	}
	t.reply.Payload = append(t.reply.Payload, data.Chunk...)
	if len(data.Chunk) == 0 && !data.IsLast {
		x.recordProgress(productionProgress, now)
	} else {
		x.recordProgress(downloadProgress, now)
	}
	limiter, isLimited := x.call.Handler.(ReplyLimiter)
	switch uncreditedBytes := len(t.reply.Payload) - t.creditedBytes; {
	case data.IsLast:
		st.shard.handleReply(x, &t.reply, now)
	case uncreditedBytes >= creditBatchBytes && isLimited && limiter.CanBufferReply(max(t.reply.ResultCount-1, 0)):
		st.setOutput((&wire.Credit{CallID: x.callID, ByteCount: uncreditedBytes}).AppendFrame(st.output))
		t.creditedBytes += uncreditedBytes
	case uncreditedBytes > wire.InitialReplyCredit-wire.MaxChunkBytes && len(t.reply.Payload) >= sumLengths(t.reply.ResultLengths):
		st.beginResultStream(x, now)
	}
	return nil
}

func sumLengths(lengths []int) (byteCount int) {
	for _, length := range lengths {
		byteCount += length
	}
	return byteCount
}

// beginResultStream finishes the call of x, and leaves the rest of its reply to an exchange without a call.
func (st *stream) beginResultStream(x *exchange, now time.Time) {
	call, callID, reply := x.call, x.callID, &x.transfer.reply
	if x == &call.fence {
		call.attempt.cancelExchange()
	}
	if classifyReply(reply, x == &call.fence) != retry.ResultReceived || call.retry.IsAbandoned {
		st.setOutput((&wire.Cancel{CallID: callID}).AppendFrame(st.output))
		st.shard.handleReply(x, reply, now)
		return
	}
	result := &resultStream{uncreditedBytes: len(reply.Payload) - x.transfer.creditedBytes}
	result.hasInput.L = &st.shard.mutex
	result.exchange = exchange{stream: st, callID: callID, transfer: &transfer{hasReply: true, result: result}}
	call.Result.Stream = result
	st.shard.handleReply(x, reply, now)
	st.exchanges[callID] = &result.exchange
	st.busyCount++
}

// resultStream implements Result.Stream. It buffers at most wire.InitialReplyCredit bytes.
type resultStream struct {
	// hasInput uses the shard's mutex, which guards all fields.
	hasInput sync.Cond
	exchange exchange
	buffer   bytes.Buffer
	// uncreditedBytes have been read by the caller.
	uncreditedBytes int
	// err follows the buffer.
	err error
}

func (r *resultStream) addChunk(data wire.Data) error {
	if r.uncreditedBytes+r.buffer.Len()+len(data.Chunk) > wire.InitialReplyCredit {
		return fmt.Errorf("the reply of call %d exceeds its credit", data.CallID)
	}
	r.buffer.Write(data.Chunk)
	r.hasInput.Broadcast()
	if data.IsLast {
		r.endStream(io.EOF)
		r.exchange.closeExchange()
	}
	return nil
}

func (r *resultStream) endStream(err error) {
	r.err = err
	r.hasInput.Broadcast()
}

// Read implements io.Reader.
func (r *resultStream) Read(destination []byte) (int, error) {
	r.hasInput.L.Lock()
	defer r.hasInput.L.Unlock()
	if st := r.exchange.stream; st != nil && r.uncreditedBytes >= creditBatchBytes {
		st.setOutput((&wire.Credit{CallID: r.exchange.callID, ByteCount: r.uncreditedBytes}).AppendFrame(st.output))
		r.uncreditedBytes = 0
	}
	for r.buffer.Len() == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.hasInput.Wait()
	}
	byteCount, err := r.buffer.Read(destination)
	r.uncreditedBytes += byteCount
	return byteCount, err
}

// Close implements io.Closer. It also ends a concurrent Read.
func (r *resultStream) Close() error {
	r.hasInput.L.Lock()
	defer r.hasInput.L.Unlock()
	r.exchange.cancelExchange()
	r.buffer = bytes.Buffer{}
	r.endStream(fs.ErrClosed)
	return nil
}
