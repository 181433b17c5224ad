package core

import (
	"testing"
	"time"
)

func TestFollowerAppliesBeyondAnEntryThatExceedsMaxApplyingBytes(t *testing.T) {
	data := make([]byte, maxApplyingBytes)
	runScenario(t, func(_ *testing.T, s scenario) {
		s.requestInterval = 0
		s.runFor(time.Second)
		// The follower's write ends after the commit of all entries.
		s.first.diskStalledUntil = s.now + 3*TickInterval
		leader := s.leader.process
		s.leader.propose()
		s.leader.propose()
		leader.node.Propose(leader.leaderTerm, data, &Proposal{Done: func(Outcome, any) {}})
		leader.finishStep()
		lastIndex := leader.node.last.Index
		s.waitUntil(2*time.Second, "the follower applies all entries", func() bool { return s.first.process.node.GetAppliedIndex() >= lastIndex })
	})
}
