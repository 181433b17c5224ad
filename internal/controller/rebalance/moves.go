package rebalance

import (
	"cmp"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// moveOverhead is the time that a migration takes besides copying.
const moveOverhead = 100 * time.Millisecond

// groupMoves joins all slots between one pair of shards into as few migrations as MaxMoveBytes
// allows, because each cutover makes every client refresh its map. The moves that shift the most
// weight per byte come first.
func (p *planner) groupMoves() []api.PlannedMove {
	type group struct {
		move         api.PlannedMove
		weight, cost float64
	}
	var groups []*group
	openGroups := map[[2]api.ShardID]*group{}
	for id, s := range p.cluster.Slots {
		owner := p.owners[id]
		if owner == nil || owner.ID == s.Shard {
			continue
		}
		pair := [2]api.ShardID{s.Shard, owner.ID}
		g := openGroups[pair]
		if g == nil || g.move.Bytes+s.Bytes > p.options.MaxMoveBytes {
			g = &group{move: api.PlannedMove{Source: s.Shard, Destination: owner.ID, State: api.PlanPending}}
			openGroups[pair], groups = g, append(groups, g)
		}
		g.move.Slots.Add(slot.ID(id))
		g.move.Bytes, g.weight, g.cost = g.move.Bytes+s.Bytes, g.weight+p.weights[id], g.cost+p.costs[id]
	}
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(b.weight/b.cost, a.weight/a.cost) })
	moves := make([]api.PlannedMove, len(groups))
	for index, g := range groups {
		moves[index] = g.move
	}
	return moves
}

// EstimateDuration returns the time that the busiest shard or machine needs for its moves, if each
// migration copies bytesPerSecond. listMachines returns the machines that a move occupies.
func EstimateDuration(moves []api.PlannedMove, bytesPerSecond float64, settings api.Settings, listMachines func(...api.ShardID) []string) time.Duration {
	var longest time.Duration
	shardTimes, machineTimes := map[api.ShardID]time.Duration{}, map[string]time.Duration{}
	for index := range moves {
		move := &moves[index]
		duration := moveOverhead + time.Duration(float64(move.Bytes)/bytesPerSecond*float64(time.Second))
		longest = max(longest, duration)
		for _, id := range []api.ShardID{move.Source, move.Destination} {
			shardTimes[id] += duration / time.Duration(settings.MovesPerShard)
			longest = max(longest, shardTimes[id])
		}
		for _, machine := range listMachines(move.Source, move.Destination) {
			machineTimes[machine] += duration / time.Duration(settings.MovesPerMachine)
			longest = max(longest, machineTimes[machine])
		}
	}
	return longest
}
