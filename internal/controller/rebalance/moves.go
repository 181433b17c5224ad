package rebalance

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxLoadMoveBytes takes about a second to move. A migration relieves its source only at its cutover,
// so a plan by load moves larger slots one by one.
const maxLoadMoveBytes = 128 << 20

// groupMoves joins the slots between one pair of shards into as few migrations as the size limit
// allows, because each cutover makes every client refresh its map. The moves that shift the most
// weight per byte come first.
func (p *planner) groupMoves() []api.PlannedMove {
	var movedSlots []slot.ID
	for id, owner := range p.owners {
		if owner != nil && owner.ID != p.cluster.Slots[id].Shard {
			movedSlots = append(movedSlots, slot.ID(id))
		}
	}
	maxBytes := p.options.MaxMoveBytes
	// A drain relieves nobody, so it keeps its large moves.
	if p.options.Metric == api.MetricLoad && p.options.Scope != ScopeDraining {
		maxBytes = min(maxBytes, maxLoadMoveBytes)
		slices.SortStableFunc(movedSlots, func(a, b slot.ID) int { return cmp.Compare(p.weights[b]/p.costs[b], p.weights[a]/p.costs[a]) })
	}
	type group struct {
		move         api.PlannedMove
		weight, cost float64
	}
	var groups []*group
	openGroups := map[[2]api.ShardID]*group{}
	for _, id := range movedSlots {
		s, owner := p.cluster.Slots[id], p.owners[id]
		pair := [2]api.ShardID{s.Shard, owner.ID}
		g := openGroups[pair]
		if g == nil || g.move.Bytes+s.Bytes > maxBytes {
			g = &group{move: api.PlannedMove{Source: s.Shard, Destination: owner.ID, State: api.PlanPending}}
			openGroups[pair], groups = g, append(groups, g)
		}
		g.move.Slots.Add(id)
		g.move.Bytes, g.weight, g.cost = g.move.Bytes+s.Bytes, g.weight+p.weights[id], g.cost+p.costs[id]
	}
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(b.weight/b.cost, a.weight/a.cost) })
	moves := make([]api.PlannedMove, len(groups))
	for index, g := range groups {
		moves[index] = g.move
	}
	return moves
}
