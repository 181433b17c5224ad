package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	scenarioSeedCount = 20
	// forever outlasts every scenario.
	forever = time.Hour
)

// scenario is a group of three with a leader and two followers, which have the same log.
type scenario struct {
	*simulation
	leader, first, second *server
}

func runScenario(t *testing.T, run func(t *testing.T, s scenario)) {
	t.Parallel()
	for seed := range uint64(scenarioSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newSimulation(t, seed, 3, 1)
			for _, v := range s.servers {
				v.start()
			}
			s.waitUntilIntact()
			s.runFor(time.Second + s.drawDuration(TickInterval))
			leader := s.findLeader()
			run(t, scenario{s, leader, s.listOthers(leader)[0], s.listOthers(leader)[1]})
			s.healNetwork()
			for _, v := range s.listOthers() {
				v.start()
			}
			s.waitUntilIntact()
			s.checkOutcomes()
		})
	}
}

func (s *simulation) healNetwork() {
	for _, v := range s.servers {
		clear(v.blockedUntil[:])
	}
}

// waitUntil fails the test unless isDone becomes true within timeout of virtual time.
func (s *simulation) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	s.t.Helper()
	s.require(s.runUntil(timeout, isDone), fmt.Sprintf("%s within %v", description, timeout))
}

func (v *server) isServing() bool {
	return v.process != nil && v.process.node.leadership.leaderTerm != nil
}

func (v *server) propose() *writeRequest {
	request := v.process.propose(v.process.leaderTerm)
	v.process.finishStep()
	return request
}

// waitForSuccessor requires that a follower wins an election for cause and serves within timeout.
func (s scenario) waitForSuccessor(timeout time.Duration, cause Cause) {
	s.t.Helper()
	s.waitUntil(timeout, "a follower serves", func() bool { return s.first.isServing() || s.second.isServing() })
	require.Equal(s.t, map[Cause]uint64{cause: 1}, s.findLeader().process.node.GetStatus().ElectionCounts)
}

// requireNoElection runs for duration, in which no term may get a leader.
func (s *simulation) requireNoElection(duration time.Duration) {
	s.t.Helper()
	leaderCount := len(s.leaders)
	s.runFor(duration)
	s.require(len(s.leaders) == leaderCount, "no leader is elected")
}

func TestKilledLeaderIsReplacedAtOnce(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.leader.kill(0)
		s.waitForSuccessor(100*time.Millisecond, CauseConnectionClosed)
	})
}

func TestIdleGroupKeepsItsLeaderAndNoticesSilence(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = 0
		leaderTerm := s.leader.process.leaderTerm
		s.requireNoElection(time.Minute)
		require.True(t, s.leader.process.node.ticker.isLeaderIdle)
		require.Same(t, leaderTerm, s.leader.process.node.leadership.leaderTerm)
		s.isolate(s.leader, forever)
		s.waitForSuccessor(800*time.Millisecond, CauseLeaderSilent)
	})
}

func TestIsolatedLeaderPointsToItsFollowersWithinASecond(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.isolate(s.leader, forever)
		request := s.leader.propose()
		s.waitUntil(720*time.Millisecond, "the leader admits no request", func() bool { return !s.leader.isServing() })
		s.waitUntil(320*time.Millisecond, "the open proposal has an outcome", func() bool { return request.outcome == Unknown })
		require.Equal(t, []string{s.first.address, s.second.address}, s.leader.process.view.FallbackAddresses)
		s.waitForSuccessor(0, CauseLeaderSilent)

		s.healNetwork()
		s.waitUntilIntact()
		require.Empty(t, s.leader.process.view.FallbackAddresses)
	})
}

