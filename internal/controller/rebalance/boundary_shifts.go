package rebalance

import (
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// maxSearchedRanges bounds the planning time to about half a second, over all searches of a plan.
	maxSearchedRanges = 1 << 22
	// loadCapFactor times the mean is the load that Options.MinCappedLoad enforces.
	loadCapFactor = 1.08
)

// shift gives one slot to the shard that owns a neighbor of it, which adds no range.
type shift struct {
	id       slot.ID
	from, to *plannedShard
}

// shifter improves a balanced assignment by chains of shifts that keep it balanced.
type shifter struct {
	*planner
	// minWeights and maxWeights are the tolerance of each shard, widened to the weight that it had before.
	minWeights, maxWeights []float64
	maxLoad                float64
	// undoLog has the changes of the current merge.
	undoLog []shift
	// givenSlots has the slots of undoLog with their former owners, and no receiver.
	givenSlots         map[shift]bool
	searchedRangeCount int
}

func newShifter(p *planner) *shifter {
	m := &shifter{planner: p, maxLoad: math.Inf(1), givenSlots: map[shift]bool{}}
	negligible, totalLoad, reservedWeight := p.margin*epsilon*slot.Count, 0.0, 0.0
	for _, shard := range p.shards {
		m.minWeights = append(m.minWeights, min(p.mean-p.margin, shard.weight)-negligible)
		m.maxWeights = append(m.maxWeights, max(p.mean+p.margin, shard.weight)+negligible)
		totalLoad, reservedWeight = totalLoad+shard.load, reservedWeight+shard.reservedWeight
	}
	if p.options.MinCappedLoad > 0 {
		// The shards with reserved weight leave a part of their load to the others.
		m.maxLoad = max(loadCapFactor*totalLoad/(float64(len(p.shards))-reservedWeight/p.mean), p.options.MinCappedLoad)
	}
	return m
}

// capLoads takes slots from the shards above maxLoad. It moves no slot that is much quieter than the others of its shard.
func (m *shifter) capLoads() {
	for _, shard := range m.balancedShards {
		for shard.load > m.maxLoad && m.searchedRangeCount < maxSearchedRanges {
			previousLoad := shard.load
			m.minWeights[shard.index] = 0 // A shard that is too small harms nobody.
			if !m.applyChain(m.findChain(shard, true)) || previousLoad-shard.load < shard.load/float64(2*shard.slots.Len()+1) {
				m.undoShifts()
				break
			}
			m.takeUndoLog()
		}
	}
}

func (m *shifter) findOwner(id int) *plannedShard {
	if id < 0 || id >= slot.Count {
		return nil
	}
	return m.owners[id]
}

func (m *shifter) canShift(s shift) bool {
	return s.from != nil && s.to != nil && s.to.isReceiver() && !m.cluster.PinnedSlots.Contains(s.id) &&
		(s.to.ID == m.cluster.Slots[s.id].Shard || m.getAvailableBytes(s.to) >= m.cluster.Slots[s.id].Bytes)
}

func (m *shifter) applyShift(s shift) (isApplied bool) {
	if !m.canShift(s) {
		return false
	}
	m.moveSlot(s.id, s.to)
	m.undoLog, m.givenSlots[shift{id: s.id, from: s.from}] = append(m.undoLog, s), true
	return true
}

func (m *shifter) applyChain(chain []shift) (isApplied bool) {
	return chain != nil && !slices.ContainsFunc(chain, func(s shift) bool { return !m.applyShift(s) })
}

func (m *shifter) takeUndoLog() (shifts []shift) {
	shifts, m.undoLog = m.undoLog, nil
	for _, s := range shifts {
		delete(m.givenSlots, shift{id: s.id, from: s.from})
	}
	return shifts
}

// undoShifts returns the shifts that it has reverted, in their original order.
func (m *shifter) undoShifts() (shifts []shift) {
	shifts = m.takeUndoLog()
	for _, s := range slices.Backward(shifts) {
		m.moveSlot(s.id, s.from)
	}
	return shifts
}

// findChain returns the fewest shifts that take a slot from start, or give it one, and leave every other shard within its
// tolerance. It returns nil if there are none.
func (m *shifter) findChain(start *plannedShard, isShedding bool) []shift {
	type visit struct {
		shard *plannedShard
		// weight and load are those of shard after chain.
		weight, load float64
		chain        []shift
	}
	isVisited := make([]bool, len(m.shards))
	isVisited[start.index] = true
	for queue := []visit{{shard: start, weight: start.weight, load: start.load}}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		for _, s := range m.listShifts(current.shard, isShedding) {
			next, weight, load := s.to, m.weights[s.id], m.cluster.Slots[s.id].Load
			if !isShedding {
				next, weight, load = s.from, -weight, -load
			}
			// A range of one slot can be shifted to either side, but only once.
			isTaken := len(current.chain) > 0 && current.chain[len(current.chain)-1].id == s.id
			if isVisited[next.index] || isTaken || !m.isAcceptable(current.shard, current.weight-weight, current.load-load) {
				continue
			}
			chain := append(slices.Clip(current.chain), s)
			if m.isAcceptable(next, next.weight+weight, next.load+load) {
				return chain
			}
			isVisited[next.index], queue = true, append(queue, visit{next, next.weight + weight, next.load + load, chain})
		}
	}
	return nil
}

// isAcceptable reports whether weight and load are within the limits of shard, or no further outside them than its present ones.
func (m *shifter) isAcceptable(shard *plannedShard, weight, load float64) bool {
	return weight >= min(m.minWeights[shard.index], shard.weight) && weight <= max(m.maxWeights[shard.index], shard.weight) &&
		load <= max(m.maxLoad, shard.load)
}

// listShifts returns the possible shifts at the ends of the ranges of shard, away from it or towards it.
func (m *shifter) listShifts(shard *plannedShard, isShedding bool) (shifts []shift) {
	for _, owned := range shard.slots.ListRanges() {
		m.searchedRangeCount++
		for _, boundary := range [][2]int{{int(owned.First), int(owned.First) - 1}, {int(owned.Last), int(owned.Last) + 1}} {
			inner, outer := boundary[0], boundary[1]
			s := shift{slot.ID(outer), m.findOwner(outer), shard}
			if isShedding {
				s = shift{slot.ID(inner), shard, m.findOwner(outer)}
			}
			if m.canShift(s) && !m.givenSlots[shift{id: s.id, from: s.to}] {
				shifts = append(shifts, s)
			}
		}
	}
	return shifts
}
