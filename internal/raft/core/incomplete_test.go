package core

import (
	"testing"
	"time"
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
