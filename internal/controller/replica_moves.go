package controller

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	moveInterval = time.Second
	// faultNoticeDuration spans the rounds between two probes of one spare.
	faultNoticeDuration = 15 * time.Second
)

// replicaMover starts the moves of package placement: repairs, drains and balancing. It changes only shards that are
// serving, so a controller that is itself cut off changes nothing.
type replicaMover struct {
	*replicaPlacer
	// lastFault is nil until a chosen spare has failed its probe.
	lastFault atomic.Pointer[probeFault]

	// Only startMoves uses the fields below.
	delays placement.Delays
	// wasIdle means that delays has seen the cluster without a spare, so further rounds would only cost CPU time.
	wasIdle bool
	// rejectedSpares holds the spares that have failed a probe for a shard, until no other is left to try.
	rejectedSpares map[api.ShardID][]string
}

type probeFault struct {
	text string
	time time.Time
}

func (m *replicaMover) getLastFault() string {
	if fault := m.lastFault.Load(); fault != nil && time.Since(fault.time) < faultNoticeDuration {
		return fault.text
	}
	return ""
}

// startMoves plans, probes the chosen spares, and plans again with those that have passed, because the cluster may have changed meanwhile.
func (m *replicaMover) startMoves(ctx context.Context) (failure error) {
	isIdle, _ := readState(m, func(state *clusterstate.State) (bool, error) { return !state.IsBalanceRequested, nil })
	isIdle = isIdle && len(m.listRunningSpares()) == 0
	if isIdle && m.wasIdle {
		return nil
	}
	m.wasIdle = isIdle
	cluster := m.observeCluster()
	rejectedSpares := m.rejectedSpares
	cluster.MayJoin = func(id api.ShardID, spare string) bool { return !slices.Contains(rejectedSpares[id], spare) }
	moves := placement.PlanMoves(cluster)
	m.rejectedSpares = map[api.ShardID][]string{}
	if len(moves) == 0 {
		return m.finishBalance(ctx, cluster)
	}
	faults := concurrent.Map(moves, len(moves), func(move api.ReplicaMove) string {
		shardLeader, _ := m.findShardLeader(move.From.PeerAddress)
		return m.probeSpares(ctx, []string{move.To.PeerAddress}, shardLeader)[move.To.PeerAddress]
	})
	probedSpares := map[api.ShardID]string{}
	for index, move := range moves {
		if faults[index] == "" {
			probedSpares[move.Shard] = move.To.PeerAddress
			continue
		}
		m.rejectedSpares[move.Shard] = append(rejectedSpares[move.Shard], move.To.PeerAddress)
		m.lastFault.Store(&probeFault{fmt.Sprintf("for shard %d, spare %s %s", move.Shard, move.To.ClientAddress, faults[index]), time.Now()})
	}
	m.waitForReports(ctx) // Each commit would otherwise wait, after its move has been planned.
	m.stops.reservationMutex.Lock()
	defer m.stops.reservationMutex.Unlock()
	cluster = m.observeCluster()
	cluster.MayJoin = func(id api.ShardID, spare string) bool { return probedSpares[id] == spare }
	for _, move := range placement.PlanMoves(cluster) {
		failure = cmp.Or(failure, m.commitIdempotent(ctx, m.newReplacement(move.From.PeerAddress, move.To.PeerAddress, move.Reason, nil)))
	}
	return failure
}

// observeCluster is describeCluster with the delays of optional moves.
func (m *replicaMover) observeCluster() (cluster *placement.Cluster) {
	var delay time.Duration
	m.machine.read(func(state *clusterstate.State) {
		cluster = m.describeCluster(state, time.Now())
		if !state.IsBalanceRequested {
			delay = cmp.Or(state.Settings.RepairDelay, math.MaxInt64)
		}
	})
	m.delays.MarkCluster(cluster, delay, time.Now())
	return cluster
}

// finishBalance ends a requested balance once no move is running or left. A new leader first hears from every spare.
func (m *replicaMover) finishBalance(ctx context.Context, cluster *placement.Cluster) error {
	isRequested, _ := readState(m, func(state *clusterstate.State) (bool, error) { return state.IsBalanceRequested, nil })
	cluster.MayJoin, cluster.IsBalancing = nil, true
	isUnsettled := func(shard *placement.Shard) bool { return len(shard.Retiring) > 0 || len(shard.Voters) == 0 }
	if !isRequested || time.Since(m.startedAt) < nodeTimeout || slices.ContainsFunc(cluster.Shards, isUnsettled) {
		return nil
	}
	for _, shard := range cluster.Shards {
		shard.IsImprovementDue = true
	}
	if len(placement.ForecastMoves(cluster)) > 0 {
		return nil
	}
	return m.commitIdempotent(ctx, clusterstate.RequestBalance{})
}

