package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// followerRead must see every entry that any replica had applied when it arrived. As for a leader's reads, that holds
// within one generation, because a forced recovery abandons the history of the previous one.
type followerRead struct {
	round                      *ReadRound
	committedIndex, generation uint64
}

// readClock gives each server a clock that is an hour ahead of the previous one's.
func (v *server) readClock() int64 {
	return (v.simulation.now + time.Duration(v.address[0]-'a')*time.Hour).Milliseconds()
}

// sendFollowerReads sends reads to random servers, in any role, for the rest of the simulation.
func (s *simulation) sendFollowerReads() {
	if p := s.drawServer().process; p != nil && s.requestInterval > 0 {
		p.readOnFollower()
	}
	s.schedule(nil, s.drawDuration(15*time.Millisecond), s.sendFollowerReads)
}

// readOnFollower lets a read arrive now, although p may be paused.
func (p *process) readOnFollower() *followerRead {
	s := p.simulation
	read := &followerRead{generation: p.node.metadata.Membership.Generation}
	s.runInGeneration(p, func() { read.committedIndex = s.getLastCommitted().Index })
	p.schedule(0, func() {
		if p.node.hasLeader() && s.getLastCommitted().Term > p.node.state.Term {
			s.counts["follower reads in a deposed leader's term"]++
		}
		read.round = p.node.JoinReadRound()
		p.followerReads = append(p.followerReads, *read)
	})
	return read
}

func (p *process) checkFollowerReads() {
	p.followerReads = slices.DeleteFunc(p.followerReads, func(read followerRead) bool {
		if read.round.Outcome == ReadAllowed && read.generation == p.node.metadata.Membership.Generation {
			p.simulation.counts["allowed follower reads"]++
			p.simulation.require(p.machine.index >= read.committedIndex, "an allowed follower read is not stale")
		}
		return read.round.Outcome != 0
	})
}

func (s scenario) awaitRead(v *server, timeout time.Duration) *ReadRound {
	s.t.Helper()
	read := v.process.readOnFollower()
	s.waitUntil(timeout, "the read ends", func() bool { return read.round != nil && read.round.Outcome != 0 })
	return read.round
}

func TestFollowerReadWaitsForNoHeartbeatAndGetsTheLeadersTime(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.requestInterval = 0
		s.runFor(time.Second)
		for range 10 {
			request := s.leader.propose()
			s.waitUntil(time.Second, "the write commits", func() bool { return request.outcome == Committed })
			round := s.awaitRead(s.first, TickInterval/4)
			require.Equal(t, ReadAllowed, round.Outcome)
			require.InDelta(t, s.leader.readClock()-s.first.readClock()+10, round.ClockOffsetMillis, 10)
		}
	})
}

func TestIsolatedFollowerAllowsNoRead(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.isolate(s.first, forever)
		for range 5 {
			require.Equal(t, ReadInterrupted, s.awaitRead(s.first, (readTimeoutTicks+1)*TickInterval).Outcome)
		}
	})
}

func TestFollowerReplacesAHalfOpenLinkToItsLeader(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.runFor(time.Second)
		node := s.first.process.node
		node.findLink(node.softState.Lead).connection.stream.(*simulatedStream).isHalfOpen = true
		for range maxUnansweredReadCount {
			require.Equal(t, ReadInterrupted, s.awaitRead(s.first, time.Second).Outcome)
		}
		s.runFor(time.Second)
		require.Equal(t, ReadAllowed, s.awaitRead(s.first, time.Second).Outcome)
	})
}

func TestIncompleteFollowerRefusesReads(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.first.process.node.SetIncomplete(true)
		require.Equal(t, ReadRefused, s.awaitRead(s.first, TickInterval).Outcome)
		s.first.process.node.SetIncomplete(false)
	})
}

func TestFollowerBesideAnIsolatedLeaderOfFiveAllowsNoRead(t *testing.T) {
	t.Run("seed=1", func(t *testing.T) {
		s := newSimulation(t, 1, 5, 0)
		for _, v := range s.servers {
			v.start()
		}
		leader := s.waitUntilIntact()
		follower := s.listOthers(leader)[0]
		for _, other := range s.listOthers(leader, follower) {
			for _, isolated := range []*server{leader, follower} {
				s.blockTraffic(isolated, other, forever)
				s.blockTraffic(other, isolated, forever)
			}
		}
		// The pause keeps the leader from noticing that it has lost its quorum.
		s.pause(leader, 3*time.Second)
		s.pause(follower, 3*time.Second)
		s.runFor(2900 * time.Millisecond)
		require.NotEqual(t, ReadAllowed, scenario{simulation: s}.awaitRead(follower, time.Second).Outcome)
	})
}
