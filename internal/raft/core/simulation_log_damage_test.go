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
