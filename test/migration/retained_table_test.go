package migration

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
)

func TestUnusedTablesAreNotKeptForADeadFollower(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	const id = 5
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 10_000, valueBytes: 4096}
	hash.loadFields(t, cluster.NewClient())
	leader := cluster.FindLeader(destinationShard)
	cluster.Kill(cluster.FindFollowers(destinationShard)[0])
	cluster.Migrate(fmt.Sprint(id), destinationShard)
	require.NotEmpty(t, listStagedTables(t, cluster, leader))
	cluster.Migrate(fmt.Sprint(id), sourceShard)
	require.Eventually(t, func() bool { return len(listStagedTables(t, cluster, leader)) == 0 }, 2*time.Minute, 100*time.Millisecond)
	cluster.StartAll()
	verifyCluster(t, cluster)
}

// startBusyShards loads a hash into slot id of sourceShard, and keeps the logs of both shards growing slowly.
func startBusyShards(t *testing.T, id slot.ID) (cluster *clustertest.Cluster, stopWrites func()) {
	cluster = clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client := cluster.NewClient()
	largeHash{key: slot.MakeKey(id, "large"), fieldCount: 2_000, valueBytes: 4096}.loadFields(t, client)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for clock.Sleep(ctx, 100*time.Millisecond) == nil {
			client.Incr(ctx, slot.MakeKey(0, "counter"))
			client.Incr(ctx, slot.MakeKey(slot.Count-1, "counter"))
		}
	})
	return cluster, func() {
		cancel()
		writer.Wait()
	}
}

func TestRestartsDoNotPostponeTheDeletionOfTables(t *testing.T) {
	t.Parallel()
	const id = 5
	cluster, stopWrites := startBusyShards(t, id)
	defer stopWrites()
	cluster.Migrate(fmt.Sprint(id), destinationShard)
	follower := cluster.FindFollowers(destinationShard)[0]
	require.NotEmpty(t, listStagedTables(t, cluster, follower))
	for range 6 {
		time.Sleep(staging.MaxStagedDuration / 4)
		cluster.Restart(follower)
	}
	require.Empty(t, listStagedTables(t, cluster, follower))
	verifyCluster(t, cluster)
}

func TestSuccessiveMigrationsDoNotAccumulateTables(t *testing.T) {
	t.Parallel()
	const id = 5
	cluster, stopWrites := startBusyShards(t, id)
	defer stopWrites()
	for range 6 {
		for _, shard := range []int{destinationShard, sourceShard} {
			cluster.Migrate(fmt.Sprint(id), shard)
			time.Sleep(2 * time.Second)
		}
	}
	for _, node := range cluster.ListNodes() {
		imports, err := os.ReadDir(filepath.Join(cluster.GetDataDirectory(node), "staging"))
		require.NoError(t, err)
		require.LessOrEqual(t, len(imports), 3, "%s keeps too many of its 6 imports", node.Name)
	}
	verifyCluster(t, cluster)
}
