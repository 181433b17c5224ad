package liveness

import "time"

const (
	// stableDuration without a return ends a node's flapping.
	stableDuration   = 2 * time.Minute
	maxDoublingCount = 3
)

// FlapHistory counts the times that one process was marked down and then answered again. Every node receives
// each such change, so nodes that flap for lack of CPU time would keep each other short of it.
type FlapHistory struct {
	returnCount int
	returnedAt  time.Time
}

// RecordReturn notes a heartbeat of a node that is marked down.
func (h *FlapHistory) RecordReturn(now time.Time) {
	h.returnCount, h.returnedAt = h.countReturns(now)+1, now
}

// ExtendTimeout doubles timeout for each recent return after the first.
func (h *FlapHistory) ExtendTimeout(timeout time.Duration, now time.Time) time.Duration {
	return timeout << min(max(h.countReturns(now)-1, 0), maxDoublingCount)
}

func (h *FlapHistory) countReturns(now time.Time) int {
	if now.Sub(h.returnedAt) > stableDuration {
		return 0
	}
	return h.returnCount
}

const (
	// minStallNodeCount nodes are enough for their marks to load the others.
	minStallNodeCount = 64
	stallTimeout      = 30 * time.Second
)

// StallDetector finds a time in which most nodes are late, as when they all load a new map. The controllers
// would hardly have a quorum if that many had failed.
type StallDetector struct{ stalledAt time.Time }

// RecordCounts takes the counts of the nodes that are not marked down.
func (d *StallDetector) RecordCounts(lateCount, nodeCount int, now time.Time) {
	if lateCount >= minStallNodeCount && 2*lateCount > nodeCount {
		d.stalledAt = now
	}
}

// ExtendTimeout returns at least stallTimeout during a stall, and for that long after it.
func (d *StallDetector) ExtendTimeout(timeout time.Duration, now time.Time) time.Duration {
	if now.Sub(d.stalledAt) < stallTimeout {
		return max(timeout, stallTimeout)
	}
	return timeout
}
