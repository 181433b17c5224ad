package router

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/router/ordering"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// requestOverheadBytes estimates a request with its share of a batch.
	requestOverheadBytes = 512
	// Buffers up to these sizes stay with a pooled request, and with a pooled batch or workspace.
	maxPooledRequestBytes = 2 << 10
	maxPooledBufferBytes  = 4 << 10
	// maxPooledCount bounds the arguments and the requests that a pooled workspace has had.
	maxPooledCount = 64
)

// request is a command, or a whole transaction, from its arrival to its reply.
type request struct {
	mode wire.Mode
	// payload holds commandCount commands in RESP.
	payload                 []byte
	commandCount            int
	isWrite, allowsFollower bool
	isDeterministic         bool
	// tag is that of the first key, or 0 without one.
	tag keyspace.Tag
	// needsOwnBatch keeps the request from sharing a batch with other slots again, one of which has failed.
	needsOwnBatch bool
	arrival       time.Time
	// usesChannels makes the request wait for all earlier ones, so that a subscriber finds the writes that a message announces.
	usesChannels bool
	// messageCharge is set if stream reads the payload of a message.
	messageCharge *messageCharge
	// watches is the connection's at the arrival, or nil.
	watches *watchSet
	script  scriptUse
	// These are only for wire.ModeTransaction.
	transactionScripts scriptOrigins
	hasUncachedScript  bool
	// tracking is set if the client caches the reply, and the node must report its keys. readNumber is then its trackingState.readCount.
	tracking   *trackingState
	readNumber uint64

	// The reply continues in stream, and is followed by the push invalidation. Both may be nil.
	reply        []byte
	stream       io.ReadCloser
	invalidation []byte
	// closesConnection makes this reply the last one.
	closesConnection bool
	// form is the argument of compat.Profile.AdaptToTransaction.
	form compat.Transaction

	// inputBytes are part of workspace.inputMemory, and replyBytes of workspace.replyMemory.
	inputBytes, replyBytes int
}

type entry = ordering.Entry[request]

var entryPool = sync.Pool{New: func() any { return new(entry) }}

// workspace is the state of a connection that has work in progress.
type workspace struct {
	queue ordering.Queue[request]
	// batches have been submitted and not collected.
	batches []*batch
	// openBatches may get further slots of their shards in the current round.
	openBatches map[api.ShardID]*batch
	// finished is a stack of the batches that have their result.
	finished atomic.Pointer[batch]
	// task suspends the parsing of input, and so does deferredArgs, a command that waits for all earlier replies.
	task         *task
	deferredArgs [][]byte
	// expiredAt is when a batch was last refused for its timeout. It precedes all requests of a later connection.
	expiredAt time.Time
	// unsentRefusal is the last entry of queue that has raised a barrier. No barrier ends before its reply.
	unsentRefusal *entry

	inputMemory, replyMemory membudget.Reservation
	// argumentMemory is held from the parsing of a command until it has been dispatched.
	argumentMemory membudget.Reservation
	// unsentBytes is the size of replyMemory and of the results of finished.
	unsentBytes atomic.Int64

	// now is the start of the current round.
	now time.Time
	// resumedAt is the end of the last wait for the client, for memory or for a long request.
	resumedAt time.Time

	args, keys [][]byte
	// output holds the replies of one write, and scratch the reply that the router is composing.
	output  []byte
	scratch resp.Writer
	// isOversized keeps the workspace out of the pool.
	isOversized bool
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func (c *connection) acquireWorkspace() *workspace {
	if c.work == nil {
		c.work = workspacePool.Get().(*workspace)
		c.work.inputMemory.Budget, c.work.replyMemory.Budget, c.work.scratch.Protocol = &c.router.memory, &c.router.memory, c.protocol
		c.work.argumentMemory.Budget = &c.router.memory
	}
	return c.work
}

func (c *connection) releaseWorkspace() {
	w := c.work
	if c.work = nil; c.input.IsEmpty() {
		c.pipeline = pipelineState{}
	}
	c.socket.UnrepeatableReplyLimitBytes = 0
	w.inputMemory.Release()
	if w.isOversized || cap(w.args)+cap(w.keys) > maxPooledCount {
		return
	}
	clear(w.args[:cap(w.args)])
	w.deferredArgs, w.resumedAt = nil, time.Time{}
	w.output = recycleBuffer(w.output, maxPooledBufferBytes)
	workspacePool.Put(w)
}

func recycleBuffer(buffer []byte, maxBytes int) []byte {
	if cap(buffer) > maxBytes {
		return nil
	}
	return buffer[:0]
}

// chargeInput accounts for a request that enters the queue.
func (w *workspace) chargeInput(r *request) {
	r.inputBytes = requestOverheadBytes + len(r.payload) + len(r.invalidation)
	w.inputMemory.Grow(r.inputBytes)
	w.isOversized = w.isOversized || w.queue.Len() > maxPooledCount
}

// chargeReply accounts for a reply that waits in the queue.
func (w *workspace) chargeReply(r *request) {
	r.replyBytes = measureResult(r.reply, r.stream)
	w.replyMemory.Grow(r.replyBytes)
	w.unsentBytes.Add(int64(r.replyBytes))
}

// measureResult includes the buffer of a stream.
func measureResult(payload []byte, stream io.ReadCloser) int {
	if stream != nil {
		return len(payload) + wire.InitialReplyCredit
	}
	return len(payload)
}

// releaseRequest takes an entry that has left the queue.
func (c *connection) releaseRequest(e *entry) {
	w, r := c.work, &e.Request
	w.inputMemory.Grow(-r.inputBytes)
	w.replyMemory.Grow(-r.replyBytes)
	w.unsentBytes.Add(-int64(r.replyBytes))
	r.watches.dropReference()
	r.messageCharge.dropReference()
	if r.tracking != nil {
		r.tracking.pendingReadCount--
	}
	if r.stream != nil {
		_ = r.stream.Close() // It only cancels the rest.
	}
	payload, reply := recycleBuffer(r.payload, maxPooledRequestBytes), recycleBuffer(r.reply, maxPooledRequestBytes)
	*e = entry{Request: request{payload: payload, reply: reply}}
	entryPool.Put(e)
}
