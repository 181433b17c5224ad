package controller

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func TestRepairAndReplacementSkipUnusableSpares(t *testing.T) {
	const storedBytes = 1 << 30
	for _, isAutomatic := range []bool{true, false} {
		l, _ := startControllers(t)
		replicatest.WaitUntil(t, "the cluster version is current", func() bool { return l.replica.GetClusterVersion() >= clusterversion.Release040 })
		l.heartbeats = newSilentHeartbeatTable(time.Hour)
		// These heartbeats stay recent for the whole test.
		receivedAt := time.Now().Add(time.Hour)
		spareMachine := "new"
		registerNode := func(zone string, shard *api.ShardID, health api.MemberHealth, freeBytes int64) string {
			endpoint := transporttest.StartEndpoint(t)
			api.GetMemberHealth.Handle(endpoint, func(context.Context, api.HealthRequest) (api.MemberHealth, error) { return health, nil })
			identity := api.NodeIdentity{PeerAddress: endpoint.GetAddress(), ClientAddress: endpoint.GetAddress(), Zone: zone}
			identity.Machine = zone
			if shard == nil {
				identity.Machine = spareMachine
			}
			require.NoError(t, l.commitIdempotent(t.Context(), clusterstate.Register{NodeIdentity: identity, Shard: shard}))
			if shard == nil {
				l.heartbeats.record(api.Heartbeat{PeerAddress: identity.PeerAddress, MapVersion: 1, DiskFreeBytes: &freeBytes}, receivedAt)
			}
			return identity.PeerAddress
		}
		var replicas []string
		for _, zone := range []string{"a", "b", "c"} {
			replicas = append(replicas, registerNode(zone, new(api.ShardID(0)), api.MemberHealth{ClusterVersion: clusterversion.Latest}, 0))
		}
		observation := clusterstate.Observe{Leaderships: []clusterstate.Leadership{{Leader: replicas[0], Term: 1}}, DownNodes: replicas[2:]}
		require.NoError(t, l.commitIdempotent(t.Context(), observation))
		leadership := api.LeaderReport{Voters: replicas, Load: api.ShardLoad{StoredBytes: storedBytes}}
		l.heartbeats.record(api.Heartbeat{PeerAddress: replicas[0], Replica: &api.ReplicaReport{Leader: replicas[0], Term: 1, Leadership: &leadership}}, receivedAt)

		// Each unusable spare is better placed than the usable one.
		current := api.ProcessReport{SupportedVersion: clusterversion.Latest}
		registerNode("c", nil, api.MemberHealth{}, 2*storedBytes)
		registerNode("c", nil, api.MemberHealth{Process: current}, storedBytes)
		registerNode("c", nil, api.MemberHealth{Process: current, UnreachablePeers: replicas[:1]}, 2*storedBytes)
		unreleased := l.heartbeats.get(registerNode("c", nil, api.MemberHealth{Process: current}, 2*storedBytes)).Heartbeat
		unreleased.Replica = &api.ReplicaReport{}
		_, err := l.nodes.receiveHeartbeat(t.Context(), unreleased)
		require.NoError(t, err)
		l.heartbeats.record(unreleased, receivedAt)
		spareMachine = "c"
		usable := registerNode("c", nil, api.MemberHealth{Process: current}, 2*storedBytes)
		var shard api.ShardRecord
		replicatest.WaitUntil(t, "a spare is chosen", func() bool {
			if isAutomatic {
				_ = l.machines.mover.startMoves(t.Context())
			} else {
				_, _ = l.placer.replaceReplica(t.Context(), api.ReplaceReplicaRequest{Node: replicas[2]})
			}
			shard, _ = l.getShardRecord(0)
			return len(shard.Retiring) > 0
		})
		require.Contains(t, shard.Replicas, usable, "isAutomatic is %v", isAutomatic)
	}
}

