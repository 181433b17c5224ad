package control

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startLabeledCluster has two shards and a controller on each of the machines a1, b1 and c1. The zone of a machine is its first letter.
func startLabeledCluster(t *testing.T, spareMachines string) *clustertest.Cluster {
	cluster := clustertest.Create(t, clustertest.Options{ShardCount: 2, SpareCount: len(strings.Fields(spareMachines))})
	for index, machine := range strings.Fields(strings.Repeat("a1 b1 c1 ", 3) + spareMachines) {
		cluster.Processes[index].Machine, cluster.Processes[index].Zone = machine, machine[:1]
	}
	cluster.StartAll()
	waitForNoWarning(t, cluster)
	return cluster
}

func listMachineProcesses(cluster *clustertest.Cluster, machine string) []*clustertest.Process {
	return slices.DeleteFunc(slices.Clone(cluster.Processes), func(p *clustertest.Process) bool { return p.Machine != machine })
}

// formatReplicaCounts returns words such as "a1=2".
func formatReplicaCounts(t *testing.T, cluster *clustertest.Cluster) string {
	var words []string
	for _, machine := range runJSON[api.PlacementReport](t, cluster, "machine list").Machines {
		words = append(words, fmt.Sprint(machine.Machine, "=", machine.ReplicaCount))
	}
	return strings.Join(words, " ")
}

func waitForReplicaCounts(t *testing.T, cluster *clustertest.Cluster, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, "the machines have the replica counts "+expected, func() error {
		time.Sleep(time.Second)
		counts := formatReplicaCounts(t, cluster)
		return expectf(counts == expected, "the counts are %s", counts)
	})
}

func TestZoneIsRetiredUnderTraffic(t *testing.T) {
	t.Parallel()
	cluster := startLabeledCluster(t, "a1 a2 b1 d1 d1")
	traffic := startTraffic(t, cluster, listSlots(8, 2048))
	requireRefusal(t, cluster, "machine drain --zone a --dry-run", "no standby can replace")
	startStandby(t, cluster, "b")
	requireRefusal(t, cluster, "controller replace "+cluster.Processes[0].PeerAddress, "2 of 3 controllers in zone b")
	standby := startStandby(t, cluster, "d")
	plan := runJSON[api.PlacementReport](t, cluster, "machine drain --zone A --dry-run")
	require.Len(t, plan.PlannedMoves, 2)
	require.Equal(t, standby.PeerAddress, plan.PlannedControllers[0].Standby)
	require.Empty(t, runJSON[api.PlacementReport](t, cluster, "machine list").Drains)
	requireRefusal(t, cluster, "machine forget --zone a", "is a replica of shard")

	require.Equal(t, "zone a is drained\n", cluster.RunCLI("machine", "drain", "--zone", "a"))
	waitForControllers(t, cluster, standby, cluster.Processes[1], cluster.Processes[2])
	requireRefusal(t, cluster, "shard add --unsafe-placement", "is on a draining machine")
	requireRefusal(t, cluster, "machine undrain a1", "started for zone a")
	requireRefusal(t, cluster, "machine forget --zone a", "stop them first")
	traffic.verify()
	cluster.Stop(append(listMachineProcesses(cluster, "a1"), listMachineProcesses(cluster, "a2")...)...)
	require.Contains(t, cluster.RunCLI("machine", "forget", "--zone", "a"), "nodes: 4")
	waitForNoWarning(t, cluster)
	requireRefusal(t, cluster, "machine drain a1", `no node or controller is in machine "a1"`)
	cluster.RunCLI("verify")
}

