package migration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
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
