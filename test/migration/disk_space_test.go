package migration

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/extended"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

const (
	mebibyte = 1 << 20
	// A volume of smallVolumeBytes has room for one import of 40 MB, but not for two.
	smallVolumeBytes = 128 * mebibyte
	destinationSlot  = slot.Count - 1
)

// volumeCluster has two shards, and a simulated volume for each replica of shard 1.
type volumeCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startVolumeCluster(t *testing.T) volumeCluster {
	cluster := clustertest.Create(t, clustertest.Options{ShardCount: 2, MemoryBytes: 256 * mebibyte})
	for _, node := range cluster.ListShardNodes(1) {
		node.Environment = []string{faulthook.VolumeVariable + "=" + cluster.GetDataDirectory(node)}
	}
	cluster.StartAll()
	return volumeCluster{cluster, t}
}

func (c volumeCluster) loadHash(id slot.ID) largeHash {
	hash := largeHash{key: slot.MakeKey(id, "large"), fieldCount: 10_000, valueBytes: 4096}
	hash.loadFields(c.t, c.NewClient())
	return hash
}

// setCapacity returns once nodes have adapted their reserve to it.
func (c volumeCluster) setCapacity(capacityBytes int64, nodes ...*clustertest.Process) {
	for _, node := range nodes {
		require.NoError(c.t, faulthook.SetVolumeCapacity(c.GetDataDirectory(node), capacityBytes))
	}
	for _, node := range nodes {
		c.waitForSpareBytes(node, 1)
	}
}

func (c volumeCluster) waitForSpareBytes(node *clustertest.Process, minBytes int64) {
	clustertest.WaitUntil(c.t, node.Name+" has spare space", func() error {
		report, err := admin.CallNode(c.t.Context(), c.Admin, node.ClientAddress, api.MeasureSpace, api.SpaceRequest{Shard: 1})
		if err == nil && report.SpareBytes < minBytes {
			err = fmt.Errorf("%d bytes are spare, expected %d", report.SpareBytes, minBytes)
		}
		return err
	})
}

// fillVolume acts as another program that leaves freeBytes.
func (c volumeCluster) fillVolume(node *clustertest.Process, freeBytes int64) {
	directory := c.GetDataDirectory(node)
	capacityBytes, err := faulthook.ReadVolumeCapacity(directory)
	require.NoError(c.t, err)
	content := make([]byte, capacityBytes-faulthook.MeasureVolumeBytes(directory)-freeBytes)
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "filler"), content, 0o600))
}

func (c volumeCluster) waitUntilDestinationAcceptsWrites() {
	client := c.NewClient()
	clustertest.WaitUntil(c.t, "shard 1 accepts a write", func() error {
		return client.Set(c.t.Context(), slot.MakeKey(destinationSlot, "probe"), "1", 0).Err()
	})
}

func TestAdmissionCountsEveryReplicaAndRunningImports(t *testing.T) {
	t.Parallel()
	cluster := startVolumeCluster(t)
	first, _ := cluster.loadHash(5), cluster.loadHash(6)
	follower := cluster.FindFollowers(1)[0]
	cluster.setCapacity(smallVolumeBytes, follower)
	refusal := "not enough disk space on replica " + follower.PeerAddress
	clustertest.RequireFailure(t, refusal, "migrate", "--seed", cluster.GetSeed(), "--slots", "5-6", "--to", "1")

	point := enableFailpoint(t, cluster.Cluster, cluster.FindLeader(1), driver.StepReceive, protocol.KindBeginImport)
	started := cluster.StartMigration("5", 1)
	clustertest.RequireFailure(t, refusal, "migrate", "--seed", cluster.GetSeed(), "--slots", "6", "--to", "1")
	point.disable()
	final := cluster.WaitForMigration(started)
	require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
	first.requireFields(t, cluster.NewClient())
}

