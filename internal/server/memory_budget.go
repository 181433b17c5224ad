package server

import "sync/atomic"

// memoryBudget bounds the bytes that all connections together hold for one purpose.
type memoryBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

func (b *memoryBudget) isExceeded() bool { return b.usedBytes.Load() > b.limitBytes }

// isUnderPressure is true from half of the limit on. Stalled connections may
// keep that half; the other stays free for commands that make progress.
func (b *memoryBudget) isUnderPressure() bool { return b.usedBytes.Load() >= b.limitBytes/2 }

// reservation is one holder's part of a memoryBudget. It is not safe for concurrent use.
type reservation struct {
	budget    *memoryBudget
	byteCount int
}

// tryGrow reserves byteCount more bytes if they fit the budget.
func (r *reservation) tryGrow(byteCount int) bool {
	r.grow(byteCount)
	if r.budget.isExceeded() {
		r.grow(-byteCount)
		return false
	}
	return true
}

// grow accounts for bytes that cannot be refused, or returns some if byteCount is negative.
func (r *reservation) grow(byteCount int) {
	r.byteCount += byteCount
	r.budget.usedBytes.Add(int64(byteCount))
}

func (r *reservation) release() {
	if r.byteCount != 0 {
		r.grow(-r.byteCount)
	}
}
