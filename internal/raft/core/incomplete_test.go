package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIncompleteFollowerIsHandedNoLeadership(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.first.process.node.SetIncomplete(true)
		s.leader.propose()
		s.runFor(2 * time.Second)
		s.leader.process.requestTransfer(TransferRequest{Address: s.first.address, Cause: CauseTransfer}, func(error) {})
		s.requireNoElection(time.Second)
		s.first.process.node.SetIncomplete(false)
		s.waitUntil(time.Second, "the complete follower serves", s.first.isServing)
	})
}

func TestIncompleteLeaderServesOnlyOnceItIsComplete(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.first.process.node.SetIncomplete(true)
		s.second.process.node.SetIncomplete(true)
		s.runFor(time.Second)
		s.leader.process.node.SetIncomplete(true)
		s.requireNoElection(time.Second)
		require.False(t, s.leader.isServing())
		s.leader.process.node.SetIncomplete(false)
		s.waitUntil(time.Second, "the complete leader serves", s.leader.isServing)
		s.first.process.node.SetIncomplete(false)
		s.second.process.node.SetIncomplete(false)
	})
}
