package core

import (
	"slices"
	"testing"
	"time"
)

var restartFaults = []fault{
	{"reboot of all with a failed link", func(f *faultInjector, v *server, duration time.Duration) {
		if f.drawChance(50) {
			f.damageDisk(f.drawServer(), duration)
		}
		f.blockTraffic(v, f.drawServer(), 5*time.Second+duration)
		for _, other := range f.servers {
			f.reboot(other, f.drawDuration(duration/4))
		}
		f.runFor(f.drawDuration(4 * time.Second))
	}},
	{"stalled repair with a silent leader", func(f *faultInjector, v *server, duration time.Duration) {
		v.snapshotStalledUntil = f.now + 10*time.Second
		f.loseStore(v, duration)
		f.isolate(f.drawServer(), duration)
		f.runFor(duration)
		if leader := f.findLeader(); leader != nil {
			f.pause(leader, time.Second+duration)
		}
	}},
}

// TestSimulationWithRestartFaults takes the flags of TestSimulation.
func TestSimulationWithRestartFaults(t *testing.T) {
	runSchedules(t, (*scheduleCount+3)/4, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, slices.Repeat(restartFaults, 2)...)
	}, "canceled restores", "damaged disks")
}
