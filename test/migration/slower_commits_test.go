package migration

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// openLoop increments a counter 2,000 times a second on 48 connections, and retries no refusal.
type openLoop struct {
	acknowledgedCount, refusedCount atomic.Int64
}

func (l *openLoop) start(t *testing.T, address, key string) (stop func()) {
	const connectionCount = 48
	client := redis.NewClient(&redis.Options{Addr: address, PoolSize: connectionCount, MaxRetries: -1})
	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	var sentCount atomic.Int64
	startedAt := time.Now()
	for range connectionCount {
		senders.Go(func() {
			for {
				dueAt := startedAt.Add(time.Duration(sentCount.Add(1)) * time.Millisecond / 2)
				if clock.Sleep(ctx, time.Until(dueAt)) != nil || ctx.Err() != nil {
					return
				} else if client.Incr(t.Context(), key).Err() == nil {
					l.acknowledgedCount.Add(1)
				} else {
					l.refusedCount.Add(1)
				}
			}
		})
	}
	return func() {
		cancel()
		senders.Wait()
		require.NoError(t, client.Close())
	}
}

// The loss of a zone looks alike for a second, and must cause no error.
func TestSlowerCommitsDuringAMigrationCauseNoRefusal(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("only the simulator sets the latency of a sync")
	}
	t.Parallel()
	const id = 5
	for name, isRouted := range map[string]bool{"direct": false, "routed": true} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
			loadKeys(t, cluster.NewClient(), id, 1000, 1024)
			cluster.RunCLI("import-limit", "--shard", fmt.Sprint(destinationShard), "--bytes-per-second", "100000")
			var traffic openLoop
			key := slot.MakeKey(id, "counter")
			address := cluster.FindOwner(id).ClientAddress
			if isRouted {
				address = cluster.StartRouter().ClientAddress
			}
			stop := traffic.start(t, address, key)
			time.Sleep(5 * time.Second)
			started, err := cluster.Admin.StartMigrations(t.Context(), slot.NewSet(id), destinationShard, api.PolicyThrottle)
			require.NoError(t, err)
			for _, node := range cluster.ListShardNodes(sourceShard) {
				simulator.GetWorld().FindProgram(cluster.GetHandle(node).PID).GetDisk().SyncLatency = 22 * time.Millisecond
			}
			time.Sleep(4 * time.Second)
			stop()
			ended := cluster.WaitForMigration(started[0])
			require.Equal(t, api.MigrationSucceeded, ended.State, ended.Message)
			require.Zero(t, traffic.refusedCount.Load())
			count, err := cluster.NewClient().Get(t.Context(), key).Int64()
			require.NoError(t, err)
			require.Equal(t, traffic.acknowledgedCount.Load(), count)
		})
	}
}
