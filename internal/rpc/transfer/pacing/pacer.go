// Package pacing chooses the rate of the bulk work on one resource: a disk, or the link to a peer and that peer's disk.
// It has no I/O and no clock.
//
// A small probe passes through the resource as a commit does. Its delay above the resource's baseline is the
// queue. Bulk work pauses while a probe is overdue, slows down if that recurs, and otherwise speeds up. Processes that
// share a resource see the same queue, so they need no coordinator. See journal/pacing-by-delay.md.
package pacing

import (
	"math"
	"time"
)

const (
	// MinRate, InitialRate and MaxRate are in bytes per second.
	MinRate, InitialRate, MaxRate = 1 << 20, 32 << 20, 4 << 30
	// ProbeInterval separates the end of a probe from the start of the next.
	ProbeInterval = 25 * time.Millisecond
	// DefaultObjective is the latency that bulk work may add to a command.
	DefaultObjective = 35 * time.Millisecond

	// queuesPerCommand divides the objective: a command may wait for a read, a link and a sync.
	queuesPerCommand = 3
	// diskWeight multiplies the disk's part of a delay, because a command that misses the cache reads several blocks in turn.
	diskWeight = 4
	// A stall of another cause delays one probe, and a queue that bulk work causes delays each. So the rate
	// falls from the minLateProbeCount-th consecutive late probe on, to decreaseFactor of what was achieved.
	minLateProbeCount = 3
	decreaseFactor    = 0.85
	// The pauses lower the achieved rate further than the queue requires, so one decrease is at most minDecreaseFactor.
	// None follows a probe that took less than drainingFactor of its predecessor's time.
	minDecreaseFactor, drainingFactor = 0.6, 0.8
	// Each punctual probe adds increaseBytes, which equalizes the rates of processes, and increaseFraction of the
	// rate. That step grows by its own size with every accelerationProbeCount of them in a row.
	increaseBytes          = 256 << 10
	increaseFraction       = 0.015
	accelerationProbeCount = 16
	// Until two probes in a row have been late, the step is initialIncreaseFraction of the rate.
	initialIncreaseFraction = 0.1
	// rateWindow is the time over which the achieved rate is averaged.
	rateWindow = 50 * time.Millisecond
	// burstDuration is the unused time that is credited, which absorbs late wake-ups.
	burstDuration = 4 * time.Millisecond
	// maxDebtDuration bounds the time for which work that could not wait delays the other work.
	maxDebtDuration = 100 * time.Millisecond

	// Each file in flight has its own connections. ratePerFile is less than one achieves on a slow link.
	ratePerFile    = 12 << 20
	maxConcurrency = 8
)

// ChooseConcurrency returns how many files a transfer of bytesPerSecond keeps in flight.
func ChooseConcurrency(bytesPerSecond float64) int {
	return min(2+int(bytesPerSecond/ratePerFile), maxConcurrency)
}

// Pacer is a token bucket whose rate follows the probes of one resource. It keeps its rate while no work
// runs. It is not safe for concurrent use.
type Pacer struct {
	objective time.Duration
	baseline  baseline

	rate float64
	// tokens, in bytes, were counted at refilledAt. They are negative while admitted work is unpaid.
	tokens     float64
	refilledAt time.Time
	// overdueAt is when the running probe becomes late, or zero.
	overdueAt      time.Time
	probeStartedAt time.Time
	pausedUntil    time.Time
	// isUnmeasured means that the last probe has failed.
	isUnmeasured bool

	// lateCount and punctualCount count consecutive probes.
	lateCount, punctualCount int
	lastDelay                time.Duration
	hasMetQueue              bool
	// hasDelayedWork and chargedBytes cover the time since sampledAt, the end of the last probe.
	hasDelayedWork bool
	chargedBytes   float64
	sampledAt      time.Time
	achievedRate   float64
}

// NewPacer returns a Pacer whose work adds about objective to the latency of a command, at most.
func NewPacer(objective time.Duration) *Pacer {
	return &Pacer{objective: objective, rate: InitialRate, achievedRate: InitialRate}
}

// GetRate returns the bytes per second that apply while no probe is overdue.
func (p *Pacer) GetRate() float64 { return p.rate }

// Admit charges byteCount and returns 0, or else returns the earliest time at which another call may succeed.
func (p *Pacer) Admit(now time.Time, byteCount int) (retryDelay time.Duration) {
	if p.refillTokens(now); p.tokens < 0 {
		p.hasDelayedWork = true
		return time.Duration(math.Ceil(-p.tokens / p.rate * float64(time.Second)))
	}
	p.tokens, p.chargedBytes = p.tokens-float64(byteCount), p.chargedBytes+float64(byteCount)
	return 0
}

