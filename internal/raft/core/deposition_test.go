package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

const (
	// maxDepositionTime is the promise from the start of a congestion until another replica serves.
	maxDepositionTime = 1500 * time.Millisecond
	congestedMessage  = "the leader's link is congested; its followers elect another"
)

// linkQueues are the delays of a server's link, which keep the order of each stream.
type linkQueues struct {
	egressDelay, ingressDelay time.Duration
	// bulkBytesPerSecond reach each follower beside the messages.
	bulkBytesPerSecond int
	// unreadBytes is what each socket of the server holds.
	unreadBytes int
	// lacksReference means that the server has no connection with a third machine.
	lacksReference bool
}

func (c *simulatedStream) TakeReceivedBytes() (byteCount int) {
	now := c.owner.simulation.now
	byteCount = c.receivedBytes + c.peer.owner.bulkBytesPerSecond*int((now-c.countedAt).Milliseconds())/1000
	c.receivedBytes, c.countedAt = 0, now
	return byteCount
}

func (c *simulatedStream) CountUnreadBytes() int { return c.owner.unreadBytes }

func (c *simulatedStream) MeasureReferenceDelay() time.Duration {
	if c.owner.lacksReference {
		return 0
	}
	return c.owner.egressDelay + c.owner.ingressDelay
}

// congest lets each of queues grow by percent of the time while v leads, up to limit, and drain as fast afterwards.
func (v *server) congest(percent, limit time.Duration, queues ...*time.Duration) (end func()) {
	const step = 10 * time.Millisecond
	s, hasEnded := v.simulation, false
	var update func()
	update = func() {
		for _, queue := range queues {
			if hasEnded {
				*queue = 0
			} else if v.isServing() {
				*queue = min(*queue+step*percent/100, limit)
			} else {
				*queue = max(*queue-step/2, 0)
			}
		}
		if !hasEnded {
			s.schedule(nil, step, update)
		}
	}
	update()
	return func() { hasEnded = true }
}

var congestions = map[string]func(v *server) (end func()){
	"both directions": func(v *server) func() { return v.congest(40, 3*time.Second, &v.egressDelay, &v.ingressDelay) },
	"output":          func(v *server) func() { return v.congest(80, 3*time.Second, &v.egressDelay) },
	"input":           func(v *server) func() { return v.congest(80, 3*time.Second, &v.ingressDelay) },
	"short queue":     func(v *server) func() { return v.congest(80, 80*time.Millisecond, &v.egressDelay) },
}

// runLoadedScenario lets the members learn the rate of the log first.
func runLoadedScenario(t *testing.T, name string, run func(t *testing.T, s scenario)) {
	t.Run(name, func(t *testing.T) {
		runScenario(t, func(t *testing.T, s scenario) {
			s.requestInterval = 10 * time.Millisecond
			s.runFor(3 * time.Second)
			run(t, s)
			for _, v := range s.servers {
				v.linkQueues = linkQueues{}
			}
		})
	})
}

func TestFollowersDeposeACongestedLeader(t *testing.T) {
	for name, congest := range congestions {
		runLoadedScenario(t, name, func(t *testing.T, s scenario) {
			defer congest(s.leader)()
			s.waitForSuccessor(maxDepositionTime, CauseSlowLink)
			s.requireNoElection(5 * time.Second)
			require.Equal(t, CauseSlowLink, s.leader.getDegradation())
			s.requireNoElection(recoveryTimeout)
			require.Empty(t, s.leader.getDegradation())
		})
	}
	runLoadedScenario(t, "no ping passes", func(_ *testing.T, s scenario) {
		s.leader.bulkBytesPerSecond = 1 << 20
		s.runFor(5 * time.Second)
		s.leader.egressDelay, s.leader.ingressDelay, s.leader.bulkBytesPerSecond = 3*time.Second, 3*time.Second, 100<<10
		s.waitForSuccessor(maxDepositionTime, CauseSlowLink)
	})
	runLoadedScenario(t, "successor", func(_ *testing.T, s scenario) {
		s.designate()
		defer congestions["output"](s.leader)()
		s.waitForDesignated(maxDepositionTime)
	})
	runLoadedScenario(t, "again after its return", func(_ *testing.T, s scenario) {
		defer congestions["output"](s.leader)()
		s.waitForSuccessor(maxDepositionTime, CauseSlowLink)
		s.runFor(recoveryTimeout)
		s.findLeader().process.requestTransfer(TransferRequest{Address: s.leader.address}, func(error) {})
		s.waitUntil(time.Second, "the congested member serves", s.leader.isServing)
		s.waitUntil(maxDepositionTime, "another member serves", func() bool { return s.first.isServing() || s.second.isServing() })
	})
}

