package core

import (
	"slices"
	"testing"
	"time"
)

// rebootBesideSilentVoter reboots a follower while another one is isolated for longer than rejoinAfterTicks.
func (f *faultInjector) rebootBesideSilentVoter(v *server, duration time.Duration) {
	// A rejoin counts toward the limit of damaged disks.
	if !f.waitForIntactMember(v) {
		return
	}
	followers := f.listOthers(f.findLeader())
	f.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	isolationDuration := rejoinAfterTicks*TickInterval + 2*callTimeout + 2*duration
	f.isolate(followers[0], isolationDuration)
	f.reboot(followers[1], duration/4)
	f.runFor(isolationDuration)
}

// TestSimulationWithSilentVoters takes the flags of TestSimulation.
func TestSimulationWithSilentVoters(t *testing.T) {
	extraFaults := slices.Repeat([]fault{{"reboot beside a silent voter", (*faultInjector).rebootBesideSilentVoter}}, 2)
	runSchedules(t, (*scheduleCount+3)/4, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, extraFaults...)
	}, "rejoins of intact disks")
}
