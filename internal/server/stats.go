package server

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/server/shardservice"
)

// LatencyBucketCount is the length of Stats.LatencyCounts.
const LatencyBucketCount = 18

// firstLatencyBound is the upper bound of the first bucket; each later one doubles it.
const firstLatencyBound = 32 * time.Microsecond

// Stats is a reading of the server's gauges and cumulative counters.
type Stats struct {
	ConnectedClients int64
	BlockedClients   int64
	TrackingClients  int64
	// QueuedClients wait for their turn, or for the memory of a large request.
	QueuedClients int64
	// ClientMemoryBytes is the accounted part of Config.ClientMemoryBytes.
	ClientMemoryBytes int64

	AcceptedConnections   int64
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

	Routed shardservice.Stats
}

// GetLatencyBound returns the upper bound of a bucket of Stats.LatencyCounts.
func GetLatencyBound(bucketIndex int) time.Duration { return firstLatencyBound << bucketIndex }

type counters struct {
	blockedClientCount      atomic.Int64
	trackingClientCount     atomic.Int64
	rejectedConnectionCount atomic.Int64
	failedAuthCount         atomic.Int64
	redirectCount           atomic.Int64
	followerReadCount       atomic.Int64
	forwardedReadCount      atomic.Int64
	forwardedCount          atomic.Int64
	unavailableCount        atomic.Int64
	unknownOutcomeCount     atomic.Int64
	overloadCount           atomic.Int64

	inputBytes, outputBytes atomic.Int64
	hitCount, missCount     atomic.Int64
	latencySumMicros        atomic.Int64
	latencyCounts           [LatencyBucketCount]atomic.Int64
}

func (c *counters) observeBatch(commandCount int, latency time.Duration) {
	bucketIndex := min(bits.Len64(uint64(latency/firstLatencyBound)), LatencyBucketCount-1)
	c.latencyCounts[bucketIndex].Add(int64(commandCount))
	c.latencySumMicros.Add(int64(commandCount) * latency.Microseconds())
}

func (c *counters) observeLookups(hitCount, missCount int) {
	c.hitCount.Add(int64(hitCount))
	c.missCount.Add(int64(missCount))
}

// GetStats returns the current statistics.
func (s *Server) GetStats() Stats {
	stats := Stats{
		Routed:                s.shardService.GetStats(),
		BlockedClients:        s.counters.blockedClientCount.Load(),
		TrackingClients:       s.counters.trackingClientCount.Load(),
		ClientMemoryBytes:     s.bufferBudget.GetUsedBytes() + s.watchBudget.GetUsedBytes(),
		RejectedConnections:   s.counters.rejectedConnectionCount.Load(),
		FailedAuthentications: s.counters.failedAuthCount.Load(),
		FollowerReads:         s.counters.followerReadCount.Load(),
		ForwardedReads:        s.counters.forwardedReadCount.Load(),
		ForwardedTransactions: s.counters.forwardedCount.Load(),
		Redirects:             s.counters.redirectCount.Load(),
		UnavailableReplies:    s.counters.unavailableCount.Load(),
		UnknownOutcomes:       s.counters.unknownOutcomeCount.Load(),
		OverloadRefusals:      s.counters.overloadCount.Load(),
		QueuedClients:         int64(s.scheduler.GetQueuedCount() + s.memory.CountWaiters()),
		InputBytes:            s.counters.inputBytes.Load(),
		OutputBytes:           s.counters.outputBytes.Load(),
		KeyHits:               s.counters.hitCount.Load(),
		KeyMisses:             s.counters.missCount.Load(),
		LatencySum:            time.Duration(s.counters.latencySumMicros.Load()) * time.Microsecond,
	}
	for index := range stats.LatencyCounts {
		stats.LatencyCounts[index] = s.counters.latencyCounts[index].Load()
		stats.Commands += stats.LatencyCounts[index]
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats.ConnectedClients, stats.AcceptedConnections = int64(len(s.connections)), s.lastConnectionID
	return stats
}
