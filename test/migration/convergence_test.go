package migration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
)

// TestDivergence writes new keys to one slot at 1.6 times the destination's import limit. The rates
// are low enough for two cores; docs/design/migration.md has the command for 80,000 writes/s.
func TestDivergence(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	const hotSlot, writesPerSecond, keysLimit, initialKeyCount, batchLength = 7, 1600, 1000, 2000, 32
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	cluster.RunCLI("import-limit", "--shard", "1", "--keys-per-second", fmt.Sprint(keysLimit))
	leader := cluster.FindLeader(1)
	cluster.Restart(leader)
	cluster.WaitUntilReady()
	clustertest.WaitUntil(t, "the new leader reports the limit", func() error {
		result := clustertest.RunCommand(t, "import-limit", "--shard", "1", "--json", "--seed", cluster.GetSeed())
		if result.ExitCode != 0 {
			return fmt.Errorf("exit code %d: %s", result.ExitCode, result.Stderr)
		}
		require.JSONEq(t, `{"keys_per_second":1000,"bytes_per_second":0}`, result.Stdout)
		return nil
	})
	clustertest.RequireFailure(t, "shard 9 does not exist", "import-limit", "--shard", "9", "--seed", cluster.GetSeed())

	client := cluster.NewClient()
	for id, policy := range map[slot.ID]api.DivergencePolicy{hotSlot: api.PolicyRefuse, hotSlot + 10: api.PolicyThrottle} {
		t.Run(string(policy), func(t *testing.T) {
			loadKeys(t, client, id, initialKeyCount, 8)
			started, err := cluster.Admin.StartMigrations(t.Context(), slot.NewRangeSet(id-1, id+1), 1, policy)
			require.NoError(t, err)
			ended := make(chan []api.Migration, 1)
			wasThrottled := false
			go func() {
				final, _ := cluster.Admin.WaitForMigrations(t.Context(), started, func(current []api.Migration) {
					wasThrottled = wasThrottled || current[0].Progress.ThrottlePerSecond > 0
				})
				ended <- final
			}()
			keyCount, limiter := initialKeyCount, rate.NewLimiter(writesPerSecond, 10*batchLength)
			for deadline := time.Now().Add(clustertest.WaitTimeout); len(ended) == 0; {
				require.True(t, time.Now().Before(deadline), "the migration has not ended")
				// Longer pipelines hold the rate while commits are slow. Below the limit, nothing diverges.
				dueCount := min(max(int(limiter.Tokens()), batchLength), 4*batchLength)
				require.NoError(t, limiter.WaitN(t.Context(), dueCount))
				require.NoError(t, writeKeysWithRetries(t.Context(), client, id, keyCount, keyCount+dueCount, 8))
				keyCount += dueCount
			}
			final := (<-ended)[0]
			if policy == api.PolicyRefuse {
				require.Equal(t, api.MigrationFailed, final.State)
				require.Regexp(t, fmt.Sprintf(`takes \d+ writes/s, the destination applies \d+ writes/s, and the busiest slot is %d$`, id), final.Message)
			} else {
				require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
			}
			require.Equal(t, policy == api.PolicyThrottle, wasThrottled)
			requireKeys(t, client, id, keyCount, 8)
		})
	}
	verifyCluster(t, cluster)
}
