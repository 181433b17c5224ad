package server

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

// Large requests pass a semaphore in order, and keep their share until they have committed. So they
// neither fill the log ahead of small writes nor refuse each other's memory. See journal/memory-budget.md.
const (
	// minLargeWriteBytes of arguments make a write take a share of maxLargeWriteBytes.
	minLargeWriteBytes = 256 << 10
	maxLargeWriteBytes = 2 << 20
	// maxLargeRequestWait bounds the wait for the semaphore, whose holder may wait for a locked key.
	maxLargeRequestWait = 2 * time.Second
	// maxExclusiveRunCount allows for requests that were running when the semaphore was taken.
	maxExclusiveRunCount = 2
)

// submit hands op to the shard. On success its reply is at the end of the output.
func (c *client) submit(op *operation) (reply pendingReply, result shard.Result) {
	share := int64(0)
	if op.flags&command.Write != 0 {
		if byteCount := op.queuedBytes + measureArguments(op.args); byteCount >= minLargeWriteBytes {
			share = c.acquireShare(min(int64(byteCount), maxLargeWriteBytes))
		}
	}
	reply, result = c.submitOnce(op)
	for runCount := 0; result.Err != nil && runCount < maxExclusiveRunCount && c.mayFitAlone(); runCount++ {
		c.batch.releaseRefusedMemory()
		if share < maxLargeWriteBytes {
			c.server.largeRequests.Release(share)
			if share = c.acquireShare(maxLargeWriteBytes); share == 0 {
				break
			}
		}
		// Earlier writes hold their memory until they commit.
		result.CommitFuture.Wait()
		reply, result = c.submitOnce(op)
	}
	if meter := &c.batch.meter; meter.GetBytes() > 0 || meter.GetRefusedBytes() > 0 || share > 0 {
		c.keepMemory(result, share)
	}
	return reply, result
}

// acquireShare returns share, or 0 after maxLargeRequestWait.
func (c *client) acquireShare(share int64) int64 {
	ctx, cancel := context.WithTimeout(c.server.lifetime, maxLargeRequestWait)
	defer cancel()
	defer c.batch.markArrival()
	if c.server.largeRequests.Acquire(ctx, share) != nil {
		return 0
	}
	return share
}

// mayFitAlone reports whether the last request was refused memory that other requests hold.
func (c *client) mayFitAlone() bool {
	refusedBytes := c.batch.meter.GetRefusedBytes()
	return refusedBytes > 0 && int64(refusedBytes) < c.server.bufferBudget.LimitBytes*3/4
}

// keepMemory passes the charge of a finished request to the batch, which holds it until the commit. A
// request with a share waits for that here.
func (c *client) keepMemory(result shard.Result, share int64) {
	b := c.batch
	if result.Err != nil {
		b.releaseRefusedMemory()
	}
	if share > 0 {
		defer c.server.largeRequests.Release(share)
		result.CommitFuture.Wait()
		if b.markArrival(); !b.output.HasStreams() {
			b.coverOutput()
			b.meter.Release()
		}
	}
	b.memory.Grow(b.meter.GetBytes())
	b.meter.Release()
}

// releaseRefusedMemory follows a failed request, whose reply has been truncated.
func (b *batch) releaseRefusedMemory() {
	b.output.Shrink(0)
	b.meter.Release()
}
