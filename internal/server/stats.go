package server

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/server/statistics"
)

// DefaultSlowThreshold is well above the latency of a commit, so that ordinary requests do not displace an incident.
const DefaultSlowThreshold = 100 * time.Millisecond

func init() {
	command.RegisterGroup("server", newContainer("latency",
		markLinear("the commands", newCommand("histogram", -2, stateful, handleLatencyHistogram,
			"Latencies include the wait for a quorum.")),
		newCommand("latest", 2, 0, newQuery(func(*client) any { return []any{} }), "Always empty; use SLOWLOG."),
	))
	const operator = command.Admin | stateful
	command.RegisterGroup("server", newContainer("slowlog",
		markLinear("the entries", newCommand("get", -2, operator, handleSlowLogGet,
			"A duration is the time that the client waited. An additional last argument says where it went.")),
		newCommand("len", 2, operator, newQuery(func(c *client) any { return len(c.server.slowLog.ListEntries()) }), ""),
		newCommand("reset", 2, operator, handleSlowLogReset, ""),
	))
}

// Stats is a reading of the server's gauges and cumulative counters.
type Stats struct {
	statistics.Totals
	ConnectedClients int64
	// QueuedClients wait for their turn, or for the memory of a large request.
	QueuedClients int64
	// ClientMemoryBytes is the accounted part of Config.ClientMemoryBytes.
	ClientMemoryBytes   int64
	AcceptedConnections int64
	Routed              shardservice.Stats
}

// GetStats returns the current statistics.
func (s *Server) GetStats() Stats {
	stats := Stats{
		Totals:            s.counters.ReadTotals(),
		Routed:            s.shardService.GetStats(),
		ClientMemoryBytes: s.bufferBudget.GetUsedBytes() + s.watchBudget.GetUsedBytes(),
		QueuedClients:     int64(s.scheduler.GetQueuedCount() + s.memory.CountWaiters()),
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats.ConnectedClients, stats.AcceptedConnections = int64(len(s.connections)), s.lastConnectionID
	return stats
}

// CountTransferredBytes returns the input and output of all connections. It takes no lock.
func (s *Server) CountTransferredBytes() int64 {
	return s.counters.InputBytes.Load() + s.counters.OutputBytes.Load()
}

// GetQueueDelay returns the recent mean wait of a request for its turn.
func (s *Server) GetQueueDelay() time.Duration { return s.scheduler.GetQueueDelay() }

// LacksCPUTime reports whether queued requests wait for busy processors, and not for a disk or a commit.
func (s *Server) LacksCPUTime() bool { return s.scheduler.LacksCPUTime() }

// ListCommandStats returns the statistics of the commands that have been called.
func (s *Server) ListCommandStats() []statistics.CommandStats { return s.commandStats.ListStats() }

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
			fmt.Sprintf("p50=%d.000,p99=%d.000,p99.9=%d.000", stats.FindPercentile(50), stats.FindPercentile(99), stats.FindPercentile(99.9))})
	}
	return fields
}

func handleLatencyHistogram(c *client, args [][]byte) error {
	var histograms []field
	for _, stats := range c.server.ListCommandStats() {
		container, _, _ := strings.Cut(stats.Name, "|")
		if len(args) > 2 && !slices.ContainsFunc(args[2:], func(name []byte) bool { return session.IsAnyKeyword(name, stats.Name, container) }) {
			continue
		}
		var buckets cumulativeCounts
		previousCount := int64(0)
		for bound, callCount := range stats.IterateBuckets() {
			if bits.OnesCount64(uint64(bound)) == 1 && callCount > previousCount {
				buckets, previousCount = append(buckets, [2]int64{bound, callCount}), callCount
			}
		}
		histograms = append(histograms, field{stats.Name, []field{{"calls", stats.Calls}, {"histogram_usec", buckets}}})
	}
	return c.reply(histograms)
}

// cumulativeCounts is a map reply whose keys and values are integers.
type cumulativeCounts = session.IntegerMap

func handleSlowLogGet(c *client, args [][]byte) error {
	rows, err := c.server.slowLog.SelectRows(args)
	if err != nil {
		return err
	}
	return c.reply(rows)
}

func handleSlowLogReset(c *client, _ [][]byte) error {
	c.server.slowLog.ClearEntries()
	return replyOK(c, nil)
}
