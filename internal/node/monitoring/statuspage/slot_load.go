package statuspage

import (
	"sort"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// minReferenceRate keeps the sampling noise of light traffic below the hot levels.
	minReferenceRate = 10
	// referenceShardFraction keeps a slot below the hot levels while it is a negligible part of a
	// shard's load, as it is when even traffic uses only some of the slots.
	referenceShardFraction = 1.0 / 64
	// hotThreshold is the first of loadThresholds that has a warm color, and hotLevel its index.
	hotThreshold = 1.5
	hotLevel     = 2
)

// loadThresholds separate the load levels, as multiples of slotLoads.referenceRate.
var loadThresholds = []float64{0, 0.5, hotThreshold, 3, 6, 12, 25}

// slotLoads indexes a load report by slot. Rates are those of api.ListComparableLoads, which plans balance.
type slotLoads struct {
	bySlot                                 map[slot.ID]ratedSlot
	totalRate, meanSlotRate, meanShardRate float64
	referenceRate, hotRate                 float64
}

type ratedSlot struct {
	api.SlotLoad
	rate float64
}

func indexSlotLoads(loads []api.SlotLoad) slotLoads {
	index, shards := slotLoads{bySlot: map[slot.ID]ratedSlot{}}, map[api.ShardID]bool{}
	rates := make([]api.Rates, len(loads))
	for position, load := range loads {
		rates[position] = load.Rates
	}
	for position, rate := range api.ListComparableLoads(rates) {
		load := ratedSlot{loads[position], rate}
		// During a cutover, both shards can report a slot.
		if previous, isFound := index.bySlot[load.Slot]; load.Slot < slot.Count && (!isFound || load.rate > previous.rate) {
			index.bySlot[load.Slot], shards[load.Shard] = load, true
			index.totalRate += load.rate - previous.rate
		}
	}
	index.meanSlotRate, index.meanShardRate = index.totalRate/float64(max(len(index.bySlot), 1)), index.totalRate/float64(max(len(shards), 1))
	index.referenceRate = max(index.meanSlotRate, index.meanShardRate*referenceShardFraction, minReferenceRate)
	index.hotRate = hotThreshold * index.referenceRate
	return index
}

// findLevel returns an index of loadThresholds, or -1 for a rate of 0.
func (l slotLoads) findLevel(rate float64) int {
	return sort.SearchFloat64s(loadThresholds, rate/l.referenceRate) - 1
}

// loadLevel is one color of the load map.
type loadLevel struct {
	// MinRate is the lower bound of the load.
	MinRate float64
	Path    string
}

// buildLevels gives hotSlots at least hotLevel.
func (l slotLoads) buildLevels(hotSlots slot.Set) []loadLevel {
	slotsByLevel := make([]slot.Set, len(loadThresholds))
	for id, load := range l.bySlot {
		level := l.findLevel(load.rate)
		if hotSlots.Contains(id) {
			level = max(level, hotLevel)
		}
		if level >= 0 {
			slotsByLevel[level].Add(id)
		}
	}
	levels := make([]loadLevel, len(loadThresholds))
	for index, threshold := range loadThresholds {
		levels[index] = loadLevel{MinRate: threshold * l.referenceRate, Path: buildFillPath(slotsByLevel[index])}
	}
	return levels
}
