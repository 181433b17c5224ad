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

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestFlushAllReportsASlotThatMovedBetweenTheCallsToTwoShards(t *testing.T) {
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	client, key := cluster.NewClient(), slot.MakeKey(7, "key")
	flushShard := func(shard int) error { return cluster.NewNodeClient(cluster.FindLeader(shard)).FlushAll(ctx).Err() }
	cluster.Migrate("5", destinationShard)
	require.NoError(t, flushShard(sourceShard), "the destination has yet to be flushed")
	cluster.Migrate("6", destinationShard)
	require.NoError(t, client.Set(ctx, key, 1, 0).Err())

	require.NoError(t, flushShard(destinationShard))
	cluster.Migrate("7", destinationShard)
	require.ErrorContains(t, flushShard(sourceShard), "UNKNOWNOUTCOME slots 7 moved")
	require.ErrorContains(t, flushShard(sourceShard), "UNKNOWNOUTCOME slots 7 moved", "the first reply may have been lost")

	require.NoError(t, flushShard(destinationShard))
	require.NoError(t, flushShard(sourceShard))
	require.Equal(t, redis.Nil, client.Get(ctx, key).Err())
}

func TestFlushAllSucceedsForAClientThatStopsAtTheFirstError(t *testing.T) {
	const reportCount = 3
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	flushShard := func(shard int) error { return cluster.NewNodeClient(cluster.FindLeader(shard)).FlushAll(ctx).Err() }
	for _, slots := range []string{"7", "8"} {
		require.NoError(t, flushShard(destinationShard))
		cluster.Migrate(slots, destinationShard)
		for range reportCount {
			require.ErrorContains(t, flushShard(sourceShard), slots+" moved")
		}
		// A new leader restarts the count.
		err := flushShard(sourceShard)
		for attempt := 0; err != nil && attempt < 2*reportCount; attempt++ {
			err = flushShard(sourceShard)
		}
		require.NoError(t, err)
	}
}

func TestScanOfOneTagFollowsItsSlot(t *testing.T) {
	const keyCount = 50
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	client, pattern := cluster.NewClient(), slot.MakeKey(7, "*")
	scanToEnd := func(scanner redis.Cmdable, cursor uint64) (keys []string) {
		iterator := scanner.Scan(ctx, cursor, pattern, 10).Iterator()
		for key := range iterator.Vals(ctx) {
			keys = append(keys, key)
		}
		require.NoError(t, iterator.Err())
		return keys
	}
	loadKeys(t, client, 7, keyCount, 8)
	expected := scanToEnd(client, 0)
	require.Len(t, expected, keyCount)
	unnamedClient := redis.NewClient(&redis.Options{Addr: cluster.FindLeader(sourceShard).ClientAddress, DisableIdentity: true})
	defer unnamedClient.Close()
	firstPage, cursor, err := unnamedClient.Scan(ctx, 0, pattern, 10).Result()
	require.NoError(t, err)

	cluster.Migrate("7", destinationShard)
	require.Equal(t, expected, append(firstPage, scanToEnd(unnamedClient, cursor)...), "the scan began before the cutover")
	require.Empty(t, scanToEnd(unnamedClient, 0), "another client scans every shard")
	var scannedCount atomic.Int64
	require.NoError(t, client.ForEachMaster(ctx, func(ctx context.Context, leader *redis.Client) error {
		keys, _, err := leader.Scan(ctx, 0, pattern, 10*keyCount).Result()
		scannedCount.Add(int64(len(keys)))
		return err
	}))
	require.EqualValues(t, keyCount, scannedCount.Load(), "go-redis scans every shard")
}

func TestFlushAllReportsAMovedSlotAfterBothShardsRestart(t *testing.T) {
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	flushShard := func(shard int) error { return cluster.NewNodeClient(cluster.FindLeader(shard)).FlushAll(ctx).Err() }
	restartShard := func(shard int) {
		nodes := append(cluster.FindFollowers(shard), cluster.FindLeader(shard))
		cluster.Stop(nodes...)
		cluster.Start(nodes...)
		cluster.WaitUntilReady()
	}
	require.NoError(t, flushShard(destinationShard))
	restartShard(destinationShard)
	cluster.Migrate("7", destinationShard)
	restartShard(sourceShard)
	require.ErrorContains(t, flushShard(sourceShard), "UNKNOWNOUTCOME slots 7 moved")
	require.NoError(t, flushShard(destinationShard))
	require.NoError(t, flushShard(sourceShard))
}

func TestFlushAllReportsAMovedSlotThatTheHistoryHasDropped(t *testing.T) {
	const historyLength = 128
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 3}), t.Context()
	flushShard := func(shard int) error { return cluster.NewNodeClient(cluster.FindLeader(shard)).FlushAll(ctx).Err() }
	require.NoError(t, flushShard(destinationShard))
	cluster.Migrate("7", destinationShard)
	for index := range historyLength + 2 {
		cluster.Migrate(fmt.Sprint(100+index), 2)
	}
	nodes := append(cluster.FindFollowers(sourceShard), cluster.FindLeader(sourceShard))
	cluster.Stop(nodes...)
	cluster.Start(nodes...)
	cluster.WaitUntilReady()
	require.ErrorContains(t, flushShard(sourceShard), "UNKNOWNOUTCOME slots 7")
}

