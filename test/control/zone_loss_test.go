package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/localcluster"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func requireVirtualTime(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the test asserts times, which hold only in the simulator")
	}
}

// zonedCluster has a controller and a replica of each shard in each of three zones. Each zone has two machines.
type zonedCluster struct {
	*clustertest.Cluster
	t *testing.T
	// lost is the zone of the controllers' leader, with that controller first. survivors are the other nodes.
	lost, survivors []*clustertest.Process
	lostZone        string
}

func startZonedCluster(t *testing.T, shardCount, spareCount int) *zonedCluster {
	options := clustertest.Options{ShardCount: shardCount, SpareCount: spareCount, UsesProxies: true}
	c := &zonedCluster{t: t, Cluster: clustertest.Create(t, options)}
	for index, node := range c.ListNodes() {
		node.Zone = fmt.Sprint("z", index%3)
		if index >= 3*shardCount {
			node.Zone = "spares"
		}
		node.Machine = fmt.Sprint(node.Zone, "-m", index/3%2)
	}
	c.StartAll()
	waitForNoWarning(t, c.Cluster)
	c.lost = append(c.lost, findControllerLeader(t, c.Cluster))
	c.lostZone = fmt.Sprint("z", slices.Index(c.ListControllers(), c.lost[0]))
	for _, node := range c.ListNodes() {
		if node.Zone == c.lostZone {
			c.lost = append(c.lost, node)
		} else {
			c.survivors = append(c.survivors, node)
		}
	}
	c.Admin.Close()
	c.Admin = admin.NewClient(c.survivors[0].ClientAddress)
	return c
}

func (c *zonedCluster) countLostLeaders(node *clustertest.Process) (count int) {
	shards, err := c.Admin.ReadShards(c.t.Context(), node.ClientAddress)
	require.NoError(c.t, err)
	for _, shard := range shards {
		if slices.ContainsFunc(c.lost, func(p *clustertest.Process) bool { return p.ClientAddress == shard.Primary }) {
			count++
		}
	}
	return count
}

// requireCurrentMaps asks each survivor once, because a request for the map makes a node without controllers probe the shards.
func (c *zonedCluster) requireCurrentMaps() {
	for _, node := range c.survivors {
		require.Zero(c.t, c.countLostLeaders(node), node.Name)
	}
}

func (c *zonedCluster) listEvents(kind api.EventKind, text string) (messages []string) {
	events, err := admin.CallController(c.t.Context(), c.Admin, api.ListEvents, api.EventsRequest{Kinds: []api.EventKind{kind}})
	require.NoError(c.t, err)
	for _, event := range events {
		if strings.Contains(event.Message, text) {
			messages = append(messages, event.Message)
		}
	}
	return messages
}

func TestLostZoneIsNamedOnceAndStartsNoRepair(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 4, 2)
	c.RunCLI("settings", "--repair-delay", "10s")
	electionCount := len(c.listEvents(api.EventElection, "leads the controllers"))
	c.Isolate(c.lost...)
	time.Sleep(3 * time.Second)
	c.requireCurrentMaps()
	time.Sleep(30 * time.Second)

	status, err := c.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	description := "zone " + c.lostZone + " has an outage: 4 of its 4 nodes are down"
	require.Equal(t, description, status.Warnings[0])
	require.Len(t, status.Warnings, 3, "expected the zone, the pause and the controller")
	require.Len(t, c.listEvents(api.EventElection, "leads the controllers"), electionCount+1)
	require.Len(t, c.listEvents(api.EventProcess, "heartbeats have ceased"), 4)

	// One node does not return with its zone, and gets a full repair delay.
	c.Kill(c.lost[1])
	c.Network.Disconnect(c.lost[1].PeerAddress) // Its delayed heartbeat would end its silence.
	c.Network.Heal()
	time.Sleep(8 * time.Second)
	require.Equal(t, []string{description, "the outage of zone " + c.lostZone + " has ended"}, c.listEvents(api.EventOutage, "outage"))
	require.Empty(t, c.listEvents(api.EventMembership, "starts to replace"))
	time.Sleep(10 * time.Second)
	require.Len(t, c.listEvents(api.EventMembership, "starts to replace"), 1)
}

