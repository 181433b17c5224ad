package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockStopsWhileTheLeaderIsBehind(t *testing.T) {
	now := time.Unix(1000, 0)
	clock := NewClock(now)
	for index, step := range []struct {
		gap                          time.Duration
		hasBacklog                   bool
		expectedTime, expectedBehind time.Duration
	}{
		{CheckInterval, false, CheckInterval, 0},
		{time.Second, false, CheckInterval, time.Second},
		{CheckInterval, true, CheckInterval, time.Second + CheckInterval},
		{CheckInterval, false, 2 * CheckInterval, 0},
	} {
		now = now.Add(step.gap)
		clock.RecordCheck(now, step.hasBacklog)
		require.Equal(t, step.expectedTime, clock.ReadTime(now), "step %d", index)
		require.Equal(t, step.expectedBehind, clock.MeasureTimeBehind(now), "step %d", index)
	}
	afterPause := now.Add(time.Minute)
	require.Equal(t, 2*CheckInterval, clock.ReadTime(afterPause), "the check has not run yet")
	require.Equal(t, time.Minute, clock.MeasureTimeBehind(afterPause))
}

func TestTimeoutGrowsWhileANodeFlaps(t *testing.T) {
	var history FlapHistory
	now := time.Unix(1000, 0)
	for _, expectedFactor := range []time.Duration{1, 1, 2, 4, 8, 8} {
		now = now.Add(time.Minute)
		require.Equal(t, expectedFactor*time.Second, history.ExtendTimeout(time.Second, now))
		history.RecordReturn(now)
	}
	require.Equal(t, time.Second, history.ExtendTimeout(time.Second, now.Add(stableDuration+1)))
}

func TestOnlyALateMajorityIsAStall(t *testing.T) {
	var detector StallDetector
	now := time.Unix(1000, 0)
	detector.RecordCounts(2, 3, now)
	detector.RecordCounts(240, 720, now)
	require.Equal(t, time.Second, detector.ExtendTimeout(time.Second, now))
	detector.RecordCounts(400, 720, now)
	require.Equal(t, stallTimeout, detector.ExtendTimeout(time.Second, now))
	require.Equal(t, time.Second, detector.ExtendTimeout(time.Second, now.Add(stallTimeout)))
}
