//go:build extended

package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// stopFollowers stops one follower of each of shards, once it has all writes.
func (f *shardFixture) stopFollowers(shards ...int) (followers []*clustertest.Process) {
	f.retryCommand("verify", "--seed", f.GetSeed())
	for _, shard := range shards {
		followers = append(followers, f.FindFollowers(shard)[0])
	}
	f.Stop(followers...)
	return followers
}

// forceSurvivors leaves lostNodes stopped, with empty directories.
func (f *shardFixture) forceSurvivors(lostNodes []*clustertest.Process, survivors ...*clustertest.Process) {
	f.Kill(lostNodes...)
	for _, node := range lostNodes {
		f.eraseDisk(node)
	}
	f.Start(survivors...)
	for _, survivor := range survivors {
		f.retryCommand("force-recovery", "--seed", survivor.ClientAddress, "--accept-data-loss")
	}
}

// migrateUntilFailpoint starts to move exportedKey to shard 1, and returns once a node of shard is blocked at name.
func (f *shardFixture) migrateUntilFailpoint(shard int, name failpoint.Name) api.Migration {
	nodes := localcluster.ExcludeProcesses(f.ListShardNodes(shard), f.ListStopped()...)
	for _, node := range nodes {
		clustertest.WaitUntil(f.t, "the failpoint is enabled", func() error {
			_, err := admin.CallNode(f.t.Context(), f.Admin, node.ClientAddress, failpoint.Enable, name)
			return err
		})
	}
	migration := f.StartMigration("0-999", 1)
	clustertest.WaitUntil(f.t, "the failpoint is reached", func() error {
		for _, node := range nodes {
			if isReached, _ := admin.CallNode(f.t.Context(), f.Admin, node.ClientAddress, failpoint.IsReached, name); isReached {
				return nil
			}
		}
		return fmt.Errorf("no node is at %s", name)
	})
	return migration
}

// requireRepairedSlot checks that one shard has exportedKey, and can move it to destination.
func (f *shardFixture) requireRepairedSlot(expected string, destination int) {
	f.Start(f.ListStopped()...)
	f.retryCommand("verify", "--seed", f.GetSeed())
	f.retryCommand("migrate", "--slots", "0-999", "--to", fmt.Sprint(destination), "--seed", f.GetSeed())
	client := f.NewClient()
	clustertest.WaitUntil(f.t, "the key is read", func() error {
		value, err := client.Get(f.t.Context(), exportedKey).Result()
		require.NotErrorIs(f.t, err, redis.Nil)
		if err == nil {
			require.Equal(f.t, expected, value)
		}
		return err
	})
}

func TestNewerCopyOfASlotThatHasReturnedIsKept(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", exportedKey)
	survivors := f.stopFollowers(0)
	f.Migrate("0-999", 1)
	clustertest.WaitUntil(t, "the second survivor has stored the write", func() error {
		survivors = append(survivors[:1], f.FindLeader(1))
		return f.ConnectNode(survivors[1].ClientAddress).Set(t.Context(), exportedKey, "new", 0).Err()
	})
	f.Stop(survivors[1])
	f.Migrate("0-999", 0)
	f.forceSurvivors(localcluster.ExcludeProcesses(f.ListNodes(), survivors...), survivors...)
	f.requireRepairedSlot("new", 0)
}

func TestSourceKeepsSlotsWhoseDestinationIsLostAfterTheHandoff(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", exportedKey)
	survivors := f.stopFollowers(1)
	migration := f.migrateUntilFailpoint(1, failpoint.Name{Step: driver.StepReceive, Subject: string(protocol.KindActivate)})
	f.forceSurvivors(localcluster.ExcludeProcesses(f.ListShardNodes(1), survivors...), survivors...)
	require.Equal(t, api.MigrationFailed, f.WaitForMigration(migration).State)
	f.requireRepairedSlot("original", 1)
}

func TestImportWithoutAnExportDoesNotBlockTheOnlyCopy(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 3})
	f.setKeys("original", exportedKey)
	survivors := f.stopFollowers(0, 2)
	f.Migrate("0-999", 2)
	migration := f.startSlowMigration()
	survivors = append(survivors, f.FindLeader(1))
	f.Stop(survivors[2])
	f.retryCommand("import-limit", "--seed", f.GetSeed(), "--shard", "1", "--keys-per-second", "0")
	require.Equal(t, api.MigrationSucceeded, f.WaitForMigration(migration).State)
	f.forceSurvivors(localcluster.ExcludeProcesses(f.ListNodes(), survivors...), survivors...)
	f.requireRepairedSlot("original", 1)
}

// Only the stopped destination knows that the migration has succeeded.
func TestForcedSourceSuspendsTheSlotsOfAnUnreportedMigration(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", exportedKey, keptKey)
	survivors := f.stopFollowers(0)
	lostNodes := localcluster.ExcludeProcesses(f.ListShardNodes(0), survivors...)
	f.migrateUntilFailpoint(0, failpoint.Name{Step: driver.StepReport, Subject: string(protocol.KindPurge)})
	f.setKeys("new", exportedKey)
	f.Kill(f.ListShardNodes(1)...)
	f.forceSurvivors(lostNodes, survivors...)
	f.Start(lostNodes...)
	for _, node := range append(lostNodes, survivors...) {
		clustertest.WaitUntil(t, "the node serves reads", func() error {
			pipeline := f.ConnectNode(node.ClientAddress).Pipeline()
			pipeline.ReadOnly(t.Context())
			kept, exported := pipeline.Get(t.Context(), keptKey), pipeline.Get(t.Context(), exportedKey)
			_, _ = pipeline.Exec(t.Context()) // Each command has its own error.
			require.Empty(t, exported.Val(), "a replica has read the outdated copy")
			return kept.Err()
		})
	}
	clustertest.WaitUntil(t, "a script is loaded", func() error {
		return f.ConnectNode(f.FindLeader(0).ClientAddress).Eval(t.Context(), "return 1", []string{keptKey}).Err()
	})
	require.ErrorContains(t, f.NewNodeClient(f.FindLeader(0)).DBSize(t.Context()).Err(), "UNAVAILABLE the owner of slots")
	f.requireRepairedSlot("new", 0)
}

