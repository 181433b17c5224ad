package shard

import (
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
)

// maxThrottleDelay leaves half of MaxHold for a cutover that the rest of a pipeline may meet.
const maxThrottleDelay = MaxHold / 2

// Throttle accounts for the writes to a set of slots.
type Throttle interface {
	// ChargeWrite records an executed transaction, and returns when its client may continue.
	ChargeWrite(byteCount uint64) (resumeAt time.Time)
}

// slotThrottle attaches a Throttle to one slot.
type slotThrottle struct {
	Throttle
	lifetime context.Context

	mutex sync.Mutex
	// chargedBytes follows the slot's count of written bytes, which includes the parts of multi-entry
	// writes and the sweeper's effects.
	chargedBytes uint64
}

// Backpressure tells the caller of Execute to send its replies, and to read no further request of the
// client while it is active. The excess load then waits in the sockets; see journal/throttle.md.
type Backpressure struct {
	throttleLifetime context.Context
	until            time.Time
}

// IsActive reports whether the client must still wait.
func (b *Backpressure) IsActive() bool {
	return b.throttleLifetime.Err() == nil && time.Now().Before(b.until)
}

// ShouldDelayReply reports whether the wait is short enough to fall on the writer whose request came at
// arrival, and not on the next user of a pooled connection.
func (b *Backpressure) ShouldDelayReply(arrival time.Time) bool {
	return b.until.Sub(arrival) <= maxThrottleDelay && b.IsActive()
}

// Wait returns once b is no longer active, or after timeout.
func (b *Backpressure) Wait(timeout time.Duration) {
	_ = clock.Sleep(b.throttleLifetime, min(time.Until(b.until), timeout)) // The end of the throttle is no failure.
}

// Outlasts reports whether b ends after other, which may be nil.
func (b *Backpressure) Outlasts(other *Backpressure) bool {
	return other == nil || !other.IsActive() || b.until.After(other.until)
}

// NotifyEnd calls notify on another goroutine once b is no longer active.
func (b *Backpressure) NotifyEnd(notify func()) {
	active, cancel := context.WithDeadline(b.throttleLifetime, b.until)
	context.AfterFunc(active, func() {
		cancel()
		notify()
	})
}

// StartThrottle paces client writes to slots with throttle until stop is called or the leader term ends.
func (l *Leader) StartThrottle(slots slot.Set, throttle Throttle) (stop func()) {
	lifetime, stop := context.WithCancel(l.Context())
	for id := range slots.All() {
		l.slots[id].throttle.Store(&slotThrottle{Throttle: throttle, lifetime: lifetime, chargedBytes: l.shard.load.slots[id].writeBytes.Load()})
	}
	return stop
}

// throttleWrite charges r, which has executed.
func (l *Leader) throttleWrite(r *Request) *Backpressure {
	t := l.slots[r.Slot].throttle.Load()
	if t == nil || t.lifetime.Err() != nil {
		return nil
	}
	t.mutex.Lock()
	byteCount := l.shard.load.slots[r.Slot].writeBytes.Load() - t.chargedBytes
	t.chargedBytes += byteCount
	t.mutex.Unlock()
	if resumeAt := t.ChargeWrite(byteCount); time.Now().Before(resumeAt) {
		return &Backpressure{t.lifetime, resumeAt}
	}
	return nil
}
