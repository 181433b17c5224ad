package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// A new leader has heard from no shard. For reportingPeriod it waits for their heartbeats
	// instead of reporting them as not serving.
	reportingPeriod    = 2 * api.HeartbeatInterval
	reportPollInterval = 20 * time.Millisecond
)

func (l *leader) getStatus(ctx context.Context, _ api.Empty) (api.ClusterStatus, error) {
	l.waitForReports(ctx)
	status, err := queryState(ctx, l, func(state *clusterstate.State) (api.ClusterStatus, error) {
		status := l.describeCluster(state, time.Now())
		l.describeStaleness(state, &status, time.Now())
		return status, nil
	})
	for _, member := range l.replica.GetStatus().Members {
		isLeader := member.Address == l.config.Endpoint.GetAddress()
		status.Controllers = append(status.Controllers, api.ControllerStatus{Address: member.Address, IsLeader: isLeader, IsVoter: member.IsVoter})
	}
	return status, err
}

func (l *leader) waitForReports(ctx context.Context) {
	for time.Since(l.startedAt) < reportingPeriod && ctx.Err() == nil && l.isAwaitingReports() {
		time.Sleep(reportPollInterval)
	}
}

func (l *leader) isAwaitingReports() (isAwaiting bool) {
	l.machine.read(func(state *clusterstate.State) {
		for _, shard := range state.Shards {
			isAwaiting = isAwaiting || l.heartbeats.getLeaderReport(shard, time.Now()) == nil
		}
	})
	return isAwaiting
}

func (l *leader) describeCluster(state *clusterstate.State, now time.Time) api.ClusterStatus {
	status := api.ClusterStatus{
		ClusterID:            state.ClusterID,
		MapVersion:           state.Version,
		Epoch:                state.Epoch,
		IsFormed:             state.IsFormed(),
		IsReady:              state.IsFormed(),
		Shards:               []api.ShardStatus{},
		Spares:               []api.NodeStatus{},
		ActiveMigrationCount: len(state.ActiveMigrations),
	}
	slotsByShard := state.Slots.GroupByShard()
	var loads, byteCounts, slotCounts []float64
	for _, shard := range state.ListShards() {
		shardStatus := l.describeShard(state, shard, now)
		if slots := slotsByShard[shard.ID]; slots != nil {
			shardStatus.Slots, shardStatus.SlotCount = *slots, slots.Len()
		}
		status.Shards = append(status.Shards, shardStatus)
		status.IsReady = status.IsReady && shardStatus.IsServing
		if !shard.IsDraining {
			loads = append(loads, shardStatus.Load.OperationsPerSecond)
			byteCounts = append(byteCounts, float64(shardStatus.Load.StoredBytes))
			slotCounts = append(slotCounts, float64(shardStatus.SlotCount))
		}
	}
	status.Imbalance = api.Imbalance{
		Load:  rebalance.ComputeImbalance(loads),
		Bytes: rebalance.ComputeImbalance(byteCounts),
		Slots: rebalance.ComputeImbalance(slotCounts),
	}
	for _, node := range state.ListNodes() {
		if node.Shard == nil {
			status.Spares = append(status.Spares, l.describeNode(node, api.RoleSpare))
		}
	}
	status.Warnings = append(listWarnings(state, status.Shards), l.listStuckMigrations(state, now)...)
	return status
}

func (l *leader) describeShard(state *clusterstate.State, shard *clusterstate.Shard, now time.Time) api.ShardStatus {
	status := api.ShardStatus{ID: shard.ID, Term: shard.Term, IsDraining: shard.IsDraining}
	report := l.heartbeats.getLeaderReport(shard, now)
	if report != nil {
		status.IsServing, status.Load = true, report.Load
	}
	for _, address := range shard.ListPeers() {
		role := api.RoleFollower
		switch {
		case address == shard.Leader:
			role, status.Leader = api.RoleLeader, state.Nodes[address].ClientAddress
		case slices.Contains(shard.Retiring, address):
			role = api.RoleRetiring
		case report != nil && !slices.Contains(report.Voters, address):
			role = api.RoleLearner
		}
		status.Replicas = append(status.Replicas, l.describeNode(state.Nodes[address], role))
	}
	return status
}

func (l *leader) describeNode(node *clusterstate.Node, role api.NodeRole) api.NodeStatus {
	heartbeat := l.heartbeats.get(node.PeerAddress)
	status := api.NodeStatus{
		ID:           topology.DeriveNodeID(node.PeerAddress),
		NodeIdentity: node.NodeIdentity,
		Role:         role,
		IsDown:       node.IsDown,
		MapVersion:   heartbeat.MapVersion,
	}
	if heartbeat.DiskFreeBytes != nil {
		status.DiskFreeBytes = *heartbeat.DiskFreeBytes
	}
	if report := heartbeat.Replica; report != nil {
		status.AppliedIndex, status.IsDiskFull, status.Detail = report.AppliedIndex, report.IsDiskFull, report.Detail
	}
	return status
}

func listWarnings(state *clusterstate.State, shards []api.ShardStatus) []string {
	warnings := []string{}
	warnf := func(format string, arguments ...any) { warnings = append(warnings, fmt.Sprintf(format, arguments...)) }
	waitingNodes := state.GroupWaitingNodes()
	for index := range state.InitialShardCount {
		if id := api.ShardID(index); !state.IsFormed() && waitingNodes[id] == nil {
			waitingNodes[id] = []string{}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(waitingNodes)) {
		if count := len(waitingNodes[id]); count < api.ReplicaCount {
			warnf("shard %d has %d of %d nodes registered", id, count, api.ReplicaCount)
		}
	}
	machines, zones := map[string]bool{}, map[string]bool{}
	for _, node := range state.Nodes {
		machines[node.Machine], zones[node.Zone] = true, true
	}
	for _, shard := range shards {
		if !shard.IsServing {
			warnf("shard %d has no serving leader", shard.ID)
		}
		var identities []api.NodeIdentity
		for _, node := range shard.Replicas {
			if node.IsDown {
				warnf("replica %s of shard %d is down", node.ClientAddress, shard.ID)
			} else if node.IsDiskFull {
				warnf("the disk of replica %s of shard %d is full", node.ClientAddress, shard.ID)
			} else if node.Detail != "" {
				warnf("replica %s of shard %d has no leader: %s", node.ClientAddress, shard.ID, node.Detail)
			}
			if slices.Contains(state.Shards[shard.ID].Replicas, node.PeerAddress) {
				identities = append(identities, node.NodeIdentity)
			}
		}
		sharing := rebalance.CountSharing(identities)
		if sharing.MachinePairs > 0 && len(machines) >= api.ReplicaCount {
			warnf("replicas of shard %d share a machine", shard.ID)
		} else if sharing.ZonePairs > 0 && len(zones) >= api.ReplicaCount {
			warnf("replicas of shard %d share a zone", shard.ID)
		}
	}
	return warnings
}