func TestCongestedLeaderHandsOverWhileAPeerIsDown(t *testing.T) {
	for name, congest := range congestions {
		runLoadedScenario(t, name, func(t *testing.T, s scenario) {
			s.first.kill(0)
			s.runFor(2 * time.Second)
			defer congest(s.leader)()
			s.waitUntil(maxDepositionTime, "the leader admits no request", func() bool { return !s.leader.isServing() })
			// The transfer, the vote and the first entry each pass the queue.
			s.waitForSuccessor(maxDepositionTime, CauseSlowLink)
			s.requireNoElection(10 * time.Second)
			require.Len(t, s.leaders, 2)
		})
	}
}

func TestLateMessagesOfAnotherCauseDeposeNoLeader(t *testing.T) {
	const delay = 300 * time.Millisecond
	setQueues := func(delay time.Duration, servers ...*server) {
		for _, v := range servers {
			v.ingressDelay = delay
		}
	}
	for name, inject := range map[string]func(s scenario){
		"one follower's link":  func(s scenario) { setQueues(delay, s.first) },
		"both followers' link": func(s scenario) { setQueues(delay, s.first, s.second) },
		"every link":           func(s scenario) { setQueues(delay, s.first, s.second, s.leader) },
		"the only follower's link": func(s scenario) {
			s.first.kill(0)
			setQueues(delay, s.second)
		},
		"the link of the only follower, which has no reference": func(s scenario) {
			s.first.kill(0)
			setQueues(delay, s.second)
			s.second.lacksReference = true
		},
		"the leader's bulk load": func(s scenario) { s.leader.egressDelay, s.leader.bulkBytesPerSecond = delay, 100<<20 },
		"a large entry for the only follower": func(s scenario) {
			s.first.kill(0)
			s.runFor(2 * time.Second)
			s.leader.process.node.recordRequest(MaxProposalBytes)
			s.leader.egressDelay = delay
		},
		"the links of both remaining members": func(s scenario) {
			s.first.kill(0)
			setQueues(delay/2, s.second, s.leader)
		},
		"the leader's run queue": func(s scenario) {
			s.leader.ownLoad.HasLongRunQueue = true
			s.runFor(3 * TickInterval)
			s.leader.egressDelay = delay
		},
		"the followers' unread input": func(s scenario) {
			s.leader.egressDelay, s.first.unreadBytes, s.second.unreadBytes = delay, 1<<20, 1<<20
		},
		"the followers' log writes": func(s scenario) {
			s.leader.egressDelay, s.first.minDiskDelay, s.second.minDiskDelay = delay/2, delay, delay
			s.schedule(nil, 3*time.Second, func() { s.first.minDiskDelay, s.second.minDiskDelay = 0, 0 })
		},
		"the leader's CPU time": func(s scenario) { s.starve(s.leader, 3*time.Second) },
		"the leader's writes to its sockets": func(s scenario) {
			s.leader.lacksReference = true
			s.leader.throttle(4 * time.Second)
			s.runFor(time.Second)
			s.leader.egressDelay = 60 * time.Millisecond
			s.schedule(nil, 2*time.Second, func() { s.leader.egressDelay = 0 })
		},
		"brief stalls": func(s scenario) {
			for start := time.Duration(0); start < 3*time.Second; start += time.Second {
				s.schedule(nil, start, func() { s.isolate(s.leader, delay) })
			}
		},
		"brief queues in front of the only follower": func(s scenario) {
			s.first.kill(0)
			for start := time.Duration(0); start < 3*time.Second; start += time.Second {
				s.schedule(nil, start, func() { s.leader.egressDelay = delay / 2 })
				s.schedule(nil, start+delay/2, func() { s.leader.egressDelay = 0 })
			}
		},
	} {
		runLoadedScenario(t, name, func(t *testing.T, s scenario) {
			inject(s)
			// From then on, the comparison of round trips may find a slow link.
			s.requireNoElection(3 * time.Second)
			require.Zero(t, s.counts[congestedMessage]+s.counts[degradedMessage])
		})
	}
}

