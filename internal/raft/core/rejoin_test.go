package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requestJoin acts as a process that asks once to replace the member at the address of v, and then exits.
func (s scenario) requestJoin(v *server) {
	p := s.leader.process
	_, _, err := p.node.PollJoin(&JoinRequest{MemberID: p.node.generateMemberID(), Address: v.address, SupportedVersion: p.node.metadata.Membership.Version})
	require.NoError(s.t, err)
	p.finishStep()
}

func (s scenario) countVoters() int {
	return len(s.leader.process.node.metadata.Membership.listVoters())
}

func TestSecondRejoinDoesNotLeaveOneVoter(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.second.kill(0)
		s.requestJoin(s.second)
		s.waitUntil(2*time.Second, "the first member is removed", func() bool { return s.countVoters() == 2 })
		s.runFor(time.Second)
		s.requestJoin(s.first)
		require.False(t, s.runUntil(3*time.Second, func() bool { return s.countVoters() == 1 }))
	})
}

func TestJoinRequestExpiresWhenThePreviousMemberAnswers(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.second.kill(0)
		s.runFor(TickInterval)
		s.requestJoin(s.first)
		s.runFor(time.Second)
		s.second.start()
		require.False(t, s.runUntil(3*time.Second, func() bool { return s.countVoters() < 3 }))
	})
}

func TestRebootedReplicaThatReachesOnlyTheLeaderKeepsItsVote(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		memberID := s.first.process.node.metadata.MemberID
		s.first.losePower()
		s.blockTraffic(s.first, s.second, forever)
		s.first.start()
		s.waitUntil(10*time.Second, "the replica takes part in Raft", func() bool { return s.first.process.node.raft != nil })
		require.Equal(t, memberID, s.first.process.node.metadata.MemberID)
	})
}

func TestGroupResumesAfterAPowerFailureWithOneFailedLink(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.blockTraffic(s.leader, s.first, forever)
		for _, v := range s.listOthers() {
			v.losePower()
			v.start()
		}
		s.waitUntil(10*time.Second, "a replica serves", func() bool { return s.leader.isServing() || s.first.isServing() || s.second.isServing() })
		require.Zero(t, s.counts["joined the group as a learner"])
	})
}

func TestForgottenMembershipIsRepairedUnderALeader(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		outdatedMetadata := s.first.disk.metadata
		s.addresses = sortAddresses([]string{s.leader.address, s.first.address, "d"})
		s.waitUntilIntact()
		peers := map[string]Report{s.leader.address: s.leader.process.node.MakeReport(0)}
		expected := peers[s.leader.address].Membership
		require.Nil(t, s.first.process.node.MakeMembershipRepair(peers))
		s.waitUntil(time.Minute, "the log is truncated", func() bool { return s.first.disk.base.Index > expected.Index })
		s.first.kill(0)
		s.first.disk.metadata = outdatedMetadata
		s.first.start()
		s.runFor(time.Second)
		p := s.first.process
		repair := p.node.MakeMembershipRepair(peers)
		require.NotNil(t, repair)
		p.queueJob(func() { p.runTransition(repair, func() {}) })
		s.runFor(time.Second)
		require.Equal(t, expected, p.node.metadata.Membership)
	})
}

func TestLearnerWithAConstantLagIsPromotedUnderSteadyWrites(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = 10 * time.Millisecond
		s.second.kill(0)
		s.second.disk, s.second.minDiskDelay = diskContent{}, 150*time.Millisecond
		s.second.start()
		s.waitUntil(10*time.Second, "the member is removed", func() bool { return s.countVoters() == 2 })
		s.waitUntil(20*time.Second, "the learner is promoted", func() bool { return s.countVoters() == 3 })
		require.True(t, s.leader.isServing())
		s.requestInterval, s.second.minDiskDelay = TickInterval, 0
	})
}

const slowLearnerDiskDelay = 700 * time.Millisecond

func TestLearnerWithALargeConstantLagIsPromoted(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = 10 * time.Millisecond
		s.second.kill(0)
		s.second.disk, s.second.minDiskDelay = diskContent{}, slowLearnerDiskDelay
		s.second.start()
		s.waitUntil(20*time.Second, "the member is removed", func() bool { return s.countVoters() == 2 })
		s.waitUntil(time.Minute, "the learner is promoted", func() bool { return s.countVoters() == 3 })
		require.True(t, s.leader.isServing())
		s.requestInterval, s.second.minDiskDelay = TickInterval, 0
	})
}

func TestLaggingLearnerReplacesOnlyASilentVoter(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		spare, node := s.findServer("d"), s.leader.process.node
		isSpareVoter := func() bool {
			member := node.metadata.Membership.findAddress(spare.address)
			return member != nil && member.IsVoter
		}
		s.requestInterval, spare.minDiskDelay = 10*time.Millisecond, slowLearnerDiskDelay
		s.addresses = sortAddresses([]string{s.leader.address, s.first.address, spare.address})
		s.leader.process.requestMembers()
		require.False(t, s.runUntil(30*time.Second, isSpareVoter))
		require.Equal(t, 3, s.countVoters())
		s.second.kill(0)
		s.waitUntil(time.Minute, "the learner is promoted", isSpareVoter)
		for _, voterIDs := range node.metadata.Membership.listVoterSets() {
			require.Len(t, voterIDs, 3, "with four voters, commits would wait for the learner")
		}
		s.requestInterval, spare.minDiskDelay = TickInterval, 0
	})
}
