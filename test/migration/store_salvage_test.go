package migration

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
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

func TestImportedTableWithADamagedFooterOnEveryReplicaIsSalvaged(t *testing.T) {
	const versionDistance = 12
	extended.Require(t)
	t.Parallel()
	cluster := clustertest.Create(t, clustertest.Options{ShardCount: 2, MemoryBytes: 256 * mebibyte})
	cluster.StartAll()
	nodes, client := cluster.ListShardNodes(1), cluster.NewClient()
	ownKey := slot.MakeKey(destinationSlot, "before the import")
	require.NoError(t, client.Set(t.Context(), ownKey, "value", 0).Err())
	hash := largeHash{key: slot.MakeKey(5, "large"), fieldCount: 10_000, valueBytes: 4096}
	hash.loadFields(t, client)
	cluster.Stop(nodes...) // Each writes a checkpoint.
	cluster.Start(nodes...)
	cluster.FindLeader(1)
	cluster.WaitUntilReady()

	// The tables stay staged until the import ends.
	var points []*enabledFailpoint
	for _, node := range nodes {
		points = append(points, enableFailpoint(t, cluster, node, driver.StepReceive, protocol.KindActivate))
	}
	cluster.StartMigration("5", 1)
	waitUntilAnyIsReached(t, points)
	var paths []string
	clustertest.WaitUntil(t, "all replicas have ingested one table", func() (err error) {
		paths, err = findIngestedTable(cluster, nodes)
		return err
	})
	cluster.Kill(nodes...)
	for index, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)-versionDistance+index] ^= 4
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(cluster.GetDataDirectory(nodes[index]), "REBUILD"), []byte("injected damage"), 0o600))
	}
	cluster.Start(nodes...)

	clustertest.WaitUntil(t, "the destination serves the imported slot", func() error { return client.HLen(t.Context(), hash.key).Err() })
	cluster.WaitUntilReady()
	verifyCluster(t, cluster)
	hash.requireFields(t, client)
	require.Equal(t, "value", client.Get(t.Context(), ownKey).Val())
}

// findIngestedTable returns the path on each of nodes of one staged table that their stores have linked.
func findIngestedTable(cluster *clustertest.Cluster, nodes []*clustertest.Process) ([]string, error) {
	pathsByName := map[string][]string{}
	for _, node := range nodes {
		paths, err := filepath.Glob(filepath.Join(cluster.GetDataDirectory(node), "staging", "*", "*.sst"))
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			var status syscall.Stat_t
			if name := filepath.Base(path); syscall.Stat(path, &status) == nil && status.Nlink > 1 {
				if pathsByName[name] = append(pathsByName[name], path); len(pathsByName[name]) == len(nodes) {
					return pathsByName[name], nil
				}
			}
		}
	}
	return nil, fmt.Errorf("the linked tables are %v", pathsByName)
}
