package control

import (
	"errors"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// checkWatchIsRequired fails unless the owner of slot id refuses an unwatched transaction on the key called name.
func checkWatchIsRequired(t *testing.T, cluster *clustertest.Cluster, id slot.ID, name string) error {
	_, err := cluster.NewNodeClient(cluster.FindOwner(id)).TxPipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		return pipeline.Incr(t.Context(), slot.MakeKey(id, name)).Err()
	})
	return expectf(errors.Is(err, redis.TxFailedErr), "EXEC on %q in slot %d returned error %v, expected null", name, id, err)
}

func TestSettingsNameTheShardThatDoesNotEnforceARequiredWatch(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	require.Contains(t, cluster.RunCLI("settings", "--require-watch", "*wallet", "--require-watch", "*a,b"), `["*a,b" "*wallet"]`)
	require.NoError(t, checkWatchIsRequired(t, cluster, slot.Count-1, "a,b"))
	clustertest.RequireFailure(t, "expected 1 to 256", "settings", "--require-watch", "", "--seed", cluster.GetSeed())
	clustertest.RequireFailure(t, "is not among", "settings", "--no-require-watch", "wallet", "--seed", cluster.GetSeed())

	cluster.Kill(cluster.ListShardNodes(1)...)
	clustertest.RequireFailure(t, "shard 1 may not enforce",
		"settings", "--require-watch", "*bag", "--no-require-watch", "*a,b", "--timeout", "1s", "--seed", cluster.GetSeed())
	require.NoError(t, checkWatchIsRequired(t, cluster, 0, "bag"))
	require.Error(t, checkWatchIsRequired(t, cluster, 0, "a,b"))
	cluster.Start(cluster.ListShardNodes(1)...)
	clustertest.WaitUntil(t, "shard 1 has the change", func() error { return checkWatchIsRequired(t, cluster, slot.Count-1, "bag") })
	cluster.RunCLI("verify")

	cluster.Kill(cluster.ListControllers()...)
	cluster.Stop(cluster.ListNodes()...)
	cluster.Start(cluster.ListNodes()...)
	require.NoError(t, checkWatchIsRequired(t, cluster, 0, "wallet"))
}

func TestNewShardAndNewReplicaHaveTheCatalog(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 4})
	cluster.RunCLI("settings", "--require-watch", "*wallet", "--spread-leaders=false")
	cluster.RunCLI("shard", "add")
	cluster.Migrate("0", 1)
	require.NoError(t, checkWatchIsRequired(t, cluster, 0, "wallet"))

	spare := runJSON[api.ClusterStatus](t, cluster, "status").Spares[0]
	cluster.RunCLI("replica", "replace", cluster.FindFollowers(0)[0].ClientAddress)
	clustertest.WaitUntil(t, "the new replica leads", func() error {
		result := clustertest.RunCommand(t, "shard", "transfer-leadership", "0", "--to", spare.ClientAddress, "--seed", cluster.GetSeed())
		return expectf(result.ExitCode == 0, "%s", result.Stderr)
	})
	cluster.Kill(cluster.ListControllers()...)
	require.NoError(t, checkWatchIsRequired(t, cluster, 1, "wallet"))
}

func TestRecoveredControllersAdoptTheCatalogAndSupersedeASilentShard(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	changeWithoutShard := func(expectedMessage, pattern string) {
		clustertest.RequireFailure(t, expectedMessage,
			"settings", "--require-watch", pattern, "--timeout", "0s", "--seed", cluster.GetSeed())
	}
	cluster.RunCLI("settings", "--require-watch", "*wallet")
	cluster.Kill(cluster.ListShardNodes(0)...)
	changeWithoutShard("shard 0 may not", "*unconfirmed-1")
	changeWithoutShard("shard 0 may not", "*unconfirmed-2")

	eraseControllers(t, cluster)
	cluster.Kill(cluster.ListShardNodes(1)...)
	cluster.Start(append(cluster.ListControllers(), cluster.ListShardNodes(0)...)...)
	cluster.FindOwner(0)
	cluster.RunCLI("recover-controllers")
	changeWithoutShard("shard 1 may not", "*bag")

	cluster.Start(cluster.ListShardNodes(1)...)
	clustertest.WaitUntil(t, "shard 1 has the last change", func() error { return checkWatchIsRequired(t, cluster, slot.Count-1, "bag") })
	require.Contains(t, cluster.RunCLI("settings"), `["*bag" "*wallet"]`)
}

func TestRestoreSetsOnlyTheRequiredWatchesThatWereNeverSet(t *testing.T) {
	t.Parallel()
	source, target, directory := clustertest.Start(t, clustertest.Options{}), clustertest.Start(t, clustertest.Options{}), t.TempDir()
	source.RunCLI("settings", "--require-watch", "*wallet", "--require-watch", "<*>")
	source.RunCLI("backup", "--dir", directory)
	target.RunCLI("restore", "--dir", directory)
	require.NoError(t, checkWatchIsRequired(t, target, 0, "wallet"))

	source.RunCLI("settings", "--no-require-watch", "*wallet", "--no-require-watch", "<*>")
	source.RunCLI("restore", "--dir", directory)
	require.Error(t, checkWatchIsRequired(t, source, 0, "wallet"))
}

func TestRestoreAddsItsRequiredWatchesToThoseOfAnotherCluster(t *testing.T) {
	t.Parallel()
	source, target, directory := clustertest.Start(t, clustertest.Options{}), clustertest.Start(t, clustertest.Options{}), t.TempDir()
	source.RunCLI("settings", "--require-watch", "*wallet")
	source.RunCLI("backup", "--dir", directory)
	target.RunCLI("settings", "--require-watch", "*bag")
	target.RunCLI("restore", "--dir", directory)
	require.NoError(t, checkWatchIsRequired(t, target, 0, "wallet"))
	require.NoError(t, checkWatchIsRequired(t, target, 0, "bag"))
}

func TestDryRunChecksTheRequiredWatchesAndAddsNone(t *testing.T) {
	t.Parallel()
	source, target, directory := clustertest.Start(t, clustertest.Options{}), clustertest.Start(t, clustertest.Options{}), t.TempDir()
	source.RunCLI("settings", "--require-watch", "*wallet")
	source.RunCLI("backup", "--dir", directory)
	target.RunCLI("restore", "--dir", directory, "--dry-run")
	require.NotContains(t, target.RunCLI("settings"), "wallet")

	arguments := []string{"settings"}
	for index := range 64 {
		arguments = append(arguments, "--require-watch", "bag"+strconv.Itoa(index)+":*")
	}
	target.RunCLI(arguments...)
	clustertest.RequireFailure(t, "expected at most 64", "restore", "--dir", directory, "--dry-run", "--seed", target.GetSeed())
}