func TestLeaderThatIsIsolatedBeforeItsFirstHeartbeatPointsToItsFollowers(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.leader.process.requestTransfer(TransferRequest{Address: s.first.address}, func(error) {})
		s.waitUntil(time.Second, "both followers have answered an append", func() bool {
			n := s.first.process.node
			return !slices.ContainsFunc(n.GetStatus().Members, func(m MemberStatus) bool { return m.MatchIndex == 0 })
		})
		s.isolate(s.first, forever)
		s.runFor(1100 * time.Millisecond)
		require.Len(t, s.first.process.view.FallbackAddresses, 2)
	})
}

func TestIsolatedLeadersDoNotPointToEachOther(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.isolate(s.leader, forever)
		s.waitForSuccessor(800*time.Millisecond, CauseLeaderSilent)
		s.runFor(time.Second)
		successor := s.findLeader()
		s.isolate(successor, forever)
		s.waitUntil(1100*time.Millisecond, "the successor steps down", func() bool { return s.findLeader() == nil })
		require.Contains(t, s.leader.process.view.FallbackAddresses, successor.address)
		require.Empty(t, successor.process.view.FallbackAddresses)
	})
}

func TestLeaderThatCannotReceiveIsReplaced(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.blockTraffic(s.first, s.leader, forever)
		s.blockTraffic(s.second, s.leader, forever)
		s.waitForSuccessor(1200*time.Millisecond, CauseQuorumLost)
	})
}

func TestLeaderDoesNotPointToExitedFollowers(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.first.kill(0)
		s.second.kill(0)
		request := s.leader.propose()
		s.waitUntil(1100*time.Millisecond, "the leader steps down", func() bool { return s.findLeader() == nil })
		require.Empty(t, s.leader.process.view.FallbackAddresses)
		s.first.start()
		s.waitUntil(time.Second, "the proposal commits", func() bool { return request.outcome == Committed })
	})
}

func TestQuorumThatReturnsInTimeNeedsNoElection(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.pause(s.first, 750*time.Millisecond)
		s.pause(s.second, 750*time.Millisecond)
		request := s.leader.propose()
		s.requireNoElection(5 * time.Second)
		require.Equal(t, 1, s.counts["a quorum answers again"])
		require.Equal(t, Committed, request.outcome)
		require.True(t, s.leader.isServing())
	})
}

func TestLeaderThatReadsLateKeepsItsLeaderTerm(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		leaderTerm := s.leader.process.leaderTerm
		s.leader.readStalledUntil = s.now + 2500*time.Millisecond
		s.requireNoElection(5 * time.Second)
		require.Same(t, leaderTerm, s.leader.process.node.leadership.leaderTerm)

		s.leader.readStalledUntil = s.now + 10*time.Second
		s.waitForSuccessor(6500*time.Millisecond, CauseQuorumLost)
	})
}

func TestStarvedLeaderOfAnIdleGroupStays(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.requestInterval = 0
		s.runFor(time.Second)
		s.starve(s.leader, 10*time.Second)
		s.requireNoElection(10 * time.Second)
	})
}

func TestFaultOfOneFollowerInterruptsNoLeaderTerm(t *testing.T) {
	for name, inject := range map[string]func(s scenario, duration time.Duration){
		"pause":          func(s scenario, duration time.Duration) { s.pause(s.first, duration) },
		"CPU starvation": func(s scenario, duration time.Duration) { s.starve(s.first, duration) },
		"stalled disk":   func(s scenario, duration time.Duration) { s.first.diskStalledUntil = s.now + duration },
		"stalled apply":  func(s scenario, duration time.Duration) { s.first.applyStalledUntil = s.now + duration },
		"isolation":      func(s scenario, duration time.Duration) { s.isolate(s.first, duration) },
		"blocked input":  func(s scenario, duration time.Duration) { s.blockTraffic(s.leader, s.first, duration) },
		"blocked output": func(s scenario, duration time.Duration) { s.blockTraffic(s.first, s.leader, duration) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s scenario) {
				leaderTerm := s.leader.process.leaderTerm
				inject(s, 4*time.Second)
				for range 60 {
					request := s.leader.propose()
					s.requireNoElection(TickInterval)
					require.Equal(t, Committed, request.outcome)
				}
				require.Same(t, leaderTerm, s.leader.process.node.leadership.leaderTerm)
			})
		})
	}
}

