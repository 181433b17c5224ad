package shard

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// cutoverQueueingDelay is the time for which an entry of a cutover may wait behind the backlog. A cutover commits up to four in turn.
	cutoverQueueingDelay = 50 * time.Millisecond
	// With slow syncs or a distant quorum, a commit may instead take maxSlowdownPercent of one behind a short backlog.
	maxSlowdownPercent = 125
	// minBacklogBytes lets one batch replicate while another applies.
	minBacklogBytes = 2 * maxBatchBytes
	// Commits of slowCommitLatency would make a cutover last 500 ms. A shorter backlog helps if it commits minSpeedupFactor times as fast.
	slowCommitLatency = 200 * time.Millisecond
	minSpeedupFactor  = 3
	// shortBacklogWeight is the inverse weight of a new sample in backlogLimit.shortBacklogLatency.
	shortBacklogWeight = 4
)

// backlogLimit is the size of uncommitted effects from which no further request starts. During a migration of an overloaded
// or slow shard it is what that commits in cutoverQueueingDelay, which can be far below maxBacklogBytes.
type backlogLimit struct {
	migrationCount atomic.Int32
	// isOverloaded is set by a backlog of maxBacklogBytes. A lower limit would refuse writes that any other shard serves.
	isOverloaded atomic.Bool
	// isSlow is set if a smaller backlog makes the commits slow, and their syncs do not.
	isSlow atomic.Bool
	// longBacklogLatency is the highest mean latency from slowCommitLatency on, or 0. shortBacklogLatency is a moving average
	// for backlogs at the lowest limit. The committer's mutex guards both.
	longBacklogLatency, shortBacklogLatency time.Duration
	// migrationBytes is measured at all times. It is 0 before the first commit.
	migrationBytes atomic.Int64
}

func (l *backlogLimit) getBytes() int64 {
	if l.migrationCount.Load() == 0 || !l.isOverloaded.Load() && !l.isSlow.Load() {
		return maxBacklogBytes
	}
	return min(max(l.migrationBytes.Load(), minBacklogBytes), maxBacklogBytes)
}

// commitSample describes a confirmed batch.
type commitSample struct {
	// backlogBytes ended with the batch, and finalBacklogBytes is the backlog at its commit.
	batchBytes, backlogBytes, finalBacklogBytes int64
	latency, meanLatency                        time.Duration
}

// followsShortBacklog reports whether the lowest limit would have admitted the batch.
func (s commitSample) followsShortBacklog() bool {
	return s.backlogBytes-s.batchBytes <= minBacklogBytes
}

// recordCommit takes the batches with effects.
func (l *backlogLimit) recordCommit(s commitSample) {
	// A sync also covers later batches, so the first of a burst is slow.
	isShort := s.followsShortBacklog() && (s.finalBacklogBytes <= minBacklogBytes+maxBatchBytes || l.getBytes() == minBacklogBytes)
	if isShort || s.latency < l.shortBacklogLatency {
		l.shortBacklogLatency += (s.latency - l.shortBacklogLatency) / shortBacklogWeight
	}
	l.detectLongBacklog(s)
	targetLatency := max(cutoverQueueingDelay, l.shortBacklogLatency*maxSlowdownPercent/100)
	// The requests that have started exceed the limit by their effects.
	estimate := int64(min(float64(min(s.backlogBytes, l.getBytes()))*targetLatency.Seconds()/max(s.latency, 1).Seconds(), maxBacklogBytes))
	if previous := l.migrationBytes.Load(); s.latency > targetLatency {
		l.migrationBytes.Store(min(previous, estimate))
	} else {
		// A batch may have joined a backlog that had almost committed, so the limit at most doubles with each backlog.
		l.migrationBytes.Store(max(previous, min(estimate, previous+s.batchBytes)))
	}
}

// detectLongBacklog remembers a long backlog until the migrations have ended, because their limit hides it.
func (l *backlogLimit) detectLongBacklog(s commitSample) {
	isMigrating := l.migrationCount.Load() > 0
	if s.backlogBytes >= maxBacklogBytes {
		l.isOverloaded.Store(true)
	} else if s.backlogBytes < maxBacklogBytes/2 && !isMigrating {
		l.isOverloaded.Store(false)
	}
	if !isMigrating {
		l.longBacklogLatency = 0
	}
	if s.meanLatency >= slowCommitLatency {
		l.longBacklogLatency = max(l.longBacklogLatency, s.meanLatency)
	}
	l.isSlow.Store(l.longBacklogLatency > minSpeedupFactor*l.shortBacklogLatency)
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