// Charge counts work that cannot wait.
func (p *Pacer) Charge(now time.Time, byteCount int) {
	p.refillTokens(now)
	p.tokens, p.chargedBytes = max(p.tokens-float64(byteCount), min(p.tokens, -p.rate*maxDebtDuration.Seconds())), p.chargedBytes+float64(byteCount)
}

// Pause holds the work to MinRate for duration, and leaves the rate as it is.
func (p *Pacer) Pause(now time.Time, duration time.Duration) {
	if p.refillTokens(now); p.pausedUntil.Before(now.Add(duration)) {
		p.pausedUntil = now.Add(duration)
	}
}

// GetRemainingPause returns the rest of the longest Pause.
func (p *Pacer) GetRemainingPause(now time.Time) time.Duration { return max(p.pausedUntil.Sub(now), 0) }

func (p *Pacer) refillTokens(now time.Time) {
	elapsed := now.Sub(p.refilledAt)
	unpaused := min(now.Sub(p.pausedUntil), elapsed)
	if !p.overdueAt.IsZero() {
		unpaused -= max(now.Sub(p.overdueAt), 0)
	}
	added := MinRate*elapsed.Seconds() + (p.rate-MinRate)*max(unpaused, 0).Seconds()
	p.tokens, p.refilledAt = min(p.tokens+added, p.rate*burstDuration.Seconds()), now
}

// getMaxDelay returns the weighted delay above which a probe is late. It grows with the baseline, because a slow resource also varies more.
func (p *Pacer) getMaxDelay() time.Duration {
	return 2*p.baseline.getDelay() + p.objective/queuesPerCommand
}

// BeginProbe precedes EndProbe or AbandonProbe. isLocal means that the probe waits for nothing but a disk.
func (p *Pacer) BeginProbe(now time.Time, isLocal bool) {
	timeout := p.getMaxDelay()
	if isLocal {
		timeout /= diskWeight
	}
	if p.probeStartedAt = now; !p.isUnmeasured {
		p.overdueAt = now.Add(timeout)
	}
}

// AbandonProbe reports a probe without an answer. Such probes pause no further work, which may have another route.
func (p *Pacer) AbandonProbe(now time.Time) {
	p.refillTokens(now)
	p.overdueAt, p.isUnmeasured = time.Time{}, true
}

// EndProbe takes the part of the probe's time that a disk has taken. It adjusts the rate, and reports whether the probe
// was late, and whether the disk was the main cause.
func (p *Pacer) EndProbe(now time.Time, diskDuration time.Duration) (isLate, isDiskSlow bool) {
	p.refillTokens(now)
	delay := now.Sub(p.probeStartedAt) + (diskWeight-1)*diskDuration
	isLate, isDiskSlow = delay > p.getMaxDelay(), 2*diskWeight*diskDuration >= delay
	p.baseline.addSample(delay, now.Sub(p.probeStartedAt))
	if elapsed := now.Sub(p.sampledAt); p.chargedBytes > 0 && p.probeStartedAt.Sub(p.sampledAt) < 2*rateWindow {
		p.achievedRate += (p.chargedBytes - p.achievedRate*elapsed.Seconds()) / max(elapsed, rateWindow).Seconds()
	}
	switch {
	case p.chargedBytes == 0 && !p.hasDelayedWork:
		// Absent work has caused no queue, and shows no spare capacity.
	case isLate:
		p.hasMetQueue = p.hasMetQueue || p.lateCount > 0
		if p.lateCount++; p.lateCount >= minLateProbeCount && delay.Seconds() >= drainingFactor*p.lastDelay.Seconds() {
			p.rate, p.punctualCount = max(decreaseFactor*min(p.rate, p.achievedRate), minDecreaseFactor*p.rate, MinRate), 0
		}
	case p.hasDelayedWork && p.pausedUntil.Before(p.sampledAt) && p.lateCount == 0:
		p.punctualCount++
		step := (increaseBytes + increaseFraction*p.rate) * (1 + float64(p.punctualCount)/accelerationProbeCount)
		if !p.hasMetQueue {
			step = initialIncreaseFraction * p.rate
		}
		p.rate = min(p.rate+step, MaxRate)
	default:
		p.lateCount, p.punctualCount = 0, p.punctualCount/2
	}
	p.overdueAt, p.isUnmeasured, p.hasDelayedWork, p.chargedBytes, p.sampledAt = time.Time{}, false, false, 0, now
	p.lastDelay = delay
	return isLate, isDiskSlow
}
