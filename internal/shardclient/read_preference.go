package shardclient

import (
	"slices"
	"time"
)

const (
	// followerReadCost is the queueing delay that a read accepts on the leader. There it shares the quorum rounds of writes, whereas a
	// follower needs its own, and has a colder cache.
	followerReadCost = 3 * time.Millisecond
	// busyFollowerCost is added if the follower's cores are busy. They may be the leader's too, and a read costs less there.
	busyFollowerCost = 200 * time.Millisecond
	// remoteReadCost is the delay that a read accepts in the client's zone, with Config.PrefersLocalReads.
	remoteReadCost = 8 * time.Millisecond
	// otherZoneCost makes the client's zone win among equal followers.
	otherZoneCost = time.Millisecond
	// refusalPenalty is added to the latency of a read that a follower has left to the leader.
	refusalPenalty = 10 * time.Millisecond
	// latencySmoothing is the inverse weight of a sample in the moving average.
	latencySmoothing = 8
	// A follower's latency is outdated after minLatencyLifetime, or after latencyLifetimeFactor times itself if that is longer.
	minLatencyLifetime    = time.Second
	latencyLifetimeFactor = 20
)

// selectReadReplica returns the preferred replica until its delay exceeds that of another, or nil if none is usable.
func (s *shardClient) selectReadReplica(call *Call, now time.Time) (selected *replica) {
	preferred, otherCost := s.leader, followerReadCost
	if config := &s.client.config; config.PrefersLocalReads && (preferred == nil || preferred.Zone != config.Zone) {
		if index := slices.IndexFunc(s.replicas, func(r *replica) bool { return r.Zone == config.Zone }); index >= 0 {
			preferred, otherCost = s.replicas[index], remoteReadCost
		}
	}
	var lowestCost time.Duration
	if s.acceptsReads(preferred) {
		if selected, lowestCost = preferred, s.estimateReadDelay(preferred, call, now); lowestCost <= otherCost {
			return preferred
		}
		if preferred.hasLatency(now) { // A follower's delay includes its round trip too.
			lowestCost = max(lowestCost, preferred.latency)
		}
	}
	hasPreferred := selected != nil
	for _, r := range s.replicas {
		// The reply to a ping shows whether a replica without recent requests is starved.
		if r == preferred || !s.acceptsReads(r) || hasPreferred && !r.stream.refreshAdmission(now) {
			continue
		}
		cost := s.estimateReadDelay(r, call, now) + otherCost
		if zone := s.client.config.Zone; zone != "" && r.Zone != zone && r != s.leader {
			cost += otherZoneCost
		}
		if hasPreferred && preferred == s.leader && r.stream.credit.getAdmission(now).HasBusyCores {
			cost += busyFollowerCost
		}
		if selected == nil || cost < lowestCost {
			selected, lowestCost = r, cost
		}
	}
	return selected
}

func (s *shardClient) acceptsReads(r *replica) bool {
	return r.isUsable() && (!r.stream.state.IsDegraded || r == s.leader || !s.leader.isUsable())
}

// estimateReadDelay returns the time for which call would wait at r. A follower's queue does not show its lag behind the leader.
func (s *shardClient) estimateReadDelay(r *replica, call *Call, now time.Time) time.Duration {
	st := r.stream
	delay := st.credit.getAdmission(now).QueueDelay
	if r != s.leader && r.hasLatency(now) {
		delay = max(delay, r.latency)
	}
	if r != s.leader && st.busyCount > 0 {
		delay = max(delay, now.Sub(st.silentSince))
	}
	if st.credit.findBlockingAccount(call, now) != nil {
		delay += max(delay, remoteReadCost) + remoteReadCost
	}
	return delay
}

func (r *replica) hasLatency(now time.Time) bool {
	return now.Sub(r.measuredAt) <= max(minLatencyLifetime, latencyLifetimeFactor*r.latency)
}

func (r *replica) recordLatency(latency time.Duration, now time.Time) {
	if !r.hasLatency(now) {
		r.latency = latency
	}
	r.latency, r.measuredAt = r.latency+(latency-r.latency)/latencySmoothing, now
}