func TestRestartedSurvivorRemembersAnExportWithoutAnyPeer(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", exportedKey, keptKey)
	survivor := f.stopFollowers(0)[0]
	f.Migrate("0-999", 1)
	lostNodes, destinationNodes := localcluster.ExcludeProcesses(f.ListShardNodes(0), survivor), f.ListShardNodes(1)
	informant := f.FindLeader(1)
	f.Kill(append(localcluster.ExcludeProcesses(destinationNodes, informant), f.ListControllers()...)...)
	f.Kill(lostNodes...)
	f.Start(survivor)
	// The informant has no quorum, so it tells of the export but confirms no map.
	f.overrideStaleMapRefusal(survivor)
	f.Kill(survivor, informant)
	f.Start(survivor)
	client := f.NewNodeClient(survivor)
	clustertest.WaitUntil(t, "the survivor leads", func() error { return client.Set(t.Context(), keptKey, "new", 0).Err() })
	require.Error(t, client.Set(t.Context(), exportedKey, "discarded", 0).Err())
}

// The stopped destination may have lost its copy, so the suspended one may be served again.
func TestFollowerDoesNotReportASuspendedSlotAsEmpty(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.setKeys("original", exportedKey, keptKey)
	survivors := f.stopFollowers(0)
	f.Migrate("0-999", 1)
	lostNodes := localcluster.ExcludeProcesses(f.ListShardNodes(0), survivors...)
	f.Kill(f.ListShardNodes(1)...)
	f.forceSurvivors(lostNodes, survivors...)
	f.Start(lostNodes...)
	for _, node := range append(lostNodes, survivors...) {
		client := f.ConnectNode(node.ClientAddress)
		clustertest.WaitUntil(t, "the node confirms a slot of the other shard", func() error {
			return client.ClusterCountKeysInSlot(t.Context(), 16000).Err()
		})
		require.ErrorContains(t, client.ClusterCountKeysInSlot(t.Context(), 0).Err(), "UNAVAILABLE", node.Name)
	}
}

func TestReplacedSurvivorRegainsThreeReplicas(t *testing.T) {
	f := startShard(t, clustertest.Options{SpareCount: 1})
	f.writeKeys(5, 100)
	survivor := f.stopFollowers(0)[0]
	f.retryCommand("replica", "replace", survivor.ClientAddress, "--seed", f.GetSeed())
	f.forceSurvivors(localcluster.ExcludeProcesses(f.ListNodes(), survivor), survivor)
	clustertest.WaitUntil(t, "the controllers list the survivor", func() error {
		if nodes := f.ListShardNodes(0); len(localcluster.ExcludeProcesses(nodes, survivor)) == len(nodes) {
			return fmt.Errorf("the shard has %d other replicas", len(nodes))
		}
		return nil
	})
	require.Len(t, f.ListShardNodes(0), api.ReplicaCount)
	f.Start(f.ListStopped()...)
	f.waitUntilHealthy()
	f.requireAllKeys()
}

func TestRecoveredSourceRollsBackAMigrationToAStoppedDestination(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	f.recoverEmptiedShard(0)
	f.Kill(f.ListShardNodes(1)...)
	migration := f.StartMigration("0-999", 1)
	require.Equal(t, api.MigrationFailed, f.WaitForMigration(migration).State)
}

func TestOldControllersAssignTheSlotsThatAForcedDestinationHasLost(t *testing.T) {
	f := startShard(t, clustertest.Options{ShardCount: 2})
	survivors, copyDirectory := f.stopFollowers(1), t.TempDir()
	lostNodes := localcluster.ExcludeProcesses(f.ListShardNodes(1), survivors...)
	f.Stop(f.ListControllers()...)
	for _, controller := range f.ListControllers() {
		require.NoError(t, os.CopyFS(filepath.Join(copyDirectory, controller.Name), os.DirFS(f.GetDataDirectory(controller))))
	}
	f.Start(f.ListControllers()...)
	f.retryCommand("migrate", "--slots", "0-999", "--to", "1", "--seed", f.GetSeed())
	f.Kill(localcluster.ExcludeProcesses(f.Processes, survivors...)...)
	for _, controller := range f.ListControllers() {
		f.eraseDisk(controller)
		require.NoError(t, os.CopyFS(f.GetDataDirectory(controller), os.DirFS(filepath.Join(copyDirectory, controller.Name))))
		require.NoError(t, replica.RemoveDurabilityMarkers(f.GetDataDirectory(controller)))
	}
	for _, node := range localcluster.ExcludeProcesses(f.ListNodes(), survivors...) {
		require.NoError(t, os.RemoveAll(filepath.Join(f.GetDataDirectory(node), "map.json"))) // It may be newer than the copies.
	}
	f.Start(localcluster.ExcludeProcesses(f.Processes, slices.Concat(lostNodes, survivors)...)...)
	f.forceSurvivors(lostNodes, survivors...)
	clustertest.WaitUntil(t, "the destination serves the slot", func() error {
		return f.ConnectNode(survivors[0].ClientAddress).Set(t.Context(), exportedKey, "new", 0).Err()
	})
}
