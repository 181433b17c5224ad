package statuspage

import (
	"fmt"
	"math"
	"sort"
	"strconv"
	"strings"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Slots run down columns of bandRows cells, from left to right within a band. A
// contiguous range is then a compact block: at 240 shards, one of 8 by 8 cells,
// which has room for a label.
const (
	bandRows    = 8
	bandColumns = 256
	bandSlots   = bandRows * bandColumns
	bandPitch   = bandRows + 1
	// columnsPerLabelDigit is the width of a label's digit.
	columnsPerLabelDigit = 2
)

// loadThresholds separate the load levels, as multiples of the mean slot's load.
var loadThresholds = []float64{0, 0.5, 1.5, 3, 6, 12, 25}

type point struct{ X, Y float64 }

func locateSlot(id int) (column, row int) {
	return id % bandSlots / bandRows, id/bandSlots*bandPitch + id%bandRows
}

// buildFillPath returns SVG path data that covers slots.
func buildFillPath(slots slot.Set) string {
	var path strings.Builder
	for _, slotRange := range slots.ListRanges() {
		for first, end := int(slotRange.First), int(slotRange.Last)+1; first < end; {
			width, height := 1, min(end-first, bandRows-first%bandRows)
			if height == bandRows {
				width = min(end-first, bandSlots-first%bandSlots) / bandRows
			}
			column, row := locateSlot(first)
			fmt.Fprintf(&path, "M%d %dh%dv%dh-%dz", column, row, width, height, width)
			first += width * height
		}
	}
	return path.String()
}

// buildBorderPath returns SVG path data for the edges between cells of different owners.
func buildBorderPath(shards []api.ShardStatus) string {
	var owners [slot.Count]int
	for index, shard := range shards {
		for id := range shard.Slots.All() {
			owners[id] = index + 1
		}
	}
	var path strings.Builder
	for id, owner := range owners {
		column, row := locateSlot(id)
		if column > 0 && owners[id-bandRows] != owner {
			fmt.Fprintf(&path, "M%d %dv1", column, row)
		}
		if id%bandRows > 0 && owners[id-1] != owner {
			fmt.Fprintf(&path, "M%d %dh1", column, row)
		}
	}
	return path.String()
}

// locateLabels returns the center of each part of the shard that is wide enough for its ID.
func locateLabels(shard api.ShardStatus) (centers []point) {
	minSlotCount := (len(strconv.Itoa(int(shard.ID)))*columnsPerLabelDigit + 1) * bandRows
	for _, slotRange := range shard.Slots.ListRanges() {
		for first, end := int(slotRange.First), int(slotRange.Last)+1; first < end; {
			count := min(end-first, bandSlots-first%bandSlots)
			if count >= minSlotCount {
				centers = append(centers, point{
					X: (float64(first%bandSlots) + float64(count)/2) / bandRows, Y: float64(first/bandSlots*bandPitch) + bandRows/2,
				})
			}
			first += count
		}
	}
	return centers
}

// computeHue steps by the golden angle, so that shards with close IDs differ clearly.
func computeHue(id api.ShardID) int { return int(math.Mod(float64(id)*137.508, 360)) }

// loadLevel is one color of the load map.
type loadLevel struct {
	// MinRate is the lower bound in operations per second.
	MinRate float64
	Path    string
}

func buildLoadLevels(loads []api.SlotLoad) []loadLevel {
	var meanRate float64
	for _, load := range loads {
		meanRate += load.OperationsPerSecond / slot.Count
	}
	if meanRate <= 0 {
		return nil
	}
	slotsByLevel := make([]slot.Set, len(loadThresholds))
	for _, load := range loads {
		if level := sort.SearchFloat64s(loadThresholds, load.OperationsPerSecond/meanRate) - 1; level >= 0 && load.Slot < slot.Count {
			slotsByLevel[level].Add(load.Slot)
		}
	}
	levels := make([]loadLevel, len(loadThresholds))
	for index, threshold := range loadThresholds {
		levels[index] = loadLevel{MinRate: threshold * meanRate, Path: buildFillPath(slotsByLevel[index])}
	}
	return levels
}

type bandLabel struct{ FirstSlot, Y int }

func listBandLabels() (labels []bandLabel) {
	for first := 0; first < slot.Count; first += bandSlots {
		_, row := locateSlot(first)
		labels = append(labels, bandLabel{FirstSlot: first, Y: row})
	}
	return labels
}