func TestCongestionThatFollowsTheLeadershipCausesOneElection(t *testing.T) {
	for name, downCount := range map[string]int{"three members": 0, "two members": 1} {
		runLoadedScenario(t, name, func(t *testing.T, s scenario) {
			s.requestInterval = 50 * time.Millisecond
			for index, v := range []*server{s.first, s.second, s.leader} {
				if index < downCount {
					v.kill(0)
				}
				defer v.congest(40, 200*time.Millisecond, &v.egressDelay)()
			}
			s.runFor(2 * time.Minute)
			require.Len(t, s.leaders, 2)
		})
	}
}

func TestClockThatStandsStillLeavesNoDelay(t *testing.T) {
	runLoadedScenario(t, "leader", func(t *testing.T, s scenario) {
		s.leader.lostUptime += time.Second
		s.requireNoElection(5 * time.Second)
		for _, v := range s.listOthers() {
			require.Less(t, v.process.node.GetStatus().LinkDelay, 10*time.Millisecond)
		}
	})
}

func TestOnlyTheCongestedMemberReportsALinkDelay(t *testing.T) {
	for name, isPeerDown := range map[string]bool{"three members": false, "two members": true} {
		runLoadedScenario(t, name, func(t *testing.T, s scenario) {
			if isPeerDown {
				s.second.kill(0)
			}
			s.first.ingressDelay = 200 * time.Millisecond
			s.requireNoElection(detectionTimeout + 3*time.Second)
			require.InDelta(t, 200, s.first.process.node.GetStatus().LinkDelay.Milliseconds(), 20)
			require.Less(t, s.leader.process.node.GetStatus().LinkDelay, 10*time.Millisecond)
			require.Equal(t, []Cause{CauseSlowLink, ""}, []Cause{s.first.getDegradation(), s.leader.getDegradation()})
		})
	}
}

func TestSlowDiskIsFoundWhileAPeerIsDown(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.second.kill(0)
		degradations[CauseSlowDisk](s.first, 15*time.Second)
		s.requireNoElection(detectionTimeout + 3*time.Second)
		require.Equal(t, []Cause{CauseSlowDisk, ""}, []Cause{s.first.getDegradation(), s.leader.getDegradation()})
		require.InDelta(t, 62, s.first.process.node.GetStatus().LogWriteDelay.Milliseconds(), 5)
	})
}

func TestNoLeaderIsDeposedBeforeTheUpgradeHasEnded(t *testing.T) {
	s := startGroupWithVersion(t, clusterversion.Release060)
	s.runFor(3 * time.Second)
	s.leader.egressDelay = 200 * time.Millisecond
	s.requireNoElection(3 * time.Second)
	s.waitForSuccessor(detectionTimeout, CauseSlowLink)
	require.Zero(t, s.counts[congestedMessage])
}

// TestSimulationWithCongestedLinks lets the other faults meet depositions and early transfers.
func TestSimulationWithCongestedLinks(t *testing.T) {
	congest := fault{"congestion", func(f *faultInjector, v *server, duration time.Duration) {
		if leader := f.findLeader(); leader != nil {
			v = leader
		}
		f.schedule(nil, time.Second+2*duration, v.congest(80, time.Second, &v.egressDelay, &v.ingressDelay))
		f.runFor(f.drawDuration(time.Second))
	}}
	runSchedules(t, *scheduleCount/4, func(t testing.TB, seed uint64) *simulation { return runSchedule(t, seed, congest, congest, congest) },
		congestedMessage, degradedMessage)
}
