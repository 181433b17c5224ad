package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// designate names the follower with the higher member ID, which loses an election without the hint.
func (s scenario) designate() {
	s.leader.process.node.SetSuccessor(s.second.address)
	s.runFor(3 * TickInterval)
	require.Equal(s.t, s.second.address, s.first.process.node.GetStatus().SuccessorAddress)
}

// waitForDesignated requires that no other replica serves first.
func (s scenario) waitForDesignated(timeout time.Duration) {
	s.t.Helper()
	s.waitUntil(timeout, "the successor serves", s.second.isServing)
	require.Nil(s.t, s.first.process.leaderTerm)
}

func TestSuccessorLeadsAfterAFailover(t *testing.T) {
	for name, c := range map[string]struct {
		timeout time.Duration
		inject  func(s scenario)
	}{
		"kill":      {100 * time.Millisecond, func(s scenario) { s.leader.kill(0) }},
		"isolation": {800 * time.Millisecond, func(s scenario) { s.isolate(s.leader, forever) }},
		"idle group": {800 * time.Millisecond, func(s scenario) {
			s.requestInterval = 0
			s.runFor(3 * time.Second)
			s.isolate(s.leader, forever)
		}},
		"shutdown": {100 * time.Millisecond, func(s scenario) {
			s.runFor(routerReconnectTicks * TickInterval)
			s.leader.process.requestTransfer(TransferRequest{Cause: CauseShutdown}, func(error) {})
		}},
		"restarted successor": {100 * time.Millisecond, func(s scenario) {
			s.second.kill(0)
			s.second.start()
			s.runFor(time.Second)
			s.leader.kill(0)
		}},
		"shorter log": {100 * time.Millisecond, func(s scenario) { s.loseLeaderAheadOfSuccessor() }},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s scenario) {
				s.designate()
				c.inject(s)
				s.waitForDesignated(c.timeout)
				s.requireNoElection(2 * time.Second)
				require.Empty(t, s.first.process.node.GetStatus().SuccessorAddress)
			})
		})
	}
}

// loseLeaderAheadOfSuccessor kills the leader after a commit that the successor has missed.
func (s scenario) loseLeaderAheadOfSuccessor() {
	for _, stream := range s.leader.process.streams {
		stream.isHalfOpen = stream.peer != nil && stream.peer.owner.server == s.second
	}
	request := s.leader.propose()
	s.waitUntil(TickInterval, "the proposal commits", func() bool { return request.outcome == Committed })
	s.leader.kill(0)
}

func TestSuccessorThatCannotLeadDelaysAFailoverBriefly(t *testing.T) {
	for name, inject := range map[string]func(s scenario){
		"its requests are lost": func(s scenario) {
			s.second.process.node.findLink(s.first.process.node.metadata.MemberID).connection.stream.(*simulatedStream).isHalfOpen = true
			s.leader.kill(0)
		},
		"it is stopping": func(s scenario) {
			s.second.process.node.SetStopping()
			s.leader.kill(0)
		},
		"it ignores the handover": func(s scenario) {
			s.loseLeaderAheadOfSuccessor()
			for i := 0; i < 1000 && s.findLeader() == nil; i++ {
				s.runFor(100 * time.Microsecond)
			}
			s.second.process.node.SetStopping()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(_ *testing.T, s scenario) {
				s.requestInterval = 0
				s.designate()
				inject(s)
				s.waitUntil(successorTimeout+20*time.Millisecond, "the other follower serves", s.first.isServing)
			})
		})
	}
}

func TestNoSuccessorIsNamedBeforeTheUpgradeHasEnded(t *testing.T) {
	s := startGroupWithVersion(t, clusterversion.Release060)
	s.leader.process.node.SetSuccessor(s.second.address)
	s.runFor(time.Second)
	require.Empty(t, s.first.process.node.GetStatus().SuccessorAddress)
}

// TestSimulationWithSuccessors gives the members arbitrary and conflicting successors.
func TestSimulationWithSuccessors(t *testing.T) {
	designate := fault{"successor", func(f *faultInjector, v *server, _ time.Duration) {
		for _, member := range f.servers {
			if member.process != nil {
				member.process.node.SetSuccessor(v.address)
			}
		}
		if v = f.servers[f.random.IntN(len(f.servers))]; v.process != nil {
			v.process.node.SetSuccessor(v.address)
		}
	}}
	runSchedules(t, *scheduleCount/4, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, designate, designate, designate)
	},
		"handovers to a successor")
}
