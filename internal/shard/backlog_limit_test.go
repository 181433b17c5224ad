package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func recordCommits(limit *backlogLimit, count int, backlogBytes int64, latency time.Duration) {
	for range count {
		limit.recordCommit(commitSample{maxBatchBytes, backlogBytes, backlogBytes, latency, latency})
	}
}

func TestMigrationShortensNoBacklogThatIsNeitherFullNorSlow(t *testing.T) {
	const latency = slowCommitLatency * 9 / 10
	var limit backlogLimit
	recordCommits(&limit, 1, maxBacklogBytes, latency)
	recordCommits(&limit, 1, maxBacklogBytes/4, latency)
	limit.migrationCount.Add(1)
	recordCommits(&limit, 1, maxBacklogBytes/4, latency)
	require.EqualValues(t, maxBacklogBytes, limit.getBytes())
	recordCommits(&limit, 1, maxBacklogBytes, latency)
	recordCommits(&limit, 1, minBacklogBytes, latency)
	require.EqualValues(t, minBacklogBytes, limit.getBytes())
}

func TestMigrationShortensASlowBacklogOnlyIfThatSpeedsUpCommits(t *testing.T) {
	const slowLatency = 3 * slowCommitLatency
	for shortBacklogLatency, isLimited := range map[time.Duration]bool{slowLatency / 6: true, slowLatency / 2: false} {
		var limit backlogLimit
		limit.migrationCount.Add(1)
		recordCommits(&limit, 1, maxBacklogBytes/2, slowLatency)
		require.EqualValues(t, minBacklogBytes, limit.getBytes())
		recordCommits(&limit, 2*shortBacklogWeight, minBacklogBytes, shortBacklogLatency)
		require.Equal(t, isLimited, limit.getBytes() < maxBacklogBytes)
	}
}

func TestLimitRecoversFromABurstIfTheLatencyIsThatOfADistantQuorum(t *testing.T) {
	const roundTrip = 160 * time.Millisecond
	var limit backlogLimit
	recordCommits(&limit, 100, maxBatchBytes, time.Millisecond)
	limit.migrationCount.Add(1)
	recordCommits(&limit, 1, maxBacklogBytes, 10*roundTrip)
	require.EqualValues(t, minBacklogBytes, limit.getBytes())
	for range 100 {
		recordCommits(&limit, 1, limit.getBytes(), roundTrip)
	}
	require.EqualValues(t, maxBacklogBytes, limit.getBytes())
}

func TestOnlyTheLatencyBehindALongBacklogCountsAsQueueing(t *testing.T) {
	const latency = 40 * time.Millisecond
	for _, followsShortBacklog := range []bool{true, false} {
		var schedule commitSchedule
		schedule.recordLatency(time.Millisecond, true)
		for range 200 {
			schedule.recordLatency(latency, followsShortBacklog)
		}
		require.Equal(t, followsShortBacklog, schedule.meanLatency-schedule.minLatency < latency/20)
	}
}
