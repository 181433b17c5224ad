package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s scenario) stopAll(servers ...*server) {
	stoppedCount := 0
	for _, v := range servers {
		v.stopCleanly(func() { stoppedCount++ })
	}
	s.waitUntil(2*shutdownTimeout, "the processes stop", func() bool { return stoppedCount == len(servers) })
}

func startAfterReboot(servers ...*server) {
	for _, v := range servers {
		v.hasMarker = false
		v.start()
	}
}

func (s scenario) waitForCommit() {
	s.t.Helper()
	index := s.getLastCommitted().Index
	s.waitUntil(5*time.Second, "the group commits", func() bool {
		return s.getLastCommitted().Index > index+2 && slices.ContainsFunc(s.servers, (*server).isServing)
	})
}

func TestCleanRebootsBesideADeadMachineKeepTheQuorum(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.second.losePower()
		s.isolate(s.second, forever)
		for _, rebooted := range [][]*server{{s.first}, {s.leader}, {s.first, s.leader}} {
			s.stopAll(rebooted...)
			startAfterReboot(rebooted...)
			s.waitForCommit()
		}
		s.stopAll(s.first)
		s.stopAll(s.leader)
		startAfterReboot(s.first, s.leader)
		s.waitForCommit()
	})
}

func TestFirstTwoMembersRestartAGroupThatStoppedTogether(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.stopAll(s.servers[:3]...)
		startAfterReboot(s.servers[:2]...)
		s.waitForCommit()
	})
}

func TestCleanRestartInACompleteGroupNeedsNoParticularPeer(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		for _, dead := range []*server{s.leader, s.second} {
			s.stopAll(s.first)
			dead.kill(0)
			s.first.start()
			s.waitForCommit()
			dead.start()
			s.waitUntilIntact()
		}
	})
}

// The restored replica and the dead one hold the only copies of some entries, which the witness has missed.
func TestCopyOfACleanShutdownDoesNotElectItsWitness(t *testing.T) {
	for _, isWitnessReached := range []bool{false, true} {
		t.Run(fmt.Sprint("reached=", isWitnessReached), func(t *testing.T) {
			runScenario(t, func(_ *testing.T, s scenario) {
				restored, witness, dead := s.first, s.leader, s.second
				dead.kill(0)
				s.stopAll(restored)
				copied := restored.disk
				if isWitnessReached {
					startAfterReboot(restored)
					s.waitForCommit()
				}
				witness.kill(0)
				restored.start()
				dead.start()
				if !isWitnessReached {
					s.requireNoElection(10 * time.Second)
					return
				}
				s.waitForCommit()
				dead.kill(0)
				restored.kill(0)
				restored.disk = copied
				startAfterReboot(restored)
				witness.start()
				s.requireNoElection(10 * time.Second)
			})
		})
	}
}

func TestDelayedRequestDoesNotRestoreARedeemedRecord(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.second.kill(0)
		request := WitnessChange{s.first.address, s.first.process.node.config.Incarnation, &WitnessRecord{}}
		require.NotNil(t, s.leader.process.node.MakeWitnessUpdate(request))
		s.stopAll(s.first)
		startAfterReboot(s.first)
		s.waitForCommit()
		require.Nil(t, s.leader.process.node.MakeWitnessUpdate(request))
	})
}

// The witness redeems the record before it has a proof of its own, and then loses that write.
func TestWitnessThatLostARedemptionGetsNoProof(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.second.kill(0)
		s.stopAll(s.first, s.leader)
		copied := s.leader.disk
		startAfterReboot(s.leader)
		s.leader.process.isRecovering = true // It sends no further probe.
		s.runFor(TickInterval)
		startAfterReboot(s.first)
		s.waitUntil(time.Second, "one member resumes", func() bool { return s.first.process.node.isProven() })
		s.leader.kill(0)
		s.leader.disk = copied
		startAfterReboot(s.leader)
		s.requireNoElection(10 * time.Second)
		require.True(t, s.leader.process.node.LacksProof())
	})
}

func TestTrustedDisksResumeWithoutASilentVoter(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		require.False(t, s.first.process.node.TrustDisk())
		for _, v := range s.listOthers() {
			v.losePower()
		}
		s.first.start()
		s.second.start()
		s.requireNoElection(10 * time.Second)
		for _, v := range []*server{s.first, s.second} {
			require.True(t, v.process.node.GetStatus().LacksProof)
			require.True(t, v.process.node.TrustDisk())
		}
		s.waitForCommit()
		require.Zero(t, s.counts["joined the group as a learner"])
	})
}

func TestDiskThatIsKnownToBeOutdatedCannotBeTrusted(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		copied := s.first.disk
		s.waitForCommit()
		s.leader.kill(0)
		s.first.kill(0)
		s.first.disk = copied
		s.first.start()
		s.requireNoElection(5 * time.Second)
		require.False(t, s.first.process.node.TrustDisk())
	})
}

func TestFencedReplicaCannotBeTrusted(t *testing.T) {
	own := Report{Address: "a", MemberID: 1, Membership: makeFirstMembership([]string{"a", "b", "c"}), SupersededBy: 1}
	plan := planRecovery(recoveryInput{own: own, isTrusted: true})
	require.Equal(t, actionWait, plan.action)
	require.False(t, plan.lacksProof)
}

// The copy is from the time between a forced recovery and the first promotion.
func TestOnlyVoterDoesNotResumeAloneAfterAReboot(t *testing.T) {
	membership := Membership{Generation: 1, Addresses: []string{"a", "b", "c"}, Members: []Member{{ID: 7, Address: "a", IsVoter: true}}}
	in := recoveryInput{own: Report{Address: "a", MemberID: 7, Membership: membership}, peers: map[string]Report{"b": {}}}
	require.True(t, planRecovery(in).lacksProof)
	in.isTrusted = true
	require.Equal(t, actionResume, planRecovery(in).action)
	in.isTrusted, in.peers["c"] = false, Report{}
	require.Equal(t, actionResume, planRecovery(in).action)
}
