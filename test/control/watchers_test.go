package control

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// simulatedCluster is three real controllers and nodes that only register, send heartbeats and
// watch the map. Each node has its own connections.
type simulatedCluster struct {
	*clustertest.Cluster
	nodes []*simulatedNode
	// arrivals receives a value when a node has decoded an update that has a shard.
	arrivals chan time.Time
}

type simulatedNode struct {
	endpoint    *transport.Endpoint
	controllers *transport.Group
}

func startSimulatedCluster(t testing.TB, shardCount int) *simulatedCluster {
	cluster := clustertest.Create(t, clustertest.Options{ControllerArgs: []string{"--shards", fmt.Sprint(shardCount)}})
	cluster.Start(cluster.ListControllers()...)
	c := &simulatedCluster{Cluster: cluster, arrivals: make(chan time.Time, shardCount*api.ReplicaCount)}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	var registrations errgroup.Group
	registrations.SetLimit(64)
	for index := range shardCount * api.ReplicaCount {
		// Nothing dials these addresses: the benchmark starts no migration, plan or transfer.
		address := fmt.Sprintf("127.0.%d.%d:1", 1+index/250, 1+index%250)
		endpoint := transport.NewEndpoint(transport.Config{Address: address, ClusterName: cluster.ClusterName})
		t.Cleanup(func() { endpoint.Close() })
		node := &simulatedNode{endpoint: endpoint, controllers: endpoint.NewGroup(cluster.ControllerAddresses)}
		c.nodes = append(c.nodes, node)
		registrations.Go(func() error {
			request := api.RegisterRequest{NodeIdentity: api.NodeIdentity{PeerAddress: address, ClientAddress: address}, Shard: new(api.ShardID(index / api.ReplicaCount))}
			_, err := api.RegisterNode.CallLeader(t.Context(), node.controllers, request)
			tasks.Go(func() {
				node.sendHeartbeats(t.Context(), index%api.ReplicaCount == 0)
			})
			return err
		})
	}
	require.NoError(t, registrations.Wait())
	// The watchers start at the current version: one process cannot decode thousands of whole maps.
	reply, err := api.SendHeartbeat.CallLeader(t.Context(), c.nodes[0].controllers, api.Heartbeat{PeerAddress: c.nodes[0].endpoint.GetAddress()})
	require.NoError(t, err)
	clusterID, err := api.GetClusterID.Call(t.Context(), c.nodes[0].endpoint, cluster.ControllerAddresses[0], api.Empty{})
	require.NoError(t, err)
	for index, node := range c.nodes {
		connection, err := node.endpoint.DialStream(t.Context(), cluster.ControllerAddresses[index%3], api.SessionStream)
		require.NoError(t, err)
		context.AfterFunc(t.Context(), func() { connection.Close() })
		require.NoError(t, json.NewEncoder(connection).Encode(api.NodeMessage{ClusterID: clusterID}))
		require.NoError(t, json.NewEncoder(connection).Encode(api.NodeMessage{Watch: &api.WatchRequest{Version: reply.MapVersion}}))
		tasks.Go(func() { c.receiveUpdates(connection) })
	}
	return c
}

func (n *simulatedNode) sendHeartbeats(ctx context.Context, isLeader bool) {
	interval := api.FollowerHeartbeatInterval
	if isLeader {
		interval = api.HeartbeatInterval
	}
	for delay := rand.N(interval); ; delay = interval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
			_, _ = api.SendHeartbeat.CallLeader(ctx, n.controllers, api.Heartbeat{PeerAddress: n.endpoint.GetAddress()})
		}
	}
}

func (c *simulatedCluster) receiveUpdates(connection net.Conn) {
	for decoder := json.NewDecoder(connection); ; {
		var update api.MapUpdate
		if decoder.Decode(&update) != nil {
			return
		}
		if len(update.Shards) > 0 {
			c.arrivals <- time.Now()
		}
	}
}

func (c *simulatedCluster) reportLeader(ctx context.Context, term uint64) error {
	address := c.nodes[0].endpoint.GetAddress()
	_, err := api.SendHeartbeat.CallLeader(ctx, c.nodes[0].controllers, api.Heartbeat{PeerAddress: address, Replica: &api.ReplicaReport{Leader: address, Term: term}})
	return err
}

// waitForArrivals returns the time from startedAt until the last node had the update.
func (c *simulatedCluster) waitForArrivals(t testing.TB, startedAt time.Time) (longest time.Duration) {
	timeout := time.After(clustertest.WaitTimeout)
	for range c.nodes {
		select {
		case arrivedAt := <-c.arrivals:
			longest = max(longest, arrivedAt.Sub(startedAt))
		case <-timeout:
			require.FailNow(t, "an update did not reach every watcher")
		}
	}
	return longest
}

// BenchmarkMapPropagation measures the time from a leader's report until the last watcher has the
// change, and the cost of the idle controllers.
func BenchmarkMapPropagation(b *testing.B) {
	for _, shardCount := range selectShardCounts(3, 24, 240, 1000) {
		b.Run(fmt.Sprint(shardCount*api.ReplicaCount, "-watchers"), func(b *testing.B) {
			cluster := startSimulatedCluster(b, shardCount)
			var durations []time.Duration
			for term := uint64(1); b.Loop(); term++ {
				time.Sleep(20 * time.Millisecond)
				startedAt := time.Now()
				require.NoError(b, cluster.reportLeader(b.Context(), term))
				durations = append(durations, cluster.waitForArrivals(b, startedAt))
			}
			reportDurations(b, durations)
			reportIdleCost(b, cluster.Cluster, "controller", cluster.ListControllers())
		})
	}
}
