package controller

import (
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// recordLag compares a heartbeat on arrival with the leader's earlier one, so that its age never counts as lag.
func (l *leader) recordLag(state *clusterstate.State, heartbeat api.Heartbeat) {
	if report := heartbeat.Replica; report != nil && state.Shards[report.Shard] != nil {
		leaderReport := l.heartbeats.get(state.Shards[report.Shard].Leader).Replica
		if leaderReport != nil && report.AppliedIndex+api.MaxReadyLagEntries < leaderReport.AppliedIndex {
			l.laggingReplicas.Store(heartbeat.PeerAddress, nil)
			return
		}
	}
	l.laggingReplicas.Delete(heartbeat.PeerAddress)
}

// addReplicaWarning reports lag only if the replica has no more specific warning.
func (l *leader) addReplicaWarning(w *warningList, shard *api.ShardStatus, node api.NodeStatus) {
	previousCount := len(*w)
	w.addReplica(shard, node, l.heartbeats.get(node.PeerAddress).Heartbeat)
	if _, isLagging := l.laggingReplicas.Load(node.PeerAddress); isLagging && len(*w) == previousCount {
		w.add("replica %s of shard %d is more than %d entries behind its leader", node.ClientAddress, shard.ID, api.MaxReadyLagEntries)
	}
}
