package shardclient

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// relayDelay follows the loss of contact with a leader. It exceeds an election, so a failed leader costs its followers no handshakes.
	relayDelay = 700 * time.Millisecond
	// For brokenLinkMemory after a relay was needed, a silent leader of another shard is taken for the same fault.
	brokenLinkMemory = 10 * time.Second
	// For slowLeaderMemory after a relay was needless, a silent leader is taken for slow, and not for unreachable.
	// If that relay had started before relayDelay, the next one only waits for the whole delay.
	slowLeaderMemory = 5 * time.Second
	// maxRelayFailures consecutive failures of a relay select a follower again.
	maxRelayFailures = 3
)

// maintainRelay selects the path to the leader: its own stream, or else one that a follower relays.
func (s *shardClient) maintainRelay(now time.Time) {
	if s.leader == nil || s.isClosed() || s.isRemoved.Load() {
		return
	}
	direct := s.addReplica(s.leader.Replica)
	s.leader = direct
	switch {
	case direct.stream != nil && !direct.stream.isUnresponsive:
		isNeedless, wasSilent := s.relay != nil && !s.relay.isReachable(), !direct.unreachableSince.IsZero()
		if isNeedless && !s.isRelayEarly || wasSilent && s.hasSlowLeader(now) {
			s.slowLeaderAt = now
		}
		if isNeedless || wasSilent && s.hasPausedLeader(now) {
			s.pausedLeaderAt = now
		}
		s.relay, direct.unreachableSince = nil, time.Time{}
	case direct.unreachableSince.IsZero():
		s.relay, direct.unreachableSince = nil, now
	case s.relay != nil && s.relay.Address == direct.Address && s.relay.follower.isFollowing(direct) && !s.relay.hasFailed():
		if s.relay.isReachable() {
			s.leader, s.relay.failureCount = s.relay, 0
			s.client.relayedAt.Store(new(now))
		}
	case direct.stream != nil && s.hasSlowLeader(now):
		// The handshakes of relays would keep a starved leader overloaded. A broken link closes the stream.
	case now.Sub(direct.unreachableSince) >= s.selectRelayDelay(now):
		followers := slices.DeleteFunc(slices.Clone(s.replicas), func(r *replica) bool {
			return !r.isFollowing(direct) || s.relay != nil && r == s.relay.follower
		})
		isEarly := now.Sub(direct.unreachableSince) < relayDelay
		s.relay, s.isRelayEarly = nil, isEarly && (s.relay == nil || s.isRelayEarly)
		if len(followers) > 0 {
			if !isEarly {
				// The calls may move to another shard before the relay has worked.
				s.client.relayedAt.Store(new(now))
			}
			s.relay, direct.unreachableSince = &replica{Replica: direct.Replica, follower: followers[rand.IntN(len(followers))]}, now
			s.replicas = append(s.replicas, s.relay)
		}
	}
}

func (s *shardClient) hasSlowLeader(now time.Time) bool {
	return now.Sub(s.slowLeaderAt) < slowLeaderMemory
}

func (s *shardClient) hasPausedLeader(now time.Time) bool {
	return now.Sub(s.pausedLeaderAt) < slowLeaderMemory
}

// selectRelayDelay keeps a call that is redirected to a second unreachable leader from waiting twice.
func (s *shardClient) selectRelayDelay(now time.Time) time.Duration {
	if relayedAt := s.client.relayedAt.Load(); relayedAt != nil && now.Sub(*relayedAt) < brokenLinkMemory && (s.relay != nil || !s.hasPausedLeader(now)) {
		return pingDelay
	}
	return relayDelay
}

func (r *replica) hasFailed() bool {
	return r.failureCount >= maxRelayFailures || r.stream != nil && r.stream.isUnresponsive
}

func (r *replica) isFollowing(leader *replica) bool {
	return r.Address != leader.Address && r.isReachable() && r.stream.state.Leader == leader.Address
}