func TestPlanWaitsDuringAZoneOutage(t *testing.T) {
	requireVirtualTime(t)
	for name, resume := range map[string]func(*zonedCluster){
		"zone returns": func(c *zonedCluster) { c.Resume(c.lost...) },
		"operator resumes": func(c *zonedCluster) {
			clustertest.RequireSuccess(c.t, "rebalance", "resume", "--seed", c.survivors[0].ClientAddress)
		},
	} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			c := startZonedCluster(t, 4, 0)
			// The command that follows the plan has its only seed in the lost zone.
			follower := admin.NewClient(c.lost[1].ClientAddress)
			defer follower.Close()
			request := api.PlanRequest{RequestID: "drain", Metric: api.MetricSlots, Drain: []api.ShardID{3}}
			plan, err := admin.CallController(t.Context(), follower, api.StartPlan, request)
			require.NoError(t, err)
			// Without its source, the plan cannot end before the outage is detected.
			source := slices.DeleteFunc(c.ListShardNodes(3), func(node *clustertest.Process) bool { return node.Zone == c.lostZone })
			c.Pause(source...)
			result := make(chan error, 1)
			go func() {
				final, err := follower.WaitForPlan(t.Context(), plan, nil)
				result <- expectf(final.State == api.PlanCompleted, "the plan is %s: %v", final.State, err)
			}()
			time.Sleep(100 * time.Millisecond)
			c.Pause(c.lost...)
			time.Sleep(10 * time.Second)
			c.Resume(source...)
			time.Sleep(70 * time.Second)
			require.Empty(t, result, "the plan has ended, or its follower has given up")
			report := clustertest.RequireSuccess(t, "rebalance", "status", "--seed", c.survivors[0].ClientAddress)
			require.Contains(t, report, "waiting while many nodes are down")
			resume(c)
			require.NoError(t, <-result)
		})
	}
}

func TestNoMoveStartsBeforeALostZoneIsMarkedDown(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 8, 0)
	request := api.PlanRequest{RequestID: "drain", Metric: api.MetricSlots, Drain: []api.ShardID{7}}
	plan, err := admin.CallController(t.Context(), c.Admin, api.StartPlan, request)
	require.NoError(t, err)
	startedCount := len(c.listEvents(api.EventMigration, " started"))
	require.Less(t, startedCount, len(plan.Moves))
	c.Pause(c.lost...)
	lostAt := time.Now()
	time.Sleep(15 * time.Second)
	events, err := admin.CallController(t.Context(), c.Admin, api.ListEvents, api.EventsRequest{Kinds: []api.EventKind{api.EventMigration}})
	require.NoError(t, err)
	for _, event := range events {
		require.False(t, event.Time.After(lostAt) && strings.HasSuffix(event.Message, " started"), event.Message)
	}
	c.Resume(c.lost...)
	plan, err = c.Admin.WaitForPlan(t.Context(), plan, nil)
	require.NoError(t, err)
	require.Equal(t, api.PlanCompleted, plan.State)
}

func TestReturnedZoneLeadsOnlyAfterRoutersHaveReconnected(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 6, 0)
	c.Kill(c.lost...)
	time.Sleep(20 * time.Second)
	c.Start(c.lost...)
	time.Sleep(9 * time.Second)
	require.Zero(t, c.countLostLeaders(c.survivors[0]))
	time.Sleep(15 * time.Second)
	require.Equal(t, 2, c.countLostLeaders(c.survivors[0]))
}

func TestStoppingLeaderAvoidsAFollowerThatHasJustReturned(t *testing.T) {
	requireVirtualTime(t)
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 1})
	for round := range 4 {
		leader := cluster.FindLeader(0)
		followers := slices.DeleteFunc(cluster.ListShardNodes(0), func(node *clustertest.Process) bool { return node == leader })
		cluster.Kill(followers[round%2])
		time.Sleep(time.Second)
		cluster.Start(followers[round%2])
		time.Sleep(3 * time.Second)
		cluster.Stop(leader)
		require.Equal(t, followers[1-round%2].Name, cluster.FindLeader(0).Name)
		cluster.Start(leader)
		time.Sleep(30 * time.Second)
	}
}

func TestNodesLeaveTheMapOfASilentController(t *testing.T) {
	requireVirtualTime(t)
	for name, test := range map[string]struct {
		isolate func(c *zonedCluster, follower *clustertest.Process)
		timeout time.Duration
	}{
		"the leader names it": {func(c *zonedCluster, follower *clustertest.Process) { c.Pause(follower) }, 1800 * time.Millisecond},
		"only the nodes lose it": {func(c *zonedCluster, follower *clustertest.Process) {
			c.Network.Partition([]string{follower.PeerAddress}, localcluster.ListPeerAddresses(c.survivors...))
		}, 3 * time.Second},
	} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			startedAt := time.Now()
			c := startZonedCluster(t, 6, 0)
			// Heartbeats fall on multiples of their interval since the start, so the followers have just sent theirs.
			time.Sleep(15*api.FollowerHeartbeatInterval + 50*time.Millisecond - time.Since(startedAt))
			test.isolate(c, c.ListControllers()[(slices.Index(c.ListControllers(), c.lost[0])+1)%3])
			c.Pause(c.lost[1:]...)
			time.Sleep(test.timeout)
			c.requireCurrentMaps()
		})
	}
}

