package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestCrashLoopConsistsOfShortRunsWithoutAPlannedStop(t *testing.T) {
	now := time.Now()
	table := newHeartbeatTable(now)
	simulateRuns := func(runCount int, duration time.Duration, isFinal bool) (loopDuration time.Duration) {
		for range runCount {
			table.recordRun("a", now, now)
			table.recordRun("a", now, now) // A registration may be repeated.
			now = now.Add(duration)
			table.record(api.Heartbeat{PeerAddress: "a", IsFinal: isFinal}, now)
		}
		return table.measureCrashLoop("a")
	}
	require.Zero(t, simulateRuns(minCrashCount, time.Second, false))
	require.Equal(t, minCrashCount*time.Second, simulateRuns(1, time.Second, false))
	require.Zero(t, simulateRuns(1, stableRunDuration, false))
	require.Zero(t, simulateRuns(minCrashCount, time.Second, false), "a stable run resets the count")
	require.Zero(t, simulateRuns(10, time.Second, true))
}
