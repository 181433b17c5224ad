//go:build extended

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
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
		clustertest.RequireFailure(t, "needs cluster version 7", "settings", "--require-identity", "*:wallet", "--seed", u.GetSeed())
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

func TestNewNodesFormNoShardUnderAHold(t *testing.T) {
	t.Parallel()
	u := &upgradeTest{Cluster: clustertest.Create(t, clustertest.Options{ShardCount: 2, SpareCount: 3}), t: t}
	servers := slices.Concat(u.ListControllers(), u.ListShardNodes(0), u.ListShardNodes(1))
	newNodes := localcluster.ExcludeProcesses(u.Processes, servers...)
	u.Binary = clustertest.BuildRelease(t, release060Commit)
	u.Start(servers...)
	u.WaitUntilReady()
	u.Binary = clustertest.GetBinary(t)
	u.RunCLI("upgrade", "hold")
	u.upgrade(servers...)
	u.RunCLI("settings") // The controllers' leader has the hold after this.

	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	for _, node := range newNodes {
		node.Shard = 2
		output, err := exec.CommandContext(ctx, u.Binary, u.GetArgs(node)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "run 'slotkv upgrade release' first")
	}
	u.requireHeldVersion()
	u.RunCLI("upgrade", "release")
	u.Start(newNodes...)
	u.FindLeader(2)
}

func TestHoldIsRefusedAfterAGroupHasSwitched(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release060Commit)
	u.upgrade(u.ListShardNodes(1)...)
	u.waitForLatestVersion(u.ListShardNodes(1)...)
	clustertest.RequireFailure(t, "shard 1 has cluster version 7, and the controllers 6", "upgrade", "hold", "--seed", u.GetSeed())
	require.Contains(t, u.RunCLI("upgrade", "status"), "no hold is set")
}
