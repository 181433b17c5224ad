package server

import (
	"math"
	"time"

	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
)

// Large requests claim their memory in order, so they do not refuse each other's. See journal/memory-budget.md.
const (
	// maxUnclaimedBytes of input need no claim while less than the claims' shared pool is in use. A request
	// keeps them while it waits for a claim, so they are lost to the holder of the lease.
	maxUnclaimedBytes = 256 << 10
	// sharedInputDivisor leaves room for the effects of all claims, which take several times their input.
	sharedInputDivisor = 8
	defaultMemoryLease = 2 * time.Second
	// maxExclusiveRunCount allows for requests that were running when the lease began.
	maxExclusiveRunCount = 2
)

// claimInput reports whether the connection may hold byteCount bytes of input. Otherwise the rest of
// its request waits in the socket until a wakeup.
func (c *client) claimInput(byteCount int) bool {
	budget := &c.server.bufferBudget
	if byteCount <= clientconn.InputBufferBytes || byteCount <= maxUnclaimedBytes && budget.GetUsedBytes() < budget.LimitBytes/sharedInputDivisor {
		return true
	}
	c.hasClaim = true
	return c.server.memory.Request(&c.claim, byteCount)
}

// markClaimIdle precedes a wait for the client or for a key.
func (c *client) markClaimIdle() {
	if c.hasClaim {
		c.server.memory.MarkIdle(&c.claim)
	}
}

func (c *client) releaseClaim() {
	if c.hasClaim {
		c.hasClaim = false
		c.server.memory.Release(&c.claim)
	}
}

// submit hands op to the shard. On success its reply is at the end of the output.
func (c *client) submit(op *operation) (reply pendingReply, result shard.Result) {
	c.batch.retryAfterMemoryRefusal(func() shard.Result {
		reply, result = c.submitOnce(op)
		return result
	})
	return reply, result
}

// retryAfterMemoryRefusal calls run, which uses the batch's meter, again with the lease if it was refused memory.
func (b *batch) retryAfterMemoryRefusal(run func() shard.Result) shard.Result {
	result := run()
	for runCount := 0; result.Err != nil && runCount < maxExclusiveRunCount; runCount++ {
		needsCacheMemory := b.needsCacheMemory()
		if !b.canRetryExclusively() && (runCount > 0 || !needsCacheMemory) {
			break
		}
		b.releaseRefusedMemory()
		if !b.awaitLease(result.CommitFuture) {
			break
		}
		if needsCacheMemory {
			result = b.runWithCacheMemory(run)
		} else {
			result = run()
		}
	}
	if b.meter.GetBytes() > 0 || b.meter.GetRefusedBytes() > 0 {
		b.keepMemory(result)
	}
	return result
}

// canRetryExclusively reports whether the last request was refused memory that other requests hold.
func (b *batch) canRetryExclusively() bool {
	refusedBytes := b.meter.GetRefusedBytes()
	_, hasInput := b.getRequester().measureInputBytes()
	return refusedBytes > 0 && int64(refusedBytes) < b.server.bufferBudget.LimitBytes*3/4 && hasInput
}

// needsCacheMemory reports whether the last request is a write that was refused with most of client memory.
func (b *batch) needsCacheMemory() bool {
	inputBytes, hasInput := b.getRequester().measureInputBytes()
	return b.meter.GetRefusedBytes() > 0 && b.request.IsWrite && b.operation.shard != nil && hasInput &&
		int64(b.meter.GetRefusedBytes()+inputBytes) >= b.server.bufferBudget.LimitBytes*3/4
}

// runWithCacheMemory lets the largest transactions of small values fit the default memory budget.
func (b *batch) runWithCacheMemory(run func() shard.Result) shard.Result {
	borrowedBytes, release := b.operation.shard.Store().BorrowCache(b.server.bufferBudget.LimitBytes * 3 / 4)
	defer release()
	b.meter.CreditBytes = int(borrowedBytes)
	defer func() { b.meter.CreditBytes = 0 }()
	return run()
}

// awaitLease waits until no other large request grows, and earlier ones have committed.
func (b *batch) awaitLease(earlier shard.CommitFuture) (isGranted bool) {
	start := time.Now()
	b.turn.Suspend()
	isGranted = b.getRequester().waitForLease(earlier)
	// The wait does not count against the deadline of holds.
	b.arrival = time.Now()
	b.timing.memoryWait += b.arrival.Sub(start)
	return isGranted
}

func (c *client) measureInputBytes() (byteCount int, hasInput bool) {
	if c.socket == nil {
		return 0, false
	}
	return c.transaction.memory.GetBytes() + c.input.Memory.GetBytes(), true
}

func (c *client) waitForLease(earlier shard.CommitFuture) (isGranted bool) {
	start, lease := time.Now(), c.server.config.MemoryLease
	c.hasClaim = true
	timeout := scheduler.MaxLeaseFactor * lease
	if c.getWaiter() != nil {
		timeout = lease // The other commands of its hash tag wait for a woken blocking command.
		c.getWaiter().MarkStalled()
	}
	isGranted = c.socket.WaitUntil(start.Add(timeout), func() bool { return c.server.memory.Request(&c.claim, math.MaxInt) })
	if isGranted {
		earlier.Wait()
		// A client that has timed out may have sent the request again.
		isGranted = time.Since(start) < lease || c.socket.Stream.CheckDisconnect() == nil
	}
	return isGranted
}

// keepMemory passes the charge of a finished request to the batch, which holds it until the commit.
func (b *batch) keepMemory(result shard.Result) {
	if result.Err != nil {
		b.releaseRefusedMemory()
	} else if b.output.HasStreams() {
		b.streamBytes += b.meter.GetScratchBytes()
	} else {
		// Otherwise a pipeline of scripts would hold the charge of one interpreter for each.
		b.meter.Grow(-min(b.meter.GetScratchBytes(), b.meter.GetBytes()))
	}
	b.memory.Grow(b.meter.GetBytes())
	b.meter.Release()
}

// releaseRefusedMemory follows a failed request, whose reply has been truncated.
func (b *batch) releaseRefusedMemory() {
	b.output.Shrink(0)
	b.meter.Release()
}
