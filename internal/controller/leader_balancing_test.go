package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestSpreadingLeavesALeaderThatRebuildsALearner(t *testing.T) {
	r := startRepairTest(t, "a", "b", "c")
	countCandidates := func(report api.LeaderReport) (count int) {
		now := time.Now()
		report.Candidates = r.replicas[1:2]
		r.heartbeats.record(api.Heartbeat{PeerAddress: r.replicas[0], Replica: &api.ReplicaReport{Term: 1, Leadership: &report}}, now)
		r.heartbeats.record(api.Heartbeat{PeerAddress: r.replicas[1], Replica: &api.ReplicaReport{Term: 1}}, now)
		r.machine.read(func(state *clusterstate.State) {
			count = len(newLeaderSpreader(r.leader.leaderships).listLeaderships(state, now)[0].Candidates)
		})
		return count
	}
	require.Equal(t, 1, countCandidates(api.LeaderReport{Voters: r.replicas}))
	require.Zero(t, countCandidates(api.LeaderReport{Voters: r.replicas, LogOnlyMembers: r.replicas[2:]}))
	require.Zero(t, countCandidates(api.LeaderReport{Voters: r.replicas[:2], Learners: r.replicas[2:]}))
	require.Equal(t, 1, countCandidates(api.LeaderReport{Voters: r.replicas[:2], Learners: r.replicas[2:], InactiveMembers: r.replicas[2:]}))
}
