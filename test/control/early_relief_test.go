package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func waitForOnlyMigration(t *testing.T, cluster *clustertest.Cluster, expected api.MigrationState) api.Migration {
	var migrations []api.Migration
	clustertest.WaitUntil(t, "the only migration is "+string(expected), func() (err error) {
		migrations, err = cluster.Admin.ListMigrations(t.Context())
		return expectf(len(migrations) == 1 && migrations[0].State == expected, "migrations are %+v, error %v", migrations, err)
	})
	return migrations[0]
}

func TestEventPlanAdoptsTheCopyThatTheFirstHeatHasPrepared(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	cluster.RunCLI("rebalance", "auto", "on", "--min-ops", "10")
	traffic := startTraffic(t, cluster, listSlots(60, 1))
	prepared := waitForOnlyMigration(t, cluster, api.MigrationPrepared)
	requireRefusal(t, cluster, "rebalance status", "no plan has been started")
	waitForStatus(t, cluster, "one plan has spread the load", func(status api.ClusterStatus) bool { return status.Imbalance.Load < 1.15 })
	plan := runJSON[api.Plan](t, cluster, "rebalance status")
	require.EqualValues(t, 1, plan.ID)
	require.Equal(t, api.PlanCompleted, plan.State)
	require.Equal(t, prepared.ID, plan.Moves[0].Migration)
	traffic.verify()
}

func TestBurstMovesNoSlot(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	cluster.RunCLI("rebalance", "auto", "on", "--min-ops", "10")
	traffic := startTraffic(t, cluster, listSlots(60, 1))
	waitForOnlyMigration(t, cluster, api.MigrationPrepared)
	traffic.verify()
	waitForOnlyMigration(t, cluster, api.MigrationCancelled)
	requireRefusal(t, cluster, "rebalance status", "no plan has been started")
	cluster.RunCLI("verify")
}
