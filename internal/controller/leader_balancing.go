package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/capacity"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/leaderplan"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	balanceInterval = 200 * time.Millisecond
	// In a large cluster, the pause after a plan is pauseFactor times its duration.
	pauseFactor = 6
	// The concurrent transfers are one for every shardsPerTransfer shards, and at least maxTransferCount.
	shardsPerTransfer = 8
	// reconnectDelay exceeds the time in which all routers open a stream to a node that has returned.
	reconnectDelay = 10 * time.Second
	// warmingTime follows each transfer. Meanwhile the shard stays, and a machine's leaders at most double.
	warmingTime = 2 * time.Second
	// From busyUtilization on, one peer could not take all leaders of a machine, so a replica that has just returned may succeed them.
	busyUtilization = 0.5
	// From overloadedUtilization on, a machine also loses the leaders whose transfer is costly.
	// From collapsedUtilization on, it loses them even to a replica that has just returned.
	overloadedUtilization = 1
	collapsedUtilization  = 1.5
)

// leaderBalancer estimates the machines, and carries out the plans of package leaderplan.
type leaderBalancer struct {
	*leadershipMover
	nextRunAt time.Time
	// clusterVersion is that of the controllers at the start of the run.
	clusterVersion clusterversion.Version
	estimator      *capacity.Estimator
	schedule       leaderplan.Schedule[string]
	histories      map[api.ShardID]*leadershipHistory
	// absenceTimes has the last run, within reconnectDelay, in which each node was down, cut off or restarted.
	absenceTimes map[string]time.Time
	// startTimes identifies the process of each replica in the last run.
	startTimes map[string]time.Time
	// arrivals are the transfers of the last warmingTime.
	arrivals []arrival
	// runningTransfers maps a shard to the peer address of its next leader. successorCalls is a set of shards.
	runningTransfers, successorCalls sync.Map
}

type leadershipHistory struct {
	// successor is the peer address that the last plan has chosen.
	successor     string
	transferredAt time.Time
	backoff       leaderplan.TransferBackoff
}

type arrival struct {
	machine   string
	startedAt time.Time
}

func newLeaderBalancer(m *leadershipMover) *leaderBalancer {
	b := &leaderBalancer{leadershipMover: m, histories: map[api.ShardID]*leadershipHistory{}, absenceTimes: map[string]time.Time{}}
	b.startTimes = map[string]time.Time{}
	limits := map[string]capacity.Limits{}
	m.machine.read(func(state *clusterstate.State) {
		for machine, record := range state.MachineLimits {
			limits[machine] = record.Limits
		}
	})
	b.estimator = capacity.NewEstimator(limits)
	return b
}

func (b *leaderBalancer) runOnce(ctx context.Context) error {
	now := time.Now()
	if now.Before(b.nextRunAt) {
		return nil
	}
	b.clusterVersion = b.replica.GetClusterVersion()
	var shards []observedShard
	b.machine.read(func(state *clusterstate.State) { shards = b.observeShards(state, now) })
	inputs := make([]capacity.Shard, len(shards))
	for index := range shards {
		inputs[index] = shards[index].Shard
	}
	estimate := b.estimator.Update(inputs, now)
	cluster, machineNames := b.describeForPlanner(shards, estimate, now)
	runningCount := 0
	b.runningTransfers.Range(func(_, _ any) bool { runningCount++; return true })
	plan := leaderplan.Compute(cluster, max(maxTransferCount, len(shards)/shardsPerTransfer)-runningCount)
	b.capacities.Store(buildCapacityReport(shards, estimate, plan.Successors))
	b.nextRunAt = time.Now().Add(min(pauseFactor*time.Since(now), api.HeartbeatInterval/2))
	if b.heartbeats.measureTimeBehind(now) > 0 || now.Sub(b.startedAt) < reportingPeriod {
		return nil // The reports may be outdated or incomplete, and a transfer would add work.
	}
	for index, successor := range plan.Successors {
		b.designateSuccessor(ctx, &shards[index], successor)
	}
	for _, relief := range b.schedule.SelectDue(plan.Reliefs, machineNames, now) {
		for _, transfer := range relief.Transfers {
			b.startTransfer(ctx, &shards[transfer.Shard], transfer.Leader, estimate, now)
		}
	}
	return b.storeLimits(ctx, now)
}

