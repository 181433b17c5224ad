package shardclient

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// A stream that owes a reply gets a ping after pingDelay without input, and is unresponsive after pingTimeout more.
	// It then gets no further request until it has input again, and stays open.
	pingDelay   = 50 * time.Millisecond
	pingTimeout = 100 * time.Millisecond
	// Pings are repeated, because only a packet reveals that the node's kernel has dropped the connection.
	pingInterval = 250 * time.Millisecond
	// idlePingDelay replaces pingDelay for a stream that has only waits, or may have to announce a new leader.
	idlePingDelay = time.Second
	// listenerTimeout without an answer to a ping ends the listeners of a stream, because an unknown node may lead by then.
	listenerTimeout = time.Second
	// followerReadTimeout is above the times for which a node queues or holds a request, so overload does not reach it.
	followerReadTimeout = 600 * time.Millisecond
	// resultStreamTimeout ends the result streams of an unresponsive node.
	resultStreamTimeout = 10 * time.Second

	// otherZonePenalty is added to the latency of a replica outside the client's zone.
	otherZonePenalty = time.Millisecond
	// refusalPenalty is added to the latency of a read that a follower has left to the leader.
	refusalPenalty = 10 * time.Millisecond
	// latencySmoothing is the inverse weight of a sample in the moving average.
	latencySmoothing = 8
	// A replica that gets no reads gets one after minProbeInterval, or after probeLatencyFactor times its latency if that is longer.
	minProbeInterval   = time.Second
	probeLatencyFactor = 20
)

var errReplicaRemoved = errors.New("the node is no longer used for the shard")

// replica is a node of a shard, with at most one stream.
type replica struct {
	wire.Replica
	// stream is nil until a handshake has succeeded.
	stream *stream
	dialState
	// follower, if set, relays the stream to the leader at Address.
	follower *replica
	// unreachableSince is kept only while the replica leads.
	unreachableSince time.Time
	mapRequestedAt   time.Time
	// latency is the moving average of its reads, and selectedAt the time of the last one.
	latency    time.Duration
	selectedAt time.Time
	// isProbed replaces latency, which is outdated, by the next sample.
	isProbed bool
}

// isUsable reports whether the replica can get a request now.
func (r *replica) isUsable() bool {
	return r != nil && r.stream != nil && r.stream.isMember && !r.stream.isUnresponsive && len(r.stream.output) < maxOutputBytes
}

// acceptsRead reports whether a slow read may move to r from source. A starved replica still runs the reads that leave it, so moves
// between congested streams would multiply the load. One that answers its pings in time, or not at all, is not starved.
func (r *replica) acceptsRead(source *stream, now time.Time) bool {
	isDead := source.isUnresponsive && now.Sub(source.firstPingAt) >= listenerTimeout
	return r.isUsable() && (!r.stream.congestion.window.IsLimited() || isDead || !source.isPingLate(now))
}

func (r *replica) recordLatency(latency time.Duration) {
	if r.isProbed {
		r.latency, r.isProbed = latency, false
	}
	r.latency += (latency - r.latency) / latencySmoothing
}

// selectReplica returns nil if the call must wait.
func (s *shardClient) selectReplica(call *Call, now time.Time) (selected *replica) {
	if call.needsLeader {
		if s.leader.isUsable() {
			return s.leader
		}
		return nil
	}
	if call.Request.Mode == wire.ModeMap {
		return s.selectMapSource(now)
	}
	if address := call.Request.preferredAddress; address != "" {
		if index := slices.IndexFunc(s.replicas, func(r *replica) bool { return r.Address == address && r.isUsable() }); index >= 0 {
			return s.replicas[index]
		}
	}
	if preferred := s.findPreferredReplica(now); preferred != nil {
		return preferred
	}
	var lowestCost time.Duration
	for _, r := range s.replicas {
		if !r.isUsable() || r.stream.state.IsDegraded && r != s.leader && s.leader.isUsable() {
			continue
		}
		latency := r.latency
		if r.isDueForProbe(now) {
			latency = 0
		}
		if zone := s.client.config.Zone; zone != "" && r.Zone != zone {
			latency += otherZonePenalty
		}
		if r.stream.congestion.window.IsFull() {
			latency += maxWindowWait
		}
		// The open exchanges turn reads away from a stalled replica before any of them has been measured.
		if cost := (latency + 1) * time.Duration(r.stream.busyCount+1); selected == nil || cost < lowestCost {
			selected, lowestCost = r, cost
		}
	}
	if selected != nil {
		selected.isProbed = selected.isProbed || selected.isDueForProbe(now)
		selected.selectedAt = now
	}
	return selected
}

// selectMapSource takes the nodes in turn, because one that is cut off from the controllers has an old map.
func (s *shardClient) selectMapSource(now time.Time) (selected *replica) {
	for _, r := range s.replicas {
		if r.isUsable() && (selected == nil || r.mapRequestedAt.Before(selected.mapRequestedAt)) {
			selected = r
		}
	}
	if selected != nil {
		selected.mapRequestedAt = now
	}
	return selected
}

func (r *replica) isDueForProbe(now time.Time) bool {
	return now.Sub(r.selectedAt) > max(minProbeInterval, probeLatencyFactor*r.latency)
}

