package controller

import (
	"context"
	"fmt"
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
	l.waitForAllReplicas(ctx)
	return queryState(ctx, l, l.newStatusQuery())
}

// waitForAllReplicas is waitForReports for the followers too.
func (l *leader) waitForAllReplicas(ctx context.Context) {
	l.waitForReports(ctx)
	for isAwaiting := true; isAwaiting && time.Since(l.startedAt) < reportingPeriod && ctx.Err() == nil; {
		isAwaiting = false
		l.machine.read(func(state *clusterstate.State) {
			for address, node := range state.Nodes {
				isAwaiting = isAwaiting || node.Shard != nil && !node.IsDown && l.heartbeats.get(address).receivedAt.IsZero()
			}
		})
		if isAwaiting {
			time.Sleep(reportPollInterval)
		}
	}
}

func (l *leader) newStatusQuery() func(*clusterstate.State) (api.ClusterStatus, error) {
	controllers, clusterVersion := l.group.listControllers(), l.replica.GetClusterVersion()
	standbys := l.group.listStandbys()
	return func(state *clusterstate.State) (api.ClusterStatus, error) {
		status := l.describeCluster(state, controllers, time.Now())
		status.ControllerClusterVersion, status.CatalogVersion = clusterVersion, state.Catalog.GetVersion()
		status.Routers = l.routers.listRouters(time.Now())
		status.StandbyControllers = slices.DeleteFunc(slices.Clone(standbys), func(address string) bool {
			return state.IsRetired(l.group.getObservedStandby(address))
		})
		return status, nil
	}
}

func (l *leader) describeCluster(state *clusterstate.State, controllers []api.ControllerStatus, now time.Time) api.ClusterStatus {
	status := api.ClusterStatus{
		ClusterID:            state.ClusterID,
		MapVersion:           state.Version,
		Epoch:                state.Epoch,
		IsFormed:             state.IsFormed(),
		IsReady:              state.IsFormed() && !l.migrations.hasStuckHandoff(state, now),
		Controllers:          controllers,
		Shards:               []api.ShardStatus{},
		Spares:               []api.NodeStatus{},
		ActiveMigrationCount: len(state.ActiveMigrations),
		LastBackupAt:         state.LastBackupAt,
	}
	slotsByShard := state.Slots.GroupByShard()
	var rates []api.Rates
	var byteCounts, slotCounts []float64
	for _, shard := range state.ListShards() {
		shardStatus := l.describeShard(state, shard, now)
		if slots := slotsByShard[shard.ID]; slots != nil {
			shardStatus.Slots, shardStatus.SlotCount = *slots, slots.Len()
		}
		status.Shards = append(status.Shards, shardStatus)
		status.IsReady = status.IsReady && shardStatus.IsServing
		if !shard.IsDraining {
			rates = append(rates, shardStatus.Load.Rates)
			byteCounts = append(byteCounts, float64(shardStatus.Load.StoredBytes))
			slotCounts = append(slotCounts, float64(shardStatus.SlotCount))
		}
	}
	status.Imbalance = api.Imbalance{
		Load:  rebalance.ComputeImbalance(api.ListComparableLoads(rates)),
		Bytes: rebalance.ComputeImbalance(byteCounts),
		Slots: rebalance.ComputeImbalance(slotCounts),
	}
	for _, node := range state.ListNodes() {
		if node.Shard == nil {
			status.Spares = append(status.Spares, l.describeNode(node, api.RoleSpare))
		}
	}
	report := l.capacities.Load()
	status.Machines, status.ZoneLosses = report.machines, report.zoneLosses
	warnings := l.listWarnings(state, &status, now)
	l.rebuilder.describeStaleness(state, &status, &warnings, now)
	status.Warnings, status.WarningOnsets = warnings.listTexts(), l.onsets.update(warnings, l.startedAt, now)
	return status
}

func (l *leader) describeShard(state *clusterstate.State, shard *clusterstate.Shard, now time.Time) api.ShardStatus {
	status := api.ShardStatus{ID: shard.ID, Term: shard.Term, IsDraining: shard.IsDraining}
	report, isLeaderLost := l.heartbeats.getLeaderReport(shard, now), l.heartbeats.isLeaderLost(shard, now)
	if report != nil && !isLeaderLost {
		status.IsServing, status.Load, status.FencedSlots = true, l.heartbeats.sumShardLoad(shard, report, now), report.FencedSlots
	}
	for _, address := range shard.ListPeers() {
		role := api.RoleFollower
		switch {
		case address == shard.Leader:
			role, status.Leader = api.RoleLeader, state.Nodes[address].ClientAddress
		case slices.Contains(shard.Retiring, address):
			role = api.RoleRetiring
		case report != nil && !slices.Contains(report.Voters, address), !state.Nodes[address].IsDown && !l.heartbeats.hasReportedVote(shard, address):
			role = api.RoleLearner
		}
		node := l.describeNode(state.Nodes[address], role)
		if report != nil && report.Successor == address {
			status.Successor = node.ClientAddress
		}
		node.IsUnresponsive = report != nil && slices.Contains(report.InactiveMembers, address)
		if report == nil && !node.IsDown || isLeaderLost || address == shard.Leader && !node.IsDown && l.heartbeats.measureSilence(address, now) > nodeTimeout {
			node.IsUnresponsive = l.heartbeats.isOverdue(shard, address, now)
		}
		if report != nil && report.Deferral != nil && report.Deferral.Spare == address {
			node.IsDeferred, status.Deferral = true, fmt.Sprintf(
				"shard %d keeps replica %s, because no other has the changes that the archive lacks; %s joins once they are archived; see 'slotkv archive status'",
				shard.ID, state.NameNode(report.Deferral.LogHolder), node.ClientAddress)
		}
		status.Replicas = append(status.Replicas, node)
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
		Version:      heartbeat.Process.Version,
	}
	if heartbeat.DiskFreeBytes != nil {
		status.DiskFreeBytes = *heartbeat.DiskFreeBytes
	}
	if report := heartbeat.Replica; report != nil {
		status.AppliedIndex, status.IsDiskFull, status.Detail = report.AppliedIndex, report.IsDiskFull, report.Detail
		status.LacksProof, status.DataFault, status.Degradation = report.LacksProof, report.DataFault, report.Degradation
	}
	return status
}
