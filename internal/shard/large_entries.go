package shard

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// minLargeEntryBytes of effects take a share of maxLargeEntryBytes until they have committed.
	minLargeEntryBytes = 256 << 10
	maxLargeEntryBytes = 2 << 20
	// targetQueueingDelay is the part of a commit's latency above which fewer bytes are admitted.
	targetQueueingDelay = 5 * time.Millisecond
)

// largeEntryLimiter bounds the large effects that a small write can find ahead of it in the log. A
// share is held only during a commit, so the wait for one needs no timeout.
type largeEntryLimiter struct {
	committer *committer
	shares    *semaphore.Weighted
}

// acquire returns the share of byteCount bytes of effects, which is 0 for small ones. Bytes count for
// more while commits queue, as on a slow link.
func (l largeEntryLimiter) acquire(byteCount int) (share int64) {
	if byteCount < minLargeEntryBytes {
		return 0
	}
	share = min(int64(byteCount)*int64(max(l.committer.getQueueingDelay()/targetQueueingDelay, 1)), maxLargeEntryBytes)
	_ = l.shares.Acquire(context.Background(), share) // Only the end of the context fails it.
	return share
}

// releaseAfter returns share once future has resolved.
func (l largeEntryLimiter) releaseAfter(future CommitFuture, share int64) {
	if share > 0 {
		go func() {
			future.Wait()
			l.shares.Release(share)
		}()
	}
}
