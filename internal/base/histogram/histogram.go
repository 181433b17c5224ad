// Package histogram counts durations in buckets whose bounds double from 32 µs to about 2 s.
package histogram

import (
	"math/bits"
	"time"
)

// BucketCount includes the last bucket, which has no upper bound.
const BucketCount = 18

const firstBound = 32 * time.Microsecond

// GetBound returns the upper bound of a bucket.
func GetBound(bucketIndex int) time.Duration { return firstBound << bucketIndex }

// FindBucket returns the index of the first bucket whose bound exceeds duration, or of the last.
func FindBucket(duration time.Duration) int {
	return min(bits.Len64(uint64(duration/firstBound)), BucketCount-1)
}

// Durations is a histogram. It is not safe for concurrent use.
type Durations struct {
	Counts [BucketCount]int64
	Sum    time.Duration
}

// Observe adds one duration.
func (d *Durations) Observe(duration time.Duration) {
	d.Counts[FindBucket(duration)]++
	d.Sum += duration
}
