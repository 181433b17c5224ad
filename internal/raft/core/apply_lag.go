package core

import (
	"log/slog"
	"time"
)

// Without its peer, a starved follower is in every quorum. So its apply yields to its log until it lags by maxYieldingLag of work,
// which a successor can still afford. A leader that needs it writes at the rate that keeps the lag at maxApplyLag.
const (
	maxYieldingLag = 200 * time.Millisecond
	maxApplyLag    = time.Second
	// The leader's limit falls with the lag: from maxRateFactor times the follower's rate to minRateFactor times, or minLogBytesPerSecond.
	maxRateFactor, minRateFactor = 1.5, 0.5
	minLogBytesPerSecond         = 16 << 10
	// applySampleWeight is the inverse weight of an entry in the means of applyCost.
	applySampleWeight = 16
	// A throttled leader may write a burst of logBurst, and pauses for at most maxApplyLag.
	logBurst = 100 * time.Millisecond
)

// applyCost describes the recent entries of a starved follower.
type applyCost struct {
	meanDuration time.Duration
	meanBytes    int64
	// pendingBytes of the log follow the last of them.
	pendingBytes int64
}

// logThrottle is the leader's limit.
type logThrottle struct {
	// bytesPerSecond is 0 without a limit. The proposals so far take until paidAt at that rate.
	bytesPerSecond int64
	paidAt         time.Duration
}

// RecordAppliedEntry follows each entry while View.IsStarved. It reports whether the next one should yield to the log.
func (n *Node) RecordAppliedEntry(byteCount int, duration time.Duration, pendingBytes int64) (shouldYield bool) {
	c := &n.applier.cost
	c.pendingBytes = pendingBytes
	c.meanDuration += (min(duration, maxApplyLag) - c.meanDuration) / applySampleWeight
	c.meanBytes += (int64(byteCount) - c.meanBytes) / applySampleWeight
	return n.estimateApplyLag() < maxYieldingLag
}

// estimateApplyLag returns the time that the rest of the own log needs to apply.
func (n *Node) estimateApplyLag() time.Duration {
	c := &n.applier.cost
	if n.applier.appliedIndex >= n.state.Commit || c.meanBytes == 0 {
		return 0
	}
	return time.Duration(float64(c.meanDuration) * float64(c.pendingBytes) / float64(c.meanBytes))
}

// computeMaxLogRate returns the bytes a second that this follower asks for, or 0.
func (n *Node) computeMaxLogRate() int64 {
	c, factor := &n.applier.cost, 2-n.estimateApplyLag().Seconds()/maxApplyLag.Seconds()
	if !n.view.IsStarved || n.applier.lacksData() || factor > maxRateFactor {
		return 0
	}
	return max(int64(float64(c.meanBytes)/c.meanDuration.Seconds()*max(factor, minRateFactor)), minLogBytesPerSecond)
}

// updateThrottle runs at each tick of the leader.
func (n *Node) updateThrottle() {
	now, t := n.config.ReadUptime(), &n.leadership.throttle
	var rate int64
	for _, l := range n.network.links {
		rate = max(rate, l.measurements.GetMaxLogRate(now))
	}
	if rate != 0 && n.metadata.Membership.hasQuorum(func(id uint64) bool {
		// A member that catches up takes no part in the commits.
		return id == n.metadata.MemberID || n.isMemberActive(id) && n.findLink(id).measurements.GetMaxLogRate(now) == 0 &&
			n.getMatchIndex(id) >= n.leadership.recentCommits[len(n.leadership.recentCommits)-1]
	}) {
		rate = 0
	}
	if rate != 0 && t.bytesPerSecond == 0 {
		n.host.Log(slog.LevelDebug, "limiting the writes to what a starved follower applies", "bytes_per_second", rate)
	}
	t.bytesPerSecond = rate
}

// updatePacing gives a follower that is slower than this leader fewer and larger writes, except during a transfer.
func (n *Node) updatePacing() {
	for _, l := range n.network.links {
		if l.connection == nil {
			continue
		}
		var interval time.Duration
		if n.leadership.transferee == 0 {
			interval = l.measurements.GetPacing(n.config.ReadUptime())
		}
		l.connection.stream.SetPacing(interval)
	}
}

func (n *Node) chargeThrottle(byteCount int) {
	if t := &n.leadership.throttle; t.bytesPerSecond != 0 {
		now := n.config.ReadUptime()
		t.paidAt = min(max(t.paidAt, now-logBurst)+time.Duration(byteCount)*time.Second/time.Duration(t.bytesPerSecond), now+maxApplyLag)
	}
}

// GetThrottleDelay returns the time for which the leader should admit no request. It only rises with Propose.
func (n *Node) GetThrottleDelay() time.Duration {
	if t := &n.leadership.throttle; t.bytesPerSecond != 0 {
		return max(t.paidAt-n.config.ReadUptime(), 0)
	}
	return 0
}

// HasUnwrittenAppends reports whether entries wait for a log write that has not begun.
func (n *Node) HasUnwrittenAppends() bool { return len(n.appender.queue) > 0 && !n.appender.isWriting }

// GetLeaderStream returns the stream on which the leader's appends arrive, or nil.
func (n *Node) GetLeaderStream() Stream {
	if c := n.findAccepted(n.softState.Lead); c != nil {
		return c.stream
	}
	return nil
}
