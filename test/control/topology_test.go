package control

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestShardIsAddedDrainedAndRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, SpareCount: 3})
	traffic := startTraffic(t, cluster, listSlots(128, 128))
	require.EqualValues(t, 2, runJSON[api.ShardStatus](t, cluster, "shard add").ID)
	requireRefusal(t, cluster, "shard add", "needs 3 running spares")

	require.NotEmpty(t, runJSON[api.Plan](t, cluster, "rebalance --by slots --dry-run").Moves)
	require.Zero(t, runJSON[api.ClusterStatus](t, cluster, "status").Shards[2].SlotCount)
	require.Contains(t, cluster.RunCLI("rebalance", "--by", "slots"), "completed")
	for _, shard := range runJSON[api.ClusterStatus](t, cluster, "status").Shards {
		require.InDelta(t, slot.Count/3, shard.SlotCount, 3)
	}

	requireRefusal(t, cluster, "shard remove 0", "drain it first")
	requireRefusal(t, cluster, "shard drain 0 1 2", "no shard would remain")
	requireRefusal(t, cluster, "shard drain 9", "shard 9 does not exist")
	require.Equal(t, api.PlanCompleted, runJSON[api.Plan](t, cluster, "shard drain 0").State)
	requireRefusal(t, cluster, "migrate --slots 0 --to 0", "draining")
	cluster.RunCLI("shard", "remove", "0")

	// The released nodes discard their replicas and form another shard.
	require.EqualValues(t, 3, runJSON[api.ShardStatus](t, cluster, "shard add").ID)
	cluster.RunCLI("rebalance", "--by", "slots")
	traffic.verify()
	cluster.RunCLI("verify")
}

func TestLeaderIsTransferredAndReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 1})
	traffic := startTraffic(t, cluster, listSlots(16, 1))
	follower, spare := cluster.FindFollowers(0)[0].ClientAddress, cluster.ListNodes()[3].ClientAddress
	requireRefusal(t, cluster, "shard transfer-leadership 0 --to "+spare, "not a replica")
	require.Equal(t, follower, runJSON[api.ShardStatus](t, cluster, "shard transfer-leadership 0 --to "+follower).Leader)
	leader := runJSON[api.ShardStatus](t, cluster, "shard transfer-leadership 0").Leader
	require.NotEqual(t, follower, leader)

	// The second replacement brings the first node back as a new member.
	for _, pair := range [][2]string{{leader, spare}, {spare, leader}} {
		replicas := listClientAddresses(runJSON[api.ShardStatus](t, cluster, "replica replace "+pair[0]))
		require.Contains(t, replicas, pair[1])
		require.NotContains(t, replicas, pair[0])
	}
	traffic.verify()
	cluster.RunCLI("verify")
}

func listClientAddresses(shard api.ShardStatus) (addresses []string) {
	for _, node := range shard.Replicas {
		addresses = append(addresses, node.ClientAddress)
	}
	return addresses
}

func TestDeadReplicaIsRepairedFromASpare(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 1})
	traffic := startTraffic(t, cluster, listSlots(16, 1))
	cluster.RunCLI("settings", "--repair-delay", "1s")
	followers := cluster.FindFollowers(0)
	cluster.Kill(followers[0])
	require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(followers[0])))
	waitForStatus(t, cluster, "the spare has replaced the dead replica", func(status api.ClusterStatus) bool {
		return !slices.Contains(listClientAddresses(status.Shards[0]), followers[0].ClientAddress)
	})
	cluster.RunCLI("replica", "forget", followers[0].ClientAddress)
	require.Empty(t, runJSON[api.ClusterStatus](t, cluster, "status").Spares)

	// The shard has a quorum after this second loss only if the spare votes.
	cluster.Kill(followers[1])
	traffic.verify()
}

// A machine dies with a replica and a spare, and the operator reacts before the controller has marked them down.
func TestReplacementAvoidsASpareThatHasJustDied(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 2})
	var spares []api.NodeStatus
	waitForStatus(t, cluster, "both spares have registered", func(status api.ClusterStatus) bool {
		spares = status.Spares
		return len(spares) == 2
	})
	follower := cluster.FindFollowers(0)[0]
	cluster.Kill(follower, cluster.FindProcess(spares[0].ClientAddress))
	shard, err := admin.CallController(t.Context(), cluster.Admin, api.ReplaceReplica, api.ReplaceReplicaRequest{RequestID: t.Name(), Node: follower.ClientAddress})
	require.NoError(t, err)
	require.Contains(t, shard.Replicas, spares[1].PeerAddress)
}

func TestReplacedNodeReturnsAsASpare(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 1})
	traffic := startTraffic(t, cluster, listSlots(16, 1))
	follower := cluster.FindFollowers(0)[0]
	cluster.Kill(follower)
	cluster.RunCLI("replica", "replace", follower.ClientAddress)
	cluster.Start(follower)
	waitForStatus(t, cluster, "the old node is a running spare", func(status api.ClusterStatus) bool {
		return len(status.Spares) == 1 && !status.Spares[0].IsDown
	})
	shard := runJSON[api.ShardStatus](t, cluster, "replica replace "+cluster.FindLeader(0).ClientAddress)
	require.Contains(t, listClientAddresses(shard), follower.ClientAddress)
	traffic.verify()
	cluster.RunCLI("verify")
}

func TestLeadersReturnToARestartedMachine(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Create(t, clustertest.Options{ShardCount: 3})
	machines := make([][]*clustertest.Process, 3)
	for index, node := range cluster.ListNodes() {
		node.Machine, machines[index%3] = fmt.Sprint("machine-", index%3), append(machines[index%3], node)
	}
	waitForMachineCount := func(expected int) {
		waitForStatus(t, cluster, fmt.Sprint("the leaders are on ", expected, " machines"), func(status api.ClusterStatus) bool {
			labels := map[string]bool{}
			for _, shard := range status.Shards {
				labels[cluster.FindProcess(shard.Leader).Machine] = true
			}
			return len(labels) == expected
		})
	}
	cluster.StartAll()
	waitForMachineCount(3)
	cluster.Kill(machines[0]...)
	waitForMachineCount(2)
	cluster.StartAll()
	waitForMachineCount(3)
}
