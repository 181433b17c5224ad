//go:build extended

package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestRequiredWatchesAndDeadlinesFollowARollingUpgrade(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release040Commit)
	requireWatch := []string{"settings", "--require-watch", "*", "--timeout", "0s", "--seed", u.GetSeed()}
	once := []any{"ONCE", upgradeKey + "token", "EXAT", time.Now().Add(time.Hour).Unix(), "INCR", upgradeKey}
	u.RunCLI("settings", "--spread-leaders=false")
	clustertest.RequireFailure(t, "upgrade all controllers", requireWatch...)
	u.upgrade(u.ListControllers()[:2]...)
	clustertest.RequireFailure(t, "upgrade all controllers", requireWatch...)

	u.upgrade(u.ListControllers()[2])
	u.upgrade(u.ListShardNodes(1)...)
	u.upgrade(u.ListShardNodes(0)[:2]...)
	u.waitForLatestVersion(u.ListControllers()...)
	u.makeLeader(u.ListShardNodes(0)[0])
	clustertest.RequireFailure(t, "shard 0 may not enforce the current settings: the catalog needs cluster version", requireWatch...)
	require.ErrorContains(t, u.NewClient().Do(t.Context(), once...).Err(), "finish the upgrade")

	u.upgrade(u.ListShardNodes(0)[2])
	client := u.NewNodeClient(u.FindLeader(0))
	clustertest.WaitUntil(t, "the upgraded shard requires the watch", func() error {
		_, err := client.TxPipelined(t.Context(), func(pipeline redis.Pipeliner) error {
			return pipeline.Incr(t.Context(), upgradeKey).Err()
		})
		if !errors.Is(err, redis.TxFailedErr) {
			return errors.Join(fmt.Errorf("EXEC on %s did not return null", upgradeKey), err)
		}
		return nil
	})
	require.NoError(t, client.Do(t.Context(), once...).Err())
	u.RunCLI("verify")
}
