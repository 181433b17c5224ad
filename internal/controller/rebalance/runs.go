package rebalance

import (
	"math"
	"sort"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// selectRun returns the run of consecutive slots that moves the most useful weight, up to amount,
// per unit of cost. The cost is the run's bytes plus a penalty for the ranges that it adds to the
// map. Only a draining donor may push the receiver above receiverTarget by more than the margin.
func (p *planner) selectRun(donor, receiver *plannedShard, amount, receiverTarget float64) (best slot.Range, isFound bool) {
	// A run must leave the receiver lighter than the donor was, so every pick is progress.
	maxWeight := min(max(receiver.limit, receiverTarget), donor.weight-p.margin*epsilon) - receiver.weight + p.margin*epsilon/2
	if donor.IsDraining {
		maxWeight = math.Inf(1)
	}
	availableBytes := p.getAvailableBytes(receiver)
	bestScore := 0.0
	for _, segment := range donor.slots.Subtract(p.cluster.PinnedSlots).ListRanges() {
		weights, costs, byteCounts := p.computePrefixSums(segment)
		consider := func(start, end int) {
			weight := weights[end] - weights[start]
			if weight > maxWeight || byteCounts[end]-byteCounts[start] > availableBytes || end-start > 1 && weight > amount+p.margin {
				return
			}
			// Idle slots relieve nobody. The bound allows for the rounding of the prefix sums.
			if !donor.IsDraining && weight < 2*p.idleWeight*float64(end-start) {
				return
			}
			run := slot.Range{First: segment.First + slot.ID(start), Last: segment.First + slot.ID(end-1)}
			// The constant keeps the cost positive for a run that removes two ranges.
			addedRangeCount := 2 + p.countAddedRanges(int(run.First)-1, donor, receiver) + p.countAddedRanges(int(run.Last)+1, donor, receiver)
			cost := costs[end] - costs[start] + p.rangePenalty*float64(addedRangeCount)
			if donor.IsDraining {
				cost = float64(1 + addedRangeCount) // All of its bytes move in any case.
			}
			if score := min(weight, amount) / cost; score > bestScore {
				best, bestScore = run, score
			}
		}
		// From each start, the candidates are the run that reaches amount and those whose length
		// is a power of two: O(n log n) for all.
		length := segment.Len()
		for start := range length {
			fullLength := min(1+sort.SearchFloat64s(weights[start+1:], weights[start]+amount*(1-epsilon)), length-start)
			consider(start, start+fullLength)
			for runLength := 1; runLength < fullLength; runLength *= 2 {
				consider(start, start+runLength)
			}
			if fullLength > 1 {
				consider(start, start+fullLength-1)
			}
		}
	}
	return best, bestScore > 0
}

// countAddedRanges returns the change in the number of ranges at the end of a run that borders on
// the slot neighbor.
func (p *planner) countAddedRanges(neighbor int, donor, receiver *plannedShard) int {
	switch {
	case neighbor < 0 || neighbor >= slot.Count:
		return 0
	case p.owners[neighbor] == donor:
		return 1
	case p.owners[neighbor] == receiver:
		return -1
	}
	return 0
}

func (p *planner) computePrefixSums(segment slot.Range) (weights, costs []float64, byteCounts []int64) {
	length := segment.Len()
	weights, costs, byteCounts = make([]float64, length+1), make([]float64, length+1), make([]int64, length+1)
	for offset := range length {
		id := int(segment.First) + offset
		weights[offset+1] = weights[offset] + p.weights[id]
		costs[offset+1] = costs[offset] + p.costs[id]
		byteCounts[offset+1] = byteCounts[offset] + p.cluster.Slots[id].Bytes
	}
	return weights, costs, byteCounts
}
