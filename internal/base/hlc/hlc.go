// Package hlc is the hybrid logical clock that gives each log entry its commit timestamp. Of serving, only
// expiry depends on it. See docs/design/change-log.md and docs/design/clocks.md.
package hlc

import (
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// MaxOffset is how far ahead of the physical time ObserveRemote follows another process.
const MaxOffset = 5 * time.Second

// Timestamp counts microseconds since the Unix epoch. A logical step is one microsecond. The zero value is no timestamp.
type Timestamp uint64

// ConvertTime returns the timestamp of t, or 0 for a time before the epoch.
func ConvertTime(t time.Time) Timestamp { return Timestamp(max(t.UnixMicro(), 0)) }

// ReadWallClock returns the time of this process's wall clock.
func ReadWallClock() Timestamp { return ConvertTime(clock.ToWallTime(time.Now())) }

// ToTime returns t in UTC.
func (t Timestamp) ToTime() time.Time { return time.UnixMicro(int64(t)).UTC() }

// AddDuration saturates at 0.
func (t Timestamp) AddDuration(duration time.Duration) Timestamp {
	return Timestamp(max(int64(t)+duration.Microseconds(), 0))
}

// GetDurationSince is negative if other is later than t.
func (t Timestamp) GetDurationSince(other Timestamp) time.Duration {
	return t.ToTime().Sub(other.ToTime())
}

// String formats t in RFC 3339, rounded down to milliseconds.
func (t Timestamp) String() string { return t.ToTime().Format("2006-01-02T15:04:05.000Z") }

// Clock never goes back. Its zero value is ready, and it is safe for concurrent use.
type Clock struct {
	// Source, unless nil, replaces the wall clock.
	Source *PhysicalClock
	latest atomic.Uint64
}

// ReadPhysicalTime returns the time of Source, or of the wall clock.
func (c *Clock) ReadPhysicalTime() Timestamp { return c.ReadPhysicalState().Time }

// ReadPhysicalState returns the reading of Source, or of the wall clock, which counts as confirmed.
func (c *Clock) ReadPhysicalState() Reading {
	if c.Source == nil {
		return Reading{Time: ReadWallClock(), IsConfirmed: true}
	}
	return c.Source.ReadState()
}

// CorrectTime is CheckTime without the verdict.
func (c *Clock) CorrectTime(t time.Time) time.Time {
	corrected, _ := c.CheckTime(t)
	return corrected
}

// CheckTime converts t, a result of time.Now, to the time of Source, or of the wall clock until Source is confirmed.
// If the verdict is Disputed, the result is the time of the earliest replica.
func (c *Clock) CheckTime(t time.Time) (time.Time, Verdict) {
	if c.Source == nil {
		return clock.ToWallTime(t), Trusted
	}
	return c.Source.correctTime(t)
}

// GetRemoteLimit returns the highest timestamp of another shard that the clock may follow at the start of a migration or cut.
func (c *Clock) GetRemoteLimit() Timestamp {
	reading, latest := c.ReadPhysicalState(), c.GetLatest()
	if reading.IsExact(latest) {
		return max(reading.Time.AddDuration(MaxOffset), latest)
	}
	return max(reading.Time, latest).AddDuration(MaxOffset)
}

// GetLatest returns the highest timestamp that the clock has allocated or observed.
func (c *Clock) GetLatest() Timestamp { return Timestamp(c.latest.Load()) }

// AllocateTimestamp returns a timestamp above GetLatest, and not below the physical time.
func (c *Clock) AllocateTimestamp() Timestamp { return c.AllocateTimestampAt(c.ReadPhysicalTime()) }

// AllocateTimestampAt is AllocateTimestamp for a caller that has read the physical time.
func (c *Clock) AllocateTimestampAt(physical Timestamp) Timestamp {
	for {
		latest := c.latest.Load()
		next := max(latest+1, uint64(physical))
		if c.latest.CompareAndSwap(latest, next) {
			return Timestamp(next)
		}
	}
}

// ObserveTimestamp makes every later AllocateTimestamp exceed t.
func (c *Clock) ObserveTimestamp(t Timestamp) {
	for {
		latest := c.latest.Load()
		if uint64(t) <= latest || c.latest.CompareAndSwap(latest, uint64(t)) {
			return
		}
	}
}

// ObserveRemote is ObserveTimestamp, unless t is over MaxOffset ahead. One wrong clock would otherwise move all others.
func (c *Clock) ObserveRemote(t Timestamp) {
	if t > c.GetLatest() && t <= c.ReadPhysicalTime().AddDuration(MaxOffset) {
		c.ObserveTimestamp(t)
	}
}
