package shard

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// cutoverQueueingDelay is the time for which an entry of a cutover may wait behind the backlog. A cutover commits up to four in turn.
	cutoverQueueingDelay = 50 * time.Millisecond
	// minBacklogBytes lets one batch replicate while another applies.
	minBacklogBytes = 2 * maxBatchBytes
)

// backlogLimit is the size of uncommitted effects from which no further request starts. During a migration of an overloaded
// shard it is what that commits in cutoverQueueingDelay, which can be far below maxBacklogBytes.
type backlogLimit struct {
	migrationCount atomic.Int32
	// isOverloaded is set by a backlog of maxBacklogBytes. A lower limit would refuse writes that any other shard serves.
	isOverloaded atomic.Bool
	// migrationBytes is measured at all times. It is 0 before the first commit.
	migrationBytes atomic.Int64
}

func (l *backlogLimit) getBytes() int64 {
	if l.migrationCount.Load() == 0 || !l.isOverloaded.Load() {
		return maxBacklogBytes
	}
	return min(max(l.migrationBytes.Load(), minBacklogBytes), maxBacklogBytes)
}

// recordCommit takes the latency of a batch that was the last of backlogBytes. A commit without a backlog takes minLatency.
func (l *backlogLimit) recordCommit(batchBytes, backlogBytes int64, latency, minLatency time.Duration) {
	if backlogBytes >= maxBacklogBytes {
		l.isOverloaded.Store(true)
	} else if backlogBytes < maxBacklogBytes/2 && l.migrationCount.Load() == 0 {
		l.isOverloaded.Store(false)
	}
	targetLatency := 2*minLatency + cutoverQueueingDelay
	estimate := int64(min(float64(backlogBytes)*targetLatency.Seconds()/max(latency, 1).Seconds(), maxBacklogBytes))
	if previous := l.migrationBytes.Load(); latency > targetLatency {
		l.migrationBytes.Store(min(previous, estimate))
	} else {
		// A batch may have joined a backlog that had almost committed, so the limit at most doubles with each backlog.
		l.migrationBytes.Store(max(previous, min(estimate, previous+batchBytes)))
	}
}

// ShortenBacklog keeps the backlog of writes short enough for the entries of a migration, until ctx ends.
func (l *Leader) ShortenBacklog(ctx context.Context) {
	count := &l.committer.backlogLimit.migrationCount
	count.Add(1)
	context.AfterFunc(ctx, func() { count.Add(-1) })
}

// HasLongBacklog reports whether the backlog is still far above the limit that ShortenBacklog has set.
func (l *Leader) HasLongBacklog() bool {
	return l.committer.backlogBytes.Load() > 2*l.committer.backlogLimit.getBytes()
}
