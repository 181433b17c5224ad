package clients

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"github.com/valkey-io/valkey-go"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const retryDelay = 20 * time.Millisecond

// incrementRequest increments key once or more, and returns the replies.
type incrementRequest func(ctx context.Context, key string) ([]int64, error)

type goDriver struct {
	isTolerant, isStopped atomic.Bool
	loops                 errgroup.Group
}

func (d *goDriver) tolerateFaults() { d.isTolerant.Store(true) }

func (d *goDriver) stop() error {
	d.isStopped.Store(true)
	return d.loops.Wait()
}

func startGoDriver(ctx context.Context, requests []incrementRequest, incrementOnce func(key, token string) (int64, error)) driver {
	d := &goDriver{}
	for _, key := range counterKeys {
		d.loops.Go(func() error {
			value := int64(0)
			for round := 0; !d.isStopped.Load(); round++ {
				var replies []int64
				var err error
				if !d.isTolerant.Load() {
					if replies, err = requests[round%len(requests)](ctx, key); err != nil {
						return fmt.Errorf("round %d on key %s: %w", round, key, err)
					}
				} else if reply, err := incrementOnce(key, fmt.Sprint(key, ":", value)); err == nil {
					replies = []int64{reply}
				} else {
					time.Sleep(retryDelay)
				}
				for _, reply := range replies {
					if value++; reply != value {
						return fmt.Errorf("round %d on key %s returned %d, expected %d", round, key, reply, value)
					}
				}
			}
			return nil
		})
	}
	return d
}

func TestGoRedis(t *testing.T) {
	t.Parallel()
	runScenario(t, func(seed string) driver {
		client, script := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{seed}}), redis.NewScript(incrementScript)
		t.Cleanup(func() { _ = client.Close() })
		require.NoError(t, script.Load(t.Context(), client).Err())
		incrementTwice := func(newPipeline func() redis.Pipeliner) incrementRequest {
			return func(ctx context.Context, key string) ([]int64, error) {
				pipeline := newPipeline()
				first, second := pipeline.Incr(ctx, key), pipeline.Incr(ctx, key)
				_, err := pipeline.Exec(ctx)
				return []int64{first.Val(), second.Val()}, err
			}
		}
		return startGoDriver(t.Context(), []incrementRequest{
			func(ctx context.Context, key string) ([]int64, error) {
				return wrapReply(client.Incr(ctx, key).Result())
			},
			incrementTwice(client.TxPipeline),
			incrementTwice(client.Pipeline),
			func(ctx context.Context, key string) ([]int64, error) {
				return wrapReply(script.EvalSha(ctx, client, []string{key}).Int64())
			},
		}, func(key, token string) (int64, error) {
			return client.Do(t.Context(), "ONCE", token, 600, "INCR", key).Int64()
		})
	})
}

func wrapReply(reply int64, err error) ([]int64, error) { return []int64{reply}, err }

func newValkeyClient(t *testing.T, seed string) valkey.Client {
	client, err := valkey.NewClient(valkey.ClientOption{InitAddress: []string{seed}})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	require.Equal(t, valkey.ClientModeCluster, client.Mode())
	return client
}

func TestValkeyGo(t *testing.T) {
	t.Parallel()
	runScenario(t, func(seed string) driver {
		client, script := newValkeyClient(t, seed), valkey.NewLuaScript(incrementScript)
		increment := func(key string) valkey.Completed { return client.B().Incr().Key(key).Build() }
		return startGoDriver(t.Context(), []incrementRequest{
			func(ctx context.Context, key string) ([]int64, error) {
				return wrapReply(client.Do(ctx, increment(key)).AsInt64())
			},
			func(ctx context.Context, key string) ([]int64, error) {
				return client.DoMulti(ctx, client.B().Multi().Build(), increment(key), increment(key), client.B().Exec().Build())[3].AsIntSlice()
			},
			func(ctx context.Context, key string) ([]int64, error) {
				results := client.DoMulti(ctx, increment(key), increment(key))
				first, firstError := results[0].AsInt64()
				second, secondError := results[1].AsInt64()
				return []int64{first, second}, errors.Join(firstError, secondError)
			},
			func(ctx context.Context, key string) ([]int64, error) {
				return wrapReply(script.Exec(ctx, client, []string{key}, nil).AsInt64())
			},
		}, func(key, token string) (int64, error) {
			return client.Do(t.Context(), client.B().Arbitrary("ONCE").Keys(token).Args("600", "INCR", key).Build()).AsInt64()
		})
	})
}

func TestValkeyGoCacheFollowsWritesAcrossCutoverAndFailover(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	reader, writer, key := newValkeyClient(t, cluster.GetSeed()), cluster.NewClient(), counterKeys[0]
	for index, event := range []func(){
		func() {},
		func() {},
		func() { cluster.Migrate(movingSlots, 1) },
		func() { cluster.Kill(cluster.FindLeader(1)) },
	} {
		event()
		clustertest.WaitUntil(t, "the write succeeds", func() error { return writer.Set(t.Context(), key, index, 0).Err() })
		clustertest.WaitUntil(t, "the cache holds the new value", func() error {
			result := reader.DoCache(t.Context(), reader.B().Get().Key(key).Cache(), time.Hour)
			if value, err := result.AsInt64(); err != nil || value != int64(index) || !result.IsCacheHit() {
				return errors.Join(err, fmt.Errorf("value is %d, expected a cache hit with %d", value, index))
			}
			return nil
		})
	}
}
