package shard

import (
	"math"
	"time"
)

// A commit costs every replica hundreds of microseconds of CPU time, whatever its size. See
// journal/commit-schedule.md for what each of these values trades.
const (
	// minCommitInterval separates the proposals of batches that overlap or have few waiters.
	minCommitInterval = 1500 * time.Microsecond

	// Batches overlap, in intervalCount intervals of a commit's latency. Twice as many may be in flight,
	// which absorbs jitter and bounds what a stalled group receives.
	intervalCount    = 3
	maxInFlightCount = 2 * intervalCount
	// minLatencyWeight lets the lowest latency rise slowly, for a quorum that has moved further away.
	minLatencyWeight = 4096
	// latencyWeight is the inverse weight of a new sample in the moving average of the latency.
	latencyWeight = 16

	// maxPacedWaiters share the cost of a commit well enough, so their batch does not wait for more.
	maxPacedWaiters = 16
	// pacingTimeout is how long after its time a paced batch waits for an arrival to propose it.
	pacingTimeout = time.Millisecond
	// A timeout suspends pacing. The suspension doubles unless minPacedBatchCount batches preceded it.
	minPacingSuspension, maxPacingSuspension = 8 * time.Millisecond, time.Second
	minPacedBatchCount                       = 32

	never time.Duration = math.MaxInt64
)

// commitSchedule decides when a batch that is not full is proposed. It overlaps slow commits,
// and paces fast ones. Its times are relative to the start of the leader term.
type commitSchedule struct {
	meanLatency, minLatency time.Duration
	lastProposalAt          time.Duration
	// A delayed batch shows that several clients are active. One alone needs no pacing.
	isOpenBatchDelayed, wasLastBatchDelayed bool

	pacingResumesAt, pacingSuspension time.Duration
	// pacedBatchCount counts the batches since pacingResumesAt.
	pacedBatchCount int
}

// getProposalTime returns the earliest time to propose the open batch, or never if it must wait for one
// of the batches in flight.
func (s *commitSchedule) getProposalTime(inFlightCount int, waiterCount int32) time.Duration {
	if inFlightCount == 0 {
		if s.wasLastBatchDelayed && waiterCount < maxPacedWaiters && s.lastProposalAt >= s.pacingResumesAt {
			return s.lastProposalAt + minCommitInterval
		}
		return 0
	}
	if inFlightCount >= maxInFlightCount {
		return never
	}
	return s.lastProposalAt + max(s.meanLatency/intervalCount, minCommitInterval)
}

func (s *commitSchedule) recordProposal(now time.Duration) {
	if s.lastProposalAt >= s.pacingResumesAt {
		s.pacedBatchCount++
	}
	s.lastProposalAt, s.wasLastBatchDelayed, s.isOpenBatchDelayed = now, s.isOpenBatchDelayed, false
}

func (s *commitSchedule) recordLatency(latency time.Duration) {
	if s.meanLatency == 0 {
		s.meanLatency, s.minLatency = latency, latency
	}
	s.minLatency = min(latency, s.minLatency+s.minLatency/minLatencyWeight)
	// The bound keeps one stalled commit from suspending the overlap of the next dozens.
	s.meanLatency += (min(latency, 2*s.meanLatency) - s.meanLatency) / latencyWeight
}

// recordPacingTimeout learns that waiting gathers no requests, as when all clients wait for replies.
func (s *commitSchedule) recordPacingTimeout(now time.Duration) {
	if s.pacedBatchCount >= minPacedBatchCount {
		s.pacingSuspension = 0
	}
	s.pacingSuspension = min(max(2*s.pacingSuspension, minPacingSuspension), maxPacingSuspension)
	s.pacingResumesAt, s.pacedBatchCount = now+s.pacingSuspension, 0
}
