package hlc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// checkedClock is a confirmed clock, and the Listener of it.
type checkedClock struct {
	*PhysicalClock
	t            *testing.T
	advanceCount int
}

func (c *checkedClock) PrepareTimeAdvance(Timestamp) { c.advanceCount++ }

func (*checkedClock) ObserveVerdict(Verdict) {}

// runOnLeader passes a clock that a follower has found right.
func runOnLeader(t *testing.T, run func(*checkedClock)) {
	synctest.Test(t, func(t *testing.T) {
		c := &checkedClock{PhysicalClock: NewPhysicalClock(), t: t}
		c.SetListener(c)
		c.Synchronize(c.ReadWallOrigin())
		c.BeginLeadership()
		c.requireVerdict(Checking)
		c.exchangeTimes("b", 0)
		c.requireVerdict(Trusted)
		run(c)
	})
}

// exchangeTimes records a round of 1 ms with a peer whose clock is offset ahead of the wall clock.
func (c *checkedClock) exchangeTimes(address string, offset time.Duration) {
	sentAt, remote := c.ReadUptime(), ReadWallClock().AddDuration(offset)
	time.Sleep(time.Millisecond)
	c.RecordAnswer(address, Answer{sentAt, c.ReadUptime(), remote})
}

func (c *checkedClock) requireVerdict(expected Verdict) {
	c.t.Helper()
	_, verdict := c.correctTime(time.Now())
	require.Equal(c.t, expected, verdict)
}

func (c *checkedClock) takeComparisonRequest() bool {
	select {
	case <-c.GetComparisonRequests():
		return true
	default:
		return false
	}
}

func TestDelayedAnswersStartNoCheck(t *testing.T) {
	runOnLeader(t, func(c *checkedClock) {
		for _, requestDelay := range []time.Duration{0, time.Second, 5 * time.Second} {
			sentAt, remote := c.ReadUptime(), ReadWallClock().AddDuration(requestDelay)
			for range 25 {
				time.Sleep(200 * time.Millisecond)
				c.RecordTick()
			}
			c.RecordAnswer("b", Answer{sentAt, c.ReadUptime(), remote})
			c.RecordSendTime("b", remote)
			c.requireVerdict(Trusted)
			require.False(c.t, c.takeComparisonRequest())
		}
	})
}

func TestFollowerWithAWrongClockCausesOneCheck(t *testing.T) {
	runOnLeader(t, func(c *checkedClock) {
		earlier := Answer{c.ReadUptime(), c.ReadUptime(), ReadWallClock()}
		c.exchangeTimes("b", -time.Hour)
		require.True(c.t, c.takeComparisonRequest())
		require.Equal(c.t, []string{"b"}, c.TakeDifferingPeers())
		c.RecordAnswer("c", earlier)
		c.requireVerdict(Checking)
		require.True(c.t, c.ReadState().IsExact(ReadWallClock()))
		c.exchangeTimes("c", 0)
		c.exchangeTimes("b", -time.Hour)
		c.requireVerdict(Trusted)
		require.False(c.t, c.takeComparisonRequest())
		require.Empty(c.t, c.TakeDifferingPeers())
	})
}

func TestDriftRequestsAComparisonAndHoldsNoCommand(t *testing.T) {
	runOnLeader(t, func(c *checkedClock) {
		c.exchangeTimes("b", 2*maxUncomparedDrift)
		c.requireVerdict(Trusted)
		require.True(c.t, c.takeComparisonRequest())
	})
}

func TestMessageFromTheFutureStartsOneCheck(t *testing.T) {
	runOnLeader(t, func(c *checkedClock) {
		c.RecordSendTime("b", ReadWallClock().AddDuration(time.Second))
		c.requireVerdict(Checking)
		c.exchangeTimes("c", 0)
		c.RecordSendTime("b", ReadWallClock().AddDuration(time.Second))
		c.requireVerdict(Trusted)
	})
}

func TestEndOfTheLeaseStopsCommandsAndTimestampsUntilAnAnswer(t *testing.T) {
	runOnLeader(t, func(c *checkedClock) {
		limit := ReadWallClock().AddDuration(leaseDuration)
		time.Sleep(time.Hour)
		c.requireVerdict(Checking)
		c.RecordTick()
		c.FinishComparison(c.ReadUptime(), false)
		c.requireVerdict(Checking)
		require.LessOrEqual(c.t, c.ReadState().Time, limit)
		c.exchangeTimes("b", 0)
		c.requireVerdict(Trusted)
		require.Equal(c.t, ReadWallClock(), c.ReadState().Time)
	})
}

func TestQuorumWithoutTimesEndsACheck(t *testing.T) {
	runOnLeader(t, func(c *checkedClock) {
		c.BeginLeadership()
		c.RecordQuorumRound(c.ReadUptime())
		c.FinishComparison(c.ReadUptime(), false)
		c.requireVerdict(Trusted)
	})
}

func TestDisputedClockExpiresKeysByTheEarliestReplica(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		runOnLeader(t, func(c *checkedClock) {
			c.exchangeTimes("b", offset)
			c.RecordQuorumRound(c.ReadUptime())
			c.FinishComparison(c.ReadUptime(), false)
			now, verdict := c.correctTime(time.Now())
			require.Equal(c.t, Disputed, verdict)
			require.WithinDuration(c.t, time.Now().Add(min(offset, 0)), now, 2*time.Millisecond)
			require.False(c.t, c.ReadState().IsConfirmed)
			require.Zero(c.t, c.ReadConfirmedTime())

			// A majority finds the later of both clocks right.
			c.Synchronize(c.GetOrigin().AddDuration(max(offset, 0)))
			c.FinishComparison(c.ReadUptime(), true)
			c.requireVerdict(Trusted)
			require.Equal(c.t, 1, c.advanceCount)
		})
	}
}
