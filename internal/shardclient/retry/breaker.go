package retry

import "time"

// ProbeInterval separates the calls that an open Breaker admits.
const ProbeInterval = 40 * time.Millisecond

// Breaker keeps the calls of a shard from a leader that denies its leadership. Each would otherwise repeat its own message, and
// their number grows with the outage, which can saturate the link that the next election needs. The zero value is closed.
type Breaker struct {
	isOpen      bool
	nextProbeAt time.Time
}

// RecordDenial opens the breaker. The first call after it is admitted at once, because a denial may concern one call only.
func (b *Breaker) RecordDenial() { b.isOpen = true }

// Reset closes the breaker, because the leader has served a call or has been replaced.
func (b *Breaker) Reset() { *b = Breaker{} }

// AdmitCall reports whether a call may go to the leader.
func (b *Breaker) AdmitCall(now time.Time) bool {
	if !b.isOpen {
		return true
	}
	if now.Before(b.nextProbeAt) {
		return false
	}
	b.nextProbeAt = now.Add(ProbeInterval)
	return true
}
