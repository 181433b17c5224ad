package migration

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// overloadWriterCount writers have more uncommitted writes than a backlog has room for.
const overloadWriterCount = 200

// The disks of an overloaded shard need about a second for the largest backlog of uncommitted writes.
func TestCutoverOfAnOverloadedShardPausesWritesForAtMost500Milliseconds(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("only the simulator sets the bandwidth of a disk")
	}
	t.Parallel()
	const movingSlot, otherSourceSlot, destinationSlot = 5, 6, slot.Count - 1
	for name, overloadedSlots := range map[string][]slot.ID{
		"other slot of the source": {otherSourceSlot},
		"moving slot":              {movingSlot},
		"destination":              {destinationSlot},
		"both shards":              {movingSlot, otherSourceSlot, destinationSlot},
	} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			if overloadedSlots[0] == movingSlot {
				extended.Require(t)
			}
			cluster := startClusterWithSlowDisks(t)
			traffic := startLedger(t, cluster, movingSlot)
			var stopFunctions []func() int64
			for _, id := range overloadedSlots {
				stopFunctions = append(stopFunctions, startWriters(t, cluster, id, overloadWriterCount))
			}
			time.Sleep(2 * time.Second)
			ended := cluster.WaitForMigration(cluster.StartMigration(fmt.Sprint(movingSlot), destinationShard))
			for _, stop := range stopFunctions {
				require.Positive(t, stop())
			}
			traffic.finish()
			require.Equal(t, api.MigrationSucceeded, ended.State, ended.Message)
			pause := time.Duration(ended.Progress.PauseMicros) * time.Microsecond
			t.Log("pause", pause)
			require.LessOrEqual(t, pause, 500*time.Millisecond)
		})
	}
}

// These loads fill no backlog, or may not be throttled.
func TestCutoverOfASlowSourcePausesWritesForAtMost500Milliseconds(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("only the simulator sets the bandwidth of a disk")
	}
	t.Parallel()
	const movingSlot, otherSourceSlot = 5, 6
	for name, test := range map[string]struct {
		loadedSlot  slot.ID
		writerCount int
		policy      api.DivergencePolicy
	}{
		"partial backlog":    {otherSourceSlot, 110, api.PolicyThrottle},
		"without a throttle": {movingSlot, 60, api.PolicyRefuse},
	} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			if test.loadedSlot == movingSlot {
				extended.Require(t)
			}
			cluster := startClusterWithSlowDisks(t)
			traffic := startLedger(t, cluster, movingSlot)
			stop := startWriters(t, cluster, test.loadedSlot, test.writerCount)
			time.Sleep(4 * time.Second)
			started, err := cluster.Admin.StartMigrations(t.Context(), slot.NewSet(movingSlot), destinationShard, test.policy)
			require.NoError(t, err)
			ended := cluster.WaitForMigration(started[0])
			require.Positive(t, stop())
			traffic.finish()
			t.Log(ended.State, ended.Message, ended.Progress.PauseMicros)
			if test.policy == api.PolicyThrottle {
				require.Equal(t, api.MigrationSucceeded, ended.State, ended.Message)
			}
			require.LessOrEqual(t, time.Duration(ended.Progress.PauseMicros)*time.Microsecond, 500*time.Millisecond)
		})
	}
}

func TestSourceKeepsItsBacklogLimitDuringTheSnapshot(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("only the simulator sets the bandwidth of a disk")
	}
	t.Parallel()
	const movingSlot, otherSourceSlot = 5, 6
	cluster := startClusterWithSlowDisks(t)
	client, value := cluster.NewClient(), make([]byte, 100_000)
	// The snapshot takes 40 s at the import limit.
	for index := range 40 {
		rand.Read(value)
		require.NoError(t, client.Set(t.Context(), slot.MakeKey(movingSlot, fmt.Sprint(index)), value, 0).Err())
	}
	cluster.RunCLI("import-limit", "--shard", fmt.Sprint(destinationShard), "--bytes-per-second", "100KB")
	cluster.StartMigration(fmt.Sprint(movingSlot), destinationShard)
	defer startWriters(t, cluster, otherSourceSlot, overloadWriterCount)()
	time.Sleep(5 * time.Second)
	var peakBytes float64
	for range 10 {
		peakBytes = max(peakBytes, readBacklogBytes(t, cluster.FindLeader(sourceShard)))
		time.Sleep(100 * time.Millisecond)
	}
	require.Greater(t, peakBytes, float64(2<<20))
}

func readBacklogBytes(t *testing.T, leader *clustertest.Process) float64 {
	response, err := http.Get(fmt.Sprintf("http://%s/metrics", leader.HTTPAddress))
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^slotkv_commit_backlog_bytes\S* (\S+)$`).FindSubmatch(metrics)
	require.NotNil(t, match, "%s", metrics)
	byteCount, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return byteCount
}

func startClusterWithSlowDisks(t *testing.T) *clustertest.Cluster {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	for _, shard := range []int{sourceShard, destinationShard} {
		for _, node := range cluster.ListShardNodes(shard) {
			simulator.GetWorld().FindProgram(cluster.GetHandle(node).PID).GetDisk().BytesPerSecond = 4 << 20
		}
	}
	return cluster
}

// startWriters writes to slot id in a closed loop. stop returns the number of acknowledged writes.
func startWriters(t *testing.T, cluster *clustertest.Cluster, id slot.ID, writerCount int) (stop func() (writeCount int64)) {
	const valueBytes = 30 << 10
	options := *cluster.NewClient().Options()
	options.PoolSize = writerCount
	client := redis.NewClusterClient(&options)
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var writeCount atomic.Int64
	for index := range writerCount {
		writers.Go(func() {
			for value := formatValue(index, valueBytes); ctx.Err() == nil; {
				if client.Set(ctx, slot.MakeKey(id, fmt.Sprint("value", index)), value, 0).Err() == nil {
					writeCount.Add(1)
				} else {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	return func() int64 {
		cancel()
		writers.Wait()
		client.Close()
		return writeCount.Load()
	}
}
