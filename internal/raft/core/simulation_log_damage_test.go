package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dropLogPrefix acts like a damaged segment that ends at index: raftlog.Open restarts the log after it.
func (v *server) dropLogPrefix(index uint64) {
	state := v.disk.state
	v.openLog().truncate(index)
	v.disk.state = state
}

// damageLogSegment isolates v first, so that the log of a leader ends with uncommitted entries.
func (f *faultInjector) damageLogSegment(v *server, duration time.Duration) {
	f.isolate(v, 400*time.Millisecond)
	f.runFor(400 * time.Millisecond)
	if !f.beginDiskDamage(v) {
		return
	}
	v.dropLogPrefix(v.disk.base.Index + uint64(len(v.disk.entries)) - f.random.Uint64N(3))
	if v.disk.base.Index > max(v.disk.state.Commit, v.disk.checkpointIndex) {
		f.counts["logs with an uncommitted base"]++
	}
	f.schedule(nil, duration, v.start)
}

// TestSimulationWithLogDamage takes the flags of TestSimulation.
func TestSimulationWithLogDamage(t *testing.T) {
	runSchedules(t, (*scheduleCount+3)/4, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, slices.Repeat([]fault{{"damaged log segment", (*faultInjector).damageLogSegment}}, 4)...)
	}, "logs with an uncommitted base")
}

// destroyLogTail overwrites the last batches of v in a power failure. An operator then trusts the disks of a quorum that lacks them.
func (f *faultInjector) destroyLogTail(v *server, duration time.Duration) {
	if !f.waitForIntactMember(v) {
		return
	}
	intactPrefix := v.disk
	lagging, current := f.commitWithBareQuorum(v)
	f.noteDamage(v)
	v.disk, v.disk.hasTornTail = intactPrefix, true
	startAfterReboot(v)
	for _, other := range lagging {
		other.start()
	}
	f.runFor(2 * time.Second)
	if p := v.process; p != nil && !p.node.isProven() {
		f.counts["requests to trust a torn log"]++
		p.node.TrustDisk()
	}
	for _, other := range current {
		f.schedule(nil, 2*time.Second+duration, other.start)
	}
}

// TestSimulationWithDestroyedLogTails takes the flags of TestSimulation.
func TestSimulationWithDestroyedLogTails(t *testing.T) {
	runSchedules(t, (*scheduleCount+7)/8, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, slices.Repeat([]fault{{"destroyed log tail", (*faultInjector).destroyLogTail}}, 3)...)
	}, "requests to trust a torn log")
}

func TestTornLogBesideALostVoterAllowsAForcedRecovery(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		for _, v := range s.listOthers() {
			v.losePower()
		}
		s.first.disk.hasTornTail = true
		startAfterReboot(s.first, s.second)
		s.runFor(2 * time.Second)
		require.False(t, s.first.process.node.TrustDisk())
		require.Contains(t, s.first.process.node.GetStatus().Detail, "force-recovery")
		require.True(t, s.second.process.node.TrustDisk())
		s.requireNoElection(5 * time.Second)
		survivor, other := s.first.process.node.MakeReport(0), s.second.process.node.MakeReport(0)
		if survivor.isBehind(other) {
			survivor, other = other, survivor
		}
		_, err := PlanForcedRecovery(survivor, map[string]Report{other.Address: other})
		require.NoError(t, err)
	})
}

func TestLogWithAnUncommittedBaseIsDiscarded(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.isolate(s.leader, forever)
		var request *writeRequest
		for range 100 {
			request = s.leader.propose()
		}
		s.runFor(TickInterval)
		s.leader.kill(0)
		s.leader.dropLogPrefix(request.position.Index)
		s.leader.start()
		require.Zero(t, s.leader.process.node.GetStatus().CommitIndex)
	})
}
