package core

import (
	"slices"
	"testing"
	"time"
)

// stopCleanly is the counterpart of replica.Replica.Close. It keeps a copy of the disk, as an operator might.
func (v *server) stopCleanly() {
	v.kill(0)
	v.shutdownCopies = append(v.shutdownCopies, v.disk)
}

func startAfterReboot(servers ...*server) {
	for _, v := range servers {
		v.hasMarker, v.keptIncarnation = false, 0
		v.start()
	}
}

// restartCleanly starts v again duration after its exit.
func (s *simulation) restartCleanly(v *server, duration time.Duration, isRebooted bool) {
	v.stopCleanly()
	v.hasMarker = v.hasMarker && !isRebooted
	s.schedule(nil, duration, v.start)
}

// restoreShutdownCopy replaces the disk of v by one that it had after an earlier clean shutdown.
func (f *faultInjector) restoreShutdownCopy(v *server, duration time.Duration) {
	if count := len(v.shutdownCopies); count > 0 {
		f.copies[v] = v.shutdownCopies[count-1-f.random.IntN(min(count, 2))]
		f.damageDisk(v, duration)
	}
}

// reuseShutdownProof lets v run without the only witness of its shutdown, and then restores its earlier disk.
func (f *faultInjector) reuseShutdownProof(v *server, duration time.Duration) {
	others := f.listOthers(v)
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	witness, absent := others[0], others[1]
	absent.kill(0)
	f.restartCleanly(v, 500*time.Millisecond, f.drawChance(50))
	f.runFor(time.Duration(200+f.random.IntN(600)) * time.Millisecond)
	f.isolate(witness, 2*time.Second)
	absent.start()
	f.runFor(2 * time.Second)
	f.reboot(absent, time.Second+duration)
	f.restoreShutdownCopy(v, 0)
}

// restoreCopyAfterTrust stops all servers, truthfully trusts the disks of all but one, and then restores the disk that v had at that stop.
func (f *faultInjector) restoreCopyAfterTrust(v *server, duration time.Duration) {
	if !slices.Contains(f.addresses, v.address) || !f.runUntil(5*time.Second, func() bool { return f.isIntact(f.damagedIndex) }) {
		return
	}
	for _, stopped := range f.listOthers() {
		stopped.stopCleanly()
	}
	others := f.listOthers(v)
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	startAfterReboot(f.listOthers(others[0])...)
	f.runFor(2 * time.Second)
	for _, trusted := range f.listOthers(others[0]) {
		if p := trusted.process; p != nil {
			p.node.TrustDisk()
		}
	}
	f.runFor(2 * time.Second)
	f.reboot(others[1], 2*time.Second+duration)
	f.restoreShutdownCopy(v, 0)
	startAfterReboot(others[0])
}

var shutdownFaults = []fault{
	{"clean restart", func(f *faultInjector, v *server, duration time.Duration) {
		f.restartCleanly(v, duration, f.drawChance(70))
	}},
	{"clean restart beside a dead machine", func(f *faultInjector, dead *server, duration time.Duration) {
		f.reboot(dead, time.Second+4*duration)
		for _, v := range f.listOthers(dead) {
			if f.drawChance(60) {
				f.restartCleanly(v, f.drawDuration(duration), f.drawChance(70))
			}
		}
	}},
	{"clean restart of all", func(f *faultInjector, _ *server, duration time.Duration) {
		for _, v := range f.servers {
			f.restartCleanly(v, f.drawDuration(duration), f.drawChance(70))
		}
	}},
	{"old copy of a clean shutdown", (*faultInjector).restoreShutdownCopy},
	{"old copy of a clean shutdown", (*faultInjector).restoreShutdownCopy},
	{"reuse of a proof", (*faultInjector).reuseShutdownProof},
	{"old copy after trusted disks", (*faultInjector).restoreCopyAfterTrust},
}

// TestSimulationWithCleanShutdowns takes the flags of TestSimulation.
func TestSimulationWithCleanShutdowns(t *testing.T) {
	runSchedules(t, (*scheduleCount+1)/2, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, slices.Repeat(shutdownFaults, 2)...)
	}, "an operator has declared that the disk is current", "damaged disks")
}
