package hlc

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// PhysicalClock follows the monotonic clock, and the wall clock only at Synchronize. Commit timestamps
// never go back, so a time must be checked before it is used. See docs/design/clocks.md.
type PhysicalClock struct {
	createdAt time.Time
	state     atomic.Pointer[physicalState]
	// leaseEnd is the uptime after which a leader must check its clock again. It is unlimitedLease on other replicas.
	leaseEnd           atomic.Int64
	comparisonRequests chan struct{}

	// mutex serializes the changes of state and leaseEnd, and guards the remaining fields.
	mutex sync.Mutex
	// steppedAfter is the uptime at the last Step, or 0.
	steppedAfter time.Duration
	check        leaderCheck
	listener     Listener
}

const unlimitedLease = math.MaxInt64

// physicalState is immutable.
type physicalState struct {
	// origin is the time at the uptime 0.
	origin Timestamp
	// wallOrigin replaces origin for expiry until the clock is confirmed. It follows the wall clock only at FollowWallClock.
	wallOrigin  Timestamp
	isConfirmed bool
	lastStep    Step
	verdict     Verdict
	// lead is how far the clock is ahead of the earliest replica's while the verdict is Disputed, and otherwise 0.
	lead time.Duration
}

func (s *physicalState) getExpiryOrigin() Timestamp {
	if s.isConfirmed {
		return s.origin
	}
	return s.wallOrigin
}

// Listener follows the expiry time of a PhysicalClock. Its methods must neither block nor change the clock.
type Listener interface {
	// PrepareTimeAdvance precedes each change that advances the expiry time by over MaxDisagreement, to next.
	PrepareTimeAdvance(next Timestamp)
	// ObserveVerdict follows each change of the verdict.
	ObserveVerdict(verdict Verdict)
}

// Reading is the state of a PhysicalClock at one instant.
type Reading struct {
	Time Timestamp
	// IsConfirmed is false until the first Synchronize, and while the verdict is Disputed. Time is then only a lower bound of the real time.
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
	p := &PhysicalClock{createdAt: clock.ToMonotonicTime(time.Now()), comparisonRequests: make(chan struct{}, 1)}
	p.state.Store(&physicalState{wallOrigin: p.ReadWallOrigin()})
	p.leaseEnd.Store(unlimitedLease)
	p.check.peers = map[string]peerOffset{}
	return p
}

// SetListener replaces the listener, which may be nil.
func (p *PhysicalClock) SetListener(listener Listener) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.listener = listener
}

// WaitForChange returns once the change that a Listener is being told of, if any, has been published.
func (p *PhysicalClock) WaitForChange() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
}

func (p *PhysicalClock) convertToUptime(t time.Time) time.Duration {
	return clock.ToMonotonicTime(t).Sub(p.createdAt)
}

// ReadUptime returns the time since the clock's creation according to the monotonic clock.
func (p *PhysicalClock) ReadUptime() time.Duration { return p.convertToUptime(time.Now()) }

// ReadState returns the present reading for commit timestamps. On a leader it does not pass the end of the lease.
func (p *PhysicalClock) ReadState() Reading {
	uptime := min(p.ReadUptime(), time.Duration(p.leaseEnd.Load()))
	state := p.state.Load()
	return Reading{state.origin.AddDuration(uptime - state.lead), state.isConfirmed && state.verdict != Disputed, state.lastStep}
}

// ReadConfirmedTime returns the time that other nodes compare, or 0 if the clock is unconfirmed or disputed.
func (p *PhysicalClock) ReadConfirmedTime() Timestamp {
	if state := p.state.Load(); state.isConfirmed && state.verdict != Disputed {
		return state.origin.AddDuration(p.ReadUptime())
	}
	return 0
}

// IsConfirmed reports whether Synchronize has been called.
func (p *PhysicalClock) IsConfirmed() bool { return p.state.Load().isConfirmed }

// ReadWallOrigin returns the time of the clock's creation according to the present wall clock. Only a step changes it.
func (p *PhysicalClock) ReadWallOrigin() Timestamp {
	now := time.Now()
	return ConvertTime(clock.ToWallTime(now).Add(-p.convertToUptime(now)))
}

// GetOrigin returns the time of the clock's creation according to the clock itself, or to the wall clock until it is confirmed.
func (p *PhysicalClock) GetOrigin() Timestamp { return p.state.Load().getExpiryOrigin() }

// correctTime implements Clock.CheckTime.
func (p *PhysicalClock) correctTime(t time.Time) (time.Time, Verdict) {
	// A new verdict is stored before its lease, so this order never pairs a new lease with an old state.
	leaseEnd, uptime := time.Duration(p.leaseEnd.Load()), p.convertToUptime(t)
	state := p.state.Load()
	verdict := state.verdict
	if uptime > leaseEnd {
		verdict = Checking
	}
	return state.getExpiryOrigin().ToTime().Add(uptime - state.lead), verdict
}

// FollowWallClock makes an unconfirmed clock expire keys by the present wall clock. A leader checks a large step first.
func (p *PhysicalClock) FollowWallClock() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.IsConfirmed() {
		return
	}
	origin := p.ReadWallOrigin()
	correction := origin.GetDurationSince(p.GetOrigin())
	if p.check.isLeader && correction.Abs() > MaxDisagreement {
		p.beginCheck()
		p.RequestComparison()
	}
	next := *p.state.Load()
	next.wallOrigin = origin
	p.check.applyCorrection(correction)
	p.publishState(next)
}

// Synchronize confirms the clock, and sets the time of its creation to origin.
func (p *PhysicalClock) Synchronize(origin Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next, uptime := *p.state.Load(), p.ReadUptime()
	correction := origin.GetDurationSince(next.getExpiryOrigin())
	if next.isConfirmed && correction.Abs() > MaxOffset {
		next.lastStep = Step{next.origin.AddDuration(uptime), origin.AddDuration(uptime), origin.AddDuration(p.steppedAfter)}
		p.steppedAfter = uptime
	}
	next.origin, next.isConfirmed = origin, true
	p.check.applyCorrection(correction)
	p.publishState(next)
}

// publishState requires the mutex. It computes next.lead.
func (p *PhysicalClock) publishState(next physicalState) {
	if next.lead = 0; next.verdict == Disputed {
		next.lead = p.check.findLead()
	}
	previous := p.state.Load()
	from, to := previous.getExpiryOrigin().AddDuration(-previous.lead), next.getExpiryOrigin().AddDuration(-next.lead)
	if p.listener != nil && to.GetDurationSince(from) > MaxDisagreement {
		p.listener.PrepareTimeAdvance(to.AddDuration(p.ReadUptime()))
	}
	p.state.Store(&next)
}

// ObserveCommit makes an unconfirmed clock continue from committed, if that is later.
func (p *PhysicalClock) ObserveCommit(committed Timestamp) {
	if p.IsConfirmed() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if next, origin := *p.state.Load(), committed.AddDuration(-p.ReadUptime()); !next.isConfirmed && origin > next.origin {
		next.origin = origin
		p.state.Store(&next)
	}
}