func TestImpairedLeaderHandsOver(t *testing.T) {
	for cause, c := range map[Cause]struct {
		timeout time.Duration
		inject  func(s scenario)
	}{
		CauseSlowDisk:  {800 * time.Millisecond, func(s scenario) { s.leader.diskStalledUntil = s.now + 2*time.Second }},
		CauseSlowApply: {3500 * time.Millisecond, func(s scenario) { s.leader.applyStalledUntil = s.now + 5*time.Second }},
		CauseSlowCPU: {5 * time.Second, func(s scenario) {
			s.requestInterval = 2 * time.Millisecond
			s.runFor(3 * time.Second)
			s.starve(s.leader, 5*time.Second)
		}},
		CauseDiskFull: {500 * time.Millisecond, func(s scenario) { s.leader.isDiskFull = true }},
		CauseShutdown: {100 * time.Millisecond, func(s scenario) {
			s.leader.process.requestTransfer(TransferRequest{Cause: CauseShutdown}, func(err error) { require.NoError(s.t, err) })
		}},
	} {
		t.Run(string(cause), func(t *testing.T) {
			runScenario(t, func(_ *testing.T, s scenario) {
				c.inject(s)
				s.leader.propose()
				s.waitForSuccessor(c.timeout, cause)
			})
		})
	}
}

func TestElectedLeaderWithAnApplyBacklogHandsOver(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.first.applyStalledUntil, s.second.applyStalledUntil = s.now+time.Minute, s.now+time.Second
		s.leader.propose()
		s.runFor(100 * time.Millisecond)
		s.leader.kill(0)
		s.waitUntil(2*time.Second, "the follower without a backlog serves", s.second.isServing)
		s.requireNoElection(10 * time.Second)
	})
}

func TestNewLeaderDoesNotTransferToAFollowerWithAnApplyBacklog(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.first.applyStalledUntil = s.now + time.Minute
		s.leader.propose()
		s.runFor(100 * time.Millisecond)
		s.leader.process.requestTransfer(TransferRequest{Address: s.second.address, Cause: CauseTransfer}, func(err error) { require.NoError(t, err) })
		s.waitUntil(time.Second, "the follower without a backlog serves", s.second.isServing)
		s.second.process.requestTransfer(TransferRequest{Address: s.first.address, Cause: CauseTransfer}, func(error) {})
		s.requireNoElection(2 * time.Second)
		require.True(t, s.second.isServing())
	})
}

func TestIdleLeaderWithAStalledReadHandsOver(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.requestInterval = 0
		s.runFor(3 * time.Second)
		s.leader.storeReadStalledUntil = s.now + 5*time.Second
		s.requireNoElection(2500 * time.Millisecond)
		s.waitForSuccessor(time.Second, CauseSlowDisk)
	})
}

func TestLeadershipDoesNotCirculateAmongMembersWithStalledReads(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = 0
		s.runFor(3 * time.Second)
		for _, v := range s.listOthers() {
			v.storeReadStalledUntil = s.now + time.Minute
		}
		s.runFor(time.Minute)
		// An idle follower notices its stall only once it has work.
		require.LessOrEqual(t, len(s.leaders), 3)
	})
}

func TestLeadershipDoesNotCirculateAmongStarvedMembers(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = 5 * time.Millisecond
		for range 100 {
			s.starve(s.findLeader(), 380*time.Millisecond)
			s.runFor(380 * time.Millisecond)
			s.waitUntil(time.Second, "there is a leader", func() bool { return s.findLeader() != nil })
		}
		require.Len(t, s.leaders, 3)
	})
}