// isReplyUnlikely reports whether another replica should answer instead of the one that has the exchange.
func (s *shardClient) isReplyUnlikely(x *exchange, now time.Time) bool {
	call, r := x.call, x.stream.replica
	if call.isListening && x.stream.isUnresponsive && now.Sub(x.stream.firstPingAt) >= listenerTimeout {
		return true
	}
	if call.needsLeader {
		return s.leader != nil && s.leader != r && !x.isReceivingReply(now)
	}
	switch elapsed := now.Sub(x.sentAt); {
	case x.stream.isUnresponsive && elapsed >= pingTimeout*time.Duration(2*call.retryCount) &&
		slices.ContainsFunc(s.replicas, func(other *replica) bool { return other.acceptsRead(x.stream, now) }):
		call.retryCount++
	case elapsed >= followerReadTimeout && !x.hasProgress && r != s.leader && s.leader.acceptsRead(x.stream, now):
		call.needsLeader = true
	default:
		return false
	}
	r.recordLatency(now.Sub(x.sentAt))
	s.client.counters.movedReads.Add(1)
	return true
}

// handleShardState is the event on which calls leave a deposed leader.
func (s *shardClient) handleShardState(from *stream, state wire.ShardState, now time.Time) {
	clusterID := s.client.routes.clusterID.Load()
	isSameCluster := clusterID == nil || *clusterID == state.ClusterID
	from.state, from.isMember = state, isSameCluster && (s.isAnyNode() || state.HasShard && state.Shard == s.id)
	from.recordCommitIndex(state.CommitIndex)
	from.replica.lastError = nil
	if !isSameCluster && state.ClusterID != "" {
		from.replica.lastError = fmt.Errorf("the node belongs to cluster %s, expected cluster %s", state.ClusterID, *clusterID)
	}
	if from.isMember && !s.isAnyNode() {
		s.client.observeRoute(state.Route)
	}
	s.updateLeader(now)
	s.dispatchQueuedCalls(now)
}

// updateLeader uses only the states of open streams. So it also follows a shard whose terms have restarted after a recovery.
func (s *shardClient) updateLeader(now time.Time) {
	var latest *wire.ShardState
	for _, r := range s.replicas {
		if st := r.stream; st != nil && st.isMember && st.state.Leader != "" && (latest == nil || st.state.Term > latest.Term) {
			latest = &st.state
		}
	}
	if latest == nil || s.isAnyNode() || s.leader != nil && s.leader.Address == latest.Leader {
		return
	}
	if s.leader != nil {
		s.failoverAt = now
	}
	s.addMissingReplicas()
	s.leader = s.addReplica(wire.Replica{Address: latest.Leader})
	s.leader.unreachableSince = time.Time{}
	s.leader.resetBackoff(now)
	s.breaker.Reset()
	s.dialReplicas(now)
	for call := range s.queuedCalls.iterateCalls {
		call.retryAt = time.Time{}
	}
	s.checkSentCalls(&s.sentCalls, now)
	s.checkSentCalls(&s.sentWaits, now)
}

func (s *shardClient) addReplica(member wire.Replica) *replica {
	index := slices.IndexFunc(s.replicas, func(r *replica) bool { return r.Address == member.Address && r.follower == nil })
	if index < 0 {
		index, s.replicas = len(s.replicas), append(s.replicas, &replica{Replica: member})
	} else if member.Zone != "" {
		s.replicas[index].Zone = member.Zone
	}
	return s.replicas[index]
}

func (s *shardClient) addMissingReplicas() {
	if route := s.route.Load(); route != s.adoptedRoute {
		s.adoptedRoute = route
		for _, member := range route.Replicas {
			s.addReplica(member)
		}
	}
}

func (s *shardClient) isObsolete(r *replica) bool {
	if s.isClosed() || s.isRemoved.Load() {
		return true
	}
	if r.follower != nil {
		return r != s.relay
	}
	isListed := slices.ContainsFunc(s.adoptedRoute.Replicas, func(member wire.Replica) bool { return member.Address == r.Address })
	return !isListed && (s.leader == nil || r.Address != s.leader.Address)
}

func (s *shardClient) maintainReplicas(now time.Time) {
	s.addMissingReplicas()
	s.maintainRelay(now)
	for index := slices.IndexFunc(s.replicas, s.isObsolete); index >= 0; index = slices.IndexFunc(s.replicas, s.isObsolete) {
		r := s.replicas[index]
		s.replicas = slices.Delete(s.replicas, index, index+1)
		r.stopDialing()
		if r.stream != nil {
			r.stream.closeStream(errReplicaRemoved, now)
		}
	}
	if len(s.replicas) == 0 {
		s.adoptedRoute = nil // A removed shard that returns needs its replicas again.
	}
	s.dialReplicas(now)
	contactCount := 0
	for _, r := range s.replicas {
		if r.stream != nil {
			r.stream.updateWindow(now)
			r.stream.checkResponsiveness(now, s.leader == nil || !s.leader.isReachable() || s.queuedCalls.length > 0)
		}
		if r.isReachable() || r.isDialing() && r.failureCount == 0 && now.Sub(r.dialedAt) < pingTimeout {
			contactCount++
		}
	}
	// A minority without a leader may be cut off, and not know that its shard has other replicas or none.
	isMinority := !s.isAnyNode() && !s.hasLeader() && 2*contactCount <= len(s.replicas)
	if (contactCount == 0 || isMinority) && s.queuedCalls.length > 0 {
		sendSignal(s.client.routes.refreshRequested)
	}
}

func (s *shardClient) hasLeader() bool {
	return s.leader != nil && s.leader.isReachable() && s.leader.stream.state.Leader != ""
}

func (r *replica) isReachable() bool {
	return r.stream != nil && r.stream.isMember && !r.stream.isUnresponsive
}

func (s *shardClient) listReachableReplicas() (members []wire.Replica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range s.replicas {
		if r.isReachable() {
			members = append(members, r.Replica)
		}
	}
	return members
}

func (s *shardClient) hasOpenExchanges() bool {
	return slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.stream != nil && len(r.stream.exchanges) > 0 })
}
