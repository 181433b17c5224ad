package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/placement"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

// repairTest has one shard, whose first replica leads.
type repairTest struct {
	*replicaMover
	leader   *leader
	t        *testing.T
	replicas []string
}

// startRepairTest puts the replicas on the machines a, b and c.
func startRepairTest(t *testing.T, zones ...string) *repairTest {
	l, _ := startControllers(t)
	r := &repairTest{replicaMover: &replicaMover{replicaPlacer: l.placer}, leader: l, t: t}
	for index, machine := range []string{"a", "b", "c"} {
		r.replicas = append(r.replicas, r.registerNode(machine, zones[index], new(api.ShardID(0)), true))
	}
	observation := clusterstate.Observe{Leaderships: []clusterstate.Leadership{{Leader: r.replicas[0], Term: 1}}}
	require.NoError(t, l.commitIdempotent(t.Context(), observation))
	return r
}

func (r *repairTest) registerNode(machine, zone string, shard *api.ShardID, isReachable bool) string {
	endpoint := transporttest.StartEndpoint(r.t)
	if isReachable {
		api.GetMemberHealth.Handle(endpoint, func(context.Context, api.HealthRequest) (api.MemberHealth, error) { return api.MemberHealth{}, nil })
	}
	identity := api.NodeIdentity{PeerAddress: endpoint.GetAddress(), ClientAddress: endpoint.GetAddress(), Machine: machine, Zone: zone}
	require.NoError(r.t, r.commitIdempotent(r.t.Context(), clusterstate.Register{NodeIdentity: identity, Shard: shard}))
	r.heartbeats.record(api.Heartbeat{PeerAddress: identity.PeerAddress, MapVersion: 1}, time.Now())
	return identity.PeerAddress
}

func (r *repairTest) runRepair() []string {
	report := api.ReplicaReport{Leader: r.replicas[0], Term: 1, Leadership: &api.LeaderReport{Voters: r.replicas}}
	r.heartbeats.record(api.Heartbeat{PeerAddress: r.replicas[0], Replica: &report}, time.Now())
	require.NoError(r.t, r.startMoves(r.t.Context()))
	shard, err := r.getShardRecord(0)
	require.NoError(r.t, err)
	return shard.Replicas
}

func (r *repairTest) listPlacementWarnings(controllers ...api.ControllerStatus) []string {
	var warnings warningList
	r.machine.read(func(state *clusterstate.State) { r.addPlacementWarnings(&warnings, state, controllers, time.Now()) })
	return warnings.listTexts()
}

func TestRepairWaitsForAReachableSpareOnAnotherMachine(t *testing.T) {
	r := startRepairTest(t, "a", "b", "c")
	require.NoError(t, r.commitIdempotent(t.Context(), clusterstate.Observe{DownNodes: r.replicas[2:]}))
	r.heartbeats = newSilentHeartbeatTable(time.Hour)
	r.registerNode("a", "a", nil, true)
	require.ElementsMatch(t, r.replicas, r.runRepair(), "the spare shares a machine")
	r.registerNode("e", "A", nil, true)
	require.ElementsMatch(t, r.replicas, r.runRepair(), "the spare shares a zone")
	require.Contains(t, r.listPlacementWarnings()[0], "the repair of shard 0 waits for a spare")
	r.registerNode("d", "c", nil, false)
	require.ElementsMatch(t, r.replicas, r.runRepair(), "the spare is unreachable")
	spare := r.registerNode("f", "c", nil, true)
	replicatest.WaitUntil(t, "the usable spare is chosen", func() bool { return r.runRepair()[2] == spare })
}

func TestUnsafePlacementIsRepairedAfterTheRepairDelay(t *testing.T) {
	r := startRepairTest(t, "x", "y", "x")
	spare := r.registerNode("d", "z", nil, true)
	require.ElementsMatch(t, r.replicas, r.runRepair())
	require.Equal(t, []string{"shard 0 has 2 of 3 replicas in zone x"}, r.listPlacementWarnings())
	r.delays = placement.Delays{}
	r.machine.read(func(state *clusterstate.State) {
		r.delays.MarkCluster(r.describeCluster(state, time.Now()), state.Settings.RepairDelay, time.Now().Add(-time.Hour))
	})
	replicatest.WaitUntil(t, "the spare is chosen", func() bool { return r.runRepair()[2] == spare })
	require.Empty(t, r.listPlacementWarnings())
}

func TestStatusWarnsOfAMajorityOfControllersInOneZone(t *testing.T) {
	r := startRepairTest(t, "x", "y", "z")
	controllers := []api.ControllerStatus{{Address: "p:1", Machine: "a"}, {Address: "q:1", Zone: "y"}, {Address: "r:1"}}
	require.Empty(t, r.listPlacementWarnings(controllers...))
	controllers[2].Zone = "X"
	require.Contains(t, r.listPlacementWarnings(controllers...)[0], "2 of 3 controllers in zone x")
}

func TestUnsafeShardNeedsAnOverrideAndGetsNoSlots(t *testing.T) {
	r := startRepairTest(t, "", "", "")
	r.reportedShards.Store(api.ShardID(0), true)
	for range api.ReplicaCount {
		r.registerNode("d", "", nil, true)
	}
	_, err := r.addShard(t.Context(), api.AddShardRequest{RequestID: "first"})
	require.ErrorContains(t, err, "3 of 3 replicas in machine d")
	for range 2 {
		shard, err := r.addShard(t.Context(), api.AddShardRequest{RequestID: "second", AllowsUnsafePlacement: true})
		require.NoError(t, err)
		require.EqualValues(t, 1, shard.ID)
	}
	r.machine.read(func(state *clusterstate.State) {
		shards := r.leader.plans.describeForPlanner(state, api.LoadReport{}, nil, api.OriginOperator, nil).Shards
		require.Equal(t, []bool{false, true}, []bool{shards[0].HasWorsePlacement, shards[1].HasWorsePlacement})
	})
}

func TestReplacementIsRefusedWithoutAServingLeader(t *testing.T) {
	r := startRepairTest(t, "", "", "")
	r.reportedShards.Store(api.ShardID(0), true)
	r.registerNode("d", "", nil, true)
	_, err := r.replaceReplica(t.Context(), api.ReplaceReplicaRequest{RequestID: "first", Node: r.replicas[2]})
	require.ErrorContains(t, err, "needs a quorum")
}
