package statuspage

import (
	"slices"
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
	// hotThreshold is the first of loadThresholds that has a warm color.
	hotThreshold = 1.5
	outlierRatio = 4
)

// loadThresholds separate the load levels, as multiples of slotLoads.referenceRate.
var loadThresholds = []float64{0, 0.5, hotThreshold, 3, 6, 12, 25}

// slotLoads indexes a load report by slot. Rates are in operations per second.
type slotLoads struct {
	bySlot                   map[slot.ID]api.SlotLoad
	totalRate, referenceRate float64
}

func indexSlotLoads(loads []api.SlotLoad) slotLoads {
	index, shards := slotLoads{bySlot: map[slot.ID]api.SlotLoad{}}, map[api.ShardID]bool{}
	for _, load := range loads {
		// During a cutover, both shards can report a slot.
		if previous, isFound := index.bySlot[load.Slot]; load.Slot < slot.Count && (!isFound || load.OperationsPerSecond > previous.OperationsPerSecond) {
			index.bySlot[load.Slot], shards[load.Shard] = load, true
			index.totalRate += load.OperationsPerSecond - previous.OperationsPerSecond
		}
	}
	meanSlotRate, meanShardRate := index.totalRate/float64(max(len(index.bySlot), 1)), index.totalRate/float64(max(len(shards), 1))
	index.referenceRate = max(meanSlotRate, meanShardRate*referenceShardFraction, minReferenceRate)
	return index
}

// findLevel returns an index of loadThresholds, or -1 for a rate of 0.
func (l slotLoads) findLevel(rate float64) int {
	return sort.SearchFloat64s(loadThresholds, rate/l.referenceRate) - 1
}

// loadLevel is one color of the load map.
type loadLevel struct {
	// MinRate is the lower bound in operations per second.
	MinRate float64
	Path    string
}

func (l slotLoads) buildLevels() []loadLevel {
	slotsByLevel := make([]slot.Set, len(loadThresholds))
	for id, load := range l.bySlot {
		if level := l.findLevel(load.OperationsPerSecond); level >= 0 {
			slotsByLevel[level].Add(id)
		}
	}
	levels := make([]loadLevel, len(loadThresholds))
	for index, threshold := range loadThresholds {
		levels[index] = loadLevel{MinRate: threshold * l.referenceRate, Path: buildFillPath(slotsByLevel[index])}
	}
	return levels
}

// busyRange is a row of the table of the busiest slots. Level is that of PeakRate.
type busyRange struct {
	Slots                   slot.Range
	Shard                   api.ShardID
	Rate, PeakRate, Percent float64
	StoredBytes             int64
	Level                   int
	IsHot                   bool
}

// listBusiestRanges extends each of the busiest slots over the adjacent hot slots of its shard, unless
// it exceeds their median by outlierRatio. sortedLoads is in descending order of rate.
func (l slotLoads) listBusiestRanges(sortedLoads []api.SlotLoad, maxCount int) (ranges []busyRange) {
	var listed slot.Set
	hotRate := hotThreshold * l.referenceRate
	for _, peak := range sortedLoads {
		peakRate := peak.OperationsPerSecond
		if len(ranges) == maxCount || peakRate <= 0 {
			break
		}
		if listed.Contains(peak.Slot) {
			continue
		}
		isMergeable := func(id slot.ID) bool {
			load := l.bySlot[id]
			return load.Shard == peak.Shard && !listed.Contains(id) && load.OperationsPerSecond > hotRate
		}
		row := busyRange{Slots: slot.Range{First: peak.Slot, Last: peak.Slot}, Shard: peak.Shard, PeakRate: peakRate, Level: l.findLevel(peakRate), IsHot: peakRate > hotRate}
		for row.Slots.First > 0 && isMergeable(row.Slots.First-1) {
			row.Slots.First--
		}
		for isMergeable(row.Slots.Last + 1) {
			row.Slots.Last++
		}
		if peakRate > outlierRatio*l.computeMedianRate(row.Slots) {
			row.Slots = slot.Range{First: peak.Slot, Last: peak.Slot}
		}
		for id := row.Slots.First; id <= row.Slots.Last; id++ {
			row.Rate += l.bySlot[id].OperationsPerSecond
			row.StoredBytes += l.bySlot[id].StoredBytes
		}
		row.Percent = 100 * row.Rate / l.totalRate
		listed.AddRange(row.Slots)
		ranges = append(ranges, row)
	}
	return ranges
}

func (l slotLoads) computeMedianRate(slots slot.Range) float64 {
	var rates []float64
	for id := slots.First; id <= slots.Last; id++ {
		rates = append(rates, l.bySlot[id].OperationsPerSecond)
	}
	slices.Sort(rates)
	return rates[(len(rates)-1)/2]
}