// describeForPlanner returns the cluster and the names of its machines. Their zones are the failure domains if there are several.
func (b *leaderBalancer) describeForPlanner(shards []observedShard, estimate capacity.Estimate, now time.Time) (cluster leaderplan.Cluster, names []string) {
	b.arrivals = slices.DeleteFunc(b.arrivals, func(a arrival) bool { return now.Sub(a.startedAt) >= warmingTime })
	arrivalCounts, zoneByMachine := map[string]int{}, findZones(shards)
	for _, a := range b.arrivals {
		arrivalCounts[a.machine]++
	}
	zones := slices.Compact(slices.Sorted(maps.Values(zoneByMachine)))
	for index, machine := range estimate.Machines {
		domain, arrivalCount := len(zones)+index, arrivalCounts[machine.Name]
		if zone, isKnown := zoneByMachine[machine.Name]; isKnown && len(zones) > 1 {
			domain = slices.Index(zones, zone)
		}
		names, cluster.Machines = append(names, machine.Name), append(cluster.Machines, leaderplan.Machine{
			Domain: domain, Resources: machine.Resources, MaxAddedCount: max(machine.LeaderCount-arrivalCount, 1) - arrivalCount,
		})
	}
	ledLoads := make([]float64, len(names))
	for index := range shards {
		ledLoads[estimate.FindMachine(shards[index].getLeader().Machine)] += estimate.Loads[index] + estimate.IdleLoad
	}
	for index := range shards {
		origin := estimate.FindMachine(shards[index].getLeader().Machine)
		described := shards[index].describeForPlanner(estimate, cluster.Machines[origin].ComputeUtilization(ledLoads[origin]))
		described.Load = estimate.Loads[index] + estimate.IdleLoad
		cluster.Shards = append(cluster.Shards, described)
	}
	return cluster, names
}

func (b *leaderBalancer) startTransfer(ctx context.Context, shard *observedShard, replicaIndex int, estimate capacity.Estimate, now time.Time) {
	request := api.TransferLeadershipRequest{Shard: shard.ID, Node: shard.members[replicaIndex].address, Term: shard.Term}
	from, to := estimate.GetMachine(shard.getLeader().Machine), estimate.GetMachine(shard.Replicas[replicaIndex].Machine)
	fromUtilization, bottleneck := from.ComputeUtilization(0)
	request.IsUrgent = fromUtilization >= collapsedUtilization
	toUtilization, _ := to.ComputeUtilization(0)
	b.config.Logger.Info("moving a leader", "shard", shard.ID, "new_leader", request.Node, "from_machine", from.Name, "to_machine", to.Name,
		"is_draining", shard.mustMove, "bottleneck", bottleneck.String(), "from_utilization", roundShare(fromUtilization), "to_utilization", roundShare(toUtilization))
	history := b.histories[shard.ID]
	history.transferredAt, history.backoff = now, history.backoff.AddTransfer(now)
	b.arrivals = append(b.arrivals, arrival{to.Name, now})
	b.runningTransfers.Store(request.Shard, request.Node)
	b.tasks.Go(func() {
		defer b.runningTransfers.Delete(request.Shard)
		if _, err := b.moveLeadership(ctx, request); err != nil && ctx.Err() == nil {
			b.config.Logger.Warn("cannot move a leader", "shard", request.Shard, "error", err)
		}
	})
}

// designateSuccessor tells the shard's leader until its heartbeat shows the choice. A failed call only costs speed in a failover.
func (b *leaderBalancer) designateSuccessor(ctx context.Context, shard *observedShard, replicaIndex int) {
	request := api.SuccessorRequest{Shard: shard.ID}
	if replicaIndex != leaderplan.NoReplica {
		request.Node = shard.members[replicaIndex].address
	}
	if b.histories[shard.ID].successor = request.Node; !shard.acceptsSuccessor || shard.reportedSuccessor == request.Node {
		return
	}
	if _, isRunning := b.successorCalls.LoadOrStore(shard.ID, nil); !isRunning {
		leaderAddress := shard.members[shard.Leader].address
		b.tasks.Go(func() {
			defer b.successorCalls.Delete(request.Shard)
			ctx, cancel := context.WithTimeout(ctx, 2*api.HeartbeatInterval)
			defer cancel()
			_, _ = api.DesignateSuccessor.Call(ctx, b.config.Endpoint, leaderAddress, request)
		})
	}
}

// storeLimits commits the limits that the estimator has learned or forgotten.
func (b *leaderBalancer) storeLimits(ctx context.Context, now time.Time) error {
	if !b.clusterVersion.Supports(clusterversion.MachineLimits) {
		return nil
	}
	var command clusterstate.Observe
	b.machine.read(func(state *clusterstate.State) { command = describeLimitChanges(state, b.estimator.GetLimits(), now) })
	if len(command.MachineLimits) == 0 {
		return nil
	}
	return b.commitIdempotent(ctx, command)
}
