package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFollowerThatIsSlowerThanItsLeaderIsAvoided(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		isAvoided := func() bool { return s.leader.process.node.GetStatus().Members[1].IsDegraded }
		s.first.throttle(8 * time.Second)
		s.waitUntil(3*time.Second, "the leader knows", isAvoided)
		require.True(t, s.first.process.view.IsSlowerThanLeader)
		require.False(t, s.second.process.view.IsStarved)

		s.leader.throttle(20 * time.Second)
		s.waitUntil(15*time.Second, "the follower is as fast as its leader", func() bool { return !isAvoided() })
		s.waitUntil(10*time.Second, "the follower is no longer starved", func() bool { return !s.first.process.view.IsStarved })
	})
}

// lagApply stalls the apply of v, and reports entryCount pending entries of 100 KiB that each take a tenth of maxApplyLag.
func (s scenario) lagApply(v *server, entryCount int64) (shouldYield bool) {
	v.applyStalledUntil = s.now + time.Minute
	s.leader.propose()
	s.runFor(3 * TickInterval)
	for range 10 * applySampleWeight {
		shouldYield = v.process.node.RecordAppliedEntry(100<<10, maxApplyLag/10, entryCount*100<<10)
	}
	return shouldYield
}

func TestApplyYieldsUntilItsLagReachesALimit(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		require.True(t, s.lagApply(s.first, 1))
		require.False(t, s.lagApply(s.first, 3))
		s.first.applyStalledUntil = 0
		s.first.kill(0)
	})
}

func TestLeaderIsThrottledOnlyByAStarvedFollowerThatItNeeds(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		getRate := func() int64 { return s.leader.process.node.leadership.throttle.bytesPerSecond }
		s.first.throttle(10 * time.Second)
		s.lagApply(s.first, 11)
		s.runFor(3 * time.Second)
		require.Zero(t, getRate())

		s.second.kill(0)
		s.runFor(time.Second)
		require.InEpsilon(t, 900<<10, getRate(), 0.01)
		s.leader.process.node.chargeThrottle(450 << 10)
		require.InDelta(t, 400, s.leader.process.node.GetThrottleDelay().Milliseconds(), 10)

		// A stall of another cause may last for long, and more CPU time would not end it.
		s.waitUntil(15*time.Second, "the limit ends with the starvation", func() bool { return getRate() == 0 })
		s.first.applyStalledUntil = 0
		s.first.kill(0)
	})
}
