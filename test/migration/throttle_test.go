package migration

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// writeKeysWithRetries creates the keys from first up to end in one pipeline, and repeats the writes that a
// throttle refuses. It fails if a refused write has taken effect.
func writeKeysWithRetries(ctx context.Context, client *redis.ClusterClient, id slot.ID, first, end, valueBytes int) error {
	results := map[int]*redis.BoolCmd{}
	for {
		pipeline := client.Pipeline()
		for index := first; index < end; index++ {
			switch result := results[index]; {
			case result == nil, result.Err() != nil && respclient.IsOverloadRefusal(result.Err().Error()):
				results[index] = pipeline.SetNX(ctx, slot.MakeKey(id, fmt.Sprint("key", index)), formatValue(index, valueBytes), 0)
			case result.Err() != nil:
				return result.Err()
			case !result.Val():
				return fmt.Errorf("key %d existed before its write was acknowledged", index)
			}
		}
		if pipeline.Len() == 0 {
			return nil
		}
		if _, err := pipeline.Exec(ctx); err != nil {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

// TestThrottleConvergesThroughBackpressure offers twice the import limit. Each connection sends a
// pipeline only every 800 ms, so no delay that fits into a hold would slow it down.
func TestThrottleConvergesThroughBackpressure(t *testing.T) {
	t.Parallel()
	const pipelineInterval = 800 * time.Millisecond
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	t.Cleanup(func() { verifyCluster(t, cluster) })
	for destination, load := range []struct {
		name, limitFlag, limit                     string
		connectionCount, pipelineDepth, valueBytes int
	}{
		{"many pipelines", "--keys-per-second", "1000", 100, 16, 8},
		{"large values", "--bytes-per-second", "2MB", 20, 4, 40_000},
	} {
		t.Run(load.name, func(t *testing.T) {
			t.Parallel()
			id := slot.ID(1-destination) * (slot.Count - 1)
			cluster.RunCLI("import-limit", "--shard", fmt.Sprint(destination), load.limitFlag, load.limit)
			client := redis.NewClusterClient(&redis.ClusterOptions{
				Addrs: []string{cluster.FindOwner(id).ClientAddress}, PoolSize: load.connectionCount, ReadTimeout: clustertest.WaitTimeout,
			})
			defer client.Close()
			// The snapshot takes two seconds.
			initialKeyCount := load.connectionCount * load.pipelineDepth * 5 / 4
			loadKeys(t, client, id, initialKeyCount, load.valueBytes)
			started, err := cluster.Admin.StartMigrations(t.Context(), slot.NewSet(id), api.ShardID(destination), api.PolicyThrottle)
			require.NoError(t, err)

			migrating, stopWriters := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
			defer stopWriters()
			var writers errgroup.Group
			var keyCount atomic.Int64
			keyCount.Store(int64(initialKeyCount))
			limiter := rate.NewLimiter(rate.Every(pipelineInterval/time.Duration(load.connectionCount)), load.connectionCount/4)
			for range load.connectionCount {
				writers.Go(func() (err error) {
					for err == nil && limiter.Wait(migrating) == nil {
						end := int(keyCount.Add(int64(load.pipelineDepth)))
						err = writeKeysWithRetries(t.Context(), client, id, end-load.pipelineDepth, end, load.valueBytes)
					}
					return err
				})
			}
			wasThrottled := false
			final, err := cluster.Admin.WaitForMigrations(migrating, started, func(current []api.Migration) {
				wasThrottled = wasThrottled || current[0].Progress.ThrottlePerSecond > 0
			})
			stopWriters()
			require.NoError(t, writers.Wait())
			require.NoError(t, err)
			require.Equal(t, api.MigrationSucceeded, final[0].State, final[0].Message)
			require.True(t, wasThrottled)
			requireKeys(t, client, id, int(keyCount.Load()), load.valueBytes)
		})
	}
}
