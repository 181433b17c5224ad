package core

import (
	"slices"
	"sync"
	"testing"
	"time"
)

const (
	shutdownTimeout     = 3 * time.Second
	proofResumedMessage = "resuming after a clean shutdown"
)

// saveWitnessChange calls done once change is durable.
func (p *process) saveWitnessChange(change WitnessChange, done func()) {
	if p.node.MakeWitnessUpdate(change) == nil {
		done()
		return
	}
	p.queueJob(func() {
		finish := func() {
			p.finishJob()
			done()
		}
		update := p.node.MakeWitnessUpdate(change)
		if update == nil {
			finish()
			return
		}
		p.scheduleWrite(func() error { return p.log.SaveMetadata(update.Metadata) }, func() {
			p.node.ApplyWitnessUpdate(update)
			finish()
		})
	})
}

func (p *process) saveWitnessChanges(changes []WitnessChange, done func()) {
	if len(changes) == 0 {
		done()
		return
	}
	p.saveWitnessChange(changes[0], func() { p.saveWitnessChanges(changes[1:], done) })
}

// checkShutdownProof requires that no process has taken part in Raft since the one that left the proof.
func (p *process) checkShutdownProof() {
	p.simulation.require(p.lastIncarnations[p.node.metadata.MemberID] == p.storedShutdown.Incarnation, "the proof of a clean shutdown is used once")
}

// stopCleanly is the counterpart of replica.Replica.Close. done runs once the process has ended, in any way.
func (v *server) stopCleanly(done func()) {
	p, s := v.process, v.simulation
	exit := sync.OnceFunc(func() {
		if v.process == p {
			v.kill(0)
		}
		if p != nil && p.node.metadata.CleanShutdown != nil {
			v.shutdownCopies = append(v.shutdownCopies, v.disk)
		}
		done()
	})
	if p == nil {
		exit()
		return
	}
	s.schedule(nil, shutdownTimeout, exit)
	p.node.AnnounceShutdown()
	p.schedule(s.drawDuration(20*time.Millisecond), func() {
		if shutdown := p.node.BeginShutdown(); shutdown != nil {
			p.leaveShutdownProof(shutdown, exit)
		} else {
			exit()
		}
	})
}

func (p *process) leaveShutdownProof(shutdown *Shutdown, exit func()) {
	p.probePeers(shutdown.Own.MakeProbe(), func(peers map[string]Report) {
		changes, needsProof := shutdown.PlanShutdown(peers)
		if !needsProof {
			exit()
			return
		}
		p.saveWitnessChanges(changes, func() {
			p.probePeers(p.node.MakeWitnessProbe(shutdown), func(peers map[string]Report) {
				if transition := p.node.MakeShutdownTransition(peers); transition != nil {
					p.queueJob(func() { p.runTransition(transition, exit) })
				} else {
					exit()
				}
			})
		})
	})
}

// restartCleanly starts v again duration after its exit.
func (s *simulation) restartCleanly(v *server, duration time.Duration, isRebooted bool) {
	v.stopCleanly(func() {
		if isRebooted && v.process == nil {
			v.hasMarker = false
		}
		s.schedule(nil, duration, v.start)
	})
}

// restoreShutdownCopy replaces the disk of v by one that it had after an earlier clean shutdown.
func (f *faultInjector) restoreShutdownCopy(v *server, duration time.Duration) {
	if count := len(v.shutdownCopies); count > 0 {
		f.copies[v] = v.shutdownCopies[count-1-f.random.IntN(min(count, 2))]
		f.damageDisk(v, duration)
	}
}

// reuseShutdownProof lets v run without its witness, if the protocol allows that, and then restores its earlier disk.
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
}

// TestSimulationWithCleanShutdowns takes the flags of TestSimulation.
func TestSimulationWithCleanShutdowns(t *testing.T) {
	runSchedules(t, (*scheduleCount+1)/2, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, slices.Repeat(shutdownFaults, 2)...)
	},
		proofResumedMessage, "damaged disks")
}
