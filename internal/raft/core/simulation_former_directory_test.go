package core

import (
	"slices"
	"testing"
	"time"
)

const formerCopyMessage = "another copy of this directory has run since; the replica will rejoin as a new member"

// commitWithBareQuorum stops as many servers as the group can spare, lets v and the others commit, and stops those too.
// Together with v, the lagging servers are a quorum that lacks the last entries of the current ones.
func (f *faultInjector) commitWithBareQuorum(v *server) (lagging, current []*server) {
	others := f.listOthers(v)
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	lagging, current = others[:len(others)/2], others[len(others)/2:]
	for _, stopped := range lagging {
		stopped.kill(0)
	}
	f.runFor(2 * time.Second)
	for _, stopped := range append(current, v) {
		stopped.kill(0)
	}
	return lagging, current
}

func (f *faultInjector) waitForIntactMember(v *server) bool {
	return slices.Contains(f.addresses, v.address) && f.runUntil(5*time.Second, func() bool { return f.isIntact(f.damagedIndex) })
}

// returnToFormerHost moves v to a host without its durability marker, and later starts the directory that it left behind.
func (f *faultInjector) returnToFormerHost(v *server, duration time.Duration) {
	if !f.waitForIntactMember(v) {
		return
	}
	formerID := v.process.node.metadata.MemberID
	v.kill(0)
	formerDisk, formerMarkedVersion := v.disk, v.markedVersion
	startAfterReboot(v)
	if !f.waitForIntactMember(v) {
		return
	}
	lagging, current := f.commitWithBareQuorum(v)
	f.noteDamage(v)
	v.disk, v.hasMarker, v.markedVersion, v.formerCopyID = formerDisk, true, formerMarkedVersion, formerID
	v.start()
	for _, other := range lagging {
		other.start()
	}
	for _, other := range current {
		f.schedule(nil, 3*time.Second+duration, other.start)
	}
}

// TestSimulationWithFormerDirectories takes the flags of TestSimulation.
func TestSimulationWithFormerDirectories(t *testing.T) {
	runSchedules(t, (*scheduleCount+3)/4, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, slices.Repeat([]fault{{"return to a former host", (*faultInjector).returnToFormerHost}}, 3)...)
	}, formerCopyMessage)
}
