package hlc

import (
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// PhysicalClock follows the monotonic clock, and a step of the wall clock only at Synchronize. Commit timestamps
// never go back, so a step into the future must be checked before it is used.
type PhysicalClock struct {
	origin time.Time
	// originMicros is the time at origin.
	originMicros atomic.Int64
}

// NewPhysicalClock returns a clock that starts at the wall clock.
func NewPhysicalClock() *PhysicalClock {
	p := &PhysicalClock{origin: time.Now()}
	p.Synchronize(p.ReadWallOrigin())
	return p
}

// ReadTime returns the present time.
func (p *PhysicalClock) ReadTime() Timestamp {
	return Timestamp(p.originMicros.Load()).AddDuration(time.Since(p.origin))
}

// ReadWallOrigin returns the time of the clock's creation according to the present wall clock. Only a step changes it.
func (p *PhysicalClock) ReadWallOrigin() Timestamp {
	now := time.Now()
	return ConvertTime(clock.ToWallTime(now).Add(-now.Sub(p.origin)))
}

// Synchronize sets the time of the clock's creation.
func (p *PhysicalClock) Synchronize(origin Timestamp) { p.originMicros.Store(int64(origin)) }
