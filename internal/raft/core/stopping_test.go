package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppingFollowerIsHandedNoLeadership(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.first.process.node.SetStopping()
		s.runFor(2 * time.Second)
		s.leader.process.requestTransfer(TransferRequest{Address: s.first.address, Cause: CauseTransfer}, func(error) {})
		require.Zero(t, s.leader.process.node.leadership.transferee)
		s.requireNoElection(time.Second)
		s.first.process.node.isStopping = false
		s.waitUntil(2*time.Second, "the follower serves", s.first.isServing)
	})
}

func TestStoppingFollowerRefusesATransferThatHasBegun(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.first.process.node.SetStopping()
		s.leader.process.requestTransfer(TransferRequest{Address: s.first.address, Cause: CauseTransfer}, func(error) {})
		s.runFor(2 * time.Second)
		s.waitUntil(time.Second, "the leader serves again", s.leader.isServing)
		s.first.process.node.isStopping = false
	})
}

func TestStoppingCandidateWinsAndTransfersLeadership(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		for _, v := range s.servers {
			v.minDiskDelay = 30 * time.Millisecond
		}
		n := s.first.process.node
		s.leader.process.requestTransfer(TransferRequest{Address: s.first.address, Cause: CauseTransfer}, func(error) {})
		s.waitUntil(time.Second, "the follower campaigns", func() bool { return n.getRole() == RoleCandidate })
		n.SetStopping()
		var isLeader, isTransferred bool
		s.waitUntil(time.Second, "the election ends", func() (isDone bool) {
			isDone, isLeader = n.PollCandidacy()
			return isDone
		})
		require.True(t, isLeader)
		require.False(t, s.first.isServing())
		s.first.process.requestTransfer(TransferRequest{Cause: CauseTransfer}, func(err error) { isTransferred = err == nil })
		s.waitUntil(time.Second, "the second transfer succeeds", func() bool { return isTransferred })
		n.isStopping = false
	})
}
