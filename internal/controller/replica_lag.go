package controller

import (
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// replicaLag describes a replica whose heartbeats have reported appliedIndex since reportedAt.
type replicaLag struct {
	appliedIndex           uint64
	reportedAt             time.Time
	isFarBehind, isStalled bool
}

// recordLag compares a heartbeat on arrival with the leader's earlier one, so that its age never counts as lag.
func (r *nodeRegistry) recordLag(state *clusterstate.State, heartbeat api.Heartbeat, now time.Time) {
	if report := heartbeat.Replica; report != nil && state.Shards[report.Shard] != nil {
		leaderReport := r.heartbeats.get(state.Shards[report.Shard].Leader).Replica
		if leaderReport != nil && report.AppliedIndex < leaderReport.AppliedIndex {
			lag, wasBehind := r.getLag(heartbeat.PeerAddress)
			if !wasBehind || lag.appliedIndex != report.AppliedIndex {
				lag = replicaLag{appliedIndex: report.AppliedIndex, reportedAt: now}
			}
			lag.isFarBehind = report.AppliedIndex+api.MaxReadyLagEntries < leaderReport.AppliedIndex
			lag.isStalled = now.Sub(lag.reportedAt) > nodeTimeout
			r.laggingReplicas.Store(heartbeat.PeerAddress, lag)
			return
		}
	}
	r.laggingReplicas.Delete(heartbeat.PeerAddress)
}

func (r *nodeRegistry) getLag(peerAddress string) (lag replicaLag, isBehind bool) {
	stored, _ := r.laggingReplicas.Load(peerAddress)
	lag, isBehind = stored.(replicaLag)
	return lag, isBehind
}

// addReplicaWarning reports lag only if the replica has no more specific warning.
func (r *nodeRegistry) addReplicaWarning(w *warningList, shard *api.ShardStatus, node api.NodeStatus) {
	previousCount := len(*w)
	w.addReplica(shard, node, r.heartbeats.get(node.PeerAddress).Heartbeat)
	switch lag, _ := r.getLag(node.PeerAddress); {
	case len(*w) > previousCount:
	case lag.isStalled:
		w.add("replica %s of shard %d is behind its leader and applies no entries", node.ClientAddress, shard.ID)
	case lag.isFarBehind:
		w.add("replica %s of shard %d is more than %d entries behind its leader", node.ClientAddress, shard.ID, api.MaxReadyLagEntries)
	}
}
