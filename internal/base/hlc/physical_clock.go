package hlc

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// PhysicalClock follows the monotonic clock, and the wall clock only at Synchronize. Commit timestamps
// never go back, so a time must be checked before it is used.
type PhysicalClock struct {
	createdAt time.Time
	// mutex serializes the changes of state, whose Time is that of createdAt.
	mutex sync.Mutex
	state atomic.Pointer[Reading]
	// steppedAfter is the time from createdAt to the last step, or 0.
	steppedAfter time.Duration
}

// Reading is the state of a PhysicalClock at one instant.
type Reading struct {
	Time Timestamp
	// IsConfirmed is false until the first Synchronize. Time is then only a lower bound of the real time.
	IsConfirmed bool
	LastStep    Step
}

// Step is a change of a confirmed clock by over MaxOffset. The zero value is none.
type Step struct {
	From, To Timestamp
	// PreviousStepAt is when the clock was last stepped or else created, on the scale of To.
	PreviousStepAt Timestamp
}

// NewPhysicalClock returns an unconfirmed clock that starts at the Unix epoch.
func NewPhysicalClock() *PhysicalClock {
	p := &PhysicalClock{createdAt: time.Now()}
	p.state.Store(&Reading{})
	return p
}

// ReadState returns the present reading.
func (p *PhysicalClock) ReadState() Reading {
	reading := *p.state.Load()
	reading.Time = reading.Time.AddDuration(time.Since(p.createdAt))
	return reading
}

// IsConfirmed reports whether Synchronize has been called.
func (p *PhysicalClock) IsConfirmed() bool { return p.state.Load().IsConfirmed }

// ReadWallOrigin returns the time of the clock's creation according to the present wall clock. Only a step changes it.
func (p *PhysicalClock) ReadWallOrigin() Timestamp {
	now := time.Now()
	return ConvertTime(clock.ToWallTime(now).Add(-now.Sub(p.createdAt)))
}

// GetOrigin returns the time of the clock's creation according to the clock itself.
func (p *PhysicalClock) GetOrigin() Timestamp { return p.state.Load().Time }

// Synchronize confirms the clock, and sets the time of its creation to origin.
func (p *PhysicalClock) Synchronize(origin Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, elapsed := p.state.Load(), time.Since(p.createdAt)
	next := &Reading{Time: origin, IsConfirmed: true, LastStep: previous.LastStep}
	if previous.IsConfirmed && origin.GetDurationSince(previous.Time).Abs() > MaxOffset {
		next.LastStep = Step{previous.Time.AddDuration(elapsed), origin.AddDuration(elapsed), origin.AddDuration(p.steppedAfter)}
		p.steppedAfter = elapsed
	}
	p.state.Store(next)
}

// ObserveCommit makes an unconfirmed clock continue from committed, if that is later.
func (p *PhysicalClock) ObserveCommit(committed Timestamp) {
	if p.IsConfirmed() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state, origin := p.state.Load(), committed.AddDuration(-time.Since(p.createdAt)); !state.IsConfirmed && origin > state.Time {
		p.state.Store(&Reading{Time: origin})
	}
}
