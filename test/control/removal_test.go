package control

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startSlowMigration starts a migration of slot id that stays active, and waits until it has an import.
func startSlowMigration(t *testing.T, cluster *clustertest.Cluster, id slot.ID, destination int) api.Migration {
	client := cluster.NewClient()
	for index := range 300 {
		require.NoError(t, client.Set(t.Context(), slot.MakeKey(id, fmt.Sprint(index)), strings.Repeat("v", 1000), 0).Err())
	}
	cluster.RunCLI("import-limit", "--shard", fmt.Sprint(destination), "--keys-per-second", "1")
	migration := cluster.StartMigration(fmt.Sprint(id), destination)
	clustertest.WaitUntil(t, "the destination imports", func() error {
		roles, err := admin.CallNode(t.Context(), cluster.Admin, cluster.FindLeader(destination).ClientAddress, api.GetSlotRoles, api.ShardID(destination))
		return expectf(roles.Importing.Contains(id), "the roles are %+v, and the error is %v", roles, err)
	})
	return migration
}

func waitForDeletedStores(t *testing.T, cluster *clustertest.Cluster, nodes ...*clustertest.Process) {
	for _, node := range nodes {
		clustertest.WaitUntil(t, node.Name+" has deleted its store", func() error {
			_, err := os.Stat(filepath.Join(cluster.GetDataDirectory(node), "store"))
			return expectf(os.IsNotExist(err), "stat returned %v", err)
		})
	}
}

func TestCancelledImportIsDiscardedAfterItsSourceIsRemoved(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	migration := startSlowMigration(t, cluster, 0, 1)
	source, destination := cluster.ListShardNodes(0), cluster.ListShardNodes(1)
	cluster.Kill(destination...)
	_, err := admin.CallController(t.Context(), cluster.Admin, api.CancelMigration, api.CancelRequest{ID: migration.ID})
	require.NoError(t, err)
	cluster.Migrate("0-5460", 2)

	// The last replica returns after its Raft group has dissolved.
	cluster.Kill(source[2])
	cluster.RunCLI("shard", "remove", "0")
	waitForDeletedStores(t, cluster, source[:2]...)
	cluster.Restart(source[:2]...)
	cluster.StartAll()
	waitForDeletedStores(t, cluster, source[2])
	clustertest.WaitUntil(t, "the import is discarded", func() error {
		roles, err := admin.CallNode(t.Context(), cluster.Admin, cluster.FindLeader(1).ClientAddress, api.GetSlotRoles, 1)
		return expectf(err == nil && roles.Importing.IsEmpty(), "the roles are %+v, and the error is %v", roles, err)
	})
	cluster.RunCLI("verify")
	require.EqualValues(t, 300, cluster.NewClient().DBSize(t.Context()).Val())
}

func TestRemovedDestinationDeletesItsCancelledImport(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	cluster.Migrate("8192-16383", 0)
	migration := startSlowMigration(t, cluster, 0, 1)
	destination := cluster.ListShardNodes(1)
	cluster.Kill(destination...)
	_, err := admin.CallController(t.Context(), cluster.Admin, api.CancelMigration, api.CancelRequest{ID: migration.ID})
	require.NoError(t, err)
	cluster.RunCLI("shard", "remove", "1")
	cluster.Start(destination...)
	waitForDeletedStores(t, cluster, destination...)
	cluster.RunCLI("verify")
}

func TestReplicaOfARemovedShardIsReleasedByNodesThatItNeverKnew(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, SpareCount: 3})
	waitForNoWarning(t, cluster)
	cluster.Migrate("8192-16383", 0)
	originals, spares := cluster.ListShardNodes(1), cluster.ListShardNodes(localcluster.NoShard)
	cluster.Kill(originals[0])
	for index, node := range originals {
		cluster.RunCLI("replica", "replace", node.ClientAddress, "--with", spares[index].ClientAddress)
	}
	waitForDeletedStores(t, cluster, originals[1:]...)
	cluster.RunCLI("shard", "remove", "1")
	waitForDeletedStores(t, cluster, spares...)
	cluster.Restart(spares...)
	cluster.Start(originals[0])
	waitForDeletedStores(t, cluster, originals[0])
	waitForNoWarning(t, cluster)
}
