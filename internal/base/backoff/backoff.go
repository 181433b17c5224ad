// Package backoff computes the delays between attempts. It has no I/O and no clock.
package backoff

import (
	"math/rand/v2"
	"time"
)

// Exponential yields delays that double from Min to Max. Each is reduced by a random part of up to
// a half, so that processes which have failed together do not retry together.
type Exponential struct {
	Min, Max time.Duration

	limit time.Duration
}

// DrawDelay returns the delay after one more failure.
func (e *Exponential) DrawDelay() time.Duration {
	e.limit = min(max(2*e.limit, e.Min), e.Max)
	return e.limit - rand.N(e.limit/2+1)
}

// Reset makes the next delay the shortest.
func (e *Exponential) Reset() { e.limit = 0 }

// Budget spaces the attempts of any number of callers by Delays. The first is free.
type Budget struct {
	Delays Exponential

	nextAttemptAt time.Time
}

// ClaimAttempt returns 0 if the caller may make an attempt now, and otherwise the time until one caller may.
func (b *Budget) ClaimAttempt(now time.Time) time.Duration {
	if now.Before(b.nextAttemptAt) {
		return b.nextAttemptAt.Sub(now)
	}
	b.nextAttemptAt = now.Add(b.Delays.DrawDelay())
	return 0
}
