//go:build extended

package e2e

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// Release 0.3.0 lets a survivor that has missed a migration acknowledge writes beside the new owner.
func TestUpgradeDeletesNoWriteOfAShardThatRelease030HasForced(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release030Commit)
	var survivor *clustertest.Process
	setKey := func(value string) error {
		return u.ConnectNode(survivor.ClientAddress).Set(t.Context(), upgradeKey, value, 0).Err()
	}
	clustertest.WaitUntil(t, "the survivor has stored a write", func() error {
		survivor = u.FindLeader(0)
		return setKey("original")
	})
	u.Stop(survivor)
	u.Migrate("0-999", 1)
	u.Kill(localcluster.ExcludeProcesses(u.ListShardNodes(0), survivor)...)
	u.Binary = u.oldBinary
	u.Start(survivor)
	clustertest.WaitUntil(t, "the recovery is forced", func() error {
		return exec.CommandContext(t.Context(), u.oldBinary, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss").Run()
	})
	clustertest.WaitUntil(t, "the survivor acknowledges a write", func() error { return setKey("new") })

	u.Kill(u.Processes...)
	u.Binary = clustertest.GetBinary(t)
	u.StartAll()
	u.waitUntilUpgraded()
	time.Sleep(3 * time.Second) // A repair of ownership would retry within 1 s.
	require.Equal(t, "new", u.readFromLeader(0))
}

func (u *upgradeTest) readFromLeader(shard int) (value string) {
	clustertest.WaitUntil(u.t, "the leader serves upgradeKey", func() (err error) {
		value, err = u.ConnectNode(u.FindLeader(shard).ClientAddress).Get(u.t.Context(), upgradeKey).Result()
		return err
	})
	return value
}
