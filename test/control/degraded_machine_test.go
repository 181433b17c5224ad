package control

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	healthySyncLatency = time.Millisecond
	slowSyncLatency    = 100 * time.Millisecond
	maxHealthyLatency  = 25 * time.Millisecond
)

func (c *zonedCluster) setSyncLatency(latency time.Duration, nodes ...*clustertest.Process) {
	for _, node := range nodes {
		simulator.GetWorld().FindProgram(c.GetHandle(node).PID).GetDisk().SyncLatency = latency
	}
}

func (c *zonedCluster) listMachineNodes(machine string) []*clustertest.Process {
	return slices.DeleteFunc(c.ListNodes(), func(node *clustertest.Process) bool { return node.Machine != machine })
}

func (c *zonedCluster) getStatus() api.ClusterStatus {
	status, err := c.Admin.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

func (c *zonedCluster) countLeaders(machine string) (count int) {
	for _, shard := range c.getStatus().Shards {
		if slices.ContainsFunc(shard.Replicas, func(node api.NodeStatus) bool { return node.Role == api.RoleLeader && node.Machine == machine }) {
			count++
		}
	}
	return count
}

// newRoutedLoad returns a function that writes and reads a key of each of shards through a router, and returns the longest latency.
func (c *zonedCluster) newRoutedLoad(zone string, shardCount int, shards ...int) func(time.Duration) time.Duration {
	client := c.NewNodeClient(c.StartRouter("--zone", zone))
	return func(duration time.Duration) (maxLatency time.Duration) {
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
			for _, shard := range shards {
				key, startedAt := slot.MakeKey(slot.ID(shard*slot.Count/shardCount+1), "key"), time.Now()
				value, err := client.Incr(context.Background(), key).Result()
				require.NoError(c.t, err)
				read, err := client.Get(context.Background(), key).Int64()
				require.NoError(c.t, err)
				require.Equal(c.t, value, read)
				maxLatency = max(maxLatency, time.Since(startedAt))
			}
		}
		return maxLatency
	}
}

func TestDegradedMachineLosesItsLeadersAndRegainsThemGradually(t *testing.T) {
	requireVirtualTime(t)
	const shardCount = 12
	c := startZonedCluster(t, shardCount, 0)
	leader := c.FindLeader(0)
	machine := leader.Machine
	require.Equal(t, 2, c.countLeaders(machine))
	// The machine's other leader is idle, so only the controller can move it.
	followedShard := 2
	if c.FindLeader(followedShard).Machine == machine {
		followedShard = 4
	}
	runLoad := c.newRoutedLoad(leader.Zone, shardCount, 0, followedShard)
	c.setSyncLatency(slowSyncLatency, c.listMachineNodes(machine)...)
	require.Greater(t, runLoad(7*time.Second), slowSyncLatency)
	require.Less(t, runLoad(10*time.Second), maxHealthyLatency)
	require.Zero(t, c.countLeaders(machine))
	require.Len(t, c.getStatus().Warnings, 1)
	require.Contains(t, c.getStatus().Warnings[0], "machine "+machine+" is degraded: a slow disk on ")

	c.setSyncLatency(healthySyncLatency, c.listMachineNodes(machine)...)
	waitForNoWarning(t, c.Cluster)
	c.Restart(c.lost[0]) // The next leader of the controllers keeps the limit.
	time.Sleep(25 * time.Second)
	require.Zero(t, c.countLeaders(machine))
	var leaderCounts []int
	for range 55 {
		time.Sleep(time.Second)
		leaderCounts = append(leaderCounts, c.countLeaders(machine))
	}
	require.Equal(t, []int{0, 1, 2}, slices.Compact(leaderCounts))
	events := c.listEvents(api.EventOutage, "machine ")
	require.Len(t, events, 2)
	require.Contains(t, events[0], "machine "+machine+" is degraded: requests wait for its disk")
	require.Equal(t, "machine "+machine+" has recovered", events[1])
}

func TestDegradedLeaderHandsOverWithoutControllers(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 1, 0)
	leader := c.FindLeader(0)
	runLoad := c.newRoutedLoad(leader.Zone, 1, 0)
	c.Kill(c.ListControllers()...)
	c.setSyncLatency(slowSyncLatency, leader)
	runLoad(7 * time.Second)
	require.Less(t, runLoad(10*time.Second), maxHealthyLatency)
	require.Contains(t, clustertest.RunCommand(t, "status", "--seed", c.GetSeed()).Stdout, "is degraded: a slow disk")
}

func TestLeadersBecomeEvenAfterEachDisturbance(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 6, 0)
	leader := c.FindLeader(0)
	for range 3 {
		c.Pause(c.listMachineNodes(leader.Machine)...)
		time.Sleep(2 * time.Second)
		c.Resume(c.listMachineNodes(leader.Machine)...)
		time.Sleep(15 * time.Second)
		require.Equal(t, 1, c.countLeaders(leader.Machine))
	}
	leader = c.FindLeader(0)
	c.RunCLI("shard", "transfer-leadership", "0")
	chosen := c.FindLeader(0, leader)
	time.Sleep(40 * time.Second)
	require.Same(t, chosen, c.FindLeader(0), "spreading has undone an operator's transfer")
}

func TestMigrationLeavesASenderThatBecomesDegraded(t *testing.T) {
	requireVirtualTime(t)
	const valueCount, valueBytes = 50, 100 << 10
	c := startZonedCluster(t, 2, 0)
	client, values := c.NewClient(), map[string][]byte{}
	for index := range valueCount {
		key := slot.MakeKey(0, fmt.Sprint(index))
		values[key] = make([]byte, valueBytes)
		rand.Read(values[key])
		require.NoError(t, client.Set(t.Context(), key, values[key], 0).Err())
	}
	runLoad := c.newRoutedLoad("z0", 2, 0)
	c.RunCLI("import-limit", "--shard", "1", "--bytes-per-second", "400KiB")
	migration := c.StartMigration("0", 1)
	sender := c.FindFollowers(0)[migration.ID%2]
	c.setSyncLatency(slowSyncLatency, sender)
	runLoad(7 * time.Second)
	log, err := os.ReadFile(c.GetLogPath(c.FindLeader(0)))
	require.NoError(t, err)
	require.Contains(t, string(log), "the sender "+sender.PeerAddress+" is degraded")
	require.Equal(t, api.MigrationSucceeded, c.WaitForMigration(migration).State)
	for key, expected := range values {
		require.Equal(t, string(expected), client.Get(t.Context(), key).Val())
	}
}

func TestRoutedRequestsOutlastTheStalledDiskOfAnyReplica(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 1, 0)
	leader := c.FindLeader(0)
	runLoad := c.newRoutedLoad(leader.Zone, 1, 0)
	// The second stall finds the node as a follower.
	for range 2 {
		runLoad(15 * time.Second)
		simulator.GetWorld().FindProgram(c.GetHandle(leader).PID).GetDisk().StalledUntil = time.Now().Add(10 * time.Second)
		require.Less(t, runLoad(7*time.Second), 1500*time.Millisecond)
		require.Less(t, runLoad(3*time.Second), maxHealthyLatency)
	}
}
