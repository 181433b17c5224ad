//go:build extended

package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const (
	release010Commit = "94888bb"
	release020Commit = "e6dd6b0"
	release030Commit = "6f8b9cf"
	release040Commit = "e1a1a4f6"
	release050Commit = "e90286d8"
	release060Commit = "5ccf122e"

	// largeWriteScript writes 10 MB to the tag of its key, and largeReadScript lists the generations in them.
	largeWriteScript = `for i = 1, 100 do redis.call('SET', KEYS[1] .. i, ARGV[1] .. string.rep('x', 100000)) end return 1`
	largeReadScript  = `local r = {} for i = 1, 100 do r[i] = redis.call('GETRANGE', KEYS[1] .. i, 0, 3) end return r`
)

// upgradeTest is a cluster of two shards that an earlier release has created. Its keys start in shard 0.
type upgradeTest struct {
	*clustertest.Cluster
	t          *testing.T
	client     *redis.ClusterClient
	oldBinary  string
	generation int
}

var upgradeKey = slot.MakeKey(5, "")

func startOldCluster(t *testing.T, commit string) *upgradeTest {
	u := &upgradeTest{Cluster: clustertest.Create(t, clustertest.Options{ShardCount: 2}), t: t, oldBinary: clustertest.BuildRelease(t, commit)}
	u.Binary = u.oldBinary
	u.StartAll()
	u.Binary, u.client = clustertest.GetBinary(t), u.NewClient()
	return u
}

func (u *upgradeTest) upgrade(processes ...*clustertest.Process) {
	for _, p := range processes {
		u.Stop(p)
		u.Start(p)
		u.WaitUntilReady()
	}
}

func (u *upgradeTest) makeLeader(node *clustertest.Process) {
	clustertest.WaitUntil(u.t, node.Name+" leads", func() error {
		if u.FindLeader(node.Shard) == node {
			return nil
		}
		result := clustertest.RunCommand(u.t, "shard", "transfer-leadership", fmt.Sprint(node.Shard), "--to", node.ClientAddress, "--seed", u.GetSeed())
		return fmt.Errorf("the last transfer printed %q", result.Stderr)
	})
}

// writeLargeTransaction requires that the previous one is whole, and overwrites it.
func (u *upgradeTest) writeLargeTransaction() {
	if u.generation > 0 {
		generations, err := u.client.Eval(u.t.Context(), largeReadScript, []string{upgradeKey}).StringSlice()
		require.NoError(u.t, err)
		require.Equal(u.t, []string{fmt.Sprintf("%04d", u.generation)}, slices.Compact(generations))
	}
	u.generation++
	require.NoError(u.t, u.client.Eval(u.t.Context(), largeWriteScript, []string{upgradeKey}, fmt.Sprintf("%04d", u.generation)).Err())
}

func (u *upgradeTest) addStreamEntry(name string) error {
	return u.client.XAdd(u.t.Context(), &redis.XAddArgs{Stream: upgradeKey + name, Values: []string{"f", "v"}}).Err()
}

func (u *upgradeTest) waitForLatestVersion(processes ...*clustertest.Process) {
	clustertest.WaitUntil(u.t, "every process has committed the new version", func() error {
		for _, p := range processes {
			if !strings.Contains(process.ReadLogTail(u.GetLogPath(p), 1000), fmt.Sprint("cluster_version=", clusterversion.Latest)) {
				return fmt.Errorf("%s has not", p.Name)
			}
		}
		return nil
	})
}

// waitUntilUpgraded waits for the warning of an incomplete upgrade to end.
func (u *upgradeTest) waitUntilUpgraded() {
	u.waitForLatestVersion(u.Processes...)
	clustertest.WaitUntil(u.t, "the status has no warning about the upgrade", func() error {
		if status := u.RunCLI("status"); strings.Contains(status, "upgrade is incomplete") {
			return fmt.Errorf("the status is %s", status)
		}
		return nil
	})
}

