package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestLaggingReplicaRaisesAWarning(t *testing.T) {
	state, l := clusterstate.New(), newTestLeader(&term{heartbeats: newHeartbeatTable(time.Now())})
	state.Shards[0] = &clusterstate.Shard{ShardRecord: api.ShardRecord{Leader: "a"}}
	now := time.Now()
	reportIndex := func(address string, appliedIndex uint64) (warnings warningList) {
		heartbeat := api.Heartbeat{PeerAddress: address, Replica: &api.ReplicaReport{Leader: "a", AppliedIndex: appliedIndex}}
		l.nodes.recordLag(state, heartbeat, now)
		l.heartbeats.record(heartbeat, time.Now())
		l.nodes.addReplicaWarning(&warnings, &api.ShardStatus{}, api.NodeStatus{NodeIdentity: api.NodeIdentity{PeerAddress: "b"}})
		return warnings
	}
	require.Empty(t, reportIndex("b", 1))
	require.Empty(t, reportIndex("a", 15_000), "an old heartbeat is no evidence")
	require.Len(t, reportIndex("b", 1), 1)
	require.Empty(t, reportIndex("b", 5000))
	now = now.Add(2 * nodeTimeout)
	require.Empty(t, reportIndex("b", 14_999), "the replica makes progress")
	now = now.Add(2 * nodeTimeout)
	require.Len(t, reportIndex("b", 14_999), 1, "the replica has stalled")
	require.Empty(t, reportIndex("b", 15_000))
	now = now.Add(2 * nodeTimeout)
	require.Empty(t, reportIndex("a", 15_001))
	require.Empty(t, reportIndex("b", 15_000), "the shard was idle")
}
