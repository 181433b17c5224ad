package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/liveness"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// newSilentHeartbeatTable returns the table of a leader that has listened for duration and heard nothing.
func newSilentHeartbeatTable(duration time.Duration) *heartbeatTable {
	now := time.Now()
	table := newHeartbeatTable(now.Add(-duration))
	for ; duration >= 0; duration -= failureCheckInterval {
		table.recordCheck(now.Add(-duration), false)
	}
	return table
}

func TestLeaderThatIsBehindMarksNoNodeDown(t *testing.T) {
	for _, test := range []struct {
		checkInterval            time.Duration
		hasBacklog, isMarkedDown bool
	}{{failureCheckInterval, false, true}, {failureCheckInterval, true, false}, {2 * failureCheckInterval, false, false}} {
		now, state := time.Unix(1000, 0), clusterstate.New()
		state.Nodes["node:1"] = &clusterstate.Node{}
		l := newTestLeader(&term{controller: &controller{machine: &machine{state: state}}, heartbeats: newHeartbeatTable(now)})
		var silentNodes []string
		for range 100 {
			now = now.Add(test.checkInterval)
			silentNodes = append(silentNodes, l.failures.listSilentNodes(now, test.hasBacklog)...)
		}
		require.Equal(t, test.isMarkedDown, len(silentNodes) > 0, "%+v", test)
	}
}

func TestHeartbeatsRefusedBeforeARebuildDoNotCountAsSilence(t *testing.T) {
	now := time.Unix(1000, 0)
	state := clusterstate.New()
	state.Nodes["node:1"] = &clusterstate.Node{}
	l := newTestLeader(&term{controller: &controller{machine: &machine{state: state}}, heartbeats: newHeartbeatTable(now)})
	requireNoSilentNodes := func(duration time.Duration) {
		for end := now.Add(duration); now.Before(end); {
			now = now.Add(failureCheckInterval)
			require.Empty(t, l.failures.listSilentNodes(now, false))
		}
	}
	l.staleness.Store(&staleness{})
	requireNoSilentNodes(2 * nodeTimeout)
	l.staleness.Store(nil)
	requireNoSilentNodes(nodeTimeout)
	require.Equal(t, []string{"node:1"}, l.failures.listSilentNodes(now.Add(failureCheckInterval), false))
}

func TestShardWithoutAMajorityStopsServingBeforeTheNodeTimeout(t *testing.T) {
	start := time.Unix(1000, 0)
	state, shard := clusterstate.New(), &clusterstate.Shard{}
	shard.Replicas, shard.Leader, shard.Term = []string{"a", "b", "c"}, "a", 2
	l := newTestLeader(&term{heartbeats: newHeartbeatTable(start)})
	checkedAt := start
	advanceTo := func(elapsed time.Duration) time.Time {
		for checkedAt.Before(start.Add(elapsed)) {
			checkedAt = checkedAt.Add(failureCheckInterval)
			l.heartbeats.recordCheck(checkedAt, false)
		}
		return checkedAt
	}
	recordReport := func(address string, report api.ReplicaReport, elapsed time.Duration) {
		report.Term = shard.Term
		l.heartbeats.record(api.Heartbeat{PeerAddress: address, Replica: &report}, advanceTo(elapsed))
	}
	requireStatus := func(elapsed time.Duration, isServing bool, expectedUnresponsive ...string) {
		t.Helper()
		status := l.describeShard(state, shard, advanceTo(elapsed))
		require.Equal(t, isServing, status.IsServing)
		var unresponsive []string
		for _, node := range status.Replicas {
			if node.IsUnresponsive {
				unresponsive = append(unresponsive, node.PeerAddress)
			}
		}
		require.Equal(t, expectedUnresponsive, unresponsive)
	}
	for _, address := range shard.Replicas {
		state.Nodes[address] = &clusterstate.Node{}
		state.Nodes[address].PeerAddress = address
		recordReport(address, api.ReplicaReport{Leader: "a"}, 0)
	}
	leaderReport := api.ReplicaReport{Leader: "a", Leadership: &api.LeaderReport{Voters: shard.Replicas}}
	recordReport("a", leaderReport, 0)
	requireStatus(3*time.Second, true) // A late heartbeat alone is no evidence.
	checkedAt, l.heartbeats.clock = start, liveness.NewClock(start)

	recordReport("c", api.ReplicaReport{}, time.Second)
	requireStatus(time.Second, true) // Neither is one replica without a leader.
	requireStatus(2*time.Second, false, "a")
	requireStatus(3*time.Second, false, "a", "b")

	recordReport("a", leaderReport, 3*time.Second)
	requireStatus(5*time.Second, true) // The leader's report is newer than that of c.
}

func TestReplicaThatItsLeaderHasLostIsMarkedDownEarly(t *testing.T) {
	now := time.Unix(1000, 0)
	state, shard := clusterstate.New(), &clusterstate.Shard{}
	shard.Leader, state.Shards[0] = "a", shard
	for _, address := range []string{"a", "lost", "silent"} {
		state.Nodes[address] = &clusterstate.Node{}
		state.Nodes[address].PeerAddress, state.Nodes[address].Shard = address, &shard.ID
	}
	l := newTestLeader(&term{controller: &controller{machine: &machine{state: state}}, heartbeats: newHeartbeatTable(now)})
	report := api.ReplicaReport{Leadership: &api.LeaderReport{InactiveMembers: []string{"lost"}}}
	for range nodeTimeout / 2 / failureCheckInterval {
		now = now.Add(failureCheckInterval)
		l.heartbeats.record(api.Heartbeat{PeerAddress: "a", Replica: &report}, now)
		require.Empty(t, l.failures.listSilentNodes(now, false))
	}
	require.Equal(t, []string{"lost"}, l.failures.listSilentNodes(now.Add(failureCheckInterval), false))
}

func TestSilentLeaderStaysUpWhileItIsFollowed(t *testing.T) {
	now := time.Unix(1000, 0)
	state, shard := clusterstate.New(), &clusterstate.Shard{}
	shard.Leader, shard.Replicas, state.Shards[0] = "leader", []string{"leader", "follower"}, shard
	for _, address := range shard.Replicas {
		state.Nodes[address] = &clusterstate.Node{}
		state.Nodes[address].PeerAddress, state.Nodes[address].Shard = address, &shard.ID
	}
	l := newTestLeader(&term{controller: &controller{machine: &machine{state: state}}, heartbeats: newHeartbeatTable(now)})
	for range 2 * nodeTimeout / failureCheckInterval {
		now = now.Add(failureCheckInterval)
		l.heartbeats.record(api.Heartbeat{PeerAddress: "follower", Replica: &api.ReplicaReport{Leader: "leader"}}, now)
		require.Empty(t, l.failures.listSilentNodes(now, false))
	}
	require.True(t, l.describeShard(state, shard, now).Replicas[0].IsUnresponsive)
	l.heartbeats.record(api.Heartbeat{PeerAddress: "follower", Replica: &api.ReplicaReport{}}, now)
	require.Equal(t, []string{"leader"}, l.failures.listSilentNodes(now, false))
}

// newTestLeader returns a leader that has only the jobs which need no log.
func newTestLeader(shared *term) *leader {
	return &leader{term: shared, nodes: &nodeRegistry{term: shared}, failures: &failureDetector{term: shared}}
}
