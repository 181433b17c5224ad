package node

import (
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
)

// offsetRange holds the offsets of this node's clock that explain an answer, whose delay may have been in either direction.
type offsetRange struct{ lowest, highest time.Duration }

// clockAnswers has a range for the address of each peer that has answered.
type clockAnswers map[string]*offsetRange

func (a clockAnswers) selectNearestOffsets(reference time.Duration) map[string]time.Duration {
	offsets := map[string]time.Duration{}
	for address, answer := range a {
		offsets[address] = min(max(reference, answer.lowest), answer.highest)
	}
	return offsets
}

// findMedianOffset takes the smallest offset of each answer, so a slow call never causes a warning.
func (a clockAnswers) findMedianOffset() time.Duration {
	return findMedianOffset(slices.Collect(maps.Values(a.selectNearestOffsets(0))))
}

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