func (u *upgradeTest) requireOldBinaryRefuses(p *clustertest.Process) {
	u.Stop(p)
	output, err := exec.CommandContext(u.t.Context(), u.oldBinary, u.GetArgs(p)...).CombinedOutput()
	require.Error(u.t, err)
	require.Regexp(u.t, fmt.Sprint("the group has cluster version ", clusterversion.Latest), string(output))
	u.Start(p)
	u.WaitUntilReady()
}

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release060Commit)
	var migrationCount int64
	runPlayersDuring(t, u.Cluster, func(waitForWrites func()) {
		moveSlots := func() {
			migrationCount++
			u.writeLargeTransaction()
			require.NoError(t, u.addStreamEntry("events"))
			u.Migrate("0-1999", int(migrationCount%2))
			waitForWrites()
		}
		first, second := u.ListShardNodes(0), u.ListShardNodes(1)
		for index := range 2 {
			u.upgrade(first[index], second[index], u.ListControllers()[index])
			// Each release is once the source and once the destination.
			u.makeLeader(first[index])
			u.makeLeader(second[2])
			moveSlots()
			moveSlots()
		}
		require.Contains(t, u.RunCLI("status"), "upgrade is incomplete")
		u.RunCLI("verify")
		u.upgrade(first[2], second[2], u.ListControllers()[2])
		u.waitUntilUpgraded()
		moveSlots()
		u.requireOldBinaryRefuses(first[0])
		u.requireOldBinaryRefuses(u.ListControllers()[0])
	})
	u.writeLargeTransaction()
	require.Equal(t, migrationCount, u.client.XLen(t.Context(), upgradeKey+"events").Val())
	u.RunCLI("verify")
	for _, node := range slices.Concat(u.ListShardNodes(0), u.ListShardNodes(1)) {
		require.FileExists(t, u.GetDataDirectory(node)+"/store/VERIFIED")
		require.NoDirExists(t, u.GetDataDirectory(node)+"/store.damaged")
	}
}

func TestShardWithAnOldReplicaImportsAndRebuildsIt(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release060Commit)
	u.writeLargeTransaction()
	for range 100 {
		require.NoError(t, u.client.Set(t.Context(), upgradeKey+rand.Text(), makeRandomValue(), 0).Err())
	}
	source, destination := u.ListShardNodes(0), u.ListShardNodes(1)
	u.upgrade(slices.Concat(u.ListControllers(), source[:2], destination[:2])...)
	u.makeLeader(source[0])
	u.makeLeader(destination[0])
	u.Migrate("0-99", 1)

	u.Stop(destination[2])
	require.NoError(t, os.RemoveAll(filepath.Join(u.GetDataDirectory(destination[2]), "log")))
	u.Binary = u.oldBinary
	u.Start(destination[2])
	u.makeLeader(destination[2])
	u.writeLargeTransaction()
}

func makeRandomValue() []byte {
	value := make([]byte, 200<<10)
	rand.Read(value)
	return value
}

func TestMigrationWaitsForTheUpgradeOfItsDestination(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release060Commit)
	u.upgrade(slices.Concat(u.ListControllers(), u.ListShardNodes(0))...)
	u.waitForLatestVersion(u.ListShardNodes(0)...)
	clustertest.WaitUntil(t, "the source accepts a write", func() error { return u.addStreamEntry("events") })
	migration := u.StartMigration("0-99", 1)
	clustertest.WaitUntil(t, "the migration names the cause of its delay", func() error {
		if listing := u.RunCLI("migrations"); !strings.Contains(listing, "upgrade all replicas of the destination") {
			return fmt.Errorf("the migrations are %s", listing)
		}
		return nil
	})
	u.upgrade(u.ListShardNodes(1)...)
	final := u.WaitForMigration(migration)
	require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
	require.EqualValues(t, 1, u.client.XLen(t.Context(), upgradeKey+"events").Val())
}

func TestNodeRefusesPeersBeforeRelease060AndKeepsTheirFormat(t *testing.T) {
	t.Parallel()
	u := startOldCluster(t, release050Commit)
	u.writeLargeTransaction()
	node := u.ListShardNodes(0)[1]
	u.Stop(node)
	output, err := exec.CommandContext(t.Context(), u.Binary, u.GetArgs(node)...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "runs a release before 0.6.0; upgrade every process to 0.6.0 first")

	u.Binary = u.oldBinary
	u.Start(node)
	u.makeLeader(node)
	u.writeLargeTransaction()
}
