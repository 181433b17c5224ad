package pacing

import (
	"sync/atomic"
	"time"
)

// DefaultObjective keeps the clients' p99.9 near 70 ms. It is also below the mean latency at which a pool
// of 256 connections queues 6,250 commands a second in the client, where no node sees them.
const DefaultObjective = 35 * time.Millisecond

// levelCount is the number of latency thresholds. Level i is the objective multiplied by 2^i.
const levelCount = 3

// Counts are the cumulative numbers of a node's commands.
type Counts struct {
	Total int64
	// Slow counts the commands that exceeded the threshold of each level.
	Slow [levelCount]int64
}

// Meter counts the commands that miss a latency objective. It is safe for concurrent use.
type Meter struct {
	Objective  time.Duration
	slowCounts [levelCount]atomic.Int64
}

// ObserveLatency records commandCount commands. It writes no shared memory if they meet the objective.
func (m *Meter) ObserveLatency(commandCount int, latency time.Duration) {
	for level := 0; level < levelCount && latency>>level > m.Objective; level++ {
		m.slowCounts[level].Add(int64(commandCount))
	}
}

// GetCounts returns the Counts of a node that has served totalCount commands.
func (m *Meter) GetCounts(totalCount int64) Counts {
	counts := Counts{Total: totalCount}
	for level := range counts.Slow {
		counts.Slow[level] = m.slowCounts[level].Load()
	}
	return counts
}
