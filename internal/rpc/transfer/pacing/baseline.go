package pacing

import (
	"slices"
	"time"
)

// A group of probes spans about a second of work. The groups outlast the slow episodes of a disk with a burst limit.
const groupProbeCount, groupCount = 32, 12

// baseline estimates the delay of a probe without a queue: the lowest median of the recent groups. Each decrease
// of a rate empties the queue, so the bulk work of no process raises it.
type baseline struct {
	openGroup []time.Duration
	medians   []time.Duration
}

func (b *baseline) addSample(delay time.Duration) {
	if b.openGroup = append(b.openGroup, delay); len(b.openGroup) < groupProbeCount {
		return
	}
	slices.Sort(b.openGroup)
	b.medians, b.openGroup = append(b.medians, b.openGroup[groupProbeCount/2]), b.openGroup[:0]
	b.medians = b.medians[max(len(b.medians)-groupCount, 0):]
}

func (b *baseline) getDelay() (_ time.Duration, isKnown bool) {
	if len(b.medians) > 0 {
		return slices.Min(b.medians), true
	} else if len(b.openGroup) > 0 {
		return slices.Min(b.openGroup), true
	}
	return 0, false
}
