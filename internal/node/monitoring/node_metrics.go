package monitoring

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server"
	"github.com/slotkv/slotkv/internal/server/statistics"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
)

// AddServer adds the metrics of a node's client connections.
func (s *MetricSet) AddServer(stats server.Stats, memoryBudgetBytes int64) {
	s.addGauge("memory_budget_bytes", "The node's memory budget.", float64(memoryBudgetBytes))
	s.addGauge("connected_clients", "Open client connections.", float64(stats.ConnectedClients))
	s.addGauge("blocked_clients", "Connections in a blocking command.", float64(stats.BlockedClients))
	s.addGauge("tracking_clients", "Connections with CLIENT TRACKING.", float64(stats.TrackingClients))
	s.addGauge("client_memory_bytes", "Large commands, scripts, sorts and unsent replies.", float64(stats.ClientMemoryBytes))
	s.addCounter("accepted_connections_total", "Connections accepted.", float64(stats.AcceptedConnections))
	s.addCounter("rejected_connections_total", "Connections refused at a limit.", float64(stats.RejectedConnections))
	s.addCounter("failed_authentications_total", "Failed client authentications.", float64(stats.FailedAuthentications))
	s.addCounter("commands_total", "Commands received.", float64(stats.Commands))
	s.addCounter("redirects_total", "MOVED replies.", float64(stats.Redirects))
	s.addCounter("follower_reads_total", "Reads that this node answered as a follower.", float64(stats.FollowerReads))
	s.addGauge("router_streams", "Open streams of routers.", float64(stats.Routed.Streams))
	s.addGauge("routed_waits", "Blocked commands of routers.", float64(stats.Routed.Waits))
	s.addCounter("routed_requests_total", "Requests of routers, each with one or more commands.", float64(stats.Routed.Requests))
	s.addCounter("routed_fences_total", "Routed writes whose outcome a router has had to ask for.", float64(stats.Routed.Fences))
	s.addCounter("routed_recovered_writes_total", "Fences that found a committed result.", float64(stats.Routed.RecoveredWrites))
	s.addCounter("routed_evicted_fences_total", "Fences whose outcome the shard no longer knew.", float64(stats.Routed.EvictedFences))
	s.addCounter("forwarded_reads_total", "Reads that this follower passed to its leader.", float64(stats.ForwardedReads))
	s.addCounter("forwarded_transactions_total", "Requests under WATCH that ran on another node instead of getting MOVED.", float64(stats.ForwardedTransactions))
	s.addGauge("queued_clients", "Connections whose request waits for its turn.", float64(stats.QueuedClients))
	s.addCounter("overload_refusals_total", "UNAVAILABLE replies to requests that waited too long for their turn.", float64(stats.OverloadRefusals))
	s.addCounter("unavailable_replies_total", "UNAVAILABLE replies.", float64(stats.UnavailableReplies))
	s.addCounter("unknown_outcomes_total", "UNKNOWNOUTCOME replies.", float64(stats.UnknownOutcomes))

	buckets, count := map[float64]uint64{}, uint64(0)
	for index, bucketCount := range stats.LatencyCounts {
		// The last bucket has no upper bound.
		if count += uint64(bucketCount); index < statistics.LatencyBucketCount-1 {
			buckets[statistics.GetLatencyBound(index).Seconds()] = count
		}
	}
	description := newDescription("command_duration_seconds", "Time from a command's arrival until its reply is ready.", nil)
	s.metrics = append(s.metrics, prometheus.MustNewConstHistogram(description, count, stats.LatencySum.Seconds(), buckets))
}

// AddCommands adds the metrics of each command that has been called.
func (s *MetricSet) AddCommands(list []statistics.CommandStats) {
	for _, stats := range list {
		label := []string{"command", stats.Name}
		s.addSummary("command_call_duration_seconds", "Time from the arrival of one command's calls until their replies are ready.", uint64(stats.Calls), stats.LatencySum.Seconds(), label...)
		s.addCounter("command_rejected_calls_total", "Calls that were not permitted or were redirected.", float64(stats.RejectedCalls), label...)
		s.addCounter("command_failed_calls_total", "Calls that ran and returned an error.", float64(stats.FailedCalls), label...)
	}
}

// AddShard adds the metrics of a node's replica, labeled with its shard.
func (s *MetricSet) AddShard(hosted *shard.Shard) {
	label := []string{"shard", fmt.Sprint(hosted.ID())}
	s.addGauge("owned_slots", "Slots that the shard owns.", float64(hosted.GetOwnedSlots().Len()), label...)
	s.addGauge("importing_slots", "Slots that the shard is importing.", float64(hosted.GetImportingSlots().Len()), label...)
	leader := hosted.GetLeader()
	s.addFlag("raft_is_leader", "1 if this replica serves its shard.", leader != nil, label...)
	if leader != nil {
		commits := leader.CommitStats()
		s.addSummary("commit_duration_seconds", "Time to confirm a batch, since this replica became leader.", commits.BatchCount, commits.TotalLatency.Seconds(), label...)
		s.addGauge("commit_backlog_bytes", "Effects that await their commit.", float64(commits.BacklogBytes), label...)
	}
	s.addReplica(hosted.GetReplica().GetStatus(), leader != nil, label)
	s.addStore(hosted.Store().GetStats(), label)
}

