package control

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/tools/chaos/faulthook"
)

func TestSparesRepairAShardAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 2})
	require.NoError(t, cluster.NewClient().Set(t.Context(), "key", "value", 0).Err())
	cluster.RunCLI("verify")
	nodes := cluster.ListShardNodes(0)
	cluster.Kill(nodes[1:]...)
	clustertest.WaitUntil(t, "the survivor is forced", func() error {
		result := clustertest.RunCommand(t, "force-recovery", "--seed", nodes[0].ClientAddress, "--accept-data-loss")
		return expectf(result.ExitCode == 0, "%s", result.Stderr)
	})
	cluster.RunCLI("settings", "--repair-delay", "1s")
	waitForStatus(t, cluster, "the spares have replaced both dead replicas", func(status api.ClusterStatus) bool {
		addresses := listClientAddresses(status.Shards[0])
		return !slices.Contains(addresses, nodes[1].ClientAddress) && !slices.Contains(addresses, nodes[2].ClientAddress)
	})
	cluster.Kill(nodes[0])
	require.Equal(t, "value", cluster.NewNodeClient(cluster.FindOwner(0)).Get(t.Context(), "key").Val())
}

func TestReplacementAvoidsASpareThatItsShardCannotReach(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 2, UsesProxies: true})
	waitForNoWarning(t, cluster)
	nodes, spares := cluster.ListShardNodes(0), cluster.ListShardNodes(localcluster.NoShard)
	shardAddresses, _ := cluster.SplitPeerAddresses(nodes...)
	cluster.Network.Partition(shardAddresses, []string{spares[0].PeerAddress})
	replaced := cluster.FindFollowers(0)[0].ClientAddress
	requireRefusal(t, cluster, "replica replace "+replaced+" --with "+spares[0].ClientAddress, spares[0].ClientAddress+" does not answer the shard's leader")
	require.Contains(t, cluster.RunCLI("replica", "replace", replaced), spares[1].ClientAddress)
}

// startStuckReplacement replaces a follower by a spare whose disk is too small, beside a usable spare.
func startStuckReplacement(t *testing.T) (_ *clustertest.Cluster, spareAddress string, killReplaced func()) {
	cluster := clustertest.Create(t, clustertest.Options{SpareCount: 2, UsesProxies: true})
	spares := cluster.ListShardNodes(localcluster.NoShard)
	spares[0].Environment = []string{faulthook.VolumeVariable + "=" + cluster.GetDataDirectory(spares[0])}
	cluster.StartAll()
	waitForNoWarning(t, cluster)
	client, value := cluster.NewClient(), make([]byte, 1<<20)
	for index := range 20 {
		_, _ = rand.Read(value)
		clustertest.WaitUntil(t, "the write succeeds", func() error { return client.Set(t.Context(), fmt.Sprint(index), value, 0).Err() })
	}
	require.NoError(t, faulthook.SetVolumeCapacity(cluster.GetDataDirectory(spares[0]), 8<<20))
	replaced := cluster.FindFollowers(0)[0]
	request := api.ReplaceReplicaRequest{RequestID: "stuck", Node: replaced.ClientAddress, Spare: spares[0].ClientAddress}
	clustertest.WaitUntil(t, "the replacement starts", func() error {
		_, err := admin.CallController(t.Context(), cluster.Admin, api.ReplaceReplica, request)
		return err
	})
	waitForWarning(t, cluster, spares[0].ClientAddress+" of shard 0 is full")
	return cluster, spares[0].ClientAddress, func() { cluster.Kill(replaced) }
}

func TestRepairLeavesASpareWhoseDiskIsFull(t *testing.T) {
	t.Parallel()
	cluster, spareAddress, killReplaced := startStuckReplacement(t)
	killReplaced()
	clustertest.WaitUntil(t, "the full spare has left the shard", func() error {
		shard, err := cluster.Admin.GetShard(t.Context(), 0)
		for _, replica := range shard.Replicas {
			if replica.ClientAddress == spareAddress {
				return fmt.Errorf("%s is still a replica", spareAddress)
			}
		}
		return err
	})
	require.Contains(t, cluster.RunCLI("verify"), "OK: 20 keys")
}

