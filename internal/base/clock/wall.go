//go:build !failpoints

package clock

import "time"

// ToWallTime returns the wall-clock reading of t that decides expiry and commit timestamps.
func ToWallTime(t time.Time) time.Time { return t }

// ToMonotonicTime returns the monotonic reading of t that advances expiry and commit timestamps.
func ToMonotonicTime(t time.Time) time.Time { return t }