// AddArchive adds the metrics of a leader whose shard has an archive target.
func (s *MetricSet) AddArchive(status api.ArchiveStatus) {
	label := []string{"shard", fmt.Sprint(status.Shard)}
	s.addGauge("archive_lag_seconds", "The age of the last commit timestamp that the archive has.", status.LagSeconds, label...)
	s.addGauge("archive_backlog_bytes", "The size of the log that the archive lacks.", float64(status.BacklogBytes), label...)
	s.addGauge("archive_unprotected_slots", "Slots that cannot be restored until a base is complete.", float64(status.UnprotectedSlotCount), label...)
	s.addGauge("archive_failing_tasks", "How many of archiving, writing a base and pruning have failed last.", float64(len(status.Errors)), label...)
	s.addCounter("archive_gaps_total", "Gaps in the shard's archived log since the start of archiving.", float64(status.GapCount), label...)
}

func (s *MetricSet) addReplica(status replica.Status, isLeader bool, label []string) {
	s.addFlag("raft_has_leader", "1 if this replica knows a leader.", status.Leader != "", label...)
	s.addFlag("replica_has_data_fault", "1 while this replica has a damaged table, has lost its store, or fetches imported tables.", status.DescribeDataFault() != "", label...)
	s.addGauge("raft_term", "The current Raft term.", float64(status.Term), label...)
	s.addGauge("raft_commit_index", "The highest committed index.", float64(status.CommitIndex), label...)
	s.addGauge("raft_applied_index", "The highest applied index.", float64(status.AppliedIndex), label...)
	s.addGauge("raft_log_bytes", "The size of the retained log.", float64(status.LogBytes), label...)
	s.addSummary("raft_fsync_duration_seconds", "Time to write and sync the log.", status.SyncCount, status.SyncTime.Seconds(), label...)
	for _, cause := range core.ListCauses() {
		s.addCounter("raft_leader_changes_total", "Elections that this replica has won.", float64(status.ElectionCounts[cause]), append([]string{"cause", string(cause)}, label...)...)
	}
	if !isLeader {
		return
	}
	// A replacement shares its address with the member that it replaces.
	members := map[string]replica.MemberStatus{}
	for _, member := range status.Members {
		members[member.Address] = member
	}
	for address, member := range members {
		labels := append([]string{"member", address}, label...)
		s.addGauge("raft_member_lag_entries", "Entries of the leader's log that a member lacks.", float64(status.LastIndex-min(member.MatchIndex, status.LastIndex)), labels...)
		s.addFlag("raft_member_is_active", "1 if a member is a voter and answered within a second.", member.IsActive && member.IsVoter, labels...)
	}
}

func (s *MetricSet) addStore(stats storage.Stats, label []string) {
	s.addGauge("store_durable_index", "The index up to which the store is on disk.", float64(stats.DurableIndex), label...)
	s.addGauge("store_disk_bytes", "The size of the store.", float64(stats.DiskBytes), label...)
	s.addGauge("store_dirty_bytes", "Writes that no checkpoint has written.", float64(stats.DirtyBytes), label...)
	s.addGauge("store_cache_bytes", "The record cache, dirty bytes included.", float64(stats.CacheBytes), label...)
	s.addGauge("store_block_cache_bytes", "The block cache.", float64(stats.BlockCacheBytes), label...)
	s.addGauge("store_metadata_cache_bytes", "The indexes and filters that lookups use.", float64(stats.MetadataCacheBytes), label...)
	s.addCounter("store_block_reads_total", "Blocks that lookups have read from tables.", float64(stats.BlockReads), label...)
	s.addCounter("store_lookup_fallbacks_total", "Lookups that took Pebble's slower path.", float64(stats.LookupFallbacks), label...)
	s.addCounter("store_device_reads_total", "Reads of tables that missed the page cache.", float64(stats.DeviceReads.ReadCount), label...)
	s.addCounter("store_device_read_bytes_total", "The size of those reads.", float64(stats.DeviceReads.ReadBytes), label...)
	s.addGauge("store_level0_sublevels", "Overlapping tables that await compaction.", float64(stats.Level0Sublevels), label...)
	s.addCounter("store_cache_hits_total", "Lookups served by the record cache.", float64(stats.CacheHits), label...)
	s.addCounter("store_cache_misses_total", "Lookups that read a table.", float64(stats.CacheMisses), label...)
	s.addCounter("store_checkpoints_total", "Checkpoints written.", float64(stats.CheckpointCount), label...)
	s.addCounter("store_ingested_bytes_total", "Table bytes written by checkpoints and imports.", float64(stats.IngestedBytes), label...)
	s.addCounter("store_compacted_bytes_total", "Table bytes written by compactions.", float64(stats.CompactedBytes), label...)
	s.addCounter("store_throttled_seconds_total", "Time for which the store delayed writes.", stats.ThrottledTime.Seconds(), label...)
}
