package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s scenario) waitForCommit() {
	s.t.Helper()
	index := s.getLastCommitted().Index
	s.waitUntil(5*time.Second, "the group commits", func() bool {
		return s.getLastCommitted().Index > index+2 && slices.ContainsFunc(s.servers, (*server).isServing)
	})
}

func TestAnyTwoMembersRestartAGroupThatStoppedTogether(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		for _, absent := range s.listOthers() {
			for _, v := range s.listOthers() {
				v.stopCleanly()
			}
			for _, v := range s.listOthers(absent) {
				v.start()
			}
			s.waitForCommit()
		}
	})
}

func TestCleanRestartInACompleteGroupNeedsNoParticularPeer(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		for _, dead := range []*server{s.leader, s.second} {
			s.first.stopCleanly()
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
	for _, isTrusted := range []bool{false, true} {
		t.Run(fmt.Sprint("trusted=", isTrusted), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s scenario) {
				restored, witness, dead := s.first, s.leader, s.second
				dead.kill(0)
				restored.stopCleanly()
				copied := restored.disk
				witness.kill(0)
				restored.hasMarker = !isTrusted
				restored.start()
				dead.start()
				s.runFor(2 * time.Second)
				require.Equal(t, isTrusted, restored.process.node.TrustDisk())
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

// The log of s.first lacks entries that only the leader has, and the power fails again before it has fetched them.
func TestTornTailIsRememberedUntilTheLogHasCaughtUp(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		cutPower := func() {
			for _, v := range s.listOthers() {
				v.losePower()
			}
		}
		s.second.kill(0)
		intactPrefix := s.first.disk
		s.runFor(time.Second)
		cutPower()
		s.first.disk, s.first.disk.hasTornTail = intactPrefix, true
		startAfterReboot(s.leader, s.first, s.second)
		s.waitUntil(5*time.Second, "the torn log resumes", func() bool { return s.first.process.node.raft != nil })
		require.False(t, s.first.process.node.isProven())
		cutPower()
		startAfterReboot(s.first, s.second)
		s.runFor(2 * time.Second)
		require.False(t, s.first.process.node.TrustDisk())

		startAfterReboot(s.leader)
		s.waitUntilIntact()
		cutPower()
		startAfterReboot(s.first, s.second)
		s.runFor(2 * time.Second)
		require.True(t, s.first.process.node.TrustDisk())
	})
}

func TestAcceptedTornLogKeepsTheEntriesOfALogOnlyReplica(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.first.losePower()
		s.runFor(time.Second)
		s.leader.losePower()
		s.second.losePower()
		s.first.disk.hasTornTail = true
		startAfterReboot(s.first, s.second)
		s.runFor(2 * time.Second)
		torn, current := s.first.process.node, s.second.process.node
		logOnly := current.MakeReport(0)
		logOnly.IsLogOnly = true
		_, err := PlanForcedRecovery(torn.MakeReport(0), map[string]Report{logOnly.Address: logOnly})
		require.ErrorContains(t, err, "--accept-torn-logs")
		require.True(t, torn.TrustTornLog())
		require.True(t, current.TrustTornLog())
		s.waitForCommit()
	})
}
