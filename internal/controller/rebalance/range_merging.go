package rebalance

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// MaxRangesPerShard is the number of ranges to which a plan reduces those of each shard. The plan for an event adds about two.
	MaxRangesPerShard = 6
	// A plan moves at most maxMergedFraction of the data, or minMergedBytes, to merge ranges. The next plan continues.
	maxMergedFraction = 0.1
	minMergedBytes    = 1 << 30
	// maxShiftsPerSlot bounds the boundary shifts that restore the balance for each slot of a merged range.
	maxShiftsPerSlot = 12
)

// mergeRanges gives small ranges to their neighbors, the shortest first. The neighbor then passes its excess on by
// a chain of shifts, and the former owner gets its deficit by another.
func (m *shifter) mergeRanges() {
	remainingCost := max(maxMergedFraction*sum(m.costs), minMergedBytes)
	for maxLength := 1; maxLength <= slot.Count; maxLength *= 2 {
		for _, shard := range m.receivers {
			for remainingCost > 0 && m.searchedRangeCount < maxSearchedRanges {
				shifts, cost := m.findCheapestMerge(shard, maxLength)
				if !m.applyChain(shifts) {
					break
				}
				m.takeUndoLog()
				remainingCost -= cost
			}
		}
	}
}

// findCheapestMerge returns the shifts that remove a range of at most maxLength slots, if shard has too many ranges.
func (m *shifter) findCheapestMerge(shard *plannedShard, maxLength int) (best []shift, bestCost float64) {
	ranges := shard.slots.ListRanges()
	if len(ranges) <= MaxRangesPerShard {
		return nil, 0
	}
	slices.SortStableFunc(ranges, func(a, b slot.Range) int { return cmp.Compare(a.Len(), b.Len()) })
	for index, merged := range ranges {
		if merged.Len() > maxLength || best != nil && index >= MaxRangesPerShard/2 {
			break
		}
		for _, neighbor := range []*plannedShard{m.findOwner(int(merged.First) - 1), m.findOwner(int(merged.Last) + 1)} {
			isMerged := m.tryMerge(merged, shard, neighbor) && len(shard.slots.ListRanges()) < len(ranges)
			shifts := m.undoShifts()
			if cost := m.sumAddedCost(shifts); isMerged && (best == nil || cost < bestCost) {
				best, bestCost = shifts, cost
			}
		}
	}
	return best, bestCost
}

// tryMerge leaves its changes in undoLog, also if it fails.
func (m *shifter) tryMerge(merged slot.Range, from, to *plannedShard) bool {
	if to == nil {
		return false
	}
	maxLoad := max(m.maxLoad, to.load)
	for id := merged.First; id <= merged.Last; id++ {
		if !m.applyShift(shift{id, from, to}) {
			return false
		}
	}
	for len(m.undoLog) <= maxShiftsPerSlot*merged.Len() && m.searchedRangeCount < maxSearchedRanges {
		var chain []shift
		switch {
		case to.weight > m.maxWeights[to.index] || to.load > maxLoad:
			chain = m.findChain(to, true)
		case from.weight < m.minWeights[from.index]:
			chain = m.findChain(from, false)
		default:
			return true
		}
		if !m.applyChain(chain) {
			return false
		}
	}
	return false
}

// sumAddedCost counts nothing for a slot that the plan moves anyway, and subtracts one that no longer moves.
func (m *shifter) sumAddedCost(shifts []shift) (cost float64) {
	for _, s := range shifts {
		switch m.cluster.Slots[s.id].Shard {
		case s.from.ID:
			cost += m.costs[s.id]
		case s.to.ID:
			cost -= m.costs[s.id]
		}
	}
	return cost
}
