package statuspage

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// denseRatio times the mean slot's rate is the baseline above which a slot adds to a range's excess load.
	denseRatio = 2
	// A range is hot if its excess load reaches hotShardFraction of the mean shard's load, and minHotRangeRate.
	hotShardFraction = 0.1
	minHotRangeRate  = 100
	// maxGapSlotCount consecutive idle slots end a range.
	maxGapSlotCount = 16
	// outlierRatio times the median rate of a range gives a hot slot its own row.
	outlierRatio = 4
)

// busyRange is a row of the table of the busiest slots.
type busyRange struct {
	Slots                   slot.Range
	Shard                   api.ShardID
	Rate, PeakRate, Percent float64
	OperationsPerSecond     float64
	StoredBytes             int64
	// Level is that of PeakRate, and at least hotLevel if IsHot.
	Level int
	IsHot bool
}

func (l slotLoads) getRate(id slot.ID) float64 { return l.bySlot[id].rate }

// findHotSlots returns the slots that are hot alone, and those in a range of one shard that is hot by its total load.
// A slot's contribution is capped, so that a few hot slots do not make the slots between them hot.
func (l slotLoads) findHotSlots() (hot slot.Set) {
	denseRate, minExcess := denseRatio*l.meanSlotRate, max(hotShardFraction*l.meanShardRate, minHotRangeRate)
	var candidate slot.Range
	var excess, peakExcess float64
	for id := range slot.ID(slot.Count) {
		if l.getRate(id) > l.hotRate {
			hot.Add(id)
		}
		if excess += min(l.getRate(id), l.hotRate) - denseRate; excess > peakExcess {
			peakExcess, candidate.Last = excess, id
		}
		isLastOfShard := id == slot.Count-1 || l.bySlot[id].Shard != l.bySlot[id+1].Shard
		if isLastOfShard || excess <= max(0, peakExcess-maxGapSlotCount*denseRate) {
			if peakExcess >= minExcess {
				hot.AddRange(candidate)
			}
			candidate.First, excess, peakExcess = id+1, 0, 0
		}
	}
	return hot
}

// listHotRanges returns ranges with one owner each, in descending order of their total rate.
func (l slotLoads) listHotRanges() (rows []busyRange) {
	for _, hotRange := range l.findHotSlots().ListRanges() {
		for _, part := range l.splitRange(hotRange) {
			row := l.describeRange(part)
			if row.PeakRate > l.hotRate || row.Rate > denseRatio*l.meanSlotRate*float64(part.Last-part.First+1) {
				row.IsHot, row.Level = true, max(row.Level, hotLevel)
				rows = append(rows, row)
			}
		}
	}
	slices.SortStableFunc(rows, func(first, second busyRange) int { return cmp.Compare(second.Rate, first.Rate) })
	return rows
}

// splitRange cuts slots where the owner changes, and around each outlier.
func (l slotLoads) splitRange(slots slot.Range) (parts []slot.Range) {
	outlierRate := max(l.hotRate, outlierRatio*l.computeMedianRate(slots))
	for id := slots.First; id <= slots.Last; id++ {
		load, isReported := l.bySlot[id]
		if !isReported {
			continue
		}
		if len(parts) > 0 {
			last := &parts[len(parts)-1]
			if previous := l.bySlot[last.Last]; previous.Shard == load.Shard && max(previous.rate, load.rate) <= outlierRate {
				last.Last = id
				continue
			}
		}
		parts = append(parts, slot.Range{First: id, Last: id})
	}
	return parts
}

func (l slotLoads) computeMedianRate(slots slot.Range) float64 {
	var rates []float64
	for id := slots.First; id <= slots.Last; id++ {
		rates = append(rates, l.getRate(id))
	}
	slices.Sort(rates)
	return rates[(len(rates)-1)/2]
}

func (l slotLoads) describeRange(slots slot.Range) busyRange {
	row := busyRange{Slots: slots, Shard: l.bySlot[slots.First].Shard}
	for id := slots.First; id <= slots.Last; id++ {
		row.Rate, row.PeakRate = row.Rate+l.getRate(id), max(row.PeakRate, l.getRate(id))
		row.OperationsPerSecond += l.bySlot[id].OperationsPerSecond
		row.StoredBytes += l.bySlot[id].StoredBytes
	}
	row.Percent, row.Level = 100*row.Rate/l.totalRate, l.findLevel(row.PeakRate)
	return row
}

// addBusiestRanges lists the hot ranges or, without any, the first of sortedLoads.
func (v *pageView) addBusiestRanges(loads slotLoads, sortedLoads []api.SlotLoad) {
	hotRanges := loads.listHotRanges()
	for _, row := range hotRanges {
		v.HotSlots.AddRange(row.Slots)
		v.HotPercent += row.Percent
	}
	v.OmittedHotRangeCount = max(len(hotRanges)-maxListedRows, 0)
	if v.BusiestRanges = takeFirst(hotRanges, maxListedRows); len(hotRanges) > 0 {
		return
	}
	for _, load := range takeFirst(sortedLoads, maxListedRows) {
		if load.GetLoad() > 0 {
			v.BusiestRanges = append(v.BusiestRanges, loads.describeRange(slot.Range{First: load.Slot, Last: load.Slot}))
		}
	}
}
