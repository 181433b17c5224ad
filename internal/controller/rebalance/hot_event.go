package rebalance

import (
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// IsHot reports whether the busiest of the shards' loads makes an event.
func IsHot(loads []float64, settings api.Settings) bool {
	return ComputeImbalance(loads) > settings.EventThreshold && slices.Max(loads) >= settings.EventMinOperations
}

// SumLoads returns the load of each of c.Shards that is not draining.
func (c *Cluster) SumLoads() (loads []float64) {
	totals := c.sumLoadsByShard()
	for _, shard := range c.Shards {
		if !shard.IsDraining {
			loads = append(loads, totals[shard.ID])
		}
	}
	return loads
}

func (c *Cluster) sumLoadsByShard() map[api.ShardID]float64 {
	totals := map[api.ShardID]float64{}
	for _, s := range c.Slots {
		totals[s.Shard] += s.Load
	}
	return totals
}

// OmitOverloadedReceivers removes the shards that are overloaded below the mean load, as on a slow machine.
func (c *Cluster) OmitOverloadedReceivers(isOverloaded func(api.ShardID) bool) {
	totals, meanLoad := c.sumLoadsByShard(), sum(c.SumLoads())/float64(len(c.Shards))
	c.Shards = slices.DeleteFunc(c.Shards, func(shard Shard) bool { return totals[shard.ID] < meanLoad && isOverloaded(shard.ID) })
}

// CanShareLink reports whether an urgent plan starts move beside others of copyingBytes on its source or its destination.
// A move relieves its source only at its cutover, so two in sequence relieve it earlier than two at once.
func CanShareLink(move *api.PlannedMove, copyingBytes int64) bool {
	return copyingBytes == 0 || copyingBytes+move.Bytes <= maxLoadMoveBytes
}
