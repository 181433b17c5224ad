package shard

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// Throttle accounts for the writes to a set of slots.
type Throttle interface {
	// ChargeWrite records executed effects.
	ChargeWrite(id slot.ID, byteCount uint64)
	// GetExhaustionEnd returns the time until which new writes to slot id must be refused.
	GetExhaustionEnd(id slot.ID) time.Time
}

// slotThrottle attaches a Throttle to one slot.
type slotThrottle struct {
	Throttle
	lifetime context.Context
}

// StartThrottle charges client writes to slots to throttle until stop is called or the leader term ends.
func (l *Leader) StartThrottle(slots slot.Set, throttle Throttle) (stop func()) {
	lifetime, stop := context.WithCancel(l.Context())
	attached := &slotThrottle{throttle, lifetime}
	for id := range slots.All() {
		l.slots[id].throttle.Store(attached)
	}
	return stop
}

// IsThrottled reports whether the caller must refuse a client's write to slot id.
func (s *Shard) IsThrottled(id slot.ID) bool {
	leader := s.leader.Load()
	if leader == nil {
		return false
	}
	t := leader.slots[id].throttle.Load()
	return t.isActive() && time.Now().Before(t.GetExhaustionEnd(id))
}

// isActive accepts a nil throttle.
func (t *slotThrottle) isActive() bool { return t != nil && t.lifetime.Err() == nil }

// chargeEffects accounts for submitted effects. Maintenance is exempt from the throttle, because it cannot be
// refused and would exhaust the budget of the clients.
func (x *execution) chargeEffects(byteCount int) {
	x.leader.shard.load.slots[x.request.Slot].writeBytes.Add(uint64(byteCount))
	if t := x.locks.state.throttle.Load(); t.isActive() && !x.request.isMaintenance() {
		t.ChargeWrite(x.request.Slot, uint64(byteCount))
	}
}
