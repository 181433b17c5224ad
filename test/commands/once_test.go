package commands

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const counterKey = "{player}purchases"

// incrementOnce retries after every error, as an application that relies on ONCE does.
func incrementOnce(client *redis.ClusterClient, tokenIndex int64) (value int64, err error) {
	token := fmt.Sprint("{player}order:", tokenIndex)
	for deadline := time.Now().Add(clustertest.WaitTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		value, err = client.Do(context.Background(), "once", token, 3600, "eval", "return redis.call('incr', KEYS[1])", 1, counterKey).Int64()
		if err == nil {
			break
		}
	}
	return value, err
}

func TestOnceAppliesRetriesOnceAcrossFailoversAndMigrations(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client, id := cluster.NewClient(), slot.HashKey([]byte(counterKey))

	var (
		workers       errgroup.Group
		isStopping    atomic.Bool
		tokenCount    atomic.Int64
		valuesByToken sync.Map
	)
	defer isStopping.Store(true)
	for range 16 {
		workers.Go(func() error {
			for !isStopping.Load() {
				tokenIndex := tokenCount.Add(1)
				value, err := incrementOnce(client, tokenIndex)
				if err != nil {
					return err
				}
				valuesByToken.Store(tokenIndex, value)
			}
			return nil
		})
	}
	waitForProgress := func() {
		target := tokenCount.Load() + 100
		clustertest.WaitUntil(t, "more purchases complete", func() error {
			if count := tokenCount.Load(); count < target {
				return fmt.Errorf("%d tokens, expected %d", count, target)
			}
			return nil
		})
	}
	for range 2 {
		waitForProgress()
		owner := cluster.FindOwner(id)
		cluster.Restart(owner)
		waitForProgress()
		cluster.Migrate(strconv.Itoa(int(id)), 1-owner.Shard)
	}
	isStopping.Store(true)
	require.NoError(t, workers.Wait())

	var values []int64
	for tokenIndex := range tokenCount.Load() {
		value, _ := valuesByToken.Load(tokenIndex + 1)
		values = append(values, value.(int64))
	}
	// The earliest tokens have passed through every fault.
	for index, expected := range values[:400] {
		value, err := incrementOnce(client, int64(index+1))
		require.NoError(t, err)
		require.Equal(t, expected, value)
	}
	slices.Sort(values)
	for index, value := range values {
		require.EqualValues(t, index+1, value, "every token must increment the counter exactly once")
	}
	require.Equal(t, strconv.Itoa(len(values)), client.Get(context.Background(), counterKey).Val())
}
