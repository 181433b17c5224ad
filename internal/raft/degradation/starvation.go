package degradation

import "time"

const (
	// A replica is starved for maxAge after a window in which its timers were minStarvedMicros late on average.
	minStarvedMicros = 3_000
	// It is slower than its leader if that exceeds the leader's lateness, times starvedFactor, by as much.
	starvedFactor = 2
	// The leader writes to such a follower once in pacingFactor times its lateness, and at least once in maxPacing.
	pacingFactor = 3
	maxPacing    = 20 * time.Millisecond
)

// starvation holds the times until which the last such windows count.
type starvation struct{ starvedUntil, slowerUntil time.Duration }

func (s *starvation) addWindow(latenessMicros int64, leader *Peer, now time.Duration) {
	if latenessMicros >= minStarvedMicros {
		s.starvedUntil = now + maxAge
	}
	if leader != nil && leader.ping.Levels[SlowCPU] != unknown && latenessMicros >= starvedFactor*leader.ping.Levels[SlowCPU]+minStarvedMicros {
		s.slowerUntil = now + maxAge
	}
}

// IsStarved reports whether this follower waits for the processors.
func (m *Monitor) IsStarved(now time.Duration) bool {
	return m.congestion.leader != nil && now < m.starvation.starvedUntil
}

// IsSlowerThanLeader reports whether this follower waits clearly longer for the processors than its leader.
func (m *Monitor) IsSlowerThanLeader(now time.Duration) bool {
	return m.congestion.leader != nil && now < m.starvation.slowerUntil
}

// IsSlowerThanLeader reports what the peer has said in a recent ping.
func (p *Peer) IsSlowerThanLeader(now time.Duration) bool {
	return p.ping.IsSlowerThanLeader && now < p.expiresAt
}

// ChoosePacing returns the interval of the leader's writes to the peer, or 0.
func (p *Peer) ChoosePacing(now time.Duration) time.Duration {
	if !p.IsSlowerThanLeader(now) {
		return 0
	}
	return min(pacingFactor*time.Duration(max(p.ping.Levels[SlowCPU], minStarvedMicros))*time.Microsecond, maxPacing)
}

// GetMaxLogRate returns the bytes a second that the peer has recently asked for, or 0.
func (p *Peer) GetMaxLogRate(now time.Duration) int64 {
	if !p.hasRecentPing(now) {
		return 0
	}
	return max(p.ping.MaxLogRate, 0)
}
