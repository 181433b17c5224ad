package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// These keys are in slots that shard 0 keeps, exports and imports in exchangeSlots.
var keptKey, exportedKey, importedKey = slot.MakeKey(2000, "kept"), slot.MakeKey(0, "exported"), slot.MakeKey(16000, "imported")

func (f *shardFixture) retryCommand(args ...string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, args[0]+" succeeds", func() error {
		if result := clustertest.RunCommand(f.t, args...); result.ExitCode != 0 {
			return errors.New(result.Stdout + result.Stderr)
		}
		return nil
	})
}

func (f *shardFixture) setKeys(value string, keys ...string) {
	client := f.NewClient()
	for _, key := range keys {
		clustertest.WaitUntil(f.t, "a key is written", func() error { return client.Set(f.t.Context(), key, value, 0).Err() })
	}
}

// exchangeSlots returns the slots that shard 0 owns afterwards.
func (f *shardFixture) exchangeSlots() string {
	f.Migrate("0-999", 1)
	f.Migrate("15000-16383", 0)
	return "1000-8191,15000-16383"
}

func (f *shardFixture) recoverEmptiedShard(shard int) {
	nodes := f.ListShardNodes(shard)
	f.Kill(nodes...)
	for _, node := range nodes {
		f.eraseDisk(node)
	}
	f.Start(nodes...)
	f.retryCommand("force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss")
	f.retryCommand("verify", "--seed", f.GetSeed())
}

func TestEmptiedShardIsRecoveredWithItsCurrentSlots(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", keptKey, exportedKey, importedKey)
	slots, backupDirectory := f.exchangeSlots(), filepath.Join(t.TempDir(), "backup")
	f.RunCLI("backup", "--dir", backupDirectory)
	f.recoverEmptiedShard(0)
	f.RunCLI("restore", "--dir", backupDirectory, "--replace", "--slots", slots)
	f.Migrate("15000-16383", 1)
	for _, key := range []string{keptKey, exportedKey, importedKey} {
		require.Equal(t, "original", f.NewClient().Get(t.Context(), key).Val(), key)
	}
}

