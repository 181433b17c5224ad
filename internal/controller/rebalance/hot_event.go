package rebalance

import (
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// IsHot reports whether the busiest of loads, which are the operations per second of the shards, makes an event.
func IsHot(loads []float64, settings api.Settings) bool {
	return ComputeImbalance(loads) > settings.EventThreshold && slices.Max(loads) >= settings.EventMinOperations
}

// SumLoads returns the operations per second of each of c.Shards that is not draining.
func (c *Cluster) SumLoads() (loads []float64) {
	totals := map[api.ShardID]float64{}
	for _, s := range c.Slots {
		totals[s.Shard] += s.OperationsPerSecond
	}
	for _, shard := range c.Shards {
		if !shard.IsDraining {
			loads = append(loads, totals[shard.ID])
		}
	}
	return loads
}

// urgentFanOut is the number of destinations that a source can fill at once. Each replica of a destination
// receives and forwards every byte, while the source's followers send each once and share the work.
const urgentFanOut = 3

// GetFanOut returns how many destinations a plan makes a source fill at their full rate.
func GetFanOut(isUrgent bool) int {
	if isUrgent {
		return urgentFanOut
	}
	return 1
}
