package server

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
)

const (
	// Each doubling of a latency in microseconds has 1<<subBucketBits buckets, up to about a minute.
	subBucketBits      = 3
	commandBucketCount = 24 << subBucketBits
)

func init() {
	command.RegisterGroup("server", newContainer("latency",
		markLinear("the commands", newCommand("histogram", -2, stateful, handleLatencyHistogram, "Latencies include the wait for a quorum.")),
		newCommand("latest", 2, 0, newQuery(func(*client) any { return []any{} }), "Always empty; use SLOWLOG."),
	))
}

// commandCounters holds the statistics of one command. It is allocated at the command's first use.
type commandCounters struct {
	command                                      *command.Command
	latencySumMicros, rejectedCount, failedCount atomic.Int64
	latencyCounts                                [commandBucketCount]atomic.Int64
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

func (s *Server) getCommandCounters(cmd *command.Command) *commandCounters {
	pointer := &s.commands[cmd.ID].counters
	if pointer.Load() == nil {
		pointer.CompareAndSwap(nil, &commandCounters{command: cmd})
	}
	return pointer.Load()
}

func (c *commandCounters) observeCalls(callCount int, latency time.Duration) {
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

// ListCommandStats returns the statistics of the commands that have been called.
func (s *Server) ListCommandStats() (list []CommandStats) {
	for index := range s.commands {
		counters := s.commands[index].counters.Load()
		if counters == nil {
			continue
		}
		stats := CommandStats{
			Name: counters.command.FullName, RejectedCalls: counters.rejectedCount.Load(), FailedCalls: counters.failedCount.Load(),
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

// iterateBuckets yields the bound of each bucket in microseconds, and the number of calls below it.
func (s *CommandStats) iterateBuckets() iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for index, callCount := 0, int64(0); index < commandBucketCount; index++ {
			if callCount += s.latencyCounts[index]; !yield(getCommandBucketBound(index), callCount) {
				return
			}
		}
	}
}

// findPercentile returns a latency in microseconds that is at most an eighth too high.
func (s *CommandStats) findPercentile(percent float64) (micros int64) {
	for bound, callCount := range s.iterateBuckets() {
		if micros = bound; float64(callCount) >= float64(s.Calls)*percent/100 {
			break
		}
	}
	return micros
}

func (s *Server) describeCommandCalls() (fields []field) {
	for _, stats := range s.ListCommandStats() {
		micros := stats.LatencySum.Microseconds()
		fields = append(fields, field{"cmdstat_" + stats.Name, fmt.Sprintf("calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d",
			stats.Calls, micros, float64(micros)/float64(stats.Calls), stats.RejectedCalls, stats.FailedCalls)})
	}
	return fields
}

func (s *Server) describeCommandLatencies() (fields []field) {
	for _, stats := range s.ListCommandStats() {
		fields = append(fields, field{"latency_percentiles_usec_" + stats.Name,
			fmt.Sprintf("p50=%d.000,p99=%d.000,p99.9=%d.000", stats.findPercentile(50), stats.findPercentile(99), stats.findPercentile(99.9))})
	}
	return fields
}

// cumulativeCounts is a map reply whose keys and values are integers.
type cumulativeCounts [][2]int64

func handleLatencyHistogram(c *client, args [][]byte) error {
	var histograms []field
	for _, stats := range c.server.ListCommandStats() {
		container, _, _ := strings.Cut(stats.Name, "|")
		if len(args) > 2 && !slices.ContainsFunc(args[2:], func(name []byte) bool { return isAnyKeyword(name, stats.Name, container) }) {
			continue
		}
		var buckets cumulativeCounts
		previousCount := int64(0)
		for bound, callCount := range stats.iterateBuckets() {
			if bits.OnesCount64(uint64(bound)) == 1 && callCount > previousCount {
				buckets, previousCount = append(buckets, [2]int64{bound, callCount}), callCount
			}
		}
		histograms = append(histograms, field{stats.Name, []field{{"calls", stats.Calls}, {"histogram_usec", buckets}}})
	}
	return c.reply(histograms)
}