func TestMapsFollowElectionsWithoutControllers(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 7, 0) // With 21 nodes, the tree has a second level.
	c.Pause(c.ListControllers()...)
	require.Positive(t, c.countLostLeaders(c.lost[1]))
	time.Sleep(10 * time.Second) // The probes for earlier requests have ended.
	c.Pause(c.lost[1:]...)
	time.Sleep(3 * time.Second)
	c.requireCurrentMaps()
}

func TestElectionOfTheControllersCausesNoProbe(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 7, 0)
	countDials := func() (count int) {
		for _, node := range c.ListNodes() {
			for _, peer := range c.ListNodes() {
				count += c.Network.CountDials(node.PeerAddress, peer.PeerAddress)
			}
		}
		return count
	}
	time.Sleep(3 * time.Second)
	for _, node := range c.survivors {
		require.Positive(t, c.countLostLeaders(node))
	}
	previousCount := countDials()
	others := slices.DeleteFunc(c.ListControllers(), func(p *clustertest.Process) bool { return p == c.lost[0] })
	c.Pause(others...)
	c.Kill(c.lost[0])
	time.Sleep(time.Second)
	c.Resume(others...)
	time.Sleep(10 * time.Second)
	// A node may compare its elections or search for the controllers once, but a probe of every shard needs six dials.
	require.Less(t, countDials()-previousCount, len(c.survivors))
}

func TestNodeThatMissedABroadcastFetchesTheElections(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 3, 1)
	spare := c.survivors[len(c.survivors)-1]
	c.Pause(c.ListControllers()...)
	require.Positive(t, c.countLostLeaders(spare))
	time.Sleep(10 * time.Second)
	c.Kill(append(c.lost[1:], spare)...)
	time.Sleep(10 * time.Second)
	c.Start(spare)
	time.Sleep(time.Minute)
	require.Zero(t, c.countLostLeaders(spare))
}

func TestEveryShardWritesWithinASecondOfAZoneLoss(t *testing.T) {
	requireVirtualTime(t)
	for name, inject := range map[string]func(*clustertest.Cluster, ...*clustertest.Process){
		"pause": (*clustertest.Cluster).Pause, "partition": (*clustertest.Cluster).Isolate,
	} {
		simulator.RunSubtest(t, name, func(t *testing.T) {
			const shardCount = 3
			c := startZonedCluster(t, shardCount, 0)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			inject(c.Cluster, c.lost...)
			for shard := range shardCount {
				key := slot.MakeKey(slot.ID(shard*slot.Count/shardCount), "key")
				require.NoError(t, c.NewNodeClient(c.FindLeader(shard, c.lost...)).Set(ctx, key, "value", 0).Err())
			}
		})
	}
}

func TestOverloadedShardIsRelievedDuringAZoneOutage(t *testing.T) {
	requireVirtualTime(t)
	c := startZonedCluster(t, 4, 0)
	for _, node := range c.survivors {
		c.AddHost(simulator.Hardware{Cores: 1, Costs: scaleCosts(1)}, node)
	}
	c.RunCLI("rebalance", "auto", "on", "--min-ops", "100")
	c.Kill(c.lost...)
	time.Sleep(10 * time.Second)
	require.Len(t, c.listEvents(api.EventOutage, "plans and repairs wait"), 1)

	// The clients connect first, so that the overload lasts for all of its time.
	var connectedClients []*redis.ClusterClient
	for range 128 {
		connectedClients = append(connectedClients, c.NewClient())
		require.NoError(t, connectedClients[len(connectedClients)-1].Incr(t.Context(), slot.MakeKey(0, "key")).Err())
	}
	require.Empty(t, c.listEvents(api.EventMigration, "started"))
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	var clients sync.WaitGroup
	for index, client := range connectedClients {
		clients.Go(func() {
			for ctx.Err() == nil { // Its requests may be refused.
				client.Incr(ctx, slot.MakeKey(slot.ID(index%8), "key"))
				time.Sleep(time.Millisecond)
			}
		})
	}
	clients.Wait()
	require.NotEmpty(t, c.listEvents(api.EventMigration, "succeeded"))
}
