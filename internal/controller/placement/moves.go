package placement

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// PlanMoves returns the moves that may start now, the most urgent first.
//
// No move raises the risk of its shard. A running replica moves only while the other two are healthy voters and its shard has no other
// change. Each move respects the limits on transfers, of which repairs have their own.
func PlanMoves(cluster *Cluster) []api.ReplicaMove {
	r := newRound(cluster)
	for _, planShard := range []func(*Shard){r.planRepair, r.planSpareExchange, r.planDrain, r.planImprovement} {
		for _, shard := range cluster.Shards {
			if len(shard.Voters) > 0 && !r.isChanged[shard] {
				planShard(shard)
			}
		}
	}
	if cluster.IsBalancing {
		r.planRelief()
		r.planBalance()
		r.planScatter()
	}
	return r.moves
}

// ListBlockedRepairs returns the serving shards with a failed replica that no spare can replace.
func ListBlockedRepairs(cluster *Cluster) (ids []api.ShardID) {
	r := newRound(cluster)
	for _, shard := range cluster.Shards {
		failed := slices.DeleteFunc(slices.Clone(shard.Replicas), func(address string) bool { return !r.Nodes[address].IsFailed })
		hasSpare := func(address string) bool {
			return r.chooseSpare(shard, r.Nodes[address], api.ReasonRepair).spare != nil
		}
		if len(shard.Voters) > 0 && len(failed) > 0 && !slices.ContainsFunc(failed, hasSpare) {
			ids = append(ids, shard.ID)
		}
	}
	return ids
}

func (r *round) planRepair(shard *Shard) {
	hasDownReplica := slices.ContainsFunc(shard.Replicas, func(address string) bool { return r.Nodes[address].IsDown })
	for _, address := range shard.Replicas {
		replica := r.Nodes[address]
		// A drain is the operator's word that a replica which is down will not return, so no outage postpones its repair.
		isDue := replica.IsDown && replica.IsDraining || replica.IsFailed && r.total.repairCount < r.OutageLimit
		isReplaceable := replica.IsDown || len(shard.Retiring) == 0 && !hasDownReplica ||
			len(shard.Retiring) > 0 && !slices.Contains(shard.Voters, address)
		if isDue && isReplaceable && r.startMove(r.chooseSpare(shard, replica, api.ReasonRepair)) {
			return
		}
	}
}

func (r *round) planDrain(shard *Shard) {
	for _, address := range shard.Replicas {
		replica := r.Nodes[address]
		isDue := replica.IsDraining && !replica.IsDown && r.isSettledExcept(shard, address) && r.hasCapacity(api.ReasonDrain)
		if isDue && r.startMove(r.chooseSpare(shard, replica, api.ReasonDrain)) {
			return
		}
	}
}

func (r *round) planImprovement(shard *Shard) {
	if shard.IsImprovementDue && r.hasCapacity(api.ReasonPlacement) {
		r.startMove(r.findImprovement(shard))
	}
}

// findImprovement returns the move that lowers the risk of shard most. Of equal replicas it moves the last.
func (r *round) findImprovement(shard *Shard) (best candidate) {
	lowestRisk := r.Domains.AssessRisk(r.locateReplicas(shard, nil))
	if lowestRisk.IsSafe() || !r.isSettled(shard) {
		return best
	}
	for _, address := range slices.Backward(shard.Replicas) {
		move := r.chooseSpare(shard, r.Nodes[address], api.ReasonPlacement)
		if move.spare != nil && move.risk.Compare(lowestRisk) < 0 {
			best, lowestRisk = move, move.risk
		}
	}
	return best
}

// planRelief takes one replica at a time from each overloaded machine, because each lowers its demand.
func (r *round) planRelief() {
	for _, source := range r.machines {
		if source.isOverloaded && !source.isFreeingSpare && r.hasCapacity(api.ReasonOverload) {
			r.unloadMachine(source, api.ReasonOverload)
		}
	}
}

// planBalance moves replicas from the fullest machines. Each move lowers the sum of replicaCount² / nodeCount
// over all machines, so the moves end, with each machine's share in proportion to its nodes.
func (r *round) planBalance() {
	sources := slices.Clone(r.machines)
	for len(sources) > 0 && r.hasCapacity(api.ReasonBalance) {
		slices.SortStableFunc(sources, func(a, b *machine) int { return cmp.Compare(b.computeRemovalGain(), a.computeRemovalGain()) })
		for len(sources) > 0 && !r.unloadMachine(sources[0], api.ReasonBalance) {
			sources = sources[1:]
		}
	}
}

// unloadMachine starts one move from source, if it can. It prefers a gain of scatter, and then a follower, whose move needs no election.
func (r *round) unloadMachine(source *machine, reason api.MoveReason) (isStarted bool) {
	var moves []candidate
	for _, replica := range source.replicas {
		shard := replica.shard
		isUseful := reason != api.ReasonScatter || source.peers.lacksScatter(r.sharing.listMachines(r.locateReplicas(shard, replica.Node)))
		if isUseful && !r.isChanged[shard] && !shard.IsMigrating && r.isSettled(shard) {
			moves = append(moves, r.chooseSpare(shard, replica.Node, reason))
		}
	}
	slices.SortStableFunc(moves, func(a, b candidate) int {
		return cmp.Or(b.scatterGain-a.scatterGain, countTrue(a.shard.Leader == a.replaced.PeerAddress)-countTrue(b.shard.Leader == b.replaced.PeerAddress))
	})
	return slices.ContainsFunc(moves, r.startMove)
}

// planScatter gives machines more peers to share their shards with. Each move raises the scatter, which is bounded.
func (r *round) planScatter() {
	for _, source := range r.machines {
		if source.replicaCount >= minScatterWidth && r.hasCapacity(api.ReasonScatter) {
			r.unloadMachine(source, api.ReasonScatter)
		}
	}
}
