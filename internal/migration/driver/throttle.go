package driver

import (
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
)

// writeThrottle implements shard.Throttle.
type writeThrottle struct {
	stop func()

	mutex  sync.Mutex
	budget protocol.SlotBudgets
}

func (t *writeThrottle) ChargeWrite(id slot.ID, byteCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.budget.ChargeWrite(time.Now(), id, byteCount)
}

func (t *writeThrottle) GetExhaustionEnd(id slot.ID) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.budget.GetSlotExhaustionEnd(id)
}

func (t *writeThrottle) setRate(rate protocol.WriteRate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.budget.SetRate(time.Now(), rate)
}

func (x *export) GetThrottleExhaustionEnd() time.Time {
	x.throttle.mutex.Lock()
	defer x.throttle.mutex.Unlock()
	return x.throttle.budget.GetExhaustionEnd()
}

func (x *export) Throttle(rate protocol.WriteRate) {
	switch {
	case rate == protocol.WriteRate{}:
		x.throttle.stop()
		x.throttle = nil
	case x.throttle != nil:
		x.throttle.setRate(rate)
	default:
		x.logger.Warn("throttling writes to the moving slots", "writes_per_second", int64(rate.WritesPerSecond), "bytes_per_second", int64(rate.BytesPerSecond))
		x.throttle = &writeThrottle{}
		x.throttle.setRate(rate)
		x.throttle.stop = x.leader.StartThrottle(x.spec.Slots, x.throttle)
	}
}