func TestLeaderThatItsOwnLoadDelaysStays(t *testing.T) {
	for name, inject := range map[string]func(s scenario){
		"log write": func(s scenario) { s.leader.diskStalledUntil = s.now + 5*time.Second },
		"apply":     func(s scenario) { s.leader.applyStalledUntil = s.now + 5*time.Second },
		"read":      func(s scenario) { s.leader.storeReadStalledUntil = s.now + 5*time.Second },
		"ticks":     func(s scenario) { s.starve(s.leader, 5*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(_ *testing.T, s scenario) {
				s.requestInterval = 10 * time.Millisecond
				s.runFor(3 * time.Second)
				s.leader.ownLoad = OwnLoad{UsesCPU: true, IsSaturated: true}
				inject(s)
				s.requireNoElection(6 * time.Second)
			})
		})
	}
}

func TestLeaderStaysWhileItsFollowersShareItsSlowDisk(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		for range 5 {
			for _, v := range s.listOthers() {
				v.diskStalledUntil = s.now + 300*time.Millisecond
			}
			s.leader.diskStalledUntil = s.now + time.Second
			s.leader.propose()
			s.requireNoElection(1500 * time.Millisecond)
		}
	})
}

func TestSaturatedLeaderWithAStalledDiskHandsOver(t *testing.T) {
	for name, saturatedDuration := range map[string]time.Duration{"load ends": time.Second, "load lasts": maxSaturatedTicks * TickInterval} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(_ *testing.T, s scenario) {
				s.leader.ownLoad, s.leader.diskStalledUntil = OwnLoad{IsSaturated: true}, s.now+saturatedDuration+2*time.Second
				s.leader.propose()
				s.requireNoElection(saturatedDuration - 2*TickInterval)
				s.leader.ownLoad.IsSaturated = name == "load lasts"
				s.waitForSuccessor(700*time.Millisecond, CauseSlowDisk)
			})
		})
	}
}

func TestFailedTransferStartsANewLeaderTerm(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = 0
		s.runFor(time.Second)
		s.isolate(s.first, forever)
		previous := s.leader.process.leaderTerm
		var err error
		s.leader.process.requestTransfer(TransferRequest{Address: s.first.address}, func(result error) { err = result })
		s.waitUntil(550*time.Millisecond, "a new leader term begins", func() bool { return err != nil && s.leader.isServing() })
		require.ErrorContains(t, err, "timed out")
		require.NotSame(t, previous, s.leader.process.leaderTerm)
		require.Equal(t, previous.Term, s.leader.process.leaderTerm.Term)
	})
}

func TestConfirmationsOverlap(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = 0
		s.runFor(time.Second)
		p := s.leader.process
		var confirmed, expected []int
		for i := range 2 * maxReadRounds {
			p.node.Confirm(p.leaderTerm, func(bool) { confirmed = append(confirmed, i) })
			p.finishStep()
			require.Len(t, p.leaderTerm.rounds, min(i+1, maxReadRounds))
			expected = append(expected, i)
		}
		s.runFor(50 * time.Millisecond)
		require.Equal(t, expected, confirmed)
		require.True(t, s.leader.isServing())
	})
}

// The next leader removes a retiring one, which may then never hear that its proposal was committed.
func TestRetiringLeaderLearnsTheOutcomeOfItsProposals(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = time.Millisecond
		s.addresses = []string{s.first.address, s.second.address, "d"}
		s.leader.process.requestMembers()
		s.waitUntil(5*time.Second, "the leader retires", func() bool { return s.findLeader() != nil && s.findLeader() != s.leader })
		s.isolate(s.leader, forever)
		require.False(t, s.leader.process.node.HasOpenProposals())
		require.Equal(t, map[Cause]uint64{CauseRemoval: 1}, s.findLeader().process.node.GetStatus().ElectionCounts)
		s.requestInterval = TickInterval
	})
}

func TestFirstPeerWinsTheFirstElection(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		require.Equal(t, s.peers[0], s.leader.address)
		require.Equal(t, genesis.Term+1, s.leader.process.node.state.Term)
	})
}