func TestDrainSurvivesFailoversAndCanBeUndone(t *testing.T) {
	requireVirtualTime(t)
	cluster := startLabeledCluster(t, "a2 a2")
	spares := listMachineProcesses(cluster, "a2")
	cluster.RunCLI("shard", "transfer-leadership", "0", "--to", cluster.ListShardNodes(0)[0].ClientAddress)
	cluster.Stop(spares...)
	requireRefusal(t, cluster, "machine drain a1", "shard 0, 1 needs a running spare")
	require.Zero(t, runJSON[api.PlacementReport](t, cluster, "machine list").Drains[0].LeaderCount)

	cluster.Restart(cluster.ListControllers()...)
	electionCount := strings.Count(cluster.RunCLI("events"), "leads shard")
	time.Sleep(12 * time.Second)
	require.Equal(t, electionCount, strings.Count(cluster.RunCLI("events"), "leads shard"), "spreading has returned a leader")
	cluster.Start(spares...)
	waitForReplicaCounts(t, cluster, "a1=0 a2=2 b1=2 c1=2")

	cluster.RunCLI("settings", "--repair-delay", "2s")
	time.Sleep(5 * time.Second)
	require.Equal(t, "a1=0 a2=2 b1=2 c1=2", formatReplicaCounts(t, cluster))
	cluster.RunCLI("machine", "undrain", "a1")
	waitForReplicaCounts(t, cluster, "a1=1 a2=1 b1=2 c1=2")
}

func TestDrainReplacesADeadMachineWithoutTheRepairDelay(t *testing.T) {
	t.Parallel()
	cluster := startLabeledCluster(t, "a2 a2")
	cluster.Kill(listMachineProcesses(cluster, "a1")...)
	startStandby(t, cluster, "a")
	cluster.RunCLI("machine", "drain", "a1")
	waitForWarning(t, cluster, "machine a1 has an outage")
	cluster.RunCLI("machine", "forget", "a1")
	waitForNoWarning(t, cluster)
}

func TestDrainReportCountsOnNoSpareInACrashLoop(t *testing.T) {
	requireVirtualTime(t)
	cluster := startLabeledCluster(t, "a2 a2")
	spare := listMachineProcesses(cluster, "a2")[0]
	for range 3 {
		cluster.Kill(spare)
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(spare))) // Without a stored map, it looks like a new spare.
		cluster.Start(spare)
		time.Sleep(500 * time.Millisecond)
	}
	requireRefusal(t, cluster, "machine drain a1 --dry-run", "needs a running spare")
}

func TestBalancingWaitsAndKeepsTheChoiceOfAnOperator(t *testing.T) {
	t.Parallel()
	cluster := startLabeledCluster(t, "a2 a2 b2 b2")
	require.Len(t, runJSON[api.PlacementReport](t, cluster, "machine balance --dry-run").PlannedMoves, 2)
	for _, node := range listMachineProcesses(cluster, "a1")[1:] {
		cluster.RunCLI("replica", "replace", node.ClientAddress)
	}
	cluster.RunCLI("settings", "--repair-delay", "2s", "--balance-replicas=false")
	time.Sleep(5 * time.Second)
	require.Equal(t, "a1=0 a2=2 b1=2 b2=0 c1=2", formatReplicaCounts(t, cluster))
	cluster.RunCLI("machine", "balance", "--detach")
	cluster.Restart(findControllerLeader(t, cluster))
	waitForReplicaCounts(t, cluster, "a1=0 a2=2 b1=1 b2=1 c1=2")
	cluster.RunCLI("machine", "undrain", "a1")
	cluster.RunCLI("machine", "balance")
	require.Equal(t, "a1=1 a2=1 b1=1 b2=1 c1=2", formatReplicaCounts(t, cluster))
}

func TestSeveralShardsAreAddedTogetherOrNotAtAll(t *testing.T) {
	t.Parallel()
	cluster := startLabeledCluster(t, "a2 a2 a2 a2 b2 b2 b2 c2 c2")
	requireRefusal(t, cluster, "shard add --count 3", "the spares suffice for 2 of 3 shards")
	requireRefusal(t, cluster, "shard add --count 4", "needs 12 running spares")
	requireRefusal(t, cluster, "shard add --count 0", "shard count 0 is not between")
	require.Len(t, runJSON[[][]api.NodeIdentity](t, cluster, "shard add --count 2 --dry-run"), 2)
	require.Equal(t, "a1=2 a2=0 b1=2 b2=0 c1=2 c2=0", formatReplicaCounts(t, cluster))
	output := clustertest.RequireSuccess(t, "shard", "add", "--count", "2", "--seed", startDuplicatingProxy(t, cluster.GetSeed()))
	require.Equal(t, 2, strings.Count(output, "leader"))
	require.Equal(t, "a1=2 a2=2 b1=2 b2=2 c1=2 c2=2", formatReplicaCounts(t, cluster))
}