func TestStuckReplacementBlocksNoRepair(t *testing.T) {
	t.Parallel()
	cluster, _, killReplaced := startStuckReplacement(t)
	shard, err := cluster.Admin.GetShard(t.Context(), 0)
	require.NoError(t, err)
	followers, intactSpare := cluster.FindFollowers(0), cluster.ListShardNodes(localcluster.NoShard)[1]
	dead := followers[0]
	if dead.ClientAddress == shard.Replicas[len(shard.Replicas)-1].ClientAddress { // The retiring replica is last.
		dead = followers[1]
	}
	cluster.RunCLI("settings", "--repair-delay", "10s")
	cluster.Kill(dead)
	clustertest.WaitUntil(t, "the intact spare votes", func() error {
		shard, err := cluster.Admin.GetShard(t.Context(), 0)
		return cmp.Or(err, expectf(slices.ContainsFunc(shard.Replicas, func(replica api.NodeStatus) bool {
			return replica.ClientAddress == intactSpare.ClientAddress && replica.Role == "follower"
		}), "the replicas are %+v", shard.Replicas))
	})
	time.Sleep(3 * time.Second)
	killReplaced()
	client := cluster.NewClient()
	clustertest.WaitUntil(t, "the write succeeds", func() error { return client.Set(t.Context(), "key", "value", 0).Err() })
}

func TestStuckReplacementBlocksNeitherATransferNorAnotherSpare(t *testing.T) {
	t.Parallel()
	cluster, spareAddress, _ := startStuckReplacement(t)
	for _, args := range [][]string{{"shard", "transfer-leadership", "0"}, {"replica", "replace", spareAddress}} {
		clustertest.WaitUntil(t, args[1]+" succeeds", func() error {
			result := clustertest.RunCommand(t, append(args, "--seed", cluster.GetSeed())...)
			return expectf(result.ExitCode == 0, "%s", result.Stderr)
		})
	}
	require.Contains(t, cluster.RunCLI("verify"), "OK: 20 keys")
}

func TestRecoverControllersUsesTheFirstSeedThatAnswers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	nodes := cluster.ListShardNodes(0)
	cluster.Kill(nodes[0])
	clustertest.RequireSuccess(t, "recover-controllers", "--seed", nodes[0].ClientAddress+","+nodes[1].ClientAddress)
}

func TestCrashLoopingReplicaIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 1})
	waitForNoWarning(t, cluster)
	cluster.RunCLI("settings", "--repair-delay", "10s")
	crashing := cluster.FindFollowers(0)[0]
	clustertest.WaitUntil(t, "the spare has replaced the crashing replica", func() error {
		cluster.Restart(crashing)
		time.Sleep(time.Second)
		shard, err := cluster.Admin.GetShard(t.Context(), 0)
		return cmp.Or(err, expectf(!slices.Contains(listClientAddresses(shard), crashing.ClientAddress), "%s is still a replica", crashing.Name))
	})
}

func TestReservedSpareJoinsNoShardUntilItsRestart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 3})
	waitForNoWarning(t, cluster)
	spare, replaced := cluster.ListShardNodes(localcluster.NoShard)[0], cluster.FindFollowers(0)[0]
	cluster.RunCLI("ok-to-stop", spare.ClientAddress, "--reserve", "1m")
	requireRefusal(t, cluster, "shard add", spare.ClientAddress+" is reserved for a stop")
	requireRefusal(t, cluster, "replica replace "+replaced.ClientAddress+" --with "+spare.ClientAddress, "is reserved for a stop")
	cluster.Restart(spare)
	clustertest.WaitUntil(t, "the shard is added", func() error {
		result := clustertest.RunCommand(t, "shard", "add", "--seed", cluster.GetSeed())
		return expectf(result.ExitCode == 0, "%s", result.Stderr)
	})
}

func TestStopsDuringAReplacementKeepTheNextMajority(t *testing.T) {
	t.Parallel()
	cluster, spareAddress, _ := startStuckReplacement(t)
	shard, err := cluster.Admin.GetShard(t.Context(), 0)
	require.NoError(t, err)
	keptAddress := shard.Replicas[0].ClientAddress // The retiring replica is last.
	cluster.RunCLI("ok-to-stop", keptAddress, "--timeout", "1m")
	requireObstacle(t, cluster, spareAddress, "after its replacement has ended")
}

