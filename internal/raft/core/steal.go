package core

// A hypervisor that takes a virtual machine's processors in short slices makes no tick very late, but can
// cost the leader half of its capacity. See journal/stolen-cpu-time.md.
const (
	// Steal time is high from highStealPercent of all processor time. It accrues only while there is
	// work, so it is low up to lowStealPercent of the time in which there was some. No machine is both.
	highStealPercent = 15
	lowStealPercent  = 7
	// A level counts after minStealSampleCount consecutive samples.
	minStealSampleCount = 3
)

// CPUTimes divides the processor time of the whole machine, in any unit.
type CPUTimes struct{ Busy, Idle, Stolen float64 }

type stealLevel int

const (
	stealModerate stealLevel = iota
	stealLow
	stealHigh
)

type stealHistory struct {
	totals      CPUTimes
	lastLevel   stealLevel
	sampleCount int
}

func (h *stealHistory) getLevel() stealLevel {
	if h.sampleCount < minStealSampleCount {
		return stealModerate
	}
	return h.lastLevel
}

// RecordCPUTimes takes the machine's times since its boot, about once a second.
func (n *Node) RecordCPUTimes(totals CPUTimes) {
	h := &n.steal
	times := CPUTimes{totals.Busy - h.totals.Busy, totals.Idle - h.totals.Idle, totals.Stolen - h.totals.Stolen}
	level := stealModerate
	if 100*times.Stolen <= lowStealPercent*(times.Busy+times.Stolen) {
		level = stealLow
	} else if 100*times.Stolen >= highStealPercent*(times.Busy+times.Idle+times.Stolen) {
		level = stealHigh
	}
	if level != h.lastLevel {
		h.sampleCount = 0
	}
	h.totals, h.lastLevel, h.sampleCount = totals, level, h.sampleCount+1
}
