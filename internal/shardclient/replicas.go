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
	// latency is the moving average of its reads, and measuredAt the time of the last one.
	latency    time.Duration
	measuredAt time.Time
}

// isUsable reports whether the replica can get a request now.
func (r *replica) isUsable() bool {
	return r != nil && r.stream != nil && r.stream.isMember && !r.stream.isUnresponsive && len(r.stream.output) < maxOutputBytes
}

// acceptsRead reports whether a slow read may move to r. A starved replica still runs the reads that leave it, so a move to one
// without credit would only multiply the load.
func (r *replica) acceptsRead(x *exchange, now time.Time) bool {
	isDead := x.stream.isUnresponsive && now.Sub(x.stream.firstPingAt) >= listenerTimeout
	return r.isUsable() && (isDead || r.stream.credit.findBlockingAccount(x.call, now) == nil)
}

// selectReplica returns nil if the call must wait.
func (s *shardClient) selectReplica(call *Call, now time.Time) *replica {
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
	return s.selectReadReplica(call, now)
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
		slices.ContainsFunc(s.replicas, func(other *replica) bool { return other.acceptsRead(x, now) }):
		call.retryCount++
	case elapsed >= followerReadTimeout && !x.hasProgress && r != s.leader && s.leader.acceptsRead(x, now):
		call.needsLeader = true
	default:
		return false
	}
	r.recordLatency(now.Sub(x.sentAt), now)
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
		if state.AcceptsShardPipelines {
			s.acceptsShardPipelines.Store(true)
		}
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
			r.stream.spendCredit(now)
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
