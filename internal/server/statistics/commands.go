package statistics

import (
	"iter"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
)

const (
	// Each doubling of a latency in microseconds has 1<<subBucketBits buckets, up to about a minute.
	subBucketBits      = 3
	commandBucketCount = 24 << subBucketBits
)

// CommandCounters holds the statistics of one command. It is allocated at the command's first use.
type CommandCounters struct {
	name                       string
	RejectedCount, FailedCount atomic.Int64
	latencySumMicros           atomic.Int64
	latencyCounts              [commandBucketCount]atomic.Int64
}

// findCommandBucket returns the index of the first bucket whose getCommandBucketBound exceeds micros.
func findCommandBucket(micros int64) int {
	shift := max(bits.Len64(uint64(micros))-subBucketBits-1, 0)
	return min(shift<<subBucketBits+int(micros>>shift), commandBucketCount-1)
}

func getCommandBucketBound(index int) (micros int64) {
	shift := max(index>>subBucketBits-1, 0)
	return int64(index-shift<<subBucketBits+1) << shift
}

// ObserveCalls counts calls that share one latency.
func (c *CommandCounters) ObserveCalls(callCount int, latency time.Duration) {
	c.latencySumMicros.Add(int64(callCount) * latency.Microseconds())
	c.latencyCounts[findCommandBucket(latency.Microseconds())].Add(int64(callCount))
}

// CommandStats is a reading of the cumulative counters of one command.
type CommandStats struct {
	Name string
	// Calls includes RejectedCalls, which were not permitted or were redirected, and FailedCalls.
	Calls, RejectedCalls, FailedCalls int64
	// LatencySum covers the time from the arrival of each call until its reply was ready.
	LatencySum time.Duration

	latencyCounts [commandBucketCount]int64
}

// IterateBuckets yields the bound of each bucket in microseconds, and the number of calls below it.
func (s *CommandStats) IterateBuckets() iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for index, callCount := 0, int64(0); index < commandBucketCount; index++ {
			if callCount += s.latencyCounts[index]; !yield(getCommandBucketBound(index), callCount) {
				return
			}
		}
	}
}

// FindPercentile returns a latency in microseconds that is at most an eighth too high.
func (s *CommandStats) FindPercentile(percent float64) (micros int64) {
	for bound, callCount := range s.IterateBuckets() {
		if micros = bound; float64(callCount) >= float64(s.Calls)*percent/100 {
			break
		}
	}
	return micros
}

// CommandTable holds the CommandCounters of each command.Command.ID.
type CommandTable []atomic.Pointer[CommandCounters]

// NewCommandTable must follow the registration of all commands.
func NewCommandTable() CommandTable { return make(CommandTable, command.GetIDLimit()) }

// GetCounters returns those of cmd.
func (t CommandTable) GetCounters(cmd *command.Command) *CommandCounters {
	pointer := &t[cmd.ID]
	if pointer.Load() == nil {
		pointer.CompareAndSwap(nil, &CommandCounters{name: cmd.FullName})
	}
	return pointer.Load()
}

// ListStats returns the statistics of the commands that have been called.
func (t CommandTable) ListStats() (list []CommandStats) {
	for index := range t {
		counters := t[index].Load()
		if counters == nil {
			continue
		}
		stats := CommandStats{
			Name: counters.name, RejectedCalls: counters.RejectedCount.Load(), FailedCalls: counters.FailedCount.Load(),
			LatencySum: time.Duration(counters.latencySumMicros.Load()) * time.Microsecond,
		}
		for bucket := range stats.latencyCounts {
			stats.latencyCounts[bucket] = counters.latencyCounts[bucket].Load()
			stats.Calls += stats.latencyCounts[bucket]
		}
		if stats.Calls > 0 {
			list = append(list, stats)
		}
	}
	return list
}
