package hlc

import (
	"slices"
	"time"
)

const (
	// maxExactLead is how far exact timestamps can be ahead of the physical time: MaxOffset, and the logical steps after that.
	maxExactLead            = MaxOffset + time.Second
	maxInexactIntervalCount = 256
)

// InexactInterval holds the times at which the timestamps of a log do not tell which entries had committed.
type InexactInterval struct {
	// ID follows the timestamp of the entry before the one that has opened the interval.
	ID    Timestamp `json:"id"`
	First Timestamp `json:"first"`
	// Last is 0 while the interval is open. First may change until then.
	Last Timestamp `json:"last,omitzero"`
}

// InexactIntervals are the latest ones of a log, in the order of their IDs. Only the last can be open.
type InexactIntervals []InexactInterval

// IsOpen reports whether the timestamps of the log are still inexact.
func (v InexactIntervals) IsOpen() bool { return len(v) > 0 && v[len(v)-1].Last == 0 }

// IsExact reports whether the timestamp that follows latest is within MaxOffset of a confirmed time.
func (r Reading) IsExact(latest Timestamp) bool {
	return r.IsConfirmed && latest <= r.Time.AddDuration(maxExactLead)
}

// ObserveReading returns the intervals that a log must record before it gets an entry at reading. logged is the timestamp of
// its last entry, and latest the highest that its Clock has seen. It does not modify v.
func (v InexactIntervals) ObserveReading(reading Reading, logged, latest Timestamp) (_ InexactIntervals, isChanged bool) {
	step, earlier, current := reading.LastStep, v, InexactInterval{ID: logged + 1, First: logged + 1}
	if v.IsOpen() {
		earlier, current = v[:len(v)-1], v[len(v)-1]
	}
	// If the log was far ahead of the clock, the step has corrected only this replica, which had stamped nothing.
	hasSkippedTimes := step.From < step.To && logged < step.To && (v.IsOpen() || logged <= step.From.AddDuration(maxExactLead))
	switch {
	case !reading.IsConfirmed:
	case !reading.IsExact(latest):
		current.First = min(current.First, reading.Time)
		if reading.Time < step.From {
			current.First = min(current.First, step.PreviousStepAt) // The clock was ahead for all that time.
		}
	case hasSkippedTimes:
		// If the interval is open, the step has corrected a backward one, so the timestamps before that were exact.
		current.First, current.Last = current.ID, max(latest, reading.Time)
	case v.IsOpen() && reading.Time >= current.ID:
		current.Last = max(latest, reading.Time)
	default:
		return v, false
	}
	if v.IsOpen() && current == v[len(v)-1] {
		return v, false
	}
	return append(slices.Clone(earlier[max(len(earlier)+1-maxInexactIntervalCount, 0):]), current), true
}
