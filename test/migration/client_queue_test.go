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
	mutex                           sync.Mutex
	longestDelay                    time.Duration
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
				l.mutex.Lock()
				l.longestDelay = max(l.longestDelay, time.Since(dueAt))
				l.mutex.Unlock()
			}
		})
	}
	return func() {
		cancel()
		senders.Wait()
		require.NoError(t, client.Close())
	}
}

// A neighbor stands in for the CPU time that the migration takes.
func TestWritesDoNotQueueInClientsDuringAMigration(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("only the simulator limits the CPU time of a machine")
	}
	t.Parallel()
	const id = 5
	for name, test := range map[string]struct {
		policy   api.DivergencePolicy
		isRouted bool
	}{"direct": {api.PolicyThrottle, false}, "rollback": {api.PolicyRefuse, false}, "routed": {api.PolicyThrottle, true}} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, Hardware: &simulator.Hardware{Cores: 1, Costs: simulator.ScaleCosts(7)}})
			loadKeys(t, cluster.NewClient(), id, 1000, 1024)
			cluster.RunCLI("import-limit", "--shard", fmt.Sprint(destinationShard), "--bytes-per-second", "100000")
			var traffic openLoop
			key := slot.MakeKey(id, "counter")
			address := cluster.FindOwner(id).ClientAddress
			if test.isRouted {
				address = cluster.StartRouter().ClientAddress
			}
			stop := traffic.start(t, address, key)
			time.Sleep(5 * time.Second)
			started, err := cluster.Admin.StartMigrations(t.Context(), slot.NewSet(id), destinationShard, test.policy)
			require.NoError(t, err)
			for _, node := range cluster.ListShardNodes(sourceShard) {
				cluster.GetHost(node).NeighborShare = 0.5
			}
			time.Sleep(4 * time.Second)
			stop()
			switch ended := cluster.WaitForMigration(started[0]); {
			case test.policy == api.PolicyRefuse:
				require.Contains(t, ended.Message, "commands queue in its clients")
				require.Zero(t, traffic.refusedCount.Load())
			case test.isRouted:
				// The loss of a zone looks alike for a second, and must cause no error behind a router.
				require.Equal(t, api.MigrationSucceeded, ended.State, ended.Message)
				require.Zero(t, traffic.refusedCount.Load())
			default:
				require.Equal(t, api.MigrationSucceeded, ended.State, ended.Message)
				require.Less(t, traffic.longestDelay, 500*time.Millisecond)
				require.Positive(t, traffic.refusedCount.Load())
			}
			count, err := cluster.NewClient().Get(t.Context(), key).Int64()
			require.NoError(t, err)
			require.Equal(t, traffic.acknowledgedCount.Load(), count)
		})
	}
}

// The leader's cores are busy, and its commits become slow during the migration, but no request waits for CPU time.
func TestClosedLoopWithThinkTimeIsNotRefusedDuringAMigration(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("only the simulator limits the CPU time of a machine")
	}
	t.Parallel()
	const id, connectionCount, thinkTime = 5, 200, 50 * time.Millisecond
	for _, policy := range []api.DivergencePolicy{api.PolicyThrottle, api.PolicyRefuse} {
		simulator.RunSubtest(t, fmt.Sprint(policy), func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, Hardware: &simulator.Hardware{Cores: 1}})
			loadKeys(t, cluster.NewClient(), id, 1000, 1024)
			cluster.RunCLI("import-limit", "--shard", fmt.Sprint(destinationShard), "--bytes-per-second", "100000")
			leader, followers := cluster.FindOwner(id), cluster.FindFollowers(sourceShard)
			cluster.GetHost(leader).NeighborShare, cluster.GetHost(leader).BurstDuration = 0.8, time.Millisecond
			cluster.GetHost(followers[1]).LinkDelay = 20 * time.Millisecond
			client := redis.NewClient(&redis.Options{Addr: leader.ClientAddress, PoolSize: connectionCount, MaxRetries: -1})
			defer client.Close()
			var writers sync.WaitGroup
			end := time.Now().Add(11 * time.Second)
			for index := range connectionCount {
				writers.Go(func() {
					for time.Sleep(thinkTime * time.Duration(index) / connectionCount); time.Now().Before(end); time.Sleep(thinkTime) {
						if err := client.Incr(t.Context(), slot.MakeKey(id, fmt.Sprint("counter", index))).Err(); err != nil {
							t.Errorf("connection %d: %v", index, err)
							return
						}
					}
				})
			}
			time.Sleep(5 * time.Second)
			started, err := cluster.Admin.StartMigrations(t.Context(), slot.NewSet(id), destinationShard, policy)
			require.NoError(t, err)
			time.Sleep(2 * time.Second)
			cluster.Kill(followers[0])
			writers.Wait()
			ended := cluster.WaitForMigration(started[0])
			require.Equal(t, api.MigrationSucceeded, ended.State, ended.Message)
		})
	}
}
