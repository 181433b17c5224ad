//go:build failpoints

package clock

import (
	"sync/atomic"
	"time"
)

// OffsetMillis makes the wall clock of this process jump.
var OffsetMillis atomic.Int64

// ToUnixMillis returns the wall-clock reading of t that decides expiry.
func ToUnixMillis(t time.Time) int64 { return t.UnixMilli() + OffsetMillis.Load() }

// ToWallTime returns the wall-clock reading of t that decides commit timestamps.
func ToWallTime(t time.Time) time.Time {
	return t.Add(time.Duration(OffsetMillis.Load()) * time.Millisecond)
}
