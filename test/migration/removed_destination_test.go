package migration

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestExportIsPurgedAfterItsDestinationIsRemoved(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	loadKeys(t, cluster.NewClient(), 16000, 100, 8)
	source := cluster.ListShardNodes(2)
	for _, node := range source {
		enableFailpoint(t, cluster, node, driver.StepPropose, protocol.KindPurge)
	}
	cluster.Migrate("16000", 1)
	cluster.Kill(source...)
	cluster.Migrate("5461-10921,16000", 0)
	cluster.RunCLI("shard", "remove", "1")
	cluster.Kill(cluster.ListShardNodes(1)...)
	cluster.Start(source...)
	clustertest.WaitUntil(t, "the source has purged its export", func() error {
		migrations, err := admin.CallNode(t.Context(), cluster.Admin, cluster.FindLeader(2).ClientAddress, api.ListShardMigrations, api.Empty{})
		if err != nil || len(migrations) != 1 || migrations[0].State != api.MigrationSucceeded {
			return fmt.Errorf("the migrations are %+v: %w", migrations, err)
		}
		return nil
	})
	requireKeys(t, cluster.NewClient(), 16000, 100, 8)
}

func TestRemovedDestinationKeepsAnImportThatWasHandedOff(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	cluster.Migrate("8192-16383", 0)
	loadKeys(t, cluster.NewClient(), 0, 100, 8)
	var points []*enabledFailpoint
	for _, node := range cluster.ListShardNodes(1) {
		points = append(points, enableFailpoint(t, cluster, node, driver.StepReceive, protocol.KindActivate))
	}
	migration := cluster.StartMigration("0", 1)
	waitUntilAnyIsReached(t, points)

	// The controllers lose the migration, as they do in a rebuild without its two shards.
	migration.State = api.MigrationFailed
	_, err := admin.CallController(t.Context(), cluster.Admin, api.ReportMigration, migration)
	require.NoError(t, err)
	_, err = admin.CallController(t.Context(), cluster.Admin, api.RemoveShard, api.ShardRequest{Shard: 1})
	require.NoError(t, err)
	clustertest.WaitUntil(t, "the destination has asked the source", func() error {
		for _, node := range cluster.ListShardNodes(1) {
			if log, _ := os.ReadFile(cluster.GetLogPath(node)); strings.Contains(string(log), "is in state "+string(api.MigrationHandedOff)) {
				return nil
			}
		}
		return fmt.Errorf("no log of shard 1 names the state %s", api.MigrationHandedOff)
	})
	for _, point := range points {
		point.disable()
	}
	owner := cluster.FindOwner(0)
	require.Equal(t, 1, owner.Shard)
	require.EqualValues(t, 100, cluster.NewNodeClient(owner).ClusterCountKeysInSlot(t.Context(), 0).Val())
}
