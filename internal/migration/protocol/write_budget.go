package protocol

import "time"

// budgetBurst is the unused time that a WriteBudget credits, which absorbs late wake-ups.
const budgetBurst = 20 * time.Millisecond

// WriteRate is a rate of transactions on the moving slots, and of the bytes of their effects.
type WriteRate struct {
	WritesPerSecond, BytesPerSecond float64
}

func (r WriteRate) scale(factor float64) WriteRate {
	return WriteRate{factor * r.WritesPerSecond, factor * r.BytesPerSecond}
}

// WriteBudget is the accounting of a throttle. It charges a write after its execution, when its size
// is known, and every charge delays the next resumption. So if each connection waits as told before it reads again, all
// of them together exceed Rate by at most one read each; see journal/throttle.md.
type WriteBudget struct {
	// Rate must be positive. A change applies to later charges.
	Rate                          WriteRate
	writesResumeAt, bytesResumeAt time.Time
}

// ChargeWrite returns the time at which Rate has covered this write and all earlier ones.
func (b *WriteBudget) ChargeWrite(now time.Time, byteCount uint64) (resumeAt time.Time) {
	charge := func(resumeAt time.Time, seconds float64) time.Time {
		return chooseLaterTime(resumeAt, now.Add(-budgetBurst)).Add(time.Duration(seconds * float64(time.Second)))
	}
	b.writesResumeAt = charge(b.writesResumeAt, 1/b.Rate.WritesPerSecond)
	b.bytesResumeAt = charge(b.bytesResumeAt, float64(byteCount)/b.Rate.BytesPerSecond)
	return chooseLaterTime(b.writesResumeAt, b.bytesResumeAt)
}

func chooseLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
