package server

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/statistics"
)

func init() {
	command.RegisterGroup("server",
		newCommand("info", -1, stateful, handleInfo,
			"Describes this process. Only a leader reports keys, and it does not count those that expire. Adds the sections Raft and Storage."),
		newCommand("role", 1, stateful, newQuery(describeRole), "Offsets are Raft log indexes."),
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
	{"Replication", (*Server).describeReplication},
	{"CPU", func(*Server) []field { return session.DescribeCPU() }},
	{"Cluster", func(*Server) []field { return []field{{"cluster_enabled", 1}} }},
	{"Raft", (*Server).describeRaft},
	{"Storage", (*Server).describeStorage},
	{"Commandstats", (*Server).describeCommandCalls},
	{"Latencystats", (*Server).describeCommandLatencies},
	{"Keyspace", (*Server).describeKeyspace},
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
	return []field{
		{"total_connections_received", stats.AcceptedConnections}, {"total_commands_processed", stats.Commands},
		{"rejected_connections", stats.RejectedConnections}, {"acl_access_denied_auth", stats.FailedAuthentications},
		{"total_redirects", stats.Redirects}, {"total_unavailable_replies", stats.UnavailableReplies}, {"total_overload_refusals", stats.OverloadRefusals},
		{"total_unknown_outcomes", stats.UnknownOutcomes},
		{"keyspace_hits", stats.KeyHits}, {"keyspace_misses", stats.KeyMisses}, {"expired_keys", expiredKeyCount}, {"evicted_keys", 0},
		{"rejected_unwatched_transactions", unwatchedWriteCount},
		{"total_net_input_bytes", stats.InputBytes}, {"total_net_output_bytes", stats.OutputBytes},
	}
}

func (s *Server) describeKeyspace() []field {
	local := s.config.Shard()
	if local == nil {
		return nil
	}
	leader := local.GetLeader()
	if leader == nil {
		return nil
	}
	// Parsers require all three values.
	return []field{{"db0", fmt.Sprintf("keys=%d,expires=-1,avg_ttl=0", leader.EstimateKeyCount())}}
}

func (s *Server) describeRaft() []field {
	local := s.config.Shard()
	if local == nil {
		return nil
	}
	status := local.GetReplica().GetStatus()
	return []field{
		{"raft_shard", local.ID()}, {"raft_role", status.Role}, {"raft_leader", status.Leader}, {"raft_term", status.Term},
		{"raft_commit_index", status.CommitIndex}, {"raft_applied_index", status.AppliedIndex}, {"raft_log_bytes", status.LogBytes},
	}
}

func (s *Server) describeStorage() []field {
	local := s.config.Shard()
	if local == nil {
		return nil
	}
	stats := local.Store().GetStats()
	return []field{
		{"storage_disk_bytes", stats.DiskBytes}, {"storage_cache_bytes", stats.CacheBytes}, {"storage_dirty_bytes", stats.DirtyBytes},
		{"storage_cache_hits", stats.CacheHits}, {"storage_cache_misses", stats.CacheMisses}, {"storage_durable_index", stats.DurableIndex},
	}
}

// replicationPeer is a member of the node's shard, at its client address.
type replicationPeer struct {
	host       string
	port       int64
	matchIndex uint64
}

// replicationState is Raft's state in the terms of primaries and replicas.
type replicationState struct {
	isLeader  bool
	offset    uint64
	leader    *replicationPeer
	followers []replicationPeer
}

func (s *Server) getReplicationState() (state replicationState) {
	local := s.config.Shard()
	if local == nil {
		return state
	}
	status := local.GetReplica().GetStatus()
	state.isLeader, state.offset = local.IsLeader(), status.AppliedIndex
	for _, member := range status.Members {
		if member.Address == status.Leader {
			state.leader = s.findReplicationPeer(member)
		} else if peer := s.findReplicationPeer(member); peer != nil && member.IsActive {
			state.followers = append(state.followers, *peer)
		}
	}
	return state
}

func (s *Server) findReplicationPeer(member replica.MemberStatus) *replicationPeer {
	node, isKnown := s.config.View.GetNode(member.Address)
	if !isKnown {
		return nil
	}
	host, port := topology.SplitAddress(node.ClientAddress)
	return &replicationPeer{host: host, port: port, matchIndex: member.MatchIndex}
}

func (s *Server) describeReplication() []field {
	state := s.getReplicationState()
	var fields []field
	switch {
	case state.isLeader:
		fields = []field{{"role", "master"}, {"connected_slaves", len(state.followers)}}
		for index, peer := range state.followers {
			fields = append(fields, field{"slave" + strconv.Itoa(index), fmt.Sprintf("ip=%s,port=%d,state=online,offset=%d,lag=0", peer.host, peer.port, peer.matchIndex)})
		}
	case state.leader != nil:
		fields = []field{{"role", "slave"}, {"master_host", state.leader.host}, {"master_port", state.leader.port}, {"master_link_status", "up"}}
	default:
		fields = []field{{"role", "slave"}, {"master_link_status", "down"}}
	}
	return append(fields, field{"master_repl_offset", state.offset})
}

func describeRole(c *client) any {
	switch state := c.server.getReplicationState(); {
	case state.isLeader:
		var followers []any
		for _, peer := range state.followers {
			followers = append(followers, []string{peer.host, fmt.Sprint(peer.port), fmt.Sprint(peer.matchIndex)})
		}
		return []any{"master", state.offset, followers}
	case state.leader != nil:
		return []any{"slave", state.leader.host, state.leader.port, "connected", state.offset}
	default:
		return []any{"slave", "", 0, "connecting", state.offset}
	}
}

func init() {
	command.RegisterGroup("server", newContainer("config",
		newCommand("get", -3, 0, handleConfigGet, "Reports the parameters that clients and tools ask for."),
		newCommand("set", -4, command.Admin|stateful, handleConfigSet, "Sets only slowlog-log-slower-than, until the node restarts. Other settings are flags of slotkv node."),
	))
}

// listParameters describes the node in Valkey's terms. The Raft log is what
// appendonly with appendfsync always promises.
func (s *Server) listParameters() []field {
	return []field{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
		{"databases", 1}, {"maxclients", s.config.MaxClients}, {"maxmemory", s.config.MemoryBudgetBytes},
		{"maxmemory-clients", s.config.ClientMemoryBytes}, {"maxmemory-policy", "noeviction"}, {"notify-keyspace-events", ""},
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
	if len(args) != 4 || !command.IsKeyword(args[2], "slowlog-log-slower-than") {
		return command.Error("ERR CONFIG SET supports only slowlog-log-slower-than; other settings are flags of 'slotkv node'")
	}
	micros, err := command.ParseInt(args[3])
	if maxMicros := int64(math.MaxInt64 / time.Microsecond); err != nil || micros < -1 || micros > maxMicros {
		return command.Errorf("ERR slowlog-log-slower-than is '%.32s', expected microseconds from -1 to %d", args[3], maxMicros)
	}
	c.server.slowLog.Threshold.Store(micros * int64(time.Microsecond))
	return replyOK(c, nil)
}
