package server

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/shard"
)

// Large requests pass a semaphore in order, and keep their share until they have committed. So they
// do not refuse each other's memory. See journal/memory-budget.md.
const (
	// minLargeWriteBytes of arguments make a write take a share of maxLargeWriteBytes.
	minLargeWriteBytes = 256 << 10
	maxLargeWriteBytes = 2 << 20
	// maxLargeRequestWait ends the wait for a semaphore whose holders make no progress, as behind a locked key.
	maxLargeRequestWait = 2 * time.Second
	// maxExclusiveRunCount allows for requests that were running when the semaphore was taken.
	maxExclusiveRunCount = 2
)

// submit hands op to the shard. On success its reply is at the end of the output.
func (c *client) submit(op *operation) (reply pendingReply, result shard.Result) {
	share := int64(0)
	if op.flags&command.Write != 0 {
		if byteCount := op.queuedBytes + measureArguments(op.args); byteCount >= minLargeWriteBytes {
			share = c.acquireShare(min(int64(byteCount), maxLargeWriteBytes), true)
		}
	}
	reply, result = c.submitOnce(op)
	for runCount := 0; result.Err != nil && runCount < maxExclusiveRunCount && c.mayFitAlone(); runCount++ {
		c.batch.releaseRefusedMemory()
		// A wait here holds a batch and an input buffer, and many would fill the gate. One at the gate does not.
		if op.mayYield && (c.batch.meter.IsRestricted || c.server.gate.isShortOfMemory()) {
			c.replies.yieldCommand()
			break
		}
		if share < maxLargeWriteBytes {
			c.server.releaseShare(share)
			if share = c.acquireShare(maxLargeWriteBytes, false); share == 0 {
				break
			}
		}
		// Earlier writes hold their memory until they commit.
		c.batch.waitForCommit(result.CommitFuture)
		reply, result = c.submitOnce(op)
	}
	if meter := &c.batch.meter; meter.GetBytes() > 0 || meter.GetRefusedBytes() > 0 || share > 0 {
		c.keepMemory(result, share)
	}
	return reply, result
}

// acquireShare returns share, or 0 if the wait has ended. After each maxLargeRequestWait it ends unless
// mayContinue, and then if running at once risks no refusal and no share has been released meanwhile.
func (c *client) acquireShare(share int64, mayContinue bool) int64 {
	defer c.batch.recordWait(&c.batch.timing.largeQueueWait, time.Now())
	s := c.server
	if s.largeRequests.TryAcquire(share) {
		return share
	}
	ctx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	go func() {
		for count := s.gate.releasedShareCount.Load(); clock.Sleep(ctx, maxLargeRequestWait) == nil; {
			previousCount := count
			if count = s.gate.releasedShareCount.Load(); !mayContinue || count == previousCount && !s.bufferBudget.IsUnderPressure() {
				cancel()
			}
		}
	}()
	if s.largeRequests.Acquire(ctx, share) != nil {
		return 0
	}
	return share
}

func (s *Server) releaseShare(share int64) {
	if share > 0 {
		s.gate.releasedShareCount.Add(1)
		s.largeRequests.Release(share)
	}
}

// yieldCommand leaves the current command to a later batch, unless it has waited for maxLargeRequestWait.
func (w *replyWriter) yieldCommand() {
	if w.firstYieldAt.IsZero() {
		w.firstYieldAt = time.Now()
	}
	w.isYielding = time.Since(w.firstYieldAt) < maxLargeRequestWait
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
	} else if b.output.HasStreams() {
		b.streamBytes += b.meter.GetScratchBytes()
	} else {
		// Otherwise a pipeline of scripts would hold the charge of one interpreter for each.
		b.meter.Grow(-min(b.meter.GetScratchBytes(), b.meter.GetBytes()))
	}
	if share > 0 {
		defer c.server.releaseShare(share)
		if b.waitForCommit(result.CommitFuture); !b.output.HasStreams() {
			b.coverOutput()
			b.meter.Release()
		}
	}
	b.memory.Grow(b.meter.GetBytes())
	b.meter.Release()
}

func (b *batch) waitForCommit(future shard.CommitFuture) {
	defer b.recordWait(&b.timing.largeCommitWait, time.Now())
	future.Wait()
}

// releaseRefusedMemory follows a failed request, whose reply has been truncated.
func (b *batch) releaseRefusedMemory() {
	b.output.Shrink(0)
	b.meter.Release()
}
