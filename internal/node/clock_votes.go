package node

import (
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
)

// clockVotes maps each machine to how far this node's clock is ahead of those of its nodes.
type clockVotes map[string][]time.Duration

// findMajorityOffset counts one vote for each machine whose nodes agree. It reports false for a single vote and for a tie.
func (v clockVotes) findMajorityOffset() (_ time.Duration, isDecided bool) {
	var offsets []time.Duration
	for machineOffsets := range maps.Values(v) {
		if slices.Max(machineOffsets)-slices.Min(machineOffsets) <= maxClockOffset {
			offsets = append(offsets, findMedianOffset(machineOffsets))
		}
	}
	if len(offsets) < 2 {
		return 0, false
	}
	// Of over two votes, one wrong clock is never a middle value, so only a large difference of those is a tie.
	maxDifference := hlc.MaxOffset
	if len(offsets) == 2 {
		maxDifference = maxClockOffset
	}
	slices.Sort(offsets)
	return findMedianOffset(offsets), offsets[len(offsets)/2] <= offsets[(len(offsets)-1)/2]+maxDifference
}

// findMedianOffset takes the smaller of two middle values, so that a node is not blamed for the clock of one peer.
func findMedianOffset(offsets []time.Duration) time.Duration {
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return min(max(0, offsets[(len(offsets)-1)/2]), offsets[len(offsets)/2])
}
