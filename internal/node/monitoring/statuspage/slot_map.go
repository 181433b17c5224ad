package statuspage

import (
	"fmt"
	"math"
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

// ownerColor is a color of the owner map, in HSL.
type ownerColor struct{ Hue, Lightness int }

// computeOwnerColor stays between green and violet, because warm colors mean a fault or a hot slot.
// It steps by the golden ratio, so that shards with close IDs differ clearly.
func computeOwnerColor(id api.ShardID) ownerColor {
	const minHue, hueSpan, minLightness, lightnessStep = 110, 160, 74, 10
	return ownerColor{Hue: minHue + int(hueSpan*math.Mod(float64(id)*math.Phi, 1)), Lightness: minLightness + int(id)%2*lightnessStep}
}

type bandLabel struct{ FirstSlot, Y int }

func listBandLabels() (labels []bandLabel) {
	for first := 0; first < slot.Count; first += bandSlots {
		_, row := locateSlot(first)
		labels = append(labels, bandLabel{FirstSlot: first, Y: row})
	}
	return labels
}
