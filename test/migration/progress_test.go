package migration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// TestProgressOfCompressibleData compares the reported fraction with that of the uncompressed bytes, which the test knows.
func TestProgressOfCompressibleData(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 3000, 4000
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	_, err := cluster.NewClient().Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		for index := range keyCount {
			pipeline.Set(t.Context(), slot.MakeKey(7, fmt.Sprint(index)), strings.Repeat(fmt.Sprintf("%08d", index), valueBytes/8), 0)
		}
		return nil
	})
	require.NoError(t, err)
	cluster.RunCLI("import-limit", "--shard", "1", "--bytes-per-second", "6MB")
	for _, location := range []string{"in memory", "in tables"} {
		if location == "in tables" {
			cluster.Migrate("7", 0) // Without an import limit, the snapshot travels as tables.
		}
		var forecastCount int
		final, err := cluster.Admin.WaitForMigrations(t.Context(), []api.Migration{cluster.StartMigration("7", 1)}, func(current []api.Migration) {
			progress := current[0].Progress
			if current[0].State == api.MigrationSnapshotting {
				require.InDelta(t, float64(progress.SnapshotBytes)/(keyCount*valueBytes), current[0].GetFraction(), 0.2, location)
			}
			if progress.RemainingSeconds > 0 {
				forecastCount++
			}
		})
		require.NoError(t, err)
		require.Equal(t, api.MigrationSucceeded, final[0].State, final[0].Message)
		require.Positive(t, forecastCount, location)
		require.Equal(t, final[0].Progress.EstimatedBytes, final[0].Progress.MovedBytes)
		require.Equal(t, location == "in tables", final[0].Progress.EstimatedBytes < keyCount*valueBytes/4, "the tables are compressed")
	}
}