func TestPlanLeavesTheReserveFree(t *testing.T) {
	t.Parallel()
	cluster := startVolumeCluster(t)
	largeHash{key: slot.MakeKey(5, "large"), fieldCount: 3500, valueBytes: 4096}.loadFields(t, cluster.NewClient())
	follower := cluster.FindFollowers(1)[0]
	cluster.setCapacity(smallVolumeBytes, follower)
	isSlotPlanned := func() bool {
		plan, err := admin.CallController(t.Context(), cluster.Admin, api.StartPlan, api.PlanRequest{Metric: api.MetricBytes, Drain: []api.ShardID{0}, IsDryRun: true})
		require.NoError(t, err)
		return slices.ContainsFunc(plan.Moves, func(move api.PlannedMove) bool { return move.Slots.Contains(5) })
	}
	require.True(t, isSlotPlanned())
	cluster.fillVolume(follower, 50*mebibyte) // Half of it would hold the slot.
	require.False(t, isSlotPlanned())
}

func TestImportRollsBackAtTheReserve(t *testing.T) {
	t.Parallel()
	for name, isInline := range map[string]bool{"staged tables on all replicas": false, "log entries on one follower": true} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			cluster := startVolumeCluster(t)
			hash := cluster.loadHash(5)
			limited := cluster.ListShardNodes(1)
			if isInline {
				limited = cluster.FindFollowers(1)[:1]
				cluster.RunCLI("import-limit", "--shard", "1", "--keys-per-second", "2000")
			}
			cluster.setCapacity(smallVolumeBytes, limited...)
			point := enableFailpoint(t, cluster.Cluster, cluster.FindLeader(1), driver.StepReceive, protocol.KindBeginImport)
			started := cluster.StartMigration("5", 1)
			for _, node := range limited {
				cluster.fillVolume(node, 70*mebibyte)
			}
			traffic := startLedger(t, cluster.Cluster, destinationSlot)
			point.disable()

			final := cluster.WaitForMigration(started)
			traffic.finish()
			for _, node := range limited {
				require.NotContains(t, cluster.readLog(node), "is_full=true", "the import crossed the reserve")
			}
			require.Equal(t, api.MigrationFailed, final.State)
			require.Contains(t, final.Message, "not enough disk space")
			for _, node := range limited {
				clustertest.WaitUntil(t, node.Name+" frees the imported data", func() error {
					if usedBytes := faulthook.MeasureVolumeBytes(filepath.Join(cluster.GetDataDirectory(node), "staging")); usedBytes > mebibyte {
						return fmt.Errorf("%d bytes are staged", usedBytes)
					}
					return nil
				})
				cluster.waitForSpareBytes(node, 10*mebibyte)
				require.NotContains(t, cluster.readLog(node), "is_full=true")
			}
			hash.requireFields(t, cluster.NewClient())
			verifyCluster(t, cluster.Cluster)
		})
	}
}

func (c volumeCluster) readLog(node *clustertest.Process) string {
	content, err := os.ReadFile(c.GetLogPath(node))
	require.NoError(c.t, err)
	return string(content)
}

func TestShardRestartsOnExhaustedDisksAndFreesAnImport(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	cluster := startVolumeCluster(t)
	hash, nodes := cluster.loadHash(5), cluster.ListShardNodes(1)
	own := largeHash{key: slot.MakeKey(destinationSlot, "own"), fieldCount: 1500, valueBytes: 4096}
	own.loadFields(t, cluster.NewClient())
	cluster.setCapacity(144*mebibyte, nodes...)
	point := enableFailpoint(t, cluster.Cluster, cluster.FindLeader(1), driver.StepReceive, protocol.KindImportChanges)
	started := cluster.StartMigration("5", 1)
	traffic := startLedger(t, cluster.Cluster, 5)
	point.waitUntilReached()
	cluster.Kill(nodes...)
	for _, node := range nodes {
		cluster.fillVolume(node, 0)
	}
	cluster.StartAll()

	final := cluster.WaitForMigration(started)
	require.Equal(t, api.MigrationFailed, final.State)
	require.Contains(t, final.Message, "not enough disk space")
	traffic.finish()
	cluster.waitUntilDestinationAcceptsWrites()
	own.requireFields(t, cluster.NewClient())
	hash.requireFields(t, cluster.NewClient())
	verifyCluster(t, cluster.Cluster)
}

