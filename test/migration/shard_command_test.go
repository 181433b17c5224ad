package migration

import (
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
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

	require.NoError(t, flushShard(sourceShard))
	require.NoError(t, flushShard(destinationShard))
	require.Equal(t, redis.Nil, client.Get(ctx, key).Err())
}
