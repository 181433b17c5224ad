package shard

import (
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// RequestLatencies keeps the latency of the slowest request on each of a set of slots. The zero value
// tracks no slot. It is safe for concurrent use.
type RequestLatencies struct {
	tracked atomic.Pointer[slot.Set]
	slowest [slot.Count]atomic.Int64
}

// GetRequestLatencies returns the shard's RequestLatencies.
func (s *Shard) GetRequestLatencies() *RequestLatencies { return &s.requestLatencies }

// SetTracked replaces the tracked slots.
func (l *RequestLatencies) SetTracked(slots slot.Set) { l.tracked.Store(&slots) }

// IsTracked reports whether the requests on slot id must be passed to Record.
func (l *RequestLatencies) IsTracked(id slot.ID) bool {
	tracked := l.tracked.Load()
	return tracked != nil && tracked.Contains(id)
}

// Record takes the time from the arrival of a request on slot id until its reply or redirect was ready.
func (l *RequestLatencies) Record(id slot.ID, latency time.Duration) {
	slowest := &l.slowest[id]
	for previous := slowest.Load(); int64(latency) > previous && !slowest.CompareAndSwap(previous, int64(latency)); {
		previous = slowest.Load()
	}
}

// TakeSlowest returns the highest latency on slot id since the previous call, or 0.
func (l *RequestLatencies) TakeSlowest(id slot.ID) time.Duration {
	if l.slowest[id].Load() == 0 {
		return 0
	}
	return time.Duration(l.slowest[id].Swap(0))
}