// startClusterWithOutdatedFollower returns a stopped follower of shard 1 that needs a snapshot, and has room for only one copy.
func startClusterWithOutdatedFollower(t *testing.T) (volumeCluster, largeHash, *clustertest.Process) {
	extended.Require(t)
	t.Parallel()
	cluster := startVolumeCluster(t)
	// Staged tables leave no log whose truncation would free space, and are hard links to the old state.
	hash, _ := cluster.loadHash(5), cluster.loadHash(6)
	cluster.Migrate("5-6", 1)
	follower := cluster.FindFollowers(1)[0]
	cluster.setCapacity(400*mebibyte, cluster.ListShardNodes(1)...)
	verifyCluster(t, cluster.Cluster)
	cluster.Stop(follower)
	// A leader on such a volume keeps less than 100 MiB of log for a follower that is down.
	client, value := cluster.NewClient(), make([]byte, mebibyte)
	_, _ = rand.Read(value) // A string omits its chunks of zeros. Read never fails.
	for range 250 {
		require.NoError(t, client.Set(t.Context(), slot.MakeKey(destinationSlot, "overwritten"), value, 0).Err())
	}
	// The truncation follows a checkpoint. A follower that returned before it would catch up from the log.
	for _, node := range cluster.ListShardNodes(1) {
		clustertest.WaitUntil(t, node.Name+" truncates its log", func() error {
			if node == follower {
				return nil
			}
			info := cluster.NewNodeClient(node).Info(t.Context(), "all").Val()
			_, value, _ := strings.Cut(info, "raft_log_bytes:")
			var logBytes int64
			if _, err := fmt.Sscanf(value, "%d", &logBytes); err != nil || logBytes > 200*mebibyte {
				return errors.Join(fmt.Errorf("the log has %d bytes", logBytes), err)
			}
			return nil
		})
	}
	cluster.fillVolume(follower, 50*mebibyte) // The snapshot has 83 MB.
	return cluster, hash, follower
}

func TestDamagedReplicaIsRebuiltWhileItsLeaderCannotCommit(t *testing.T) {
	cluster, hash, damaged := startClusterWithOutdatedFollower(t)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetDataDirectory(damaged), "REBUILD"), []byte("injected damage"), 0o600))
	leader := cluster.FindLeader(1)
	cluster.Kill(slices.DeleteFunc(cluster.ListShardNodes(1), func(node *clustertest.Process) bool { return node == leader || node == damaged })...)
	cluster.Start(damaged)
	cluster.waitUntilDestinationAcceptsWrites()
	require.Contains(t, cluster.readLog(damaged), "deleting the store that was set aside")
	hash.requireFields(t, cluster.NewClient())
}

func TestReplicaIsRebuiltOnADiskThatHoldsOneCopy(t *testing.T) {
	cluster, hash, follower := startClusterWithOutdatedFollower(t)
	clustertest.WaitUntil(t, follower.Name+" installs a snapshot", func() error {
		// As a supervisor would, restart the node after it has exited for the rebuild.
		if !cluster.IsRunning(follower) {
			require.NoError(t, cluster.Cluster.Cluster.Start(follower))
		}
		log := cluster.readLog(follower)
		require.NotContains(t, log, syscall.ENOSPC.Error())
		if !strings.Contains(log, "installed a snapshot") {
			return fmt.Errorf("%s has no snapshot", follower.Name)
		}
		return nil
	})
	require.Contains(t, cluster.readLog(follower), "setting the store aside")
	cluster.WaitUntilReady()
	hash.requireFields(t, cluster.NewClient())
	verifyCluster(t, cluster.Cluster)
}

func TestExportRollsBackBeforeItsLogFillsTheSource(t *testing.T) {
	t.Parallel()
	cluster := startVolumeCluster(t)
	client := cluster.NewClient()
	loadKeys(t, client, destinationSlot-1, 10_000, 8)
	cluster.setCapacity(2*smallVolumeBytes, cluster.ListShardNodes(1)...)
	cluster.RunCLI("import-limit", "--shard", "0", "--keys-per-second", "50")
	migration := cluster.StartMigration(fmt.Sprint(destinationSlot-1), 0)
	value := make([]byte, mebibyte/4)
	_, _ = rand.Read(value)
	for range 3 * smallVolumeBytes / len(value) {
		clustertest.WaitUntil(t, "the source accepts a write to a slot that stays", func() error {
			return client.Set(t.Context(), slot.MakeKey(destinationSlot, "overwritten"), value, 0).Err()
		})
	}
	require.Contains(t, cluster.WaitForMigration(migration).Message, "bytes of retained log")
}