func TestShardCommandsCoverASlotBetweenHandoffAndActivate(t *testing.T) {
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	client := cluster.NewClient()
	for id, testCase := range []struct {
		arguments []any
		expected  any
	}{
		{[]any{"SCAN", 0, "MATCH", slot.MakeKey(0, "*")}, []any{"0", []any{slot.MakeKey(0, "key")}}},
		{[]any{"KEYS", "*"}, []any{slot.MakeKey(1, "key")}},
		{[]any{"RANDOMKEY"}, slot.MakeKey(2, "key")},
		{[]any{"DBSIZE"}, int64(1)},
	} {
		key := slot.MakeKey(slot.ID(id), "key")
		require.NoError(t, client.Set(ctx, key, 1, 0).Err())
		point := enableFailpoint(t, cluster, cluster.FindLeader(sourceShard), driver.StepSend, protocol.KindActivate)
		started := cluster.StartMigration(fmt.Sprint(id), destinationShard)
		point.waitUntilReached()
		reply, err := cluster.NewNodeClient(cluster.FindLeader(destinationShard)).Do(ctx, testCase.arguments...).Result()
		point.disable()
		require.NoError(t, err, testCase.arguments)
		require.Equal(t, testCase.expected, reply, testCase.arguments)
		require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(started).State)
		require.NoError(t, client.Del(ctx, key).Err())
	}
}

func TestShardCommandsFailIfTheSourceOfACopiedSlotIsDown(t *testing.T) {
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	source := cluster.FindLeader(sourceShard)
	point := enableFailpoint(t, cluster, source, driver.StepSend, protocol.KindActivate)
	cluster.StartMigration("7", destinationShard)
	point.waitUntilReached()
	cluster.Kill(append(cluster.FindFollowers(sourceShard), source)...)
	destination := cluster.NewNodeClient(cluster.FindLeader(destinationShard))
	require.ErrorContains(t, destination.DBSize(ctx).Err(), "UNAVAILABLE the owner of slots 7 is unknown")
	require.ErrorContains(t, destination.FlushAll(ctx).Err(), "UNKNOWNOUTCOME slots 7 ")
	require.NoError(t, destination.Keys(ctx, slot.MakeKey(16000, "*")).Err(), "the pattern excludes slot 7")
}

func TestFlushAllReportsAMovedSlotLongAfterTheFlushOfItsOwner(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("it waits for 12 minutes")
	}
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	flushShard := func(shard int) error { return cluster.NewNodeClient(cluster.FindLeader(shard)).FlushAll(ctx).Err() }
	require.NoError(t, flushShard(destinationShard))
	cluster.Migrate("7", destinationShard)
	time.Sleep(6 * time.Minute)
	require.ErrorContains(t, flushShard(sourceShard), "UNKNOWNOUTCOME slots 7 moved")
	require.ErrorContains(t, flushShard(sourceShard), "UNKNOWNOUTCOME slots 7 moved", "the first reply may have been lost")
	require.NoError(t, flushShard(destinationShard))
	require.NoError(t, flushShard(sourceShard))

	require.NoError(t, flushShard(destinationShard))
	cluster.Migrate("8", destinationShard)
	time.Sleep(6 * time.Minute)
	require.NoError(t, flushShard(sourceShard), "the flush of the destination belongs to the previous one of the source")
}

func TestConcurrentFlushesAllReportAMovedSlot(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the calls must overlap")
	}
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	require.NoError(t, cluster.NewNodeClient(cluster.FindLeader(destinationShard)).FlushAll(ctx).Err())
	cluster.Migrate("7", destinationShard)
	source := cluster.NewNodeClient(cluster.FindLeader(sourceShard))
	errs := make([]error, 6)
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() { errs[index] = source.FlushAll(ctx).Err() })
	}
	group.Wait()
	for _, err := range append(errs, source.FlushAll(ctx).Err()) {
		require.ErrorContains(t, err, "UNKNOWNOUTCOME slots 7 moved")
	}
}

func TestFlushesThatArriveBeforeTheLastReportAlsoReportAMovedSlot(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the calls must overlap")
	}
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	require.NoError(t, cluster.NewNodeClient(cluster.FindLeader(destinationShard)).FlushAll(ctx).Err())
	cluster.Migrate("7", destinationShard)
	source := cluster.NewNodeClient(cluster.FindLeader(sourceShard))
	errs := make([]error, 6)
	errs[0], errs[1] = source.FlushAll(ctx).Err(), source.FlushAll(ctx).Err()
	var calls []func()
	for index := 2; index < len(errs); index++ {
		client := cluster.NewNodeClient(cluster.FindLeader(sourceShard))
		require.NoError(t, client.Ping(ctx).Err())
		calls = append(calls, func() { errs[index] = client.FlushAll(ctx).Err() })
	}
	var group sync.WaitGroup
	for _, call := range calls {
		group.Go(call)
	}
	group.Wait()
	for _, err := range errs {
		require.ErrorContains(t, err, "UNKNOWNOUTCOME slots 7 moved")
	}
	require.NoError(t, source.FlushAll(ctx).Err())
}
