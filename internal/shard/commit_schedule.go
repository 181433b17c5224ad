package shard

import (
	"math"
	"time"
)

// A commit costs every replica hundreds of microseconds of CPU time, whatever its size. See
// journal/commit-schedule.md for what each of these values trades.
const (
	// minCommitInterval separates the proposals of batches that overlap.
	minCommitInterval = 1500 * time.Microsecond

	// Batches overlap, in intervalCount intervals of a commit's latency. Twice as many may be in flight,
	// which absorbs jitter and bounds what a stalled group receives.
	intervalCount    = 3
	maxInFlightCount = 2 * intervalCount
	// minLatencyWeight is the inverse weight with which a commit behind a short backlog raises the lowest latency, for a
	// quorum that has moved further away.
	minLatencyWeight = 32
	// latencyWeight is the inverse weight of a new sample in the moving average of the latency.
	latencyWeight = 16

	never time.Duration = math.MaxInt64
)

// commitSchedule decides when a batch that is not full is proposed. It overlaps slow commits.
// Its times are relative to the start of the leader term.
type commitSchedule struct {
	meanLatency, minLatency time.Duration
	lastProposalAt          time.Duration
}

// getProposalTime returns the earliest time to propose the open batch, or never if it must wait for one
// of the batches in flight.
func (s *commitSchedule) getProposalTime(inFlightCount int) time.Duration {
	if inFlightCount == 0 {
		return 0
	}
	if inFlightCount >= maxInFlightCount {
		return never
	}
	return s.lastProposalAt + max(s.meanLatency/intervalCount, minCommitInterval)
}

func (s *commitSchedule) recordLatency(latency time.Duration, followsShortBacklog bool) {
	if s.meanLatency == 0 {
		s.meanLatency, s.minLatency = latency, latency
	}
	if s.minLatency = min(latency, s.minLatency); followsShortBacklog {
		s.minLatency += (min(latency, s.meanLatency) - s.minLatency) / minLatencyWeight
	}
	// The bound keeps one stalled commit from suspending the overlap of the next dozens.
	s.meanLatency += (min(latency, 2*s.meanLatency) - s.meanLatency) / latencyWeight
}
