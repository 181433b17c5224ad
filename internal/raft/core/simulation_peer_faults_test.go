package core

import (
	"slices"
	"testing"
	"time"
)

var peerFaults = []fault{
	{"half-open connection", func(f *faultInjector, v *server, _ time.Duration) {
		if p := v.process; p != nil && len(p.streams) > 0 {
			f.counts["half-open connections"]++
			p.streams[f.random.IntN(len(p.streams))].isHalfOpen = true
		}
	}},
	{"missing tables", func(f *faultInjector, v *server, duration time.Duration) {
		if p := v.process; p != nil {
			f.counts["incomplete replicas"]++
			p.schedule(0, func() {
				p.node.SetIncomplete(true)
				p.schedule(2*duration, func() { p.node.SetIncomplete(false) })
			})
		}
	}},
	{"join of a second process", func(f *faultInjector, v *server, _ time.Duration) {
		// The leader may replace a member that does not answer, which counts toward the limit of damaged disks.
		if f.waitForIntactMember(v) && f.findLeader() != v {
			f.counts["joins of second processes"]++
			f.noteDamage(v)
			scenario{simulation: f.simulation, leader: f.findLeader()}.requestJoin(v)
			f.runFor(3 * time.Second)
		}
	}},
}

// TestSimulationWithPeerFaults takes the flags of TestSimulation.
func TestSimulationWithPeerFaults(t *testing.T) {
	runSchedules(t, (*scheduleCount+3)/4, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, slices.Repeat(peerFaults, 2)...)
	}, "half-open connections", "incomplete replicas", "joins of second processes")
}
