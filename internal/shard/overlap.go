package shard

import (
	"math"
	"slices"
	"time"
)

// A commit costs CPU time on every replica, whatever its size. So batches overlap only as far as that
// hides the network's round trip; see journal/overlapping-commits.md.
const (
	// minOverlapRoundTrip is the quorum round trip below which CPU and disk dominate a commit.
	minOverlapRoundTrip = 500 * time.Microsecond
	// A commit's latency is divided into two intervals, and one more for each roundTripPerInterval.
	roundTripPerInterval = 3 * time.Millisecond
	maxIntervalCount     = 4
	minOverlapInterval   = time.Millisecond
	// The round trip is the minimum of the last probeCount probes, which excludes queueing.
	probeInterval = 100 * time.Millisecond
	probeCount    = 16
	// latencyWeight is the inverse weight of a new sample in the moving average of the latency.
	latencyWeight = 16

	never time.Duration = math.MaxInt64
)

// overlapPolicy decides when a batch that is not full is proposed while others are in flight. Its
// times are relative to the start of the leader term. The zero value allows no overlap.
type overlapPolicy struct {
	meanLatency    time.Duration
	lastProposalAt time.Duration
	lastProbeAt    time.Duration
	// hasDelayedBatch limits the probes to traffic that overlap could speed up.
	hasDelayedBatch bool
	// roundTrips is a ring buffer of the last probes.
	roundTrips     [probeCount]time.Duration
	roundTripCount int
	// intervalCount is 0 while batches do not overlap.
	intervalCount int
}

// recordProposal reports whether a quorum round should measure the round trip now.
func (p *overlapPolicy) recordProposal(now time.Duration) (isProbeDue bool) {
	p.lastProposalAt = now
	if isProbeDue = p.hasDelayedBatch && now-p.lastProbeAt >= probeInterval; isProbeDue {
		p.lastProbeAt, p.hasDelayedBatch = now, false
	}
	return isProbeDue
}

func (p *overlapPolicy) recordRoundTrip(roundTrip time.Duration) {
	p.roundTrips[p.roundTripCount%probeCount] = roundTrip
	p.roundTripCount++
	p.intervalCount = 0
	if shortest := slices.Min(p.roundTrips[:min(p.roundTripCount, probeCount)]); shortest >= minOverlapRoundTrip {
		p.intervalCount = min(2+int(shortest/roundTripPerInterval), maxIntervalCount)
	}
}

func (p *overlapPolicy) recordLatency(latency time.Duration) {
	if p.meanLatency == 0 {
		p.meanLatency = latency
	}
	// The bound keeps one stalled commit from suspending the overlap of the next dozens.
	p.meanLatency += (min(latency, 2*p.meanLatency) - p.meanLatency) / latencyWeight
}

// getProposalTime returns the earliest time of the next proposal, or never if it must wait for one of
// the batches in flight. An overloaded replica raises the latency, and thereby the size of the batches.
func (p *overlapPolicy) getProposalTime(inFlightCount int) time.Duration {
	switch {
	case inFlightCount == 0:
		return 0
	case inFlightCount >= 2*p.intervalCount:
		return never
	}
	return p.lastProposalAt + max(p.meanLatency/time.Duration(p.intervalCount), minOverlapInterval)
}
