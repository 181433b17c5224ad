package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/capacity"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/leaderplan"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestLeaderThatRebuildsALearnerStaysUnlessItsMachineIsOverloaded(t *testing.T) {
	r := startRepairTest(t, "a", "b", "c")
	canMove := func(report api.LeaderReport, utilization float64) (canMove bool) {
		now := time.Now()
		report.Candidates = r.replicas[1:2]
		r.heartbeats.record(api.Heartbeat{PeerAddress: r.replicas[0], Replica: &api.ReplicaReport{Term: 1, Leadership: &report}}, now)
		r.heartbeats.record(api.Heartbeat{PeerAddress: r.replicas[1], Replica: &api.ReplicaReport{Term: 1}}, now)
		balancer := newLeaderBalancer(r.leader.leaderships)
		r.machine.read(func(state *clusterstate.State) {
			described := balancer.observeShards(state, now)[0].describeForPlanner(capacity.Estimate{Machines: []capacity.Machine{{}}}, utilization)
			canMove = slices.ContainsFunc(described.Replicas, func(replica leaderplan.Replica) bool { return replica.CanLead })
		})
		return canMove
	}
	require.True(t, canMove(api.LeaderReport{Voters: r.replicas}, 0.5))
	require.False(t, canMove(api.LeaderReport{Voters: r.replicas, LogOnlyMembers: r.replicas[2:]}, 0.5))
	require.False(t, canMove(api.LeaderReport{Voters: r.replicas[:2], Learners: r.replicas[2:]}, 0.5))
	require.True(t, canMove(api.LeaderReport{Voters: r.replicas[:2], Learners: r.replicas[2:]}, overloadedUtilization))
	require.True(t, canMove(api.LeaderReport{Voters: r.replicas[:2], Learners: r.replicas[2:], InactiveMembers: r.replicas[2:]}, 0.5))
}
