package bench_test

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

func TestLateGeneratorCountsItsBacklogAsFailedAndSaysSo(t *testing.T) {
	t.Parallel()
	const rate, operationCount, stall = 100, 240, traffic.MaxGoodLatency + 100*time.Millisecond
	records, err := workload.New(workload.Config{Name: "set", RecordCount: 10})
	require.NoError(t, err)
	var generatedCount, sentCount atomic.Int64
	config, recorder := traffic.Config{
		Client: connect(t, startFakeServer(t)), Rate: rate, PipelineDepth: 1, Timeout: time.Minute,
		ExternalClient: func(_ context.Context, _ []byte, handleReplies traffic.ReplyHandler) *traffic.ExternalFailure {
			sentCount.Add(1)
			handleReplies([]byte("+OK\r\n"))
			return nil
		},
	}, traffic.NewRecorder()
	engine, err := traffic.Connect(t.Context(), config, func(operation *workload.Operation, random *rand.Rand) bool {
		if generatedCount.Load() == 0 {
			time.Sleep(stall)
		}
		return generatedCount.Add(1) <= operationCount && records.NextOperation(operation, random)
	}, recorder)
	require.NoError(t, err)
	require.NoError(t, engine.Run())

	problems := recorder.Drain().Problems
	require.GreaterOrEqual(t, problems.FailureCodes[traffic.ReasonGenerator], int64(rate*traffic.MaxGoodLatency.Seconds()))
	require.EqualValues(t, operationCount, sentCount.Load()+problems.FailedCount)
	require.Zero(t, problems.UnknownCount)
	merged, err := bench.MergeReports([]*bench.Report{{Problems: problems}})
	require.NoError(t, err)
	require.True(t, merged.IsGeneratorBehind)
}

func TestFailureCountsAreBoundedAndKeepTheirSum(t *testing.T) {
	const reasonCount, shardCount, keptShardCount = 100, 50, 3
	var counts traffic.FailureCounts
	for reason := range reasonCount {
		for shard := range shardCount {
			counts.AddCounts(traffic.FailureCounts{strconv.Itoa(reason): {strconv.Itoa(shard): int64(shard)}})
		}
	}
	limited, total := counts.LimitShards(keptShardCount), int64(0)
	require.Less(t, len(limited), reasonCount/2)
	for _, countsByShard := range limited {
		require.Len(t, countsByShard, keptShardCount+1)
		require.Contains(t, countsByShard, strconv.Itoa(shardCount-1))
		for _, count := range countsByShard {
			total += count
		}
	}
	require.EqualValues(t, reasonCount*shardCount*(shardCount-1)/2, total)
}
