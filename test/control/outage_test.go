package control

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestNodesRestartAndRouteWithoutControllers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	key := slot.MakeKey(0, "key")
	require.NoError(t, cluster.NewClient().Set(t.Context(), key, "value", 0).Err())
	migration := cluster.Migrate("0-9", 1)
	cluster.Kill(cluster.Processes...)
	cluster.Start(cluster.ListNodes()...)

	// Shard 2 took no part in the migration, and its stored map may predate it.
	bystander := cluster.ListShardNodes(2)[0]
	waitForRedirect(t, cluster, bystander, 0, 1)
	cluster.Kill(cluster.FindLeader(1))
	waitForRedirect(t, cluster, bystander, 0, 1)
	require.Equal(t, "value", cluster.NewNodeClient(cluster.FindLeader(1)).Get(t.Context(), key).Val())

	cluster.StartAll()
	require.Equal(t, api.MigrationSucceeded, cluster.WaitForMigration(migration).State)
	require.Greater(t, cluster.Migrate("0-9", 2).ID, migration.ID)
}

func TestControllerStateSurvivesTheLossOfEachDisk(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	traffic := startTraffic(t, cluster, listSlots(20, 1))
	clusterID := runJSON[api.ClusterStatus](t, cluster, "status").ClusterID
	for index, controller := range cluster.ListControllers() {
		cluster.Kill(controller)
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(controller)))
		cluster.Migrate("0-9", 1-index%2)
		cluster.Start(controller)
		waitForMember(t, cluster, controller)
	}
	status := waitForStatus(t, cluster, "the cluster is ready", func(status api.ClusterStatus) bool { return status.IsReady })
	require.Equal(t, clusterID, status.ClusterID)
	require.Equal(t, "0-9,8192-16383", status.Shards[1].Slots.String())
	require.Len(t, runJSON[[]api.Migration](t, cluster, "migrations"), 3)
	traffic.verify()
}

// waitForMember waits until a controller with a new disk votes. Its old membership is gone once it
// has applied entries, which its first checkpoint shows.
func waitForMember(t *testing.T, cluster *clustertest.Cluster, controller *clustertest.Process) {
	clustertest.WaitUntil(t, "the controller has a checkpoint", func() error {
		_, err := os.Stat(filepath.Join(cluster.GetDataDirectory(controller), "checkpoint"))
		return err
	})
	waitForStatus(t, cluster, "all controllers vote", func(status api.ClusterStatus) bool {
		voterCount := 0
		for _, member := range status.Controllers {
			if member.IsVoter {
				voterCount++
			}
		}
		return voterCount == 3 && len(status.Controllers) == 3
	})
}

func TestDamagedStateFilesAreRecovered(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	key := slot.MakeKey(0, "key")
	require.NoError(t, cluster.NewClient().Set(t.Context(), key, "value", 0).Err())
	cluster.Migrate("0", 1)
	for _, controller := range cluster.ListControllers() {
		waitForMember(t, cluster, controller)
	}
	cluster.Kill(cluster.Processes...)
	for _, p := range cluster.Processes {
		names := []string{"checkpoint"}
		if p.ClientAddress != "" {
			names = []string{"node.json", "map.json"}
		}
		for _, name := range names {
			path := filepath.Join(cluster.GetDataDirectory(p), name)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[len(content)/2] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o644))
		}
	}
	cluster.StartAll()
	require.Equal(t, "value", cluster.NewNodeClient(cluster.FindLeader(1)).Get(t.Context(), key).Val())
	require.EqualValues(t, 3, cluster.Migrate("0", 0).ID)
}

func TestWatchersLeaveAPartitionedController(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3, UsesProxies: true})
	leader := findControllerLeader(t, cluster)
	var others []string
	for _, controller := range cluster.ListControllers() {
		if controller != leader {
			others = append(others, controller.PeerAddress)
		}
	}
	cluster.Network.Partition([]string{leader.PeerAddress}, others)
	clustertest.WaitUntil(t, "another controller leads", func() error {
		return expectf(findControllerLeader(t, cluster) != leader, "%s still leads", leader.Name)
	})
	cluster.Migrate("0", 1)
	version := runJSON[api.ClusterStatus](t, cluster, "status").MapVersion
	waitForStatus(t, cluster, "all nodes have the map", func(status api.ClusterStatus) bool {
		for _, shard := range status.Shards {
			for _, node := range shard.Replicas {
				if node.MapVersion < version {
					return false
				}
			}
		}
		return true
	})
}

func TestDirectoryOfAnotherClusterOrNodeIsRefused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	node, controller := cluster.ListNodes()[0], cluster.ListControllers()[0]
	cluster.Stop(cluster.Processes...)
	backupDirectory := t.TempDir()
	for _, p := range cluster.Processes {
		require.NoError(t, os.Rename(cluster.GetDataDirectory(p), filepath.Join(backupDirectory, p.Name)))
	}
	// A second cluster now forms with the same name and addresses.
	cluster.StartAll()
	requireRefusedDirectory := func(p, origin *clustertest.Process, expectedMessage string) {
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(p)))
		require.NoError(t, os.Rename(filepath.Join(backupDirectory, origin.Name), cluster.GetDataDirectory(p)))
		before := describeFiles(t, cluster.GetDataDirectory(p))
		clustertest.RequireFailure(t, expectedMessage, cluster.GetArgs(p)...)
		require.Equal(t, before, describeFiles(t, cluster.GetDataDirectory(p)))
	}
	cluster.Stop(node)
	requireRefusedDirectory(node, node, "belongs to another cluster")
	requireRefusedDirectory(node, cluster.ListNodes()[1], "belongs to the node with peer address")
	cluster.Stop(controller)
	requireRefusedDirectory(controller, controller, "belongs to another cluster")
}

func describeFiles(t *testing.T, directory string) map[string]int64 {
	modificationTimes := map[string]int64{}
	require.NoError(t, filepath.Walk(directory, func(path string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Size() > 0 {
			modificationTimes[path] = info.ModTime().UnixNano()
		}
		return err
	}))
	return modificationTimes
}
