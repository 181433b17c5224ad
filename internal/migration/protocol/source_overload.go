package protocol

import (
	"slices"
	"time"
)

const (
	// OverloadSampleInterval applies while slots move, and BaselineSampleInterval otherwise.
	OverloadSampleInterval, BaselineSampleInterval = 25 * time.Millisecond, 125 * time.Millisecond
	// The baseline is the second lowest of the last sampleCount delays before the migration. A closed loop at capacity has no low one.
	sampleCount = 8
	// A migration has caused a queue whose delay is delayFactor times the baseline, and at least minQueueDelay.
	delayFactor   = 3
	minQueueDelay = 4 * time.Millisecond
	// burstDuration of such a queue leaves room within 500 ms for draining it, and for the cutover.
	burstDuration = 150 * time.Millisecond
	// A queue that returns within relapseInterval is the same overload.
	relapseInterval = time.Second
)

// SourceOverload tells whether migrations have overloaded the processors of their source. The excess of an open loop would then wait
// for the connections of its client, where nothing bounds it. The zero value is ready.
type SourceOverload struct {
	delays                    [sampleCount]time.Duration
	queuedSince, overloadedAt time.Time
}

// AddSample takes the queueing delay of the source's leader, and reports whether the divergence policy applies until the next sample.
func (o *SourceOverload) AddSample(now time.Time, queueDelay time.Duration, isMoving, lacksCPUTime bool) (isOverloaded bool) {
	if !isMoving {
		copy(o.delays[1:], o.delays[:])
		o.delays[0] = queueDelay
	}
	sorted := o.delays
	slices.Sort(sorted[:])
	if !isMoving || !lacksCPUTime || queueDelay < max(delayFactor*sorted[1], minQueueDelay) {
		o.queuedSince = time.Time{}
		return false
	}
	if o.queuedSince.IsZero() {
		o.queuedSince = now
	}
	if isOverloaded = now.Sub(o.queuedSince) >= burstDuration || now.Sub(o.overloadedAt) < relapseInterval; isOverloaded {
		o.overloadedAt = now
	}
	return isOverloaded
}
