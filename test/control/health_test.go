package control

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/buildinfo"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func containsText(texts []string, part string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, part) })
}

func waitForWarning(t *testing.T, cluster *clustertest.Cluster, expected string) {
	t.Helper()
	waitForStatus(t, cluster, "the status warns: "+expected, func(status api.ClusterStatus) bool { return containsText(status.Warnings, expected) })
}

func waitForNoWarning(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	waitForStatus(t, cluster, "the status has no warning", func(status api.ClusterStatus) bool { return len(status.Warnings) == 0 })
}

func waitForEvents(t *testing.T, cluster *clustertest.Cluster, flags string, expected ...string) (messages []string) {
	t.Helper()
	clustertest.WaitUntil(t, "the events are listed", func() error {
		messages = nil
		for _, event := range runJSON[[]api.Event](t, cluster, "events --since 1h "+flags) {
			messages = append(messages, event.Message)
		}
		missing := slices.DeleteFunc(slices.Clone(expected), func(part string) bool { return containsText(messages, part) })
		return expectf(len(missing) == 0, "%q are not among %q", missing, messages)
	})
	return messages
}

// startMachines returns a cluster of two shards, and the nodes of each of its three machines.
func startMachines(t *testing.T) (cluster *clustertest.Cluster, machines [api.ReplicaCount][]*clustertest.Process) {
	cluster = clustertest.Create(t, clustertest.Options{ShardCount: 2})
	for shard := range 2 {
		for index, node := range cluster.ListShardNodes(shard) {
			node.Machine, machines[index] = fmt.Sprint("db", index), append(machines[index], node)
		}
	}
	cluster.StartAll()
	return cluster, machines
}

// requireObstacle fails if any check passes, the first included. The reason may differ during an election.
func requireObstacle(t *testing.T, cluster *clustertest.Cluster, target, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, "the gate names the obstacle", func() error {
		result := clustertest.RunCommand(t, "ok-to-stop", "--timeout", "0", target, "--seed", cluster.GetSeed())
		require.NotZero(t, result.ExitCode, result.Stdout)
		return expectf(strings.Contains(result.Stderr, expected), "the reason is %q", result.Stderr)
	})
}

func TestGateRefusesAStopThatWouldCostAQuorum(t *testing.T) {
	t.Parallel()
	cluster, machines := startMachines(t)
	require.Contains(t, cluster.RunCLI("ok-to-stop", "--reserve", "0", "--machine", "db2"), machines[2][0].ClientAddress+", "+machines[2][1].ClientAddress+"\n")
	// These do not wait, although the timeout is an hour.
	requireRefusal(t, cluster, "ok-to-stop --machine db1,db2", "shard 0 would keep only 1 of its 3 members")
	requireRefusal(t, cluster, "ok-to-stop --machine 127.0.0.1", "the group of controllers would keep only 0")
	requireRefusal(t, cluster, "ok-to-stop --machine db9", `machine label or host "db9"`)

	cluster.Kill(machines[2][1])
	requireObstacle(t, cluster, "--machine=db1", machines[2][1].ClientAddress+" does not answer")
	cluster.RunCLI("ok-to-stop", "--reserve", "0", machines[1][0].ClientAddress)
	cluster.RunCLI("ok-to-stop", "--reserve", "0", "--machine", "db2")

	leader := findControllerLeader(t, cluster)
	followers := slices.DeleteFunc(cluster.ListControllers(), func(p *clustertest.Process) bool { return p == leader })
	cluster.RunCLI("ok-to-stop", "--reserve", "0", leader.PeerAddress)
	cluster.Kill(followers[0])
	requireObstacle(t, cluster, leader.PeerAddress, followers[0].PeerAddress+" does not answer")
	waitForWarning(t, cluster, "controller "+followers[0].PeerAddress+" is down")
}

