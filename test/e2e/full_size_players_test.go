package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/bench"
	"github.com/slotkv/slotkv/internal/tools/bench/stockclient"
	"github.com/slotkv/slotkv/internal/tools/bench/workload"
)

func TestFullSizePlayersSurviveACancelAKilledLeaderAndAMigration(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	config := bench.NewConfig()
	config.Workload.Name, config.Workload.RecordCount, config.Workload.ZipfExponent = workload.FullSizeName, 36, 1
	config.Workload.Seed, config.ReusesData = 1, true
	runTrafficDuring(t, cluster, config, func(waitForWrites func()) {
		waitForWrites()
		// The limit keeps both migrations running until the cancel and the kill.
		cluster.RunCLI("import-limit", "--shard", "1", "--bytes-per-second", "500KB")
		cancelled := cluster.StartMigration("0-3", 1)
		waitForWrites()
		_, err := cluster.Admin.CancelMigration(t.Context(), cancelled.ID)
		require.NoError(t, err)
		require.Equal(t, api.MigrationCancelled, cluster.WaitForMigration(cancelled).State)

		interrupted := cluster.StartMigration("0-3", 1)
		waitForWrites()
		leader := cluster.FindLeader(0)
		cluster.Kill(leader)
		waitForWrites()
		cluster.Start(leader)
		cluster.RunCLI("import-limit", "--shard", "1", "--bytes-per-second", "0")
		if cluster.WaitForMigration(interrupted).State != api.MigrationSucceeded {
			cluster.Migrate("0-3", 1)
		}
		waitForWrites()
	})
	require.Equal(t, 1, cluster.FindOwner(0).Shard)
	cluster.RunCLI("verify")

	// A second run reuses the data, and moves it back under the traffic of a stock client.
	config.Workload.Seed, config.Rate, config.Warmup, config.Duration = 2, 300, 0, 0
	config.MovingSlots, config.NeedsMigrations = slot.NewSet(0, 1, 2, 3), true
	config.Scenarios, config.Timeout = []bench.Scenario{&bench.Cutovers{Count: 1, Interval: 300 * time.Millisecond}}, clustertest.WaitTimeout
	config.StockClient, config.StockPoolSize = stockclient.Name, config.ConnectionCount
	report, err := bench.Run(t.Context(), cluster.Admin, config)
	require.NoError(t, err)
	require.NoError(t, report.Check(), "%q %q", report.WrongAnswers, report.Failures)
	require.True(t, report.IsDataReused)
	result := report.Scenarios[0].Result.(bench.CutoverResult)
	require.Len(t, result.Migrations, 1)
	require.Positive(t, report.FindPhase(bench.PhaseEvent).Writes.Count)
	require.Positive(t, result.During.Count+result.After.Count)
}
