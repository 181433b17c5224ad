package protocol

import "time"

// budgetBurst is the unused time that a WriteBudget credits. It exceeds the time for which a
// connection stays refused after one refusal, so that a single connection can use the whole rate.
const budgetBurst = 250 * time.Millisecond

// WriteRate is a rate of transactions on the moving slots, and of the bytes of their effects.
type WriteRate struct {
	WritesPerSecond, BytesPerSecond float64
}

func (r WriteRate) scale(factor float64) WriteRate {
	return WriteRate{factor * r.WritesPerSecond, factor * r.BytesPerSecond}
}

// WriteBudget is the token bucket of a throttle. A write is charged after its execution, when its size is
// known, so the bucket can be overdrawn. It counts bytes, because one transaction may have any number of keys.
type WriteBudget struct {
	rate WriteRate
	// coveredAt is when rate has covered all charges.
	coveredAt time.Time
	// exhaustedUntil is the last value of coveredAt that was in the future.
	exhaustedUntil time.Time
}

// SetRate applies rate, which must be positive, to later charges and to the overdrawn bytes.
func (b *WriteBudget) SetRate(now time.Time, rate WriteRate) {
	if debt := b.coveredAt.Sub(now); debt > 0 {
		b.coveredAt = now.Add(time.Duration(float64(debt) * b.rate.BytesPerSecond / rate.BytesPerSecond))
		b.exhaustedUntil = b.coveredAt
	}
	b.rate = rate
}

// ChargeWrite records executed effects of byteCount bytes.
func (b *WriteBudget) ChargeWrite(now time.Time, byteCount uint64) {
	cost := time.Duration(float64(byteCount) / b.rate.BytesPerSecond * float64(time.Second))
	if b.coveredAt = chooseLaterTime(b.coveredAt, now.Add(-budgetBurst)).Add(cost); b.coveredAt.After(now) {
		b.exhaustedUntil = b.coveredAt
	}
}

// GetExhaustionEnd returns the time until which writes are, or last were, refused.
func (b *WriteBudget) GetExhaustionEnd() time.Time { return b.exhaustedUntil }

func chooseLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
