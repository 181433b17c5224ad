//go:build extended

package e2e

import (
	"errors"
	"testing"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestShardIsNotRemovedDuringItsUpgradeFromRelease010(t *testing.T) {
	u := startOldCluster(t, release010Commit)
	u.RunCLI("shard", "drain", "1")
	nodes := u.ListShardNodes(1)
	u.upgrade(nodes[0])
	clustertest.RequireFailure(t, "finish the upgrade first", "shard", "remove", "1", "--seed", u.GetSeed())
	u.upgrade(nodes[1:]...)
	clustertest.WaitUntil(t, "the upgraded shard is removed", func() error {
		if result := clustertest.RunCommand(t, "shard", "remove", "1", "--seed", u.GetSeed()); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
}
