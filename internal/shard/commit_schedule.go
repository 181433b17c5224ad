package shard

import (
	"math"
	"slices"
	"time"
)

// A commit costs every replica hundreds of microseconds of CPU time, whatever its size. See
// journal/commit-schedule.md for what each of these values trades.
const (
	// minCommitInterval separates the proposals of batches that overlap or have few waiters.
	minCommitInterval = 1500 * time.Microsecond

	// Batches overlap while a commit takes at most maxRoundTripsPerCommit quorum round trips. Beyond
	// that, CPU and disk dominate it.
	maxRoundTripsPerCommit = 3
	// A commit's latency is divided into two intervals, and one more for each roundTripPerInterval.
	roundTripPerInterval = 3 * time.Millisecond
	maxIntervalCount     = 4
	// The round trip is the minimum of the last probeCount probes, which excludes queueing.
	probeInterval = 100 * time.Millisecond
	probeCount    = 16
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

// commitSchedule decides when a batch that is not full is proposed. On a slow network it overlaps
// commits, and on a fast one it paces them. Its times are relative to the start of the leader term.
type commitSchedule struct {
	meanLatency    time.Duration
	lastProposalAt time.Duration
	// A delayed batch shows that several clients are active. One alone needs neither probes nor pacing.
	isOpenBatchDelayed, wasLastBatchDelayed bool

	lastProbeAt time.Duration
	// roundTrips is a ring buffer of the last probes, and roundTrip its minimum.
	roundTrips     [probeCount]time.Duration
	roundTripCount int
	roundTrip      time.Duration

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
	intervalCount := min(2+int(s.roundTrip/roundTripPerInterval), maxIntervalCount)
	// Twice the usual number in flight absorbs jitter, and bounds what a stalled group receives.
	if s.meanLatency >= maxRoundTripsPerCommit*s.roundTrip || inFlightCount >= 2*intervalCount {
		return never
	}
	return s.lastProposalAt + max(s.meanLatency/time.Duration(intervalCount), minCommitInterval)
}

// recordProposal reports whether a quorum round should measure the round trip now.
func (s *commitSchedule) recordProposal(now time.Duration) (isProbeDue bool) {
	if s.lastProposalAt >= s.pacingResumesAt {
		s.pacedBatchCount++
	}
	s.lastProposalAt, s.wasLastBatchDelayed, s.isOpenBatchDelayed = now, s.isOpenBatchDelayed, false
	if isProbeDue = s.wasLastBatchDelayed && now-s.lastProbeAt >= probeInterval; isProbeDue {
		s.lastProbeAt = now
	}
	return isProbeDue
}

func (s *commitSchedule) recordRoundTrip(roundTrip time.Duration) {
	s.roundTrips[s.roundTripCount%probeCount] = roundTrip
	s.roundTripCount++
	s.roundTrip = slices.Min(s.roundTrips[:min(s.roundTripCount, probeCount)])
}

func (s *commitSchedule) recordLatency(latency time.Duration) {
	if s.meanLatency == 0 {
		s.meanLatency = latency
	}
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
