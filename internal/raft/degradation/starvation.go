package degradation

import "time"

const (
	// A replica is starved for maxAge after a window in which its timers were minStarvedMicros late on average.
	minStarvedMicros = 3_000
	// It is slower than its leader if that exceeds the leader's lateness, times starvedFactor, by as much.
	starvedFactor = 2
	// The leader writes to such a follower once in pacingFactor times its lateness beyond timerResolution, and at least once in maxPacing.
	pacingFactor    = 6
	timerResolution = time.Millisecond
	maxPacing       = 20 * time.Millisecond
	// For that mean, a sample counts as at most maxCountedLateness, so that one stall of a healthy follower delays no commit.
	maxCountedLateness   = 8 * time.Millisecond
	latenessSampleWeight = 16
)

type starvation struct {
	// starvedUntil and slowerUntil are the times until which the last such windows count.
	starvedUntil, slowerUntil time.Duration
	meanLateness              time.Duration
}

func (s *starvation) addSample(lateness time.Duration) {
	s.meanLateness += (min(lateness, maxCountedLateness) - s.meanLateness) / latenessSampleWeight
}

func (s *starvation) addWindow(latenessMicros int64, leader *Peer, now time.Duration) {
	// Half of a threshold prolongs a state, so that a lateness near it does not alternate between the two.
	update := func(until *time.Duration, thresholdMicros int64) {
		if latenessMicros >= thresholdMicros || now < *until && latenessMicros >= thresholdMicros/2 {
			*until = now + maxAge
		}
	}
	update(&s.starvedUntil, minStarvedMicros)
	if leader != nil && leader.ping.Levels[SlowCPU] != unknown {
		update(&s.slowerUntil, starvedFactor*leader.ping.Levels[SlowCPU]+minStarvedMicros)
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

func (m *Monitor) choosePacing(now time.Duration) time.Duration {
	if !m.IsSlowerThanLeader(now) {
		return 0
	}
	return pacingFactor * (m.starvation.meanLateness - timerResolution)
}

// GetPacing returns the interval of the leader's writes that the peer has recently asked for, or 0.
func (p *Peer) GetPacing(now time.Duration) time.Duration {
	if !p.hasRecentPing(now) {
		return 0
	}
	return min(max(p.ping.Pacing, 0), maxPacing)
}

// GetMaxLogRate returns the bytes a second that the peer has recently asked for, or 0.
func (p *Peer) GetMaxLogRate(now time.Duration) int64 {
	if !p.hasRecentPing(now) {
		return 0
	}
	return max(p.ping.MaxLogRate, 0)
}
