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
