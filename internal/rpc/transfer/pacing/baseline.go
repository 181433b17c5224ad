package pacing

import (
	"slices"
	"time"
)

const (
	// A group of probes spans groupDuration of work. The groups outlast the slow episodes of a disk with a burst limit.
	groupDuration, groupCount = time.Second, 12
	minGroupProbeCount        = 5
	// maxInitialDelay bounds the baseline before the first group, whose probes may meet the queue of another process.
	maxInitialDelay = 5 * time.Millisecond
)

// baseline estimates the delay of a probe without a queue: the lowest median of the recent groups. Each decrease
// of a rate empties the queue, so the bulk work of no process raises it.
type baseline struct {
	openGroup    []time.Duration
	openDuration time.Duration
	medians      []time.Duration
}

// addSample takes the weighted delay of a probe, and its real duration.
func (b *baseline) addSample(delay, elapsed time.Duration) {
	b.openGroup, b.openDuration = append(b.openGroup, delay), b.openDuration+elapsed+ProbeInterval
	if b.openDuration < groupDuration || len(b.openGroup) < minGroupProbeCount {
		return
	}
	slices.Sort(b.openGroup)
	// The first group runs at a rate that has not adapted yet, so only its fastest probe counts.
	index := min(len(b.medians), 1) * len(b.openGroup) / 2
	b.medians, b.openGroup, b.openDuration = append(b.medians, b.openGroup[index]), b.openGroup[:0], 0
	b.medians = b.medians[max(len(b.medians)-groupCount, 0):]
}

func (b *baseline) getDelay() time.Duration {
	if len(b.medians) > 0 {
		return slices.Min(b.medians)
	} else if len(b.openGroup) > 0 {
		return min(slices.Min(b.openGroup), maxInitialDelay)
	}
	return maxInitialDelay
}
