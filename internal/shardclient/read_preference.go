package shardclient

import (
	"slices"
	"time"
)

// maxPreferenceDelay is the latency that a read may lose on the preferred replica. It is above the delay of a paced node.
const maxPreferenceDelay = 8 * time.Millisecond

// findPreferredReplica returns the replica that gets all reads while it keeps up, or nil. That is the one in the client's zone,
// and the leader if it qualifies: its reads share the quorum rounds of writes, whereas those of a follower need their own.
func (s *shardClient) findPreferredReplica(now time.Time) *replica {
	zone, preferred := s.client.config.Zone, s.leader
	index := slices.IndexFunc(s.replicas, func(r *replica) bool { return zone != "" && r.Zone == zone })
	if index >= 0 && (preferred == nil || preferred.Zone != zone) {
		preferred = s.replicas[index]
	}
	if !preferred.isUsable() || preferred.stream.state.IsDegraded {
		return nil
	}
	latency := preferred.latency
	if preferred.stream.busyCount > 0 {
		latency = max(latency, now.Sub(preferred.stream.silentSince))
	}
	if latency > maxPreferenceDelay && slices.ContainsFunc(s.replicas, func(r *replica) bool {
		return r != preferred && r.isUsable() && (r.isDueForProbe(now) || r.latency+maxPreferenceDelay < latency)
	}) {
		return nil
	}
	preferred.selectedAt = now
	return preferred
}
