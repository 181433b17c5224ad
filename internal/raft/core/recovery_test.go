package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// The damaged replica and the leader hold the only copies of some entries. The leader dies as the
// damaged replica returns, and that replica's vote would elect the third one.
func TestDamagedReplicaDoesNotElectALaggingOne(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		for _, isRebooted := range []bool{false, true} {
			t.Run(fmt.Sprintf("erased=%t,rebooted=%t", isErased, isRebooted), func(t *testing.T) {
				runScenario(t, func(_ *testing.T, s scenario) {
					damaged, lagging, copied := s.first, s.second, s.first.disk
					lagging.kill(0)
					s.runFor(time.Second)
					s.leader.kill(0)
					damaged.kill(0)
					if damaged.disk, damaged.hasMarker = copied, !isRebooted; isErased {
						damaged.disk = diskContent{}
					}
					damaged.start()
					lagging.start()
					s.requireNoElection(20 * time.Second)
				})
			})
		}
	}
}

// Two replicas with short logs have both seen the third one's position, which then disappears.
func TestVoteFloorOutlivesTheReplicaThatSetIt(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		holder, damaged, lagging, copied := s.leader, s.first, s.second, s.first.disk
		lagging.kill(0)
		s.runFor(time.Second)
		holder.losePower()
		damaged.losePower()
		damaged.disk = copied

		// The holder answers probes, but gets no proof of its own, so it takes no part in Raft.
		s.blockTraffic(holder, lagging, forever)
		s.blockTraffic(lagging, holder, forever)
		for _, v := range s.listOthers() {
			v.start()
		}
		s.waitUntil(2*time.Second, "the damaged replica resumes", func() bool { return damaged.process.node.raft != nil })
		holder.kill(0)
		s.requireNoElection(20 * time.Second)
	})
}

func TestEmptyReplicasNeverBootstrapBesideASilentPeer(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		for _, v := range s.listOthers() {
			v.losePower()
		}
		firstDisk, secondDisk := s.first.disk, s.second.disk
		s.first.disk, s.second.disk = diskContent{}, diskContent{}
		s.first.start()
		s.second.start()
		s.requireNoElection(20 * time.Second)
		s.leader.start()
		s.requireNoElection(20 * time.Second)
		require.Equal(t, "a majority of the voters has lost its log", s.leader.process.node.GetStatus().Detail)
		s.first.losePower()
		s.second.losePower()
		s.first.disk, s.second.disk = firstDisk, secondDisk
	})
}

// The rebooted replica must not be removed: the leader and the lost one would be the only voters.
func TestRebootBesideALostDiskKeepsTheQuorum(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.first.losePower()
		s.first.disk = diskContent{}
		s.second.losePower()
		s.second.start()
		s.second.process.node.recovery.lackingTicks = rejoinAfterTicks
		s.runFor(2 * time.Second)
	})
}

// The replica restarts between the commit of a membership change and its apply.
func TestMembershipFoundInTheLogSurvivesItsTruncation(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.first.applyStalledUntil = forever
		s.runFor(TickInterval)
		s.addresses = []string{s.leader.address, s.first.address, "d"}
		s.leader.process.requestMembers()
		s.runFor(3 * time.Second)
		s.first.kill(0)
		s.first.applyStalledUntil = 0
		s.first.start()
		s.waitUntilIntact()
		changeIndex := s.first.process.node.metadata.Membership.Index
		s.waitUntil(time.Minute, "the log is truncated", func() bool { return s.first.disk.base.Index > changeIndex })
		s.first.kill(0)
		s.first.start()
		require.Equal(t, changeIndex, s.first.process.node.metadata.Membership.Index)
	})
}

// After a power loss, a learner that had stored its promotion could set a vote floor that nobody can reach.
func TestPowerLossDuringAPromotion(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.requestInterval = time.Millisecond
		s.second.kill(0)
		s.second.disk = diskContent{}
		s.second.start()
		s.waitUntil(5*time.Second, "the replica is a learner", func() bool { return s.second.process.node.raft != nil })
		s.leader.diskDelay, s.first.diskDelay = 50*time.Millisecond, 50*time.Millisecond
		s.waitUntil(5*time.Second, "a voter has stored the promotion", func() bool {
			report := s.first.process.node.MakeReport(0)
			return report.LoadPendingVoters(s.first.process.log) == nil && (len(report.PendingVoters) == 3 || len(report.Membership.listVoters()) == 3)
		})
		for _, v := range s.listOthers() {
			v.losePower()
		}
		s.requestInterval = TickInterval
	})
}

// A voter whose apply lags behind two membership changes must still name the voter that the second adds.
func TestReportIncludesCommittedChangesThatHaveNotApplied(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.first.applyStalledUntil = s.now + 5*time.Second
		s.runFor(TickInterval)
		s.addresses = []string{s.leader.address, s.first.address, "d"}
		s.leader.process.requestMembers()
		s.runFor(3 * time.Second)
		report := s.first.process.node.MakeReport(0)
		require.Nil(t, report.Membership.findAddress("d"))
		require.NoError(t, report.LoadPendingVoters(s.first.process.log))
		require.Equal(t, s.leader.process.node.metadata.Membership, report.Membership)
		require.True(t, report.Membership.findAddress("d").IsVoter)
	})
}

// The leader never lowers a match index, and its heartbeat would commit whatever the old disk has there.
func TestReplicaThatLostAnAcknowledgedEntryGivesUpItsID(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		copied, memberID := s.first.disk, s.first.process.node.metadata.MemberID
		s.runFor(time.Second)
		s.first.losePower()
		s.first.disk = copied
		s.first.start()
		s.waitUntil(2*time.Second, "the replica takes part in Raft", func() bool { return s.first.process.node.raft != nil })
		require.NotEqual(t, memberID, s.first.process.node.metadata.MemberID)
	})
}

