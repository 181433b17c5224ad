package router

import (
	"context"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/shardclient"
)

const (
	// The results of writes may exceed client memory by resultExcessPercent, or by minResultExcessBytes if that is more. This excess
	// holds the buffers of the streamed ones, about 2 MiB each.
	resultExcessPercent  = 50
	minResultExcessBytes = 32 << 20
	// dropMarginBytes beyond the excess, even the result of a write is dropped. Clients that do not read are disconnected before that.
	dropMarginBytes = 32 << 20
	// bufferedReadDivisor gives the part of client memory up to which the result of a read is received whole before it is sent.
	bufferedReadDivisor = 3
)

// computeWriteResultLimit returns the use of memory up to which the client of a write's result has its whole time to read.
func computeWriteResultLimit(memory *membudget.Budget) int64 {
	return memory.LimitBytes + max(memory.LimitBytes*resultExcessPercent/100, minResultExcessBytes)
}

// hasMemoryForReply decides for the reply to a write, or to a read that waits for no earlier reply.
func hasMemoryForReply(memory *membudget.Budget, isWrite bool, byteCount int) bool {
	switch {
	case byteCount <= maxUnrefusedBytes:
		return true
	case isWrite:
		return memory.GetUsedBytes() <= computeWriteResultLimit(memory)+dropMarginBytes
	default:
		return !memory.IsExceeded()
	}
}

// canBufferReply lets a write use all client memory, because a node under pressure aborts a result that waits behind others, and
// that of a write cannot be requested again.
func canBufferReply(memory *membudget.Budget, isWrite bool) bool {
	if isWrite {
		return !memory.IsExceeded()
	}
	return memory.GetUsedBytes() < memory.LimitBytes/bufferedReadDivisor
}

// protectWriteResult follows chargeReply. It lasts until the connection has sent all its replies.
func (c *connection) protectWriteResult(r *request) {
	if r.isWrite && r.replyBytes > maxUnrefusedBytes {
		c.socket.UnrepeatableReplyLimitBytes = computeWriteResultLimit(&c.router.memory)
	}
}

// taskReplyLimiter implements shardclient.ReplyLimiter for one call of a task.
type taskReplyLimiter struct {
	memory  membudget.Reservation
	isWrite bool
}

func (l *taskReplyLimiter) AdmitReply(byteCount int) bool {
	isAdmitted := hasMemoryForReply(l.memory.Budget, l.isWrite, byteCount)
	if !isAdmitted {
		byteCount = 0
	}
	l.memory.Grow(byteCount - l.memory.GetBytes())
	return isAdmitted
}

func (l *taskReplyLimiter) CanBufferReply(int) bool {
	return canBufferReply(l.memory.Budget, l.isWrite)
}

// executeBuffered receives a large reply like that of a batch, so that it outlasts its node. The result holds any error.
func (r *Router) executeBuffered(ctx context.Context, request shardclient.Request) shardclient.Result {
	limiter := &taskReplyLimiter{memory: membudget.Reservation{Budget: &r.memory}, isWrite: request.IsWrite}
	defer limiter.memory.Release()
	result, _ := r.shards.ExecuteWithLimiter(ctx, request, limiter)
	return result
}
