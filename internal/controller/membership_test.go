package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func TestRepairWaitsForAReachableSpareOnAnotherMachine(t *testing.T) {
	l, _ := startControllers(t)
	replicatest.WaitUntil(t, "the cluster version is current", func() bool { return l.replica.GetClusterVersion() >= clusterversion.Release040 })
	registerNode := func(machine, zone string, shard *api.ShardID, isReachable bool) string {
		endpoint := transporttest.StartEndpoint(t)
		if isReachable {
			api.GetMemberHealth.Handle(endpoint, func(context.Context, api.HealthRequest) (api.MemberHealth, error) { return api.MemberHealth{}, nil })
		}
		identity := api.NodeIdentity{PeerAddress: endpoint.GetAddress(), ClientAddress: endpoint.GetAddress(), Machine: machine, Zone: zone}
		require.NoError(t, l.commitIdempotent(t.Context(), clusterstate.Register{NodeIdentity: identity, Shard: shard}))
		l.heartbeats.record(api.Heartbeat{PeerAddress: identity.PeerAddress, MapVersion: 1}, time.Now())
		return identity.PeerAddress
	}
	var replicas []string
	for _, label := range []string{"a", "b", "c"} {
		replicas = append(replicas, registerNode(label, label, new(api.ShardID(0)), true))
	}
	observation := clusterstate.Observe{Leaderships: []clusterstate.Leadership{{Leader: replicas[0], Term: 1}}, DownNodes: replicas[2:]}
	require.NoError(t, l.commitIdempotent(t.Context(), observation))
	l.heartbeats = newHeartbeatTable(time.Now().Add(-time.Hour))
	runRepair := func() []string {
		report := api.ReplicaReport{Leader: replicas[0], Term: 1, Leadership: &api.LeaderReport{Voters: replicas}}
		l.heartbeats.record(api.Heartbeat{PeerAddress: replicas[0], Replica: &report}, time.Now())
		require.NoError(t, l.repairReplicas(t.Context()))
		shard, err := l.getShardRecord(0)
		require.NoError(t, err)
		return shard.Replicas
	}
	registerNode("a", "a", nil, true)
	require.ElementsMatch(t, replicas, runRepair(), "the spare shares a machine")
	registerNode("d", "c", nil, false)
	require.ElementsMatch(t, replicas, runRepair(), "the spare is unreachable")
	spare := registerNode("e", "a", nil, true)
	replicatest.WaitUntil(t, "the usable spare is chosen", func() bool { return runRepair()[2] == spare })
}