// describeCluster returns the input of package placement. It does not point into state.
func (p *replicaPlacer) describeCluster(state *clusterstate.State, now time.Time) *placement.Cluster {
	settings := state.Settings
	cluster := &placement.Cluster{
		Domains: state.NewDomains(), Nodes: make(map[string]*placement.Node, len(state.Nodes)),
		OutageLimit: p.outages.getTracker().GetRepairLimit(now, settings.RepairDelay),
		IsBalancing: state.IsBalanceRequested || !settings.IsReplicaBalancingOff && settings.RepairDelay > 0,
	}
	for address, node := range state.Nodes {
		described := &placement.Node{NodeIdentity: node.NodeIdentity, IsDown: node.IsDown, IsAvoided: state.IsAvoided(node)}
		hasTooManyReplicas, isSlow := p.capacities.Load().slowMachines[node.GetMachine()]
		described.IsAvoided, described.IsOverloaded = described.IsAvoided || isSlow, hasTooManyReplicas
		_, described.IsDraining = state.FindDrain(cluster.Domains, node.NodeIdentity)
		described.IsFailed = settings.RepairDelay > 0 && p.needsRepair(state, node, now)
		heartbeat := p.heartbeats.get(address)
		// A spare has reported its disk space once MapVersion is set.
		described.IsSpare = heartbeat.MapVersion > 0 && p.isUsableSpare(state, node, now)
		described.IsCopying = node.Shard != nil && !node.IsDown && !p.heartbeats.hasReportedVote(state.Shards[*node.Shard], address)
		described.DiskID, described.ReserveBytes = heartbeat.DiskID, heartbeat.DiskReserveBytes
		described.FreeBytes, cluster.Nodes[address] = heartbeat.DiskFreeBytes, described
	}
	migratingShards := state.ListMigratingShards()
	for _, shard := range state.ListShards() {
		described := &placement.Shard{ShardRecord: shard.ShardRecord, Reason: shard.ReplacementReason, IsMigrating: migratingShards[shard.ID]}
		described.AbsentMembers = slices.DeleteFunc(slices.Clone(shard.Replicas), func(address string) bool { return !state.IsStopReserved(address, now) })
		if report := p.heartbeats.getLeaderReport(shard, now); report != nil {
			described.Voters, described.StoredBytes = report.Voters, report.Load.StoredBytes
			if report.Deferral != nil {
				described.DeferredSpare = report.Deferral.Spare
			}
			described.AbsentMembers = append(described.AbsentMembers, report.InactiveMembers...)
		}
		cluster.Shards = append(cluster.Shards, described)
	}
	return cluster
}

func (p *replicaPlacer) isUsableSpare(state *clusterstate.State, node *clusterstate.Node, now time.Time) bool {
	return node.IsSpare() && !node.IsDown && !state.IsStopReserved(node.PeerAddress, now) &&
		p.heartbeats.measureCrashLoop(node.PeerAddress) == 0 && !p.nodes.isReleaseOverdue(node.PeerAddress)
}

// needsRepair reports whether node is a replica that has been silent or in a crash loop for the repair delay, or blocks a replacement.
func (p *replicaPlacer) needsRepair(state *clusterstate.State, node *clusterstate.Node, now time.Time) bool {
	if node.Shard == nil {
		return false
	}
	address, delay := node.PeerAddress, state.Settings.RepairDelay
	return node.IsDown && p.heartbeats.measureSilence(address, now) > delay || p.heartbeats.measureCrashLoop(address) > delay ||
		p.isBlockingReplacement(state, state.Shards[*node.Shard], address, now)
}

// isBlockingReplacement reports whether the node at address should take over from a replica, has no vote yet, and has a full disk
// or an unreleased replica. The choice of an operator stands while the former replica runs.
func (p *replicaPlacer) isBlockingReplacement(state *clusterstate.State, shard *clusterstate.Shard, address string, now time.Time) bool {
	isAutomatic := cmp.Or(shard.ReplacementReason, api.ReasonOperator) != api.ReasonOperator
	if !slices.ContainsFunc(shard.Retiring, func(retiring string) bool { return isAutomatic || state.Nodes[retiring].IsDown }) {
		return false
	}
	report, leadership := p.heartbeats.get(address).Replica, p.heartbeats.getLeaderReport(shard, now)
	return (report != nil && report.IsDiskFull || p.nodes.isReleaseOverdue(address)) &&
		leadership != nil && !slices.Contains(leadership.Voters, address)
}
