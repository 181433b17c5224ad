package control

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

const loadedSlotCount = 20

// startRequests calls send with keys of loadedSlotCount slots from firstSlot on, until the test ends.
func startRequests(t *testing.T, firstSlot slot.ID, interval time.Duration, send func(ctx context.Context, key string) error) {
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		for index := 0; t.Context().Err() == nil; index++ {
			err := send(t.Context(), slot.MakeKey(firstSlot+slot.ID(index%loadedSlotCount), ""))
			if err != nil && t.Context().Err() == nil {
				t.Error(err)
				return
			}
			time.Sleep(interval)
		}
	})
}

// requirePlanRelievesShardZero gives the leader of shard 1 more operations than that of shard 0 has.
func requirePlanRelievesShardZero(t *testing.T, cluster *clustertest.Cluster) {
	client := cluster.NewClient()
	startRequests(t, slot.Count/2, 10*time.Millisecond, func(ctx context.Context, key string) error { return client.Exists(ctx, key).Err() })
	time.Sleep(8 * time.Second)
	status := runJSON[api.ClusterStatus](t, cluster, "status")
	require.Greater(t, status.Shards[0].Load.GetLoad(), 2*status.Shards[1].Load.GetLoad())
	require.Less(t, runJSON[api.LoadReport](t, cluster, "top --limit 1").Slots[0].Slot, slot.ID(loadedSlotCount))
	plan := runJSON[api.Plan](t, cluster, "rebalance --dry-run")
	require.NotEmpty(t, plan.Moves)
	for _, move := range plan.Moves {
		require.EqualValues(t, 0, move.Source)
	}
}

func TestPlanWeighsTheReadsOfFollowers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	follower := cluster.NewNodeClient(cluster.FindFollowers(0)[0]).Conn()
	require.NoError(t, follower.ReadOnly(t.Context()).Err())
	startRequests(t, 0, time.Millisecond, func(ctx context.Context, key string) error { return follower.Exists(ctx, key).Err() })
	requirePlanRelievesShardZero(t, cluster)
}

func TestPlanWeighsScriptsByTheirCost(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
	client := cluster.NewClient()
	startRequests(t, 0, 100*time.Millisecond, func(ctx context.Context, key string) error {
		return client.Eval(ctx, "local total = 0 for index = 1, 50000 do total = total + index % 7 end return total", []string{key}).Err()
	})
	requirePlanRelievesShardZero(t, cluster)
}

func TestLateAnswerOfALiveLeaderCausesNoCallToItsFollowers(t *testing.T) {
	requireVirtualTime(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	leader, follower := cluster.FindLeader(0), cluster.FindFollowers(0)[0]
	cluster.Kill(follower)
	listener, err := net.Listen("tcp", follower.PeerAddress)
	require.NoError(t, err)
	endpoint := transport.NewEndpoint(transport.Config{Address: follower.PeerAddress, ClusterName: cluster.ClusterName})
	t.Cleanup(func() { endpoint.Close() })
	endpoint.SetClusterID(runJSON[api.ClusterStatus](t, cluster, "status").ClusterID)
	var callCount atomic.Int64
	api.GetShardLoad.Handle(endpoint, func(context.Context, api.LoadRequest) (api.LoadReport, error) {
		callCount.Add(1)
		return api.LoadReport{}, transport.NewNotLeaderError(leader.PeerAddress)
	})
	go func() { _ = endpoint.Serve(listener) }()
	countCallsDuringPause := func(duration time.Duration) int64 {
		cluster.Pause(leader)
		time.AfterFunc(duration, func() { cluster.Resume(leader) })
		_, err := api.GetClusterLoad.CallLeader(t.Context(), endpoint.NewGroup(cluster.ControllerAddresses), api.LoadRequest{})
		require.NoError(t, err)
		return callCount.Load()
	}
	require.Zero(t, countCallsDuringPause(300*time.Millisecond))
	require.Positive(t, countCallsDuringPause(3*time.Second))
}
