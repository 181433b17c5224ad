package server

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/server/info"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/shardservice"
	"github.com/slotkv/slotkv/internal/server/statistics"
)

func init() {
	command.RegisterGroup("server",
		newCommand("info", -1, stateful, handleInfo,
			"Describes this process. Only a leader reports keys, and it does not count those that expire. Adds the sections Raft and Storage."),
		newCommand("role", 1, stateful, newQuery(func(c *client) any { return c.server.getReplicaInfo().DescribeRole() }), "Offsets are Raft log indexes."),
	)
}

var infoSections = []struct {
	title    string
	describe func(*Server) []field
}{
	{"Server", (*Server).describeProcess},
	{"Clients", (*Server).describeClients},
	{"Memory", (*Server).describeMemory},
	{"Persistence", func(*Server) []field { return []field{{"loading", 0}, {"async_loading", 0}, {"aof_enabled", 1}} }},
	{"Stats", (*Server).describeTraffic},
	{"Replication", describeReplica(info.Replica.DescribeReplication)},
	{"CPU", func(*Server) []field { return session.DescribeCPU() }},
	{"Cluster", func(*Server) []field { return []field{{"cluster_enabled", 1}} }},
	{"Raft", describeReplica(info.Replica.DescribeRaft)},
	{"Storage", describeReplica(info.Replica.DescribeStorage)},
	{"Commandstats", func(s *Server) []field { return info.DescribeCommandCalls(s.ListCommandStats()) }},
	{"Errorstats", func(s *Server) []field { return info.DescribeErrors(s.CountErrors()) }},
	{"Latencystats", func(s *Server) []field { return info.DescribeCommandLatencies(s.ListCommandStats()) }},
	{"Keyspace", describeReplica(info.Replica.DescribeKeyspace)},
}

func (s *Server) getReplicaInfo() info.Replica {
	return info.Replica{Shard: s.config.Shard(), View: s.config.View}
}

func describeReplica(describe func(info.Replica) []field) func(*Server) []field {
	return func(s *Server) []field { return describe(s.getReplicaInfo()) }
}

// nonDefaultSections are long, and many clients send INFO when they connect.
var nonDefaultSections = []string{"Commandstats", "Latencystats"}

func handleInfo(c *client, args [][]byte) error {
	var sections []string
	for _, section := range infoSections {
		if session.IsSectionSelected(section.title, !slices.Contains(nonDefaultSections, section.title), args[1:]) {
			sections = append(sections, session.FormatSection(section.title, section.describe(c.server)))
		}
	}
	return c.reply(verbatim(strings.Join(sections, "\r\n")))
}

func (s *Server) describeProcess() []field {
	self := s.config.View.GetSelf()
	_, port := topology.SplitAddress(self.ClientAddress)
	return []field{
		{"redis_version", session.CompatibleVersion}, {"server_name", "slotkv"}, {"redis_mode", "cluster"}, {"server_mode", "cluster"},
		{"os", runtime.GOOS + " " + runtime.GOARCH}, {"arch_bits", strconv.IntSize}, {"process_id", os.Getpid()},
		{"run_id", s.runID}, {"tcp_port", port}, {"server_time_usec", time.Now().UnixMicro()},
		{"uptime_in_seconds", int64(time.Since(s.startTime).Seconds())},
	}
}

func (s *Server) describeClients() []field {
	stats := s.GetStats()
	return []field{
		{"connected_clients", stats.ConnectedClients}, {"maxclients", s.config.MaxClients},
		{"blocked_clients", stats.BlockedClients}, {"tracking_clients", stats.TrackingClients}, {"queued_clients", stats.QueuedClients},
	}
}

func (s *Server) describeMemory() []field {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	fields := []field{{"used_memory", samples[0].Value.Uint64() - samples[1].Value.Uint64()}}
	var virtualPages, residentPages int
	if text, err := os.ReadFile("/proc/self/statm"); err == nil {
		if _, err := fmt.Sscan(string(text), &virtualPages, &residentPages); err == nil {
			fields = append(fields, field{"used_memory_rss", residentPages * os.Getpagesize()})
		}
	}
	return append(fields, field{"maxmemory", s.config.MemoryBudgetBytes}, field{"maxmemory_policy", "noeviction"},
		field{"mem_clients_normal", s.GetStats().ClientMemoryBytes})
}

