// Package info formats the sections of INFO, and ROLE, that need no state of the server's connections.
package info

import (
	"fmt"
	"strconv"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shard"
)

// Replica describes the node's part in its shard. Shard is nil on a spare.
type Replica struct {
	Shard *shard.Shard
	View  *topology.View
}

// DescribeKeyspace returns the section Keyspace, which only a leader fills.
func (r Replica) DescribeKeyspace() []session.Field {
	if r.Shard == nil {
		return nil
	}
	leader := r.Shard.GetLeader()
	if leader == nil {
		return nil
	}
	// Parsers require all three values.
	return []session.Field{{"db0", fmt.Sprintf("keys=%d,expires=-1,avg_ttl=0", leader.EstimateKeyCount())}}
}

// DescribeRaft returns the section Raft.
func (r Replica) DescribeRaft() []session.Field {
	if r.Shard == nil {
		return nil
	}
	status := r.Shard.GetReplica().GetStatus()
	return []session.Field{
		{"raft_shard", r.Shard.ID()}, {"raft_role", status.Role}, {"raft_leader", status.Leader}, {"raft_term", status.Term},
		{"raft_commit_index", status.CommitIndex}, {"raft_applied_index", status.AppliedIndex}, {"raft_log_bytes", status.LogBytes},
	}
}

// DescribeStorage returns the section Storage.
func (r Replica) DescribeStorage() []session.Field {
	if r.Shard == nil {
		return nil
	}
	stats := r.Shard.Store().GetStats()
	return []session.Field{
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

func (r Replica) getReplicationState() (state replicationState) {
	if r.Shard == nil {
		return state
	}
	status := r.Shard.GetReplica().GetStatus()
	state.isLeader, state.offset = r.Shard.IsLeader(), status.AppliedIndex
	for _, member := range status.Members {
		if member.Address == status.Leader {
			state.leader = r.findReplicationPeer(member)
		} else if peer := r.findReplicationPeer(member); peer != nil && member.IsActive {
			state.followers = append(state.followers, *peer)
		}
	}
	return state
}

func (r Replica) findReplicationPeer(member replica.MemberStatus) *replicationPeer {
	node, isKnown := r.View.GetNode(member.Address)
	if !isKnown {
		return nil
	}
	host, port := topology.SplitAddress(node.ClientAddress)
	return &replicationPeer{host: host, port: port, matchIndex: member.MatchIndex}
}

// DescribeReplication returns the section Replication.
func (r Replica) DescribeReplication() []session.Field {
	state := r.getReplicationState()
	var fields []session.Field
	switch {
	case state.isLeader:
		fields = []session.Field{{"role", "master"}, {"connected_slaves", len(state.followers)}}
		for index, peer := range state.followers {
			fields = append(fields, session.Field{"slave" + strconv.Itoa(index), fmt.Sprintf("ip=%s,port=%d,state=online,offset=%d,lag=0", peer.host, peer.port, peer.matchIndex)})
		}
	case state.leader != nil:
		fields = []session.Field{{"role", "slave"}, {"master_host", state.leader.host}, {"master_port", state.leader.port}, {"master_link_status", "up"}}
	default:
		fields = []session.Field{{"role", "slave"}, {"master_link_status", "down"}}
	}
	return append(fields, session.Field{"master_repl_offset", state.offset})
}

// DescribeRole returns the reply of ROLE.
func (r Replica) DescribeRole() any {
	switch state := r.getReplicationState(); {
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
