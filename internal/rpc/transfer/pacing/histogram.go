package pacing

import (
	"math"
	"time"
)

// maxBucketCount is the capacity of a Histogram.
const maxBucketCount = 24

// Histogram counts commands by latency. Bucket i holds those below FirstBound<<i that are in no
// earlier bucket. Within a bucket, latencies count as evenly spread on a logarithmic scale.
type Histogram struct {
	FirstBound time.Duration
	Counts     [maxBucketCount]float64
}

// NewHistogram returns the Histogram of at most 24 counts.
func NewHistogram(firstBound time.Duration, counts []int64) Histogram {
	h := Histogram{FirstBound: firstBound}
	for index, count := range counts {
		h.Counts[index] = float64(count)
	}
	return h
}

func (h Histogram) subtract(earlier Histogram) Histogram {
	for index, count := range earlier.Counts {
		h.Counts[index] -= count
	}
	return h
}

func (h Histogram) add(other Histogram) Histogram {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	return h
}

func (h Histogram) countAll() (total float64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

func (h Histogram) countAbove(latency time.Duration) (total float64) {
	position := math.Log2(float64(latency) / float64(h.FirstBound))
	for index, count := range h.Counts {
		total += count * min(max(float64(index)-position, 0), 1)
	}
	return total
}

// findQuantile requires a command in h.
func (h Histogram) findQuantile(quantile float64) time.Duration {
	index, remaining := 0, quantile*h.countAll()
	for ; index < len(h.Counts)-1 && h.Counts[index] < remaining; index++ {
		remaining -= h.Counts[index]
	}
	return time.Duration(float64(h.FirstBound) * math.Exp2(float64(index-1)+remaining/h.Counts[index]))
}
