// Package statistics holds the counters, the latency histograms and the slow log of a client port.
package statistics

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// LatencyBucketCount is the length of Totals.LatencyCounts.
const LatencyBucketCount = 18

// firstLatencyBound is the upper bound of the first bucket; each later one doubles it.
const firstLatencyBound = 32 * time.Microsecond

// Totals is a reading of Counters.
type Totals struct {
	BlockedClients  int64
	TrackingClients int64

	RejectedConnections   int64
	FailedAuthentications int64
	Commands              int64
	Redirects             int64
	ForwardedTransactions int64
	FollowerReads         int64
	ForwardedReads        int64
	UnavailableReplies    int64
	UnknownOutcomes       int64
	// OverloadRefusals is a part of UnavailableReplies.
	OverloadRefusals        int64
	InputBytes, OutputBytes int64
	// KeyHits and KeyMisses count the lookups of requests that only read.
	KeyHits, KeyMisses int64

	// LatencyCounts counts commands by the time from their arrival until their
	// reply was ready. Each is in the first bucket whose GetLatencyBound exceeds
	// that time, or in the last.
	LatencyCounts [LatencyBucketCount]int64
	LatencySum    time.Duration
}

// GetLatencyBound returns the upper bound of a bucket of Totals.LatencyCounts.
func GetLatencyBound(bucketIndex int) time.Duration { return firstLatencyBound << bucketIndex }

// Counters are the gauges and cumulative counters of a server.
type Counters struct {
	BlockedClientCount      atomic.Int64
	TrackingClientCount     atomic.Int64
	RejectedConnectionCount atomic.Int64
	FailedAuthCount         atomic.Int64
	RedirectCount           atomic.Int64
	FollowerReadCount       atomic.Int64
	ForwardedReadCount      atomic.Int64
	ForwardedCount          atomic.Int64
	UnavailableCount        atomic.Int64
	UnknownOutcomeCount     atomic.Int64
	OverloadCount           atomic.Int64

	InputBytes, OutputBytes atomic.Int64
	hitCount, missCount     atomic.Int64
	latencySumMicros        atomic.Int64
	latencyCounts           [LatencyBucketCount]atomic.Int64
}

// ObserveBatch counts commands whose replies leave together.
func (c *Counters) ObserveBatch(commandCount int, latency time.Duration) {
	bucketIndex := min(bits.Len64(uint64(latency/firstLatencyBound)), LatencyBucketCount-1)
	c.latencyCounts[bucketIndex].Add(int64(commandCount))
	c.latencySumMicros.Add(int64(commandCount) * latency.Microseconds())
}

// ObserveLookups counts the lookups of requests that only read.
func (c *Counters) ObserveLookups(hitCount, missCount int) {
	c.hitCount.Add(int64(hitCount))
	c.missCount.Add(int64(missCount))
}

// ReadTotals returns the current values.
func (c *Counters) ReadTotals() Totals {
	totals := Totals{
		BlockedClients:        c.BlockedClientCount.Load(),
		TrackingClients:       c.TrackingClientCount.Load(),
		RejectedConnections:   c.RejectedConnectionCount.Load(),
		FailedAuthentications: c.FailedAuthCount.Load(),
		FollowerReads:         c.FollowerReadCount.Load(),
		ForwardedReads:        c.ForwardedReadCount.Load(),
		ForwardedTransactions: c.ForwardedCount.Load(),
		Redirects:             c.RedirectCount.Load(),
		UnavailableReplies:    c.UnavailableCount.Load(),
		UnknownOutcomes:       c.UnknownOutcomeCount.Load(),
		OverloadRefusals:      c.OverloadCount.Load(),
		InputBytes:            c.InputBytes.Load(),
		OutputBytes:           c.OutputBytes.Load(),
		KeyHits:               c.hitCount.Load(),
		KeyMisses:             c.missCount.Load(),
		LatencySum:            time.Duration(c.latencySumMicros.Load()) * time.Microsecond,
	}
	for index := range totals.LatencyCounts {
		totals.LatencyCounts[index] = c.latencyCounts[index].Load()
		totals.Commands += totals.LatencyCounts[index]
	}
	return totals
}
