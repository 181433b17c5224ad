//go:build failpoints

package clock

import (
	"sync/atomic"
	"time"
)

// Faults are the injected errors of the clocks that decide expiry and commit timestamps. Timers do not have them.
type Faults struct {
	// WallOffset steps only the wall clock.
	WallOffset time.Duration
	Skews      []Skew
}

var processFaults atomic.Pointer[Faults]

func locateFaults() *atomic.Pointer[Faults] { return &processFaults }

// SetFaults replaces the faults of this process.
func SetFaults(faults Faults) { locateFaults().Store(&faults) }

// ToWallTime returns the wall-clock reading of t that decides expiry and commit timestamps.
func ToWallTime(t time.Time) time.Time {
	if faults := locateFaults().Load(); faults != nil {
		return t.Add(faults.WallOffset + SumSkews(faults.Skews, t))
	}
	return t
}

// ToMonotonicTime returns the monotonic reading of t that advances expiry and commit timestamps.
func ToMonotonicTime(t time.Time) time.Time {
	if faults := locateFaults().Load(); faults != nil {
		return t.Add(SumSkews(faults.Skews, t))
	}
	return t
}