func TestSurvivorThatMissedMigrationsAdoptsTheCurrentSlots(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", keptKey, exportedKey)
	f.retryCommand("verify", "--seed", f.GetSeed())
	survivor := f.FindFollowers(0)[0]
	f.Kill(survivor)
	f.exchangeSlots()
	f.setKeys("new", exportedKey)
	lostNodes := localcluster.ExcludeProcesses(f.ListShardNodes(0), survivor)
	f.Kill(lostNodes...)
	f.Start(survivor)
	writing, stopWriting := context.WithCancel(t.Context())
	defer stopWriting()
	client := f.NewNodeClient(survivor)
	var hasAcknowledged atomic.Bool
	for range 8 {
		go func() {
			for clock.Sleep(writing, time.Millisecond) == nil {
				if client.Set(writing, exportedKey, "discarded", 0).Err() == nil {
					hasAcknowledged.Store(true)
				}
			}
		}()
	}
	f.retryCommand("force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	f.Start(lostNodes...)
	f.retryCommand("verify", "--seed", f.GetSeed())
	stopWriting()
	require.False(t, hasAcknowledged.Load(), "the survivor acknowledged a write to an exported slot")
	require.ErrorContains(t, f.ConnectNode(survivor.ClientAddress).Get(t.Context(), exportedKey).Err(), "MOVED")
	require.Equal(t, "new", f.NewClient().Get(t.Context(), exportedKey).Val())
	require.Equal(t, "original", f.NewClient().Get(t.Context(), keptKey).Val())
	f.setKeys("new", importedKey)
}

func TestSourceKeepsItsKeysIfBothSurvivorsMissedTheMigration(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", exportedKey, importedKey)
	f.retryCommand("verify", "--seed", f.GetSeed())
	survivors := []*clustertest.Process{f.FindFollowers(0)[0], f.FindFollowers(1)[0]}
	f.Kill(survivors...)
	f.exchangeSlots()
	lostNodes := localcluster.ExcludeProcesses(f.ListNodes(), survivors...)
	f.Kill(lostNodes...)
	f.Start(survivors...)
	for _, survivor := range survivors {
		f.retryCommand("force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	}
	f.Start(lostNodes...)
	f.retryCommand("verify", "--seed", f.GetSeed())
	require.Equal(t, api.MigrationSucceeded, f.Migrate("0-999", 1).State)
	for _, key := range []string{exportedKey, importedKey} {
		require.Equal(t, "original", f.NewClient().Get(t.Context(), key).Val(), key)
	}
}

func TestSurvivorWithoutControllersServesNoExportedSlot(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", keptKey, exportedKey)
	f.retryCommand("verify", "--seed", f.GetSeed())
	survivor, formerLeader := f.FindFollowers(0)[0], f.FindLeader(1)
	f.Stop(survivor)
	f.Migrate("0-999", 1)
	f.setKeys("new", exportedKey)
	f.Kill(f.ListControllers()...)
	f.Kill(localcluster.ExcludeProcesses(f.ListShardNodes(0), survivor)...)
	f.Kill(formerLeader)
	f.Start(survivor)
	f.FindLeader(1)
	f.overrideStaleMapRefusal(survivor)
	client := f.NewNodeClient(survivor)
	clustertest.WaitUntil(t, "the survivor leads and redirects the exported key", func() error {
		keptErr := client.Set(t.Context(), keptKey, "new", 0).Err()
		exportedErr := client.Set(t.Context(), exportedKey, "discarded", 0).Err()
		require.Error(t, exportedErr, "the survivor acknowledged a write to an exported slot")
		if !strings.HasPrefix(exportedErr.Error(), "MOVED") {
			return exportedErr
		}
		return keptErr
	})
}

// killClusterAfterMissedMigration restarts only a replica of shard 0 that has missed an export, as controller 0 has.
func (f *shardFixture) killClusterAfterMissedMigration() (survivor *clustertest.Process) {
	f.setKeys("original", keptKey, exportedKey)
	f.retryCommand("verify", "--seed", f.GetSeed())
	survivor = f.FindFollowers(0)[0]
	f.Stop(survivor, f.ListControllers()[0])
	f.Migrate("0-999", 1)
	f.Kill(localcluster.ExcludeProcesses(f.Processes, survivor, f.ListControllers()[0])...)
	f.Start(survivor)
	return survivor
}

func (f *shardFixture) overrideStaleMapRefusal(survivor *clustertest.Process) {
	arguments := []string{"force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss"}
	clustertest.WaitUntil(f.t, "the survivor refuses", func() error {
		result := clustertest.RunCommand(f.t, arguments...)
		require.NotZero(f.t, result.ExitCode)
		if !strings.Contains(result.Stderr, "--accept-stale-map") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	f.retryCommand(append(arguments, "--accept-stale-map")...)
}

func TestSurvivorThatCannotConfirmItsMapIsRefused(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.overrideStaleMapRefusal(f.killClusterAfterMissedMigration())
}

func TestSecondSurvivorIsRefusedWhileTheControllersAreDown(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", keptKey)
	f.retryCommand("verify", "--seed", f.GetSeed())
	nodes := f.ListShardNodes(0)
	f.Kill(nodes[1:]...)
	f.retryCommand("force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss")
	f.setKeys("new", keptKey)
	f.Kill(append(f.ListControllers(), nodes[0])...)
	f.Start(nodes[1])
	f.overrideStaleMapRefusal(nodes[1])
}

func TestRebootedReplicasWithoutALeaderConfirmNoMap(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	survivor, rebooted := f.killClusterAfterMissedMigration(), f.ListShardNodes(1)[:2]
	require.NoError(t, replica.RemoveDurabilityMarkers(f.Directory))
	f.Start(rebooted...)
	for _, node := range rebooted {
		clustertest.WaitUntil(t, "the replica waits for proof of its disk", func() error {
			output := clustertest.RunCommand(t, "status", "--seed", survivor.ClientAddress).Stdout
			if !strings.Contains(output, "replica "+node.ClientAddress+" of shard 1 has no leader") {
				return errors.New(output)
			}
			return nil
		})
	}
	f.overrideStaleMapRefusal(survivor)
}

func TestControllerThatMissedAMigrationConfirmsNoMap(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	survivor, controller := f.killClusterAfterMissedMigration(), f.ListControllers()[0]
	f.Start(controller)
	f.retryCommand("force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss", "--controller", controller.PeerAddress)
	f.retryCommand("settings", "--seed", survivor.ClientAddress, "--repair-delay", "1h")
	f.overrideStaleMapRefusal(survivor)
}

func TestNewerOfTwoSurvivingCopiesOfASlotIsKept(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 3})
	var survivors []*clustertest.Process
	for shard := range 3 {
		survivors = append(survivors, f.FindFollowers(shard)[0])
	}
	f.setKeys("original", exportedKey)
	f.retryCommand("verify", "--seed", f.GetSeed())
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	f.Stop(survivors[0])
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(f.GetDataDirectory(survivors[0]))))
	f.Start(survivors[0]) // verify needs all replicas.
	f.Migrate("0-999", 1)
	f.setKeys("new", exportedKey)
	f.retryCommand("verify", "--seed", f.GetSeed())
	f.Stop(survivors...)
	f.eraseDisk(survivors[0])
	require.NoError(t, os.CopyFS(f.GetDataDirectory(survivors[0]), os.DirFS(copyDirectory)))
	f.Migrate("0-999", 2)
	lostNodes := localcluster.ExcludeProcesses(f.ListNodes(), survivors...)
	f.Kill(lostNodes...)
	f.Start(survivors...)
	for _, survivor := range survivors {
		f.retryCommand("force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	}
	f.Start(lostNodes...)
	f.retryCommand("verify", "--seed", f.GetSeed())
	require.Equal(t, api.MigrationSucceeded, f.Migrate("0-999", 0).State)
	require.Equal(t, "new", f.NewClient().Get(t.Context(), exportedKey).Val())
}

// startSlowMigration returns once shard 1 imports the slot of exportedKey, under a limit that lasts until it is removed.
func (f *shardFixture) startSlowMigration() api.Migration {
	keys := []string{exportedKey}
	for i := range 1000 {
		keys = append(keys, slot.MakeKey(0, fmt.Sprint(i)))
	}
	f.setKeys("original", keys...)
	f.RunCLI("import-limit", "--shard", "1", "--keys-per-second", "1")
	migration := f.StartMigration("0-999", 1)
	clustertest.WaitUntil(f.t, "the import has begun", func() error {
		migrations, err := admin.CallNode(f.t.Context(), f.Admin, f.FindLeader(1).ClientAddress, api.ListShardMigrations, api.Empty{})
		if err == nil && len(migrations) == 0 {
			return errors.New("the destination has no migration")
		}
		return err
	})
	return migration
}

func TestShardThatIsEmptiedDuringAMigrationLeavesNoSlotUnserved(t *testing.T) {
	t.Parallel()
	for shard, name := range []string{"source", "destination"} {
		t.Run(name, func(t *testing.T) {
			f := startShard(t, clustertest.Options{ShardCount: 2})
			migration := f.startSlowMigration()
			f.recoverEmptiedShard(shard)
			f.WaitForMigration(migration)
			f.setKeys("new", exportedKey)
		})
	}
}

// The cursor of the destination is an index of the lost log, where the new log has other entries.
func TestExportDoesNotResumeAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	for _, hasMissedBegin := range []bool{false, true} {
		t.Run(fmt.Sprint("missed begin=", hasMissedBegin), func(t *testing.T) {
			f := startShard(t, clustertest.Options{ShardCount: 2})
			f.setKeys("original", exportedKey)
			f.retryCommand("verify", "--seed", f.GetSeed())
			survivor := f.FindLeader(0)
			if hasMissedBegin {
				f.Kill(survivor)
			}
			migration := f.startSlowMigration()
			f.Kill(f.ListShardNodes(0)...)
			f.Start(survivor)
			f.retryCommand("force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
			f.retryCommand("import-limit", "--seed", f.GetSeed(), "--shard", "1", "--keys-per-second", "0")
			require.Contains(t, f.WaitForMigration(migration).Message, "forced recovery")
			require.Equal(t, api.MigrationSucceeded, f.Migrate("0-999", 1).State)
			require.Equal(t, "original", f.ConnectNode(f.FindLeader(1).ClientAddress).Get(t.Context(), exportedKey).Val())
		})
	}
}

func TestSurvivorThatMissedTheEndOfAMigrationAdoptsItsOutcome(t *testing.T) {
	t.Parallel()
	for shard, name := range []string{"source", "destination"} {
		t.Run(name, func(t *testing.T) {
			f := startShard(t, clustertest.Options{ShardCount: 2})
			migration := f.startSlowMigration()
			survivor := f.FindFollowers(shard)[0]
			f.retryCommand("ok-to-stop", "--reserve", "0", "--seed", f.GetSeed(), localcluster.ExcludeProcesses(f.ListShardNodes(shard), survivor)[0].ClientAddress)
			f.Kill(survivor)
			f.retryCommand("import-limit", "--seed", f.GetSeed(), "--shard", "1", "--keys-per-second", "0")
			require.Equal(t, api.MigrationSucceeded, f.WaitForMigration(migration).State)
			lostNodes := localcluster.ExcludeProcesses(f.ListShardNodes(shard), survivor)
			f.Kill(lostNodes...)
			f.Start(survivor)
			f.retryCommand("force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
			f.Start(lostNodes...)
			f.retryCommand("verify", "--seed", f.GetSeed())
			f.setKeys("new", exportedKey)
			require.Equal(t, api.MigrationSucceeded, f.Migrate("0-999", 0).State)
			require.Equal(t, "new", f.NewClient().Get(t.Context(), exportedKey).Val())
		})
	}
}

func TestSurvivorThatMissedACancellationDiscardsItsImport(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	migration := f.startSlowMigration()
	survivor := f.FindLeader(1)
	f.Stop(survivor)
	f.retryCommand("cancel", fmt.Sprint(migration.ID), "--seed", f.GetSeed())
	require.Equal(t, api.MigrationCancelled, f.WaitForMigration(migration).State)
	lostNodes := localcluster.ExcludeProcesses(f.ListShardNodes(1), survivor)
	f.Migrate("1000", 1) // The destination has then had a leader, to which the source sends its Discard.
	f.Kill(lostNodes...)
	f.Start(survivor)
	f.retryCommand("force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	f.Start(lostNodes...)
	f.retryCommand("verify", "--seed", f.GetSeed())
	require.Equal(t, "original", f.NewClient().Get(t.Context(), exportedKey).Val())
}

// restoreDiskFromBeforeReplacements returns a stopped node whose disk names neither of its current peers.
func (f *shardFixture) restoreDiskFromBeforeReplacements() (node *clustertest.Process, peers []*clustertest.Process) {
	f.writeKeys(5, 100)
	f.retryCommand("verify", "--seed", f.GetSeed())
	nodes, copyDirectory := f.ListShardNodes(0), filepath.Join(f.t.TempDir(), "copy")
	node, peers = nodes[0], localcluster.ExcludeProcesses(f.ListNodes(), nodes...)
	f.Stop(node)
	require.NoError(f.t, os.CopyFS(copyDirectory, os.DirFS(f.GetDataDirectory(node))))
	f.Start(node)
	for i, spare := range peers {
		f.retryCommand("replica", "replace", nodes[i+1].ClientAddress, "--with", spare.ClientAddress, "--seed", f.GetSeed())
	}
	f.Kill(nodes...)
	f.eraseDisk(node)
	require.NoError(f.t, os.CopyFS(f.GetDataDirectory(node), os.DirFS(copyDirectory)))
	return node, peers
}

func TestOldDiskFindsItsNewPeers(t *testing.T) {
	f := startShard(t, clustertest.Options{SpareCount: 2})
	node, _ := f.restoreDiskFromBeforeReplacements()
	f.Start(node)
	f.retryCommand("verify", "--seed", node.ClientAddress)
}

func TestNewPeersJoinAnOldDiskThatWasForced(t *testing.T) {
	f := startShard(t, clustertest.Options{SpareCount: 2})
	node, peers := f.restoreDiskFromBeforeReplacements()
	f.Kill(peers...)
	f.Start(node)
	f.retryCommand("force-recovery", "--seed", node.ClientAddress, "--accept-data-loss")
	f.Start(peers...)
	f.retryCommand("verify", "--seed", node.ClientAddress)
}

func TestForceRecoveryIsRefusedWhileTheControllersReachALeader(t *testing.T) {
	f := startShard(t, clustertest.Options{UsesProxies: true, SpareCount: 1})
	f.writeKeys(5, 100)
	f.retryCommand("verify", "--seed", f.GetSeed())
	node := f.FindFollowers(0)[0]
	f.Network.Partition([]string{node.PeerAddress}, localcluster.ListPeerAddresses(localcluster.ExcludeProcesses(f.ListShardNodes(0), node)...))
	clustertest.WaitUntil(t, "the node has lost its leader", func() error {
		info, err := f.ConnectNode(node.ClientAddress).Info(t.Context()).Result()
		if err == nil && !strings.Contains(info, "raft_leader:\r\n") {
			return errors.New(info)
		}
		return err
	})
	clustertest.RequireFailure(t, "needs no recovery", "force-recovery", "--seed", node.ClientAddress, "--accept-data-loss")

	spare := localcluster.ExcludeProcesses(f.ListNodes(), f.ListShardNodes(0)...)[0]
	clustertest.RequireFailure(t, "needs no recovery", "force-recovery", "--seed", spare.ClientAddress, "--accept-data-loss", "--controller", f.ListControllers()[0].PeerAddress)
}

func TestForceRecoveryOfAReplacedReplicaIsRefusedBesideItsSuccessors(t *testing.T) {
	for _, hasLeader := range []bool{true, false} {
		t.Run(fmt.Sprintf("hasLeader=%t", hasLeader), func(t *testing.T) {
			f := startShard(t, clustertest.Options{SpareCount: 3})
			f.writeKeys(5, 100)
			f.retryCommand("verify", "--seed", f.GetSeed())
			nodes := f.ListShardNodes(0)
			spares := localcluster.ExcludeProcesses(f.ListNodes(), nodes...)
			f.Stop(nodes[0])
			for i, spare := range spares {
				f.retryCommand("replica", "replace", nodes[i].ClientAddress, "--with", spare.ClientAddress, "--seed", nodes[2].ClientAddress)
			}
			f.setKeys("new", keptKey)
			f.Kill(f.ListControllers()...)
			expected := "is its leader"
			if !hasLeader {
				f.Kill(spares[1:]...)
				expected = "has a later log"
			}
			time.Sleep(3 * time.Second)
			f.Start(nodes[0])
			clustertest.WaitUntil(t, "the recovery is refused", func() error {
				result := clustertest.RunCommand(t, "force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss", "--accept-stale-map")
				require.NotZero(t, result.ExitCode)
				if !strings.Contains(result.Stderr, expected) {
					return errors.New(result.Stderr)
				}
				return nil
			})
		})
	}
}
