package rebalance

import (
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// A plan gives a shard an equal share only up to these fractions of its capacities. A disk needs twice its data, and room for growth.
	byteCeilingFraction = 1.0 / 3
	loadCeilingFraction = 0.8
	// In a cluster beyond such a fraction, a shard may exceed the cluster's by ceilingSlack. So capacities that differ by less move nothing.
	ceilingSlack = 1.15
)

// computeCeilings returns the most weight that each of shards should have, given the mean ratio of weight to the measure of a capacity.
// A capacity of 0 is unknown, and gives no ceiling.
func computeCeilings(shards []*plannedShard, totalWeight, total, fraction float64, getCapacity func(*plannedShard) float64) []float64 {
	var knownCapacity, knownCount float64
	for _, shard := range shards {
		if getCapacity(shard) > 0 {
			knownCapacity, knownCount = knownCapacity+getCapacity(shard), knownCount+1
		}
	}
	ceilings := slices.Repeat([]float64{math.Inf(1)}, len(shards))
	for index, shard := range shards {
		if capacity := getCapacity(shard); capacity > 0 && total > 0 {
			clusterFraction := total * knownCount / float64(len(shards)) / knownCapacity
			ceilings[index] = capacity * max(fraction, ceilingSlack*clusterFraction) * totalWeight / total
		}
	}
	return ceilings
}

// reserveMissingCapacity adds a fixed weight to each shard whose machines cannot hold or carry an equal share, so that equal weights
// leave it at its ceiling. The relief of hot slots moves few bytes, and ignores the size of the disks.
func (p *planner) reserveMissingCapacity() {
	shards := slices.DeleteFunc(slices.Clone(p.shards), func(s *plannedShard) bool { return s.IsDraining })
	var totalWeight, totalLoad, totalBytes float64
	for id, owner := range p.owners {
		if owner != nil {
			totalWeight, totalLoad, totalBytes = totalWeight+p.weights[id], totalLoad+p.cluster.Slots[id].Load, totalBytes+float64(p.cluster.Slots[id].Bytes)
		}
	}
	if p.options.Metric == api.MetricLoad && p.options.Scope == ScopeOverloaded {
		totalBytes = 0
	}
	ceilings := computeCeilings(shards, totalWeight, totalLoad, loadCeilingFraction, func(s *plannedShard) float64 { return s.LoadCapacity })
	for index, ceiling := range computeCeilings(shards, totalWeight, totalBytes, byteCeilingFraction, func(s *plannedShard) float64 { return s.ByteCapacity }) {
		ceilings[index] = min(ceilings[index], ceiling)
	}
	// The two kinds of ceilings together may not hold everything.
	scale := max(totalWeight/sum(ceilings), 1)
	level := bisect(0, totalWeight, func(level float64) bool {
		var heldWeight float64
		for _, ceiling := range ceilings {
			heldWeight += min(scale*ceiling, level)
		}
		return heldWeight >= totalWeight*(1-epsilon)
	})
	for index, shard := range shards {
		shard.reservedWeight = max(level-scale*ceilings[index], 0)
		shard.weight += shard.reservedWeight
	}
}
