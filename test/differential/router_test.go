//go:build extended

package differential

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// One connection lasts through all rounds. Every other round runs during a migration, and the others follow a restart of the leader.
func TestRouterMatchesValkeyAcrossMigrationsAndRestarts(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol int) {
		cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
		routed := dial(t, "tcp", cluster.StartRouter("--request-timeout", "30s").ClientAddress, protocol)
		id := slot.HashKey([]byte(keyPrefix))
		var migration api.Migration
		startRound := func(round int) {
			if owner := cluster.FindOwner(id); round%2 == 0 {
				migration = cluster.StartMigration(strconv.Itoa(int(id)), 1-owner.Shard)
			} else {
				cluster.Restart(owner)
			}
		}
		finishRound := func(round int) {
			if round%2 == 0 {
				final := cluster.WaitForMigration(migration)
				require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
			}
			cluster.WaitUntilReady()
		}
		newRunner(t, routed, protocol).run(*commandCountFlag/4, startRound, finishRound)

		valkey := startValkey(t, protocol)
		for _, scenario := range sessionScenarios {
			expected := runSession(t, valkey, protocol, scenario.blockingCommands, scenario.pipeline)
			require.Equal(t, expected, runSession(t, routed, protocol, scenario.blockingCommands, scenario.pipeline), "%+v", scenario)
		}
	})
}
