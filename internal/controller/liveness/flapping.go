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