func TestLeaderWithAnOldMapRevertsNoReplacement(t *testing.T) {
	t.Parallel()
	cluster, spareAddress, _ := startStuckReplacement(t)
	shard, err := cluster.Admin.GetShard(t.Context(), 0)
	require.NoError(t, err)
	leader, added := cluster.FindLeader(0), cluster.ListShardNodes(localcluster.NoShard)[1]
	outdated := cluster.FindFollowers(0)[0]
	if outdated.ClientAddress == shard.Replicas[len(shard.Replicas)-1].ClientAddress { // The retiring replica is last.
		outdated = cluster.FindFollowers(0)[1]
	}
	time.Sleep(2 * api.FollowerHeartbeatInterval)
	heal := cluster.Network.Partition([]string{outdated.PeerAddress}, localcluster.ListPeerAddresses(cluster.ListControllers()...))
	waitForWarning(t, cluster, outdated.ClientAddress+" of shard 0 is down")
	cluster.RunCLI("replica", "replace", spareAddress, "--with", added.ClientAddress)
	countLogLines := func(text string) int {
		log, err := os.ReadFile(cluster.GetLogPath(outdated))
		require.NoError(t, err)
		return strings.Count(string(log), text)
	}

	// Only the outdated replica has the last write, so it wins the election.
	cluster.Kill(added)
	clustertest.WaitUntil(t, "the write succeeds", func() error { return cluster.NewNodeClient(leader).Set(t.Context(), "key", "value", 0).Err() })
	time.Sleep(time.Second)
	changeCount, electionCount := countLogLines("the membership changed"), countLogLines("became the leader")
	cluster.Kill(leader)
	cluster.Start(added)
	clustertest.WaitUntil(t, "the outdated replica leads", func() error { return expectf(countLogLines("became the leader") > electionCount, "no election") })
	time.Sleep(3 * time.Second)
	require.Equal(t, changeCount, countLogLines("the membership changed"))
	heal()
}

func TestAddedShardWaitsForANodeThatIsDown(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Create(t, clustertest.Options{SpareCount: 3})
	added := cluster.ListShardNodes(localcluster.NoShard)
	cluster.Start(localcluster.ExcludeProcesses(cluster.Processes, added...)...)
	waitForNoWarning(t, cluster)
	for _, node := range added {
		node.Shard = 1
	}
	cluster.Start(added[0])
	waitForStatus(t, cluster, "the first node waits", func(status api.ClusterStatus) bool { return len(status.Spares) == 1 })
	cluster.Kill(added[0])
	waitForStatus(t, cluster, "the first node is down", func(status api.ClusterStatus) bool { return status.Spares[0].IsDown })
	cluster.Start(added[1:]...)
	status := waitForStatus(t, cluster, "the other nodes have registered", func(status api.ClusterStatus) bool {
		return len(status.Spares) == 2 && !status.Spares[0].IsDown || len(status.Shards) == 2
	})
	require.Len(t, status.Shards, 1)
	cluster.Start(added[0])
	waitForStatus(t, cluster, "the shard serves", func(status api.ClusterStatus) bool { return len(status.Shards) == 2 && status.Shards[1].IsServing })
}

func TestAddedShardWhoseNodeDiesBeforeItsFirstElectionIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Create(t, clustertest.Options{SpareCount: 4})
	spares := cluster.ListShardNodes(localcluster.NoShard)
	added := spares[:3]
	cluster.Start(localcluster.ExcludeProcesses(cluster.Processes, added...)...)
	waitForNoWarning(t, cluster)
	cluster.RunCLI("settings", "--repair-delay", "2s")
	for _, node := range added {
		node.Shard = 1
	}
	cluster.Start(added[0])
	waitForStatus(t, cluster, "the first node waits", func(status api.ClusterStatus) bool { return len(status.Spares) == 2 })
	cluster.Kill(added[0])
	cluster.Start(added[1:]...)
	status := waitForStatus(t, cluster, "a second shard serves", func(status api.ClusterStatus) bool {
		return len(status.Shards) == 2 && status.Shards[1].IsServing
	})
	require.Equal(t, api.ShardID(2), status.Shards[1].ID)
	require.Equal(t, api.MigrationSucceeded, cluster.Migrate("0-9", 2).State)
	cluster.Start(added[0])
	waitForNoWarning(t, cluster)
}
