//go:build !failpoints

package clock

import "time"

// ToUnixMillis returns the wall-clock reading of t that decides expiry.
func ToUnixMillis(t time.Time) int64 { return t.UnixMilli() }

// ToWallTime returns the wall-clock reading of t that decides commit timestamps.
func ToWallTime(t time.Time) time.Time { return t }
