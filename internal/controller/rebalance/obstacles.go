package rebalance

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// describeObstacles says why the plan leaves its worst shard draining or overloaded, or returns "".
func (p *planner) describeObstacles() string {
	unfinished := slices.DeleteFunc(slices.Clone(p.shards), func(s *plannedShard) bool {
		if s.IsDraining {
			return s.slots.IsEmpty()
		}
		return p.options.Scope == ScopeDraining || s.weight <= (p.mean+p.margin)*(1+epsilon*slot.Count)
	})
	if len(unfinished) == 0 || len(p.receivers) == 0 {
		return ""
	}
	shard, condition := slices.MaxFunc(unfinished, func(a, b *plannedShard) int { return cmp.Compare(a.weight, b.weight) }), "stays overloaded"
	if index := slices.IndexFunc(unfinished, func(s *plannedShard) bool { return s.IsDraining }); index >= 0 {
		shard, condition = unfinished[index], "keeps slots"
	}
	return fmt.Sprintf("shard %d %s because %s", shard.ID, condition, strings.Join(p.listObstacles(shard), ", and "))
}

func (p *planner) listObstacles(shard *plannedShard) (obstacles []string) {
	var roomBytes int64
	for _, receiver := range p.receivers {
		if receiver != shard && (shard.IsDraining || receiver.weight < p.mean) {
			roomBytes = max(roomBytes, p.getAvailableBytes(receiver))
		}
	}
	var migratingCount, oscillatingCount, oversizedCount int
	for id := range shard.slots.All() {
		switch {
		case !shard.IsDraining && p.weights[id] > p.mean+p.margin:
			return []string{fmt.Sprintf("slot %d alone has %.0f%% of the cluster's %s", id, 100*p.weights[id]/sum(p.weights), p.options.Metric)}
		case p.cluster.OscillatingSlots.Contains(id):
			oscillatingCount++
		case p.cluster.PinnedSlots.Contains(id):
			migratingCount++
		case p.cluster.Slots[id].Bytes > roomBytes:
			oversizedCount++
		}
	}
	if migratingCount > 0 {
		obstacles = append(obstacles, fmt.Sprintf("%d of its slots are migrating", migratingCount))
	}
	if oscillatingCount > 0 {
		obstacles = append(obstacles, fmt.Sprintf("event plans have moved %d of its slots twice within %v", oscillatingCount, historyPeriod))
	}
	if oversizedCount > 0 {
		obstacles = append(obstacles, fmt.Sprintf("no lighter shard has disk space for %d of its slots", oversizedCount))
	}
	if obstacles == nil {
		return []string{"moving any of its large slots would overload another shard"}
	}
	return obstacles
}

// describeExclusions names the shards that receive no slots although they are not draining.
func (c *Cluster) describeExclusions() string {
	var ids []api.ShardID
	for _, shard := range c.Shards {
		if shard.HasWorsePlacement && !shard.IsDraining {
			ids = append(ids, shard.ID)
		}
	}
	if ids == nil {
		return ""
	}
	return fmt.Sprintf("shards %v get no slots, because one machine or zone has a majority of their replicas", ids)
}