func TestExportThatRelievesANearlyFullSourceOutlastsItsLog(t *testing.T) {
	t.Parallel()
	cluster := startVolumeCluster(t)
	hash := cluster.loadHash(destinationSlot - 1)
	cluster.RunCLI("verify")
	// A restart writes the hash to tables, so that the export knows its size.
	cluster.Stop(cluster.ListShardNodes(1)...)
	cluster.StartAll()
	follower := cluster.FindFollowers(1)[0]
	cluster.setCapacity(4*smallVolumeBytes, follower)
	var points []*enabledFailpoint
	for _, node := range cluster.ListShardNodes(0) {
		points = append(points, enableFailpoint(t, cluster.Cluster, node, driver.StepReceive, protocol.KindBeginImport))
	}
	migration := cluster.StartMigration(fmt.Sprint(destinationSlot-1), 0)
	client, value := cluster.NewClient(), make([]byte, mebibyte/4)
	for range 16 * mebibyte / len(value) {
		require.NoError(t, client.Set(t.Context(), slot.MakeKey(destinationSlot, "overwritten"), value, 0).Err())
	}
	report, err := admin.CallNode(t.Context(), cluster.Admin, follower.ClientAddress, api.MeasureSpace, api.SpaceRequest{Shard: 1})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetDataDirectory(follower), "filler"), make([]byte, report.SpareBytes+4*mebibyte), 0o600))
	time.Sleep(time.Second) // The export measures the space many times meanwhile.
	for _, point := range points {
		point.disable()
	}
	final := cluster.WaitForMigration(migration)
	require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
	hash.requireFields(t, cluster.NewClient())
}

// The leader's damage lies behind the part of its snapshot that fits, so only a full read finds it.
func TestDamagedStoreIsKeptForALeaderThatCannotReadItsOwn(t *testing.T) {
	extended.Require(t)
	t.Parallel()
	cluster := startVolumeCluster(t)
	for id := range slot.ID(3) {
		cluster.loadHash(5 + id)
	}
	key, value := slot.MakeKey(8, "last"), make([]byte, mebibyte)
	_, _ = rand.Read(value) // Read never fails.
	require.NoError(t, cluster.NewClient().Set(t.Context(), key, value, 0).Err())
	cluster.Migrate("5-8", 1)
	nodes := cluster.ListShardNodes(1)
	cluster.setCapacity(400*mebibyte, nodes...)
	verifyCluster(t, cluster.Cluster)
	cluster.Stop(nodes...)

	recipient, sender := nodes[0], nodes[1]
	tables, err := filepath.Glob(filepath.Join(cluster.GetDataDirectory(sender), "store", "*.sst"))
	require.NoError(t, err)
	for _, path := range tables {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, value[500_000:500_040]); offset >= 0 {
			content[offset] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetDataDirectory(recipient), "REBUILD"), []byte("injected damage"), 0o600))
	cluster.fillVolume(recipient, 50*mebibyte)
	cluster.Start(recipient, sender)
	clustertest.WaitUntil(t, "the sender finds its damage", func() error {
		_, err := os.Stat(filepath.Join(cluster.GetDataDirectory(sender), "store.damaged"))
		return err
	})
	require.DirExists(t, filepath.Join(cluster.GetDataDirectory(recipient), "store.damaged"))
	for _, node := range nodes {
		require.NoError(t, faulthook.SetVolumeCapacity(cluster.GetDataDirectory(node), 2000*mebibyte))
	}
	var salvaged []byte
	clustertest.WaitUntil(t, "the shard serves the salvaged key", func() (err error) {
		salvaged, err = cluster.ConnectNode(cluster.FindLeader(1).ClientAddress).Get(t.Context(), key).Bytes()
		return err
	})
	require.Equal(t, value, salvaged)
}