func TestAcknowledgementOfAPreviousProcessDoesNotCount(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = 0
		s.runFor(time.Second)
		s.blockTraffic(s.leader, s.second, forever)
		s.blockTraffic(s.first, s.leader, 100*time.Millisecond)
		request := s.leader.propose()
		s.runFor(50 * time.Millisecond)

		// The probe of the next process overtakes the acknowledgement.
		s.leader.process.node.HandleProbe(ProbeRequest{MemberID: s.first.process.node.metadata.MemberID, IsRestarting: true})
		s.first.process.pausedUntil = s.now + 500*time.Millisecond
		s.runFor(400 * time.Millisecond)
		require.False(t, s.isCommitted(request))
	})
}

// The old disk has forgotten its vote for the leader.
func TestResumedMemberDoesNotVoteTwiceInATerm(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		copied := s.first.disk
		s.leader.process.requestTransfer(TransferRequest{Address: s.second.address}, func(error) {})
		s.waitUntil(time.Second, "the transferee serves", s.second.isServing)
		term := s.second.process.node.state.Term
		s.second.kill(0)
		s.leader.kill(0)
		s.first.losePower()
		s.first.disk = copied
		for _, v := range s.listOthers() {
			v.start()
		}
		n := s.first.process.node
		s.waitUntil(time.Second, "the replica resumes", func() bool { return n.raft != nil })
		rivalID := s.leader.process.node.metadata.MemberID
		n.receiveMessage(&raftpb.Message{Type: raftpb.MsgVote.Enum(), From: &rivalID, Term: &term, LogTerm: &term, Index: new(uint64(1 << 20))})
		require.NotEqual(t, rivalID, n.raft.BasicStatus().GetVote())
	})
}

// A delayed snapshot is older than entries that the recipient has acknowledged meanwhile.
func TestSnapshotKeepsLaterEntries(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		p := s.first.process
		p.queueJob(func() {}) // The apply waits for finishJob.
		s.runFor(time.Second)
		descriptor, err := s.leader.process.node.DescribeSnapshot()
		require.NoError(t, err)
		s.runFor(time.Second)
		s.isolate(s.first, forever)
		_, acknowledged := p.log.GetBounds()
		isInstalled := false
		p.installSnapshot(p.node.metadata.MemberID, descriptor, func(isSuccess bool) { isInstalled = isSuccess })
		s.waitUntil(5*time.Second, "the snapshot is installed", func() bool { return isInstalled })
		require.True(t, p.log.Contains(acknowledged))
	})
}

// The leader has saved a membership, but not the commit index of its entry. It commits nothing more
// until a follower has received a snapshot.
func TestLeaderWithAnUnappliedMembershipSendsASnapshot(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.requestInterval = 0
		s.second.kill(0)
		s.leader.propose()
		s.runFor(time.Second)
		p := s.leader.process
		appliedIndex := p.machine.index
		s.addresses = sortAddresses([]string{s.leader.address, s.second.address})
		p.requestMembers()
		s.waitUntil(time.Second, "the change applies", func() bool { return p.machine.index > appliedIndex })
		s.first.kill(0)
		s.leader.kill(0)
		s.leader.disk.checkpointIndex, s.leader.disk.state.Commit = appliedIndex, appliedIndex
		p.log.truncate(appliedIndex)
	})
}

// commitRemovalUnannounced replaces s.second by a fourth server. It returns once the leader has applied the
// removal, whose commit reaches no other voter. s.first does not even store the entry.
func (s scenario) commitRemovalUnannounced() {
	s.requestInterval = 0
	added, removed, leader := s.findServer("d"), s.second, s.leader.process.node
	s.addresses = sortAddresses([]string{s.leader.address, s.first.address, added.address})
	s.leader.process.requestMembers()
	runUntilStep := func(isDone func() bool) {
		for deadline := s.now + 5*time.Second; !isDone(); s.runFor(10 * time.Microsecond) {
			s.require(s.now < deadline, "the membership change advances")
		}
	}
	runUntilStep(func() bool {
		return len(leader.metadata.Membership.listVoters()) == 4 && leader.leadership.pendingChangeIndex > leader.metadata.Membership.Index
	})
	index := leader.leadership.pendingChangeIndex
	s.blockTraffic(s.leader, s.first, forever)
	runUntilStep(func() bool { return added.process.node.last.Index >= index })
	s.blockTraffic(s.leader, added, forever)
	runUntilStep(func() bool { return leader.metadata.Membership.findAddress(removed.address) == nil })
}

func (s scenario) eraseDisk(v *server) {
	v.losePower()
	v.disk = diskContent{}
}

// The voters count the removed member toward their quorum, but after its reboot it takes no part in Raft.
func TestVotersLearnOfARemovalFromTheRemovedMember(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.commitRemovalUnannounced()
		s.waitUntil(TickInterval, "the removed member applies its removal", func() bool { return s.second.process.node.GetStatus().Role == RoleLearner })
		s.eraseDisk(s.leader)
		s.second.losePower()
		s.second.start()
	})
}

func TestReleasedMemberIsNotNeededAfterTheLeaderLosesItsDisk(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.commitRemovalUnannounced()
		s.schedule(nil, 2*TickInterval, s.healNetwork)
		s.waitUntil(time.Second, "the removed member is released", func() bool {
			isApplied, _ := s.leader.process.node.PollMembershipApplied()
			return isApplied
		})
		s.eraseDisk(s.leader)
		s.eraseDisk(s.second)
	})
}
