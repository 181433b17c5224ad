package migration

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func prepareSlot(t *testing.T, cluster *clustertest.Cluster, id slot.ID, options ...string) api.Migration {
	var migrations []api.Migration
	output := cluster.RunCLI(append([]string{"migrate", "--slots", fmt.Sprint(id), "--to", fmt.Sprint(destinationShard), "--prepare", "--json"}, options...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &migrations))
	require.Equal(t, api.MigrationPrepared, migrations[0].State)
	return migrations[0]
}

func waitForState(t *testing.T, cluster *clustertest.Cluster, id api.Epoch, expected api.MigrationState) (migration api.Migration) {
	clustertest.WaitUntil(t, fmt.Sprintf("migration %d is %s", id, expected), func() error {
		current, err := cluster.Admin.ListMigrations(t.Context(), id)
		if err != nil {
			return err
		} else if migration = current[0]; migration.State != expected {
			return fmt.Errorf("it is %s: %s", migration.State, migration.Message)
		}
		return nil
	})
	return migration
}

func TestPreparedMigrationSurvivesFailoversUntilItsRelease(t *testing.T) {
	t.Parallel()
	const id, keyCount, valueBytes = 5, 2000, 4096
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	loadKeys(t, cluster.NewClient(), id, keyCount, valueBytes)
	traffic := startLedger(t, cluster, id)
	migration := prepareSlot(t, cluster, id)
	for _, shard := range []int{sourceShard, destinationShard} {
		leader := cluster.FindLeader(shard)
		cluster.Kill(leader)
		cluster.FindLeader(shard, leader)
		cluster.Start(leader)
		cluster.WaitUntilReady()
	}
	cluster.RunCLI("verify")
	cluster.RunCLI("backup", "--dir", t.TempDir())
	time.Sleep(7 * time.Second) // A migration without progress would be reported as stuck by now.
	waitForState(t, cluster, migration.ID, api.MigrationPrepared)
	require.NotContains(t, cluster.RunCLI("status"), "stuck")
	require.Equal(t, cluster.FindLeader(sourceShard), cluster.FindOwner(id))

	start := time.Now()
	cluster.RunCLI("release", fmt.Sprint(migration.ID))
	if simulator.IsActive() {
		require.Less(t, time.Since(start), 300*time.Millisecond)
	}
	require.Equal(t, cluster.FindLeader(destinationShard), cluster.FindOwner(id))
	cluster.RunCLI("release", fmt.Sprint(migration.ID))
	traffic.finish()
	requireKeys(t, cluster.NewClient(), id, keyCount, valueBytes)
	verifyCluster(t, cluster)
}

func TestPreparedMigrationRollsBackWithoutARelease(t *testing.T) {
	t.Parallel()
	const id, keyCount, valueBytes = 5, 100, 64
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	loadKeys(t, cluster.NewClient(), id, keyCount, valueBytes)

	expired := waitForState(t, cluster, prepareSlot(t, cluster, id, "--prepare-timeout", "5s").ID, api.MigrationFailed)
	require.Contains(t, expired.Message, "was not released")
	result := clustertest.RunCommand(t, "release", fmt.Sprint(expired.ID), "--seed", cluster.GetSeed())
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "was rolled back")

	cluster.RunCLI("cancel", fmt.Sprint(prepareSlot(t, cluster, id).ID))
	drained := prepareSlot(t, cluster, id)
	cluster.RunCLI("shard", "drain", fmt.Sprint(destinationShard))
	waitForState(t, cluster, drained.ID, api.MigrationCancelled)
	requireKeys(t, cluster.NewClient(), id, keyCount, valueBytes)
	verifyCluster(t, cluster)

	for arguments, expected := range map[[2]string]string{
		{"--prepare-timeout=1h", "--json"}: "--prepare is not set", {"--prepare", "--prepare-timeout=-1s"}: "expected a positive",
		{"--prepare", "--prepare-timeout=1000h"}: "at most 168h",
	} {
		result = clustertest.RunCommand(t, "migrate", "--slots", "5", "--to", "2", arguments[0], arguments[1], "--seed", cluster.GetSeed())
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr+result.Stdout, expected)
	}
}

func TestPreparedPlanMovesNothingUntilItsRelease(t *testing.T) {
	t.Parallel()
	const id = 5
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 4})
	traffic := startLedger(t, cluster, id)
	cluster.RunCLI("settings", "--moves-per-shard", "1")
	require.Contains(t, cluster.RunCLI("shard", "drain", fmt.Sprint(sourceShard), "--prepare"), "prepared until")
	migrations, err := cluster.Admin.ListMigrations(t.Context())
	require.NoError(t, err)
	require.Len(t, migrations, 3)
	for _, migration := range migrations {
		require.Equal(t, api.MigrationPrepared, migration.State)
	}
	require.Contains(t, cluster.RunCLI("rebalance", "release"), "completed")
	require.NotEqual(t, cluster.FindLeader(sourceShard), cluster.FindOwner(id))
	traffic.finish()
	verifyCluster(t, cluster)
}
