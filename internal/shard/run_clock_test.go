package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// The test measures the CPU time of a thread.
func init() { simulator.UseRealTime(TestRunClockCountsWorkAndNotWaits) }

func TestRunClockCountsWorkAndNotWaits(t *testing.T) {
	var clock runClock
	clock.read()
	clock.endInterval()
	const wait = 300 * time.Millisecond
	time.Sleep(wait)
	require.Less(t, clock.read(), wait/2)

	start, wallStart := clock.read(), time.Now()
	for clock.read()-start < 5*time.Millisecond {
		require.Less(t, time.Since(wallStart), time.Minute, "the clock stands while the goroutine runs")
	}
}
