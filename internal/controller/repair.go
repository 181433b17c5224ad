package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxConcurrentRepairs bounds the rebuild traffic after the loss of a machine or a zone.
const maxConcurrentRepairs = 16

// repairer replaces a replica that has been silent or in a crash loop for the repair delay, and one that a
// spare could have separated from the shard's other replicas for that long. It repairs only
// shards that are serving, so a controller that is itself cut off changes nothing.
type repairer struct {
	*replicaPlacer
	// improvableSince has the shards whose placement a running spare can improve.
	improvableSince map[api.ShardID]time.Time
}

func (r *repairer) runOnce(ctx context.Context) (failure error) {
	var due []string
	spares := r.listRunningSpares()
	r.machine.read(func(state *clusterstate.State) { due = r.listDueReplicas(state, spares, time.Now()) })
	for _, address := range due {
		var mayStart bool
		r.machine.read(func(state *clusterstate.State) { mayStart = r.mayStartRepair(state, address) })
		if mayStart {
			failure = cmp.Or(failure, r.repairReplica(ctx, address))
		}
	}
	return failure
}

// listDueReplicas returns the peer addresses of the replicas that one of spares can replace, the failed ones first.
func (r *repairer) listDueReplicas(state *clusterstate.State, spares []string, now time.Time) []string {
	previousTimes := r.improvableSince
	r.improvableSince = map[api.ShardID]time.Time{}
	if state.Settings.RepairDelay == 0 || len(spares) == 0 {
		return nil
	}
	var failed, misplaced []string
	planner := state.NewPlanner()
	candidates := listSpareIdentities(state, spares)
	for _, shard := range state.ListShards() {
		switch address, _ := r.planRepair(state, planner, shard, candidates, now); {
		case address == "":
		case r.needsRepair(state, address, now):
			failed = append(failed, address)
		default:
			r.improvableSince[shard.ID] = cmp.Or(previousTimes[shard.ID], now)
			if now.Sub(r.improvableSince[shard.ID]) > state.Settings.RepairDelay {
				misplaced = append(misplaced, address)
			}
		}
	}
	return append(failed, misplaced...)
}

// listSpareIdentities omits the nodes that are no longer running spares.
func listSpareIdentities(state *clusterstate.State, addresses []string) (spares []api.NodeIdentity) {
	for _, address := range slices.Sorted(slices.Values(addresses)) {
		if node := state.Nodes[address]; node != nil && node.IsSpare() && !node.IsDown {
			spares = append(spares, node.NodeIdentity)
		}
	}
	return spares
}

// planRepair returns the peer addresses of a replica of shard and of the spare to replace it, or empty ones.
func (p *replicaPlacer) planRepair(
	state *clusterstate.State, planner *placement.Planner, shard *clusterstate.Shard, spares []api.NodeIdentity, now time.Time,
) (replaced, spare string) {
	report := p.heartbeats.getLeaderReport(shard, now)
	if report == nil || len(spares) == 0 {
		return "", ""
	}
	replicas, isSettled := state.ListIdentities(shard.Replicas), len(shard.Retiring) == 0
	for index, address := range shard.Replicas {
		if p.needsRepair(state, address, now) {
			choice := planner.ChooseReplacement(slices.Concat(replicas[:index], replicas[index+1:]), replicas[index], spares)
			// A replica that is down must be replaced before one that runs.
			if choice.IsAcceptable && (replaced == "" || state.Nodes[address].IsDown) {
				replaced, spare = address, choice.Spares[0].PeerAddress
			}
			isSettled = false
		}
		isSettled = isSettled && !state.Nodes[address].IsDown && !state.IsStopReserved(address, now) && slices.Contains(report.Voters, address)
	}
	if !isSettled {
		return replaced, spare
	}
	misplaced, better, _ := planner.FindImprovement(replicas, spares)
	return misplaced.PeerAddress, better.PeerAddress
}

func (r *repairer) mayStartRepair(state *clusterstate.State, address string) bool {
	node, repairCount := state.Nodes[address], 0
	for _, shard := range state.Shards {
		repairCount += min(len(shard.Retiring), 1)
	}
	limit := min(maxConcurrentRepairs, r.outages.getTracker().GetRepairLimit(time.Now(), state.Settings.RepairDelay))
	return limit > 0 && node != nil && node.Shard != nil && (repairCount < limit || len(state.Shards[*node.Shard].Retiring) > 0)
}

// repairReplica repeats the choice with the spares that pass their probes. The replica may have returned meanwhile.
func (r *repairer) repairReplica(ctx context.Context, address string) error {
	shardLeader, storedBytes := r.findShardLeader(address)
	faults := r.probeSpares(ctx, r.listRunningSpares(), shardLeader)
	for spare := range faults {
		if r.heartbeats.get(spare).MapVersion == 0 {
			faults[spare] = "has not reported its disk space yet"
		} else if r.heartbeats.measureCrashLoop(spare) > 0 {
			faults[spare] = "is in a crash loop"
		}
	}
	r.addDiskFaults(faults, storedBytes)
	defer r.lockReservations(faults)()
	var replaced, spare string
	r.machine.read(func(state *clusterstate.State) {
		if r.mayStartRepair(state, address) {
			shard, spares := state.Shards[*state.Nodes[address].Shard], listSpareIdentities(state, faults.listUsable())
			replaced, spare = r.planRepair(state, state.NewPlanner(), shard, spares, time.Now())
		}
	})
	if replaced == "" {
		return nil
	}
	return r.commitIdempotent(ctx, r.newReplacement(replaced, spare, faults))
}

func (p *replicaPlacer) needsRepair(state *clusterstate.State, address string, now time.Time) bool {
	node, delay := state.Nodes[address], state.Settings.RepairDelay
	if node == nil || node.Shard == nil {
		return false
	}
	return node.IsDown && p.heartbeats.measureSilence(address, now) > delay || p.heartbeats.measureCrashLoop(address) > delay ||
		p.isBlockingRepair(state, state.Shards[*node.Shard], address, now)
}

// isBlockingRepair reports whether the node at address should take over from a replica that is down, has no vote yet,
// and has a full disk or an unreleased replica.
func (p *replicaPlacer) isBlockingRepair(state *clusterstate.State, shard *clusterstate.Shard, address string, now time.Time) bool {
	report, leadership := p.heartbeats.get(address).Replica, p.heartbeats.getLeaderReport(shard, now)
	return (report != nil && report.IsDiskFull || p.nodes.isReleaseOverdue(address)) &&
		leadership != nil && !slices.Contains(leadership.Voters, address) &&
		slices.ContainsFunc(shard.Retiring, func(retiring string) bool { return state.Nodes[retiring].IsDown })
}
