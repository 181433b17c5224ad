package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingQueueThatAMigrationHasCausedIsAnOverload(t *testing.T) {
	const short, long = 200 * time.Microsecond, 30 * time.Millisecond
	var overload SourceOverload
	now := time.Unix(1000, 0)
	countOverloads := func(duration, queueDelay time.Duration, isMoving, lacksCPUTime bool) (count int) {
		for range duration / OverloadSampleInterval {
			if now = now.Add(OverloadSampleInterval); overload.AddSample(now, queueDelay, isMoving, lacksCPUTime) {
				count++
			}
		}
		return count
	}
	require.Zero(t, countOverloads(time.Second, long, false, true), "no slot moves")
	require.Zero(t, countOverloads(time.Second, 2*long, true, true), "the shard was overloaded before")
	require.Zero(t, countOverloads(2*time.Second, short, false, true))
	require.Zero(t, countOverloads(time.Second, long, true, false), "the queue waits for a disk or a link")
	for range 3 {
		require.Zero(t, countOverloads(burstDuration, long, true, true)+countOverloads(OverloadSampleInterval, short, true, true), "a burst")
	}
	require.Equal(t, 2, countOverloads(burstDuration+2*OverloadSampleInterval, long, true, true))
	require.Zero(t, countOverloads(relapseInterval/2, short, true, true))
	require.Equal(t, 1, countOverloads(OverloadSampleInterval, long, true, true), "a relapse")
}