func (s *Server) describeTraffic() []field {
	stats, expiredKeyCount, unwatchedWriteCount := s.GetStats(), int64(0), int64(0)
	if local := s.config.Shard(); local != nil {
		expiredKeyCount, unwatchedWriteCount = local.CountExpiredKeys(), local.CountUnwatchedWrites()
	}
	var errorCount int64
	for _, count := range s.CountErrors() {
		errorCount += count
	}
	return []field{
		{"total_error_replies", errorCount}, {"pubsubshard_channels", len(s.broker.ListChannels())},
		{"total_connections_received", stats.AcceptedConnections}, {"total_commands_processed", stats.Commands},
		{"rejected_connections", stats.RejectedConnections}, {"acl_access_denied_auth", stats.FailedAuthentications},
		{"total_redirects", stats.Redirects}, {"total_unavailable_replies", stats.UnavailableReplies}, {"total_overload_refusals", stats.OverloadRefusals},
		{"total_unknown_outcomes", stats.UnknownOutcomes},
		{"keyspace_hits", stats.KeyHits}, {"keyspace_misses", stats.KeyMisses}, {"expired_keys", expiredKeyCount}, {"evicted_keys", 0},
		{"rejected_unwatched_transactions", unwatchedWriteCount},
		{"total_net_input_bytes", stats.InputBytes}, {"total_net_output_bytes", stats.OutputBytes},
	}
}

func init() {
	command.RegisterGroup("server", newContainer("config",
		addClusterHandler(newCommand("get", -3, 0, handleConfigGet, "Reports the parameters that clients and tools ask for."), runNotificationQuery),
		addClusterHandler(newCommand("set", -4, command.Admin|stateful, handleConfigSet,
			"Sets notify-keyspace-events for the cluster, or slowlog-log-slower-than until the process restarts. Other settings are flags."), runNotificationChange),
	))
}

// listParameters describes the node in Valkey's terms. The Raft log is what
// appendonly with appendfsync always promises.
func (s *Server) listParameters() []field {
	return []field{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
		{"databases", 1}, {"maxclients", s.config.MaxClients}, {"maxmemory", s.config.MemoryBudgetBytes},
		{"maxmemory-clients", s.config.ClientMemoryBytes}, {"maxmemory-policy", "noeviction"}, {session.NotificationParameter, s.config.Shard().GetNotificationFlags()},
		{"proto-max-bulk-len", command.MaxArgumentBytes}, {"replica-read-only", "yes"}, {"save", ""}, {"slave-read-only", "yes"},
		{"slowlog-log-slower-than", time.Duration(s.slowLog.Threshold.Load()).Microseconds()},
		{"slowlog-max-len", statistics.SlowLogCapacity}, {"timeout", 0},
	}
}

func handleConfigGet(c *client, args [][]byte) error {
	matches, err := session.MatchParameters(c.server.listParameters(), args[2:])
	if err != nil {
		return err
	}
	return c.reply(matches)
}

func handleConfigSet(c *client, args [][]byte) error {
	if session.IsNotificationChange(args) {
		c.batch.turn.SuspendOutsideClass()
		if err := c.server.config.Shard().SetNotificationFlags(catalog.NotificationFlags(args[3])); err != nil {
			return err
		}
	} else if err := session.SetSlowThreshold(&c.server.slowLog.Threshold, args); err != nil {
		return err
	}
	return replyOK(c, nil)
}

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

// ListCommandStats returns the statistics of the commands that have been called.
func (s *Server) ListCommandStats() []statistics.CommandStats { return s.commandStats.ListStats() }

// CountErrors returns the number of error replies with each code.
func (s *Server) CountErrors() map[string]int64 {
	countsByCode := s.counters.Errors.ReadCounts()
	if redirectCount := s.counters.RedirectCount.Load(); redirectCount > 0 {
		countsByCode[outcome.CodeMoved] += redirectCount
	}
	return countsByCode
}

func handleLatencyHistogram(c *client, args [][]byte) error {
	return c.reply(session.DescribeHistograms(c.server.ListCommandStats(), args[2:]))
}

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
