package control

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/controller"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// saveControllers copies the directory of the controllers' leader. It returns a function that erases
// all controllers and forces a recovery from the copy.
func saveControllers(t *testing.T, cluster *clustertest.Cluster) (restoreControllers func()) {
	survivor, directory := findControllerLeader(t, cluster), t.TempDir()
	cluster.Stop(survivor)
	require.NoError(t, os.CopyFS(directory, os.DirFS(cluster.GetDataDirectory(survivor))))
	cluster.Start(survivor)
	return func() {
		eraseControllers(t, cluster)
		require.NoError(t, os.CopyFS(cluster.GetDataDirectory(survivor), os.DirFS(directory)))
		cluster.Start(cluster.ListControllers()...)
		callController(t, cluster, replica.GetForceRecoveryMethod(controller.GroupName), struct{}{}, survivor)
	}
}

func eraseControllers(t *testing.T, cluster *clustertest.Cluster) {
	cluster.Kill(cluster.ListControllers()...)
	for _, p := range cluster.ListControllers() {
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(p)))
	}
}

// describeLayout maps each shard to its slots and replicas.
func describeLayout(status api.ClusterStatus) map[api.ShardID]map[string]bool {
	layout := map[api.ShardID]map[string]bool{}
	for _, shard := range status.Shards {
		layout[shard.ID] = map[string]bool{shard.Slots.String(): true}
		for _, node := range shard.Replicas {
			layout[shard.ID][node.ClientAddress] = true
		}
	}
	return layout
}

// waitForRebuild fails as soon as one of the replicas has deleted its store.
func waitForRebuild(t *testing.T, cluster *clustertest.Cluster, replicas ...*clustertest.Process) api.ClusterStatus {
	return waitForStatus(t, cluster, "the controllers have rebuilt their state", func(status api.ClusterStatus) bool {
		for _, node := range replicas {
			require.DirExists(t, filepath.Join(cluster.GetDataDirectory(node), "store"), "%s deleted its store", node.Name)
		}
		return status.IsReady && len(status.Warnings) == 1 && strings.Contains(status.Warnings[0], "rebuilt their state")
	})
}

func TestRestoredControllersKeepNewerShardsAndCatchUp(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 7})
	restoreControllers := saveControllers(t, cluster)
	traffic := startTraffic(t, cluster, listSlots(20, 1))
	var addresses []string
	for _, node := range cluster.ListNodes() {
		addresses = append(addresses, node.ClientAddress)
	}
	cluster.RunCLI("shard", "add", "--nodes", strings.Join(addresses[3:6], ","))
	migration := cluster.Migrate("0-9", 1)
	cluster.RunCLI("replica", "replace", cluster.FindFollowers(0)[0].ClientAddress, "--with", addresses[6])
	expected := runJSON[api.ClusterStatus](t, cluster, "status")

	// The old state lists the replicas of shard 1 as spares, and would build another shard 1.
	restoreControllers()
	require.EqualValues(t, 2, runJSON[api.ShardStatus](t, cluster, "shard add").ID)
	layout := describeLayout(waitForRebuild(t, cluster))
	delete(layout, 2)
	require.Equal(t, describeLayout(expected), layout)
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(migration).State)
	require.Greater(t, cluster.Migrate("0-4", 2).ID, migration.ID)
	traffic.verify()
	cluster.RunCLI("verify")
}

// The controllers never hear from the nodes that know better, until they have removed their shard.
func TestShardWithSlotsSurvivesItsRemovalByRestoredControllers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	cluster.Migrate("8192-16383", 0)
	restoreControllers := saveControllers(t, cluster)
	key := slot.MakeKey(0, "key")
	require.NoError(t, cluster.NewClient().Set(t.Context(), key, "value", 0).Err())
	cluster.Migrate("0", 1)
	owner := cluster.FindLeader(1)
	cluster.Kill(cluster.ListNodes()...)
	restoreControllers()
	callController(t, cluster, api.RemoveShard, api.ShardRequest{Shard: 1}, cluster.ListControllers()...)
	raiseMapVersion(t, cluster)
	cluster.Start(cluster.ListNodes()...)
	shards := waitForRebuild(t, cluster, owner).Shards
	require.Len(t, shards, 2, "the rebuild lost a shard")
	require.Equal(t, "0", shards[1].Slots.String())
	require.Equal(t, "value", cluster.NewNodeClient(cluster.FindLeader(1)).Get(t.Context(), key).Val())
	cluster.RunCLI("verify")
}

func TestControllersAreRecoveredAfterAllDirectoriesAreLost(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	traffic := startTraffic(t, cluster, listSlots(20, 1))
	cluster.Migrate("0-9", 1)
	active := startSlowMigration(t, cluster, 100, 1)
	expected := runJSON[api.ClusterStatus](t, cluster, "status")
	eraseControllers(t, cluster)
	cluster.Start(cluster.ListControllers()...)
	absentNodes := cluster.ListShardNodes(2)
	cluster.Kill(absentNodes...)
	// A node that restarts next to the empty controllers keeps running.
	cluster.Start(absentNodes[0])

	recovered := runJSON[api.ClusterStatus](t, cluster, "recover-controllers")
	require.Equal(t, expected.ClusterID, recovered.ClusterID)
	require.Len(t, recovered.Shards, len(expected.Shards), "the controllers did not recover the shards")
	require.Contains(t, clustertest.RunCommand(t, "status", "--seed", cluster.GetSeed()).Stdout, "shard 2 are unconfirmed")
	cluster.Start(absentNodes[1:]...)
	require.Equal(t, describeLayout(expected), describeLayout(waitForRebuild(t, cluster)))
	require.True(t, cluster.IsRunning(absentNodes[0]))
	cluster.RunCLI("import-limit", "--shard", "1", "--keys-per-second", "0")
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(active).State)
	cluster.Restart(cluster.ListControllers()...)
	require.Greater(t, cluster.Migrate("0-9", 2).ID, active.ID)
	traffic.verify()
	cluster.RunCLI("verify")
	cluster.RunCLI("backup", "--dir", filepath.Join(t.TempDir(), "backup"))
}

// callController calls a method on controllers without the relay of a node.
func callController[Request, Response any](t *testing.T, cluster *clustertest.Cluster, method transport.Method[Request, Response], request Request, controllers ...*clustertest.Process) {
	endpoint := transport.NewEndpoint(transport.Config{ClusterName: cluster.ClusterName})
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	_, err := method.CallLeader(ctx, endpoint.NewGroup(localcluster.ListPeerAddresses(controllers...)), request)
	require.NoError(t, err)
}