func TestReservedStopExcludesOthersUntilTheRestart(t *testing.T) {
	t.Parallel()
	cluster, machines := startMachines(t)
	cluster.RunCLI("ok-to-stop", "--reserve", "0", "--machine", "db0")
	requireRefusal(t, cluster, "ok-to-stop --machine db0 --reserve 2h", "at most 1h")
	exitCodes := concurrent.Map([]string{"db0", "db1", "db2"}, len(machines), func(machine string) int {
		return clustertest.RunCommand(t, "ok-to-stop", "--machine", machine, "--reserve", "1h", "--timeout", "10s", "--seed", cluster.GetSeed()).ExitCode
	})
	require.ElementsMatch(t, []int{0, 1, 1}, exitCodes)
	reservedIndex := slices.Index(exitCodes, 0)
	otherMachine := fmt.Sprint("--machine=db", (reservedIndex+1)%len(machines))

	cluster.Kill(findControllerLeader(t, cluster))
	requireObstacle(t, cluster, otherMachine, machines[reservedIndex][0].ClientAddress+" is reserved for another stop")
	cluster.Restart(machines[reservedIndex]...)
	cluster.RunCLI("ok-to-stop", otherMachine, "--timeout", "1m")
}

func TestStopIsReservedByDefault(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	nodes := cluster.ListShardNodes(0)
	cluster.RunCLI("ok-to-stop", nodes[0].ClientAddress)
	requireObstacle(t, cluster, nodes[1].ClientAddress, nodes[0].ClientAddress+" is reserved for another stop")
}

// Only the gate separates the losses, so a gate that opens early loses a majority for good.
func TestGateSeparatesDiskReplacements(t *testing.T) {
	t.Parallel()
	cluster, machines := startMachines(t)
	client := cluster.NewClient()
	for index, nodes := range machines {
		cluster.RunCLI("ok-to-stop", "--machine", nodes[0].Machine)
		clustertest.WaitUntil(t, "a write succeeds", func() error { return client.Set(t.Context(), fmt.Sprint("key", index), index, 0).Err() })
		cluster.Stop(nodes...)
		for _, node := range nodes {
			require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(node)))
		}
		cluster.Start(nodes...)
	}
	cluster.RunCLI("ok-to-stop", "--machine", "db0")
	cluster.Kill(machines[0]...)
	for index := range machines {
		clustertest.WaitUntil(t, "the key is readable", func() error {
			value, err := client.Get(t.Context(), fmt.Sprint("key", index)).Int()
			return expectf(err == nil && value == index, "GET returned %d and error %v", value, err)
		})
	}
}

func TestWarningsAndEventsExplainAnIncident(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, SpareCount: 2})
	waitForNoWarning(t, cluster)
	nodes := cluster.ListNodes()
	stoppedSpare, spare, leader := nodes[len(nodes)-1], nodes[len(nodes)-2], cluster.FindLeader(1)
	cluster.Stop(stoppedSpare)
	waitForWarning(t, cluster, "spare "+stoppedSpare.ClientAddress+" is down")
	cluster.RunCLI("migrate", "--slots", "0-9", "--to", "1")
	requireRefusal(t, cluster, "shard remove 1", "drain it first")
	cluster.RunCLI("rebalance", "--by", "slots", "--dry-run")
	cluster.RunCLI("rebalance", "--by", "slots")

	cluster.Stop(leader)
	waitForWarning(t, cluster, "replica "+leader.ClientAddress+" of shard 1 is down after a planned stop")
	successor := cluster.FindLeader(1)
	cluster.RunCLI("settings", "--repair-delay", "1ms")
	waitForEvents(t, cluster, "--shard 1",
		"migration 2 of slots 0-9 from shard 0 to shard 1 succeeded",
		"node "+leader.ClientAddress+" of shard 1 stopped as planned",
		successor.ClientAddress+" leads shard 1",
		"starts to replace its dead replica "+leader.ClientAddress+" by "+spare.ClientAddress,
		"shard 1 has replaced ["+leader.ClientAddress+"]",
	)
	cluster.RunCLI("settings", "--repair-delay", "0")
	require.NoError(t, cluster.NewNodeClient(cluster.FindLeader(0)).FlushAll(t.Context()).Err())
	actions := waitForEvents(t, cluster, "--kind operator", "user default at 127.0.0.1:", "migration.admit", "which failed: shard 1 owns", "plan.start", `"repair_delay_nanos":0`, "flushall")
	require.Len(t, actions, 6, "a dry run or a query is no action, and none is listed twice")

	// The events are replicated.
	controller := findControllerLeader(t, cluster)
	cluster.Kill(controller)
	cluster.Start(stoppedSpare)
	messages := waitForEvents(t, cluster, "", "plan 1 (operator) started", "plan 1 is completed", "controller "+controller.PeerAddress+" is down")
	require.True(t, containsText(messages, "node "+spare.ClientAddress+" started with version "+buildinfo.Version))
	require.Len(t, runJSON[[]api.Event](t, cluster, "events --limit 2"), 2)
	requireRefusal(t, cluster, "events --kind elections", `event kind "elections" is not one of`)

	log, err := os.ReadFile(cluster.GetLogPath(leader))
	require.NoError(t, err)
	for _, expected := range []string{"is starting", "is stopping", "has stopped"} {
		require.Contains(t, string(log), fmt.Sprintf(`"the node %s" address=%s`, expected, leader.ClientAddress))
	}
}