func TestWaitingNodeFollowsItsCorrectedShard(t *testing.T) {
	l, _ := startControllers(t)
	registerNode := func(address string, shard *api.ShardID) {
		_, err := l.nodes.registerNode(t.Context(), api.RegisterRequest{NodeIdentity: api.NodeIdentity{PeerAddress: address, ClientAddress: address}, Shard: shard})
		require.NoError(t, err)
	}
	addresses := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
	registerNode(addresses[0], new(api.ShardID(10)))
	registerNode(addresses[1], nil)
	for _, address := range addresses {
		registerNode(address, new(api.ShardID(0)))
	}
	registerNode(addresses[0], new(api.ShardID(10)))
	shard, err := l.getShardRecord(0)
	require.NoError(t, err)
	require.ElementsMatch(t, addresses, shard.Replicas)
}

func TestSpareJoinsNoShardBetweenTheCheckAndTheGrantOfItsStop(t *testing.T) {
	// choiceTimeout ends the wait for a choice of spares that correctly waits for the grant.
	const choiceTimeout = 300 * time.Millisecond
	for name, chooseSpares := range map[string]func(ctx context.Context, l *leader, deadNode string){
		"shard add": func(ctx context.Context, l *leader, _ string) { _, _ = l.placer.addShard(ctx, api.AddShardRequest{}) },
		"replacement": func(ctx context.Context, l *leader, deadNode string) {
			_, _ = l.placer.replaceReplica(ctx, api.ReplaceReplicaRequest{Node: deadNode})
		},
		"repair": func(ctx context.Context, l *leader, _ string) {
			_ = l.machines.mover.startMoves(ctx)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, _ := startControllers(t)
			replicatest.WaitUntil(t, "the cluster version is current", func() bool { return l.replica.GetClusterVersion() >= clusterversion.Release040 })
			l.startedAt = time.Now().Add(-time.Hour)
			l.heartbeats = newHeartbeatTable(l.startedAt)
			receivedAt := time.Now().Add(time.Hour)
			var replicas, spares []string
			var hasStartedChoice atomic.Bool
			choiceDone := make(chan struct{})
			registerNode := func(shard *api.ShardID) string {
				endpoint := transporttest.StartEndpoint(t)
				// The first request comes from reserveStop, after its check.
				api.GetMemberHealth.Handle(endpoint, func(context.Context, api.HealthRequest) (api.MemberHealth, error) {
					if hasStartedChoice.CompareAndSwap(false, true) {
						go func() {
							defer close(choiceDone)
							chooseSpares(t.Context(), l, replicas[2])
						}()
						select {
						case <-choiceDone:
						case <-time.After(choiceTimeout):
						}
					}
					return api.MemberHealth{}, nil
				})
				identity := api.NodeIdentity{PeerAddress: endpoint.GetAddress(), ClientAddress: endpoint.GetAddress()}
				require.NoError(t, l.commitIdempotent(t.Context(), clusterstate.Register{NodeIdentity: identity, Shard: shard}))
				return identity.PeerAddress
			}
			for index := range api.ReplicaCount {
				replicas, spares = append(replicas, registerNode(new(api.ShardID(0)))), append(spares, registerNode(nil))
				l.heartbeats.record(api.Heartbeat{PeerAddress: spares[index], MapVersion: 1}, receivedAt)
			}
			observation := clusterstate.Observe{Leaderships: []clusterstate.Leadership{{Leader: replicas[0], Term: 1}}, DownNodes: replicas[2:]}
			require.NoError(t, l.commitIdempotent(t.Context(), observation))
			report := &api.ReplicaReport{Leader: replicas[0], Term: 1, Leadership: &api.LeaderReport{Voters: replicas}}
			l.heartbeats.record(api.Heartbeat{PeerAddress: replicas[0], Replica: report}, receivedAt)
			l.reportedShards.Store(api.ShardID(0), true)

			verdict, err := l.stops.reserveStop(t.Context(), api.ReserveStopRequest{StopRequest: api.StopRequest{Addresses: spares}, Duration: time.Minute})
			require.NoError(t, err)
			require.Empty(t, verdict.Obstacles)
			select {
			case <-choiceDone:
			case <-time.After(time.Minute):
				require.FailNow(t, "the choice of spares has not ended")
			}
			require.ElementsMatch(t, spares, l.placer.listRunningSpares())
		})
	}
}
