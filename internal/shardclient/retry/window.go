package retry

import "time"

const (
	// minWindowLimit keeps a congested stream measured. A starved node has this many requests from each router.
	minWindowLimit = 1
	// windowLifetime without congestion or a full window removes the limit.
	windowLifetime = 10 * time.Second
	maxWindowLimit = 1 << 20
)

// Window bounds the open exchanges of a congested stream. A node cannot refuse a request that waits in a socket, so
// that request would run too late, and then need a fence. The zero value has no limit.
type Window struct {
	limit, openCount int
	expiresAt        time.Time
	// replyCount belongs to the interval that began at intervalStart, and previousReplyCount to the one before.
	replyCount, previousReplyCount int
	intervalStart                  time.Time
	// slowReplyCount is the number of replies within the target latency since one last raised the limit.
	slowReplyCount int
}

// IsLimited reports whether the stream has recently been congested.
func (w *Window) IsLimited() bool { return w.limit > 0 }

// IsFull reports whether a further exchange must wait.
func (w *Window) IsFull() bool { return w.limit > 0 && w.openCount >= w.limit }

// AddOpenCount records that exchanges have opened, or closed if delta is negative.
func (w *Window) AddOpenCount(delta int) { w.openCount += delta }

// RecordReply counts a final reply. In each round trip the limit doubles if twice the open exchanges would still meet targetLatency,
// and otherwise grows by one while they meet it.
func (w *Window) RecordReply(latency, targetLatency time.Duration) {
	if w.replyCount++; w.limit == 0 || latency >= targetLatency {
		return
	}
	if w.slowReplyCount++; 2*latency < targetLatency || w.slowReplyCount >= w.limit {
		w.limit, w.slowReplyCount = min(w.limit+1, maxWindowLimit), 0
	}
}

// RecordTimelyPing doubles the limit, because the open exchanges wait within the node, which has its own admission.
func (w *Window) RecordTimelyPing() { w.limit = min(2*w.limit, maxWindowLimit) }

// Update runs at each tick. If isCongested, it lowers the limit to the replies of one targetLatency.
func (w *Window) Update(now time.Time, targetLatency time.Duration, isCongested bool) {
	if now.Sub(w.intervalStart) >= targetLatency {
		w.intervalStart, w.previousReplyCount, w.replyCount = now, w.replyCount, 0
	}
	if limit := max(w.previousReplyCount, w.replyCount, minWindowLimit); isCongested && (w.limit == 0 || limit < w.limit) {
		w.limit = limit
	}
	if isCongested || w.IsFull() {
		w.expiresAt = now.Add(windowLifetime)
	} else if !now.Before(w.expiresAt) {
		w.limit = 0
	}
}
