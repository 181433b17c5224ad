package migration

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
)

func TestDestinationWithoutACheckpointIsSalvaged(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	cluster := startVolumeCluster(t)
	nodes := cluster.ListShardNodes(1)
	cluster.setCapacity(2000*mebibyte, nodes...)
	hash, client := cluster.loadHash(5), cluster.NewClient()
	cluster.Migrate("5", 1)
	key := slot.MakeKey(5, "after the import")
	require.NoError(t, client.Set(t.Context(), key, "value", 0).Err())
	cluster.Kill(nodes...)
	for _, node := range nodes {
		require.NoError(t, os.WriteFile(filepath.Join(cluster.GetDataDirectory(node), "REBUILD"), []byte("injected damage"), 0o600))
	}
	cluster.Start(nodes...)

	var value string
	clustertest.WaitUntil(t, "the destination serves the imported slot", func() (err error) {
		value, err = client.Get(t.Context(), key).Result()
		return err
	})
	require.Equal(t, "value", value)
	hash.requireFields(t, client)
	cluster.WaitUntilReady()
	verifyCluster(t, cluster.Cluster)
}
