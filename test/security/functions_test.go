package security

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func makeLibrary(name string, result int) string {
	return fmt.Sprintf("#!lua name=%s\nredis.register_function{function_name='%[1]s', flags={'no-writes'}, callback=function() return %d end}", name, result)
}

func requireResult(t *testing.T, client redis.Cmdable, function string, expected int) {
	t.Helper()
	for _, id := range []slot.ID{0, slot.Count - 1} {
		result, err := client.FCall(t.Context(), function, []string{slot.MakeKey(id, "k")}).Int()
		require.NoError(t, err)
		require.Equal(t, expected, result)
	}
}

func TestFunctionsReachEveryShardAndBackup(t *testing.T) {
	cluster, ctx := clustertest.Start(t, clustertest.Options{ShardCount: 2}), t.Context()
	client, routed := cluster.NewClient(), cluster.ConnectNode(cluster.StartRouter().ClientAddress)
	// Cluster clients send each change to every shard.
	require.NoError(t, client.ForEachMaster(ctx, func(_ context.Context, node *redis.Client) error {
		return node.FunctionLoad(ctx, makeLibrary("a", 1)).Err()
	}))
	requireResult(t, client, "a", 1)
	require.ErrorContains(t, routed.FunctionLoad(ctx, makeLibrary("a", 2)).Err(), "already exists")
	require.NoError(t, routed.FunctionLoadReplace(ctx, makeLibrary("a", 2)).Err())
	requireResult(t, routed, "a", 2)

	var loads sync.WaitGroup
	for index, node := range cluster.ListNodes() {
		loads.Go(func() {
			assert.NoError(t, cluster.ConnectNode(node.ClientAddress).FunctionLoad(ctx, makeLibrary(fmt.Sprint("f", index), index)).Err())
		})
	}
	loads.Wait()
	for index := range cluster.ListNodes() {
		requireResult(t, client, fmt.Sprint("f", index), index)
	}
	require.NoError(t, client.ForEachMaster(ctx, func(_ context.Context, node *redis.Client) error { return node.FunctionDelete(ctx, "f0").Err() }))
	require.ErrorContains(t, client.FCall(ctx, "f0", []string{"k"}).Err(), "Function not found")

	directory := filepath.Join(t.TempDir(), "backup")
	cluster.RunCLI("backup", "--dir", directory)
	cluster.Kill(cluster.ListControllers()...)
	requireResult(t, routed, "a", 2)
	require.ErrorContains(t, cluster.NewNodeClient(cluster.FindLeader(0)).FunctionFlush(ctx).Err(), "UNAVAILABLE")
	restored := clustertest.Start(t, clustertest.Options{})
	restored.RunCLI("restore", "--dir", directory, "--slots", "0")
	requireResult(t, restored.NewClient(), "a", 2)
}

func TestChangeThatAShardLacksHasAnUnknownOutcome(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	silent, client := append(cluster.FindFollowers(1), cluster.FindLeader(1)), cluster.NewNodeClient(cluster.FindLeader(0))
	cluster.Kill(silent...)
	require.ErrorContains(t, client.FunctionLoad(t.Context(), makeLibrary("a", 1)).Err(), "UNKNOWNOUTCOME")
	cluster.Start(silent...)
	clustertest.WaitUntil(t, "the load is confirmed", func() error { return client.FunctionLoad(t.Context(), makeLibrary("a", 1)).Err() })
	requireResult(t, cluster.NewClient(), "a", 1)
}

func TestLibrariesAboveTheLimitAreRefused(t *testing.T) {
	client := clustertest.Start(t, clustertest.Options{}).NewClient()
	code := makeLibrary("a", 1)
	for range 12_000 {
		code += "\n--" + rand.Text()
	}
	require.ErrorContains(t, client.FunctionLoad(t.Context(), code).Err(), "after compression, expected at most")
	require.NoError(t, client.FunctionLoad(t.Context(), code[:len(code)/2]).Err())
	requireResult(t, client, "a", 1)
}