func TestStatusWithoutControllersNamesAFullDiskAndTheRemedy(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	node := cluster.FindFollowers(0)[0]
	waitForOutput := func(expected string) {
		clustertest.WaitUntil(t, "the status has "+expected, func() error {
			result := clustertest.RunCommand(t, "status", "--seed", node.ClientAddress)
			return expectf(strings.Contains(result.Stdout, expected), "the output is %s%s", result.Stdout, result.Stderr)
		})
	}
	cluster.NodeArgs = append(cluster.NodeArgs, "--disk-reserve", "900TiB")
	cluster.Restart(node)
	waitForOutput(node.ClientAddress + " of shard 0 is full")
	cluster.Kill(cluster.ListControllers()...)
	waitForOutput(node.ClientAddress + " of shard 0 is full")
	for _, controller := range cluster.ListControllers() {
		require.NoError(t, os.RemoveAll(cluster.GetDataDirectory(controller)))
	}
	cluster.Start(cluster.ListControllers()...)
	waitForOutput("run 'slotkv recover-controllers'")
}

func TestRepeatedRequestsShareAnEvent(t *testing.T) {
	t.Parallel()
	const requestCount = 30
	cluster, startedAt := clustertest.Start(t, clustertest.Options{}), time.Now()
	address := cluster.FindLeader(0).ClientAddress
	client := admin.NewClient(address)
	defer client.Close()
	for id := range slot.ID(requestCount) {
		_, _ = admin.CallNode(t.Context(), client, address, api.RunRestoreStep, api.RestoreStepRequest{RestoreID: 1, Step: api.RestoreStepCancel, Slots: slot.NewSet(id)})
		_, _ = admin.CallController(t.Context(), client, api.RemoveShard, api.ShardRequest{Shard: 9})
		_, _ = admin.CallController(t.Context(), client, api.ReserveStop, api.ReserveStopRequest{StopRequest: api.StopRequest{Machines: []string{"127.0.0.1"}}, Duration: time.Minute})
	}
	// A node reports its actions in order.
	clustertest.RequireSuccess(t, "settings", "--repair-delay", "7m", "--seed", address)
	methods := []string{api.RunRestoreStep.Name(), api.RemoveShard.Name(), api.ReserveStop.Name(), api.UpdateSettings.Name()}
	messages := strings.Join(waitForEvents(t, cluster, "", methods...), "\n")
	for _, method := range methods {
		// Each minute starts a new event, and so does each different error during an election.
		require.Less(t, strings.Count(messages, method), requestCount/2+int(time.Since(startedAt).Minutes()), messages)
	}
}

func TestIdleShardWarnsOfALinkThatDropsLargePackets(t *testing.T) {
	requireVirtualTime(t)
	cluster := clustertest.Start(t, clustertest.Options{UsesProxies: true})
	waitForNoWarning(t, cluster)
	leader, follower := cluster.FindLeader(0), cluster.FindFollowers(0)[0]
	cluster.Network.LimitPackets(leader.PeerAddress, follower.PeerAddress, 1400)
	time.Sleep(15 * time.Second)
	waitForWarning(t, cluster, "on "+follower.ClientAddress+", the link to the shard's leader "+leader.PeerAddress+" passes only small packets")
	cluster.Network.LimitPackets(leader.PeerAddress, follower.PeerAddress, 1<<30)
	time.Sleep(15 * time.Second)
	waitForNoWarning(t, cluster)
}
