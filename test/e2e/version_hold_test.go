//go:build extended

package e2e

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/bench"
)

// switchDuration exceeds the time in which a group without a hold switches.
const switchDuration = 3 * time.Second

func (u *upgradeTest) requireHeldVersion() {
	time.Sleep(switchDuration)
	u.WaitUntilReady()
	var status admin.UpgradeStatus
	require.NoError(u.t, json.Unmarshal([]byte(u.RunCLI("upgrade", "status", "--json")), &status))
	const held = clusterversion.MinPeer
	require.Equal(u.t, admin.UpgradeStatus{
		HeldVersion: held, ControllerVersion: held,
		Shards: []admin.ShardVersion{{ID: 0, Version: held, HeldVersion: held}, {ID: 1, Version: held, HeldVersion: held}},
	}, status)
}

func TestUpgradeUnderAHoldReturnsToThePreviousRelease(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release060Commit)
	servers, newBinary, routerBinary := u.Processes, u.Binary, filepath.Join(t.TempDir(), "slotkv")
	installBinary(t, u.oldBinary, routerBinary)
	u.Binary = routerBinary
	router := u.StartRouter()
	// The controllers now count the shards' catalogs as confirmed, so only their next leader adopts the hold.
	u.RunCLI("settings")
	u.RunCLI("upgrade", "hold")

	config := bench.NewConfig()
	config.Workload.RecordCount, config.Routers = 1000, []string{router.ClientAddress}
	runTrafficDuring(t, u.Cluster, config, func(waitForWrites func()) {
		for index, binary := range []string{newBinary, u.oldBinary, newBinary} {
			u.Binary = binary
			u.upgrade(servers...)
			installBinary(t, binary, routerBinary)
			u.ReplaceRouter(router)
			u.writeLargeTransaction()
			u.Migrate("0-1999", 1-index%2)
			waitForWrites()
			u.requireHeldVersion()
		}
		clustertest.RequireFailure(t, "run 'slotkv upgrade release' first", "shard", "add", "--seed", u.GetSeed())
		u.RunCLI("upgrade", "release")
		u.waitForLatestVersion(servers...)
		waitForWrites()
	})
	u.writeLargeTransaction()
	u.RunCLI("verify")
	u.requireOldBinaryRefuses(u.ListShardNodes(0)[0])
}

func TestHoldSurvivesAForcedRecovery(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release060Commit)
	u.writeLargeTransaction()
	u.RunCLI("upgrade", "hold")
	u.upgrade(u.Processes...)
	survivor := u.FindLeader(0)
	lostNodes := localcluster.ExcludeProcesses(u.ListShardNodes(0), survivor)
	u.Kill(lostNodes...)
	clustertest.WaitUntil(t, "the recovery is forced", func() error {
		if result := clustertest.RunCommand(t, "force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	u.Binary = u.oldBinary
	u.Start(lostNodes...)
	u.requireHeldVersion()
	u.makeLeader(lostNodes[0])
	u.writeLargeTransaction()
}

func TestHoldIsRefusedAfterAGroupHasSwitched(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release060Commit)
	u.upgrade(u.ListShardNodes(1)...)
	u.waitForLatestVersion(u.ListShardNodes(1)...)
	clustertest.RequireFailure(t, "shard 1 has cluster version 7, and the controllers 6", "upgrade", "hold", "--seed", u.GetSeed())
	require.Contains(t, u.RunCLI("upgrade", "status"), "no hold is set")
}
