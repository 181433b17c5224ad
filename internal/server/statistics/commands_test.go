package statistics

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommandBucketsBoundEveryLatency(t *testing.T) {
	for micros := int64(0); micros < time.Minute.Microseconds(); micros += 1 + micros/100 {
		index := findCommandBucket(micros)
		bound := getCommandBucketBound(index)
		require.Greater(t, bound, micros)
		require.LessOrEqual(t, bound, micros+micros/8+1)
		require.Equal(t, index+1, findCommandBucket(bound), "micros %d", micros)
	}
	require.Equal(t, commandBucketCount-1, findCommandBucket(time.Hour.Microseconds()))
}

func TestPercentilesFollowTheCounts(t *testing.T) {
	stats := CommandStats{Calls: 1000}
	stats.latencyCounts[findCommandBucket(100)], stats.latencyCounts[findCommandBucket(5000)] = 990, 10
	require.Equal(t, []int64{104, 104, 5120}, []int64{stats.FindPercentile(50), stats.FindPercentile(99), stats.FindPercentile(99.9)})
}
