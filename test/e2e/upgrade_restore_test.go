//go:build extended

package e2e

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestRestoreContinuesOnAnUpgradedLeader(t *testing.T) {
	t.Parallel()
	u, ctx := startOldCluster(t, release060Commit), t.Context()
	options := backup.Options{Directory: t.TempDir(), Slots: slot.NewSet(slot.HashKey([]byte(upgradeKey))), ReplacesKeys: true, Reloads: true}
	require.NoError(t, u.client.Set(ctx, upgradeKey, "saved", 0).Err())
	u.RunCLI("backup", "--dir", options.Directory)
	_, err := backup.Restore(ctx, u.Admin, options)
	require.NoError(t, err)

	isUpgraded := false
	upgradeLeader := sync.OnceFunc(func() {
		require.NoError(t, u.client.Set(ctx, upgradeKey, "later", 0).Err())
		node := u.ListShardNodes(0)[0]
		u.upgrade(node)
		u.makeLeader(node)
		isUpgraded = true
	})
	options.OnProgress = func(progress backup.Progress) {
		if progress.Phase == string(api.RestoreStepInspect) && progress.Fraction > 0 {
			upgradeLeader()
		}
	}
	_, err = backup.Restore(ctx, u.Admin, options)
	require.NoError(t, err)
	require.True(t, isUpgraded)
	require.Equal(t, "saved", u.NewClient().Get(ctx, upgradeKey).Val())
}

func TestRestoreRefusesShardsBeforeRelease060(t *testing.T) {
	t.Parallel()
	source, destination, directory := startOldCluster(t, release060Commit), startOldCluster(t, release050Commit), t.TempDir()
	require.NoError(t, source.client.SetBit(t.Context(), upgradeKey, 80_000, 1).Err())
	source.RunCLI("backup", "--dir", directory)
	arguments := []string{"restore", "--seed", destination.GetSeed(), "--dir", directory}
	clustertest.RequireFailure(t, "finish the upgrade first", append(arguments, "--tag", upgradeKey)...)
	clustertest.RequireFailure(t, "finish the upgrade first", arguments...)
	keyCount, err := destination.client.Exists(t.Context(), upgradeKey).Result()
	require.NoError(t, err)
	require.Zero(t, keyCount)
}
