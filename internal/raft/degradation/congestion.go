package degradation

import (
	"slices"
	"time"
)

// A leader is congested if its pings reach all followers late, while those reach each other promptly. Each follower then complains.
// A leader with one follower judges itself by a third reference. The lateness must last, so no burst or retransmission counts.
const (
	minCongestedDelay  = 50 * time.Millisecond
	minCongestedPeriod = 400 * time.Millisecond
	// A transfer passes the queue twice, so it starts sooner. The kernel has confirmed its cause. That period counts from
	// minOnsetDelay on, because the routers' credit may keep the queue short at first.
	minOnsetDelay      = 20 * time.Millisecond
	minConfirmedPeriod = 250 * time.Millisecond
	maxComplaintAge    = 500 * time.Millisecond
	// A follower with maxDrainableBytes in its socket is late itself.
	maxDrainableBytes = 64 << 10

	// If the next leader is late too within probationPeriod, the symptom has followed the leadership. No leader then counts as
	// congested until none has been late for backoffPeriod.
	probationPeriod = 10 * time.Second
	backoffPeriod   = 30 * time.Second
	// retryInterval separates the attempts to replace one leader.
	retryInterval = 2 * time.Second
)

// congestionState is a member's judgment of its leaders.
type congestionState struct {
	// leader is nil if it is this member, or unknown. It has sent a byte after activeAt.
	leader   *Peer
	activeAt time.Duration
	logRate  logRate

	// The last ping or sample has shown delay. While isLate, all have been late since lateSince.
	isLate           bool
	delay, lateSince time.Duration
	// complainsUntil is in the future while this member complains.
	complainsUntil time.Duration

	// deposed is the last leader that was found congested, or nil for this member.
	deposed     *Peer
	hasFollowed bool
	// retryAt and holdUntil are the ends of retryInterval, and of probationPeriod or backoffPeriod.
	retryAt, holdUntil time.Duration
}

// SetLeader names the leader, or nil if it is this member or unknown. It voids all complaints.
func (m *Monitor) SetLeader(leader *Peer, peers []*Peer) {
	m.congestion.leader = leader
	m.congestion.recordDelay(0, 0)
	for _, peer := range peers {
		peer.ping.Complains, peer.ping.PromisesPing = false, false
	}
}

func dropShortDelay(delay time.Duration) time.Duration {
	if delay < minCongestedDelay {
		return 0
	}
	return delay
}

// recordDelay takes 0 for a prompt leader.
func (c *congestionState) recordDelay(delay, now time.Duration) {
	if !c.isLate {
		c.lateSince = now
	}
	if c.delay, c.isLate = delay, delay > 0; !c.isLate {
		c.complainsUntil = 0
	}
}

// sampleCongestion runs with each sample.
func (m *Monitor) sampleCongestion(sample Sample) {
	c, now, byteCount := &m.congestion, sample.Now, m.requestBytes
	for _, peer := range sample.Peers {
		if peer.Socket == nil {
			continue
		}
		if count := peer.Socket.TakeReceivedBytes(); peer == c.leader && count > 0 {
			byteCount, c.activeAt = count, c.logRate.sampledAt
		}
	}
	c.logRate.addSample(byteCount, now, c.isLate)
	m.requestBytes, m.ingressDelay, m.ownDelay = 0, 0, measureOwnLink(sample.Peers, now)
	switch follower := sample.SoleFollower; {
	case c.leader != nil && byteCount > 0:
		m.observeLeader(now)
	case follower != nil && follower.ping.HasOffset:
		c.recordDelay(follower.confirmFrom(minOnsetDelay, follower.getRoundTrip(now)), now)
	case sample.IsLeader:
		c.recordDelay(dropShortDelay(m.ownDelay), now)
		// The followers cannot see this delay, and only the kernel can tell it from a lack of CPU time.
		delay, _, last := findBestDelay(sample.Peers, now, (*Peer).getInboundDelay)
		m.ingressDelay = last.confirmByReference(delay)
	}
}

// observeLeader follows each sign of life of the leader.
func (m *Monitor) observeLeader(now time.Duration) {
	c, leader := &m.congestion, m.congestion.leader
	delay := leader.inbound.getDelay()
	if leader.ping.PromisesPing {
		// The next ping waits behind the bytes that still arrive.
		delay += max(c.activeAt-leader.inbound.arrivedAt-maxSampleInterval, 0)
	}
	// A follower may write its log before it reads the next message.
	delay -= m.getRecentSyncDuration(now)
	// Either end may wait for a processor between its clock and its socket.
	minDelay := max(minCongestedDelay, outlierFactor*max(leader.ping.Lateness, slices.Max(m.recentLateness[:])))
	if delay < minDelay || leader.ping.HasLongRunQueue ||
		leader.Socket == nil || leader.Socket.CountUnreadBytes() >= maxDrainableBytes {
		delay = 0
	}
	if leader.ping.HasOffset {
		c.recordDelay(dropShortDelay(max(delay, leader.ping.IngressDelay)), now)
	}
}

// isCongested judges the leader against the delay of a link that does not involve it.
func (c *congestionState) isCongested(reference, minPeriod, now time.Duration) bool {
	if c.delay < minCongestedDelay || now-c.lateSince < minPeriod || c.delay < outlierFactor*reference || c.logRate.hasRisen() ||
		c.logRate.late.seconds == 0 {
		return false
	}
	if now < c.holdUntil && (c.leader != c.deposed || c.hasFollowed) {
		c.hasFollowed, c.holdUntil = true, now+backoffPeriod
		return false
	}
	return now >= c.retryAt
}

// JudgeLeader follows each sample and ping on a follower. It reports whether a complaint has begun, which the peers should learn at once.
func (m *Monitor) JudgeLeader(peers []*Peer, now time.Duration) (isNewComplaint bool) {
	c := &m.congestion
	if !c.isLate || now-c.activeAt > maxComplaintAge {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(peers), func(peer *Peer) bool { return peer == c.leader })
	if reference, peerCount, _ := findBestDelay(others, now, (*Peer).getInboundDelay); peerCount > 0 && c.isCongested(reference, minCongestedPeriod, now) {
		isNewComplaint, c.complainsUntil = now >= c.complainsUntil, now+maxComplaintAge
	}
	return isNewComplaint
}

// JudgeOwnLink follows each sample and ping on the leader. It reports whether the leader has found itself congested, and so degraded.
func (m *Monitor) JudgeOwnLink(peers []*Peer, soleFollower *Peer, now time.Duration) (isCongested bool) {
	if c := &m.congestion; soleFollower != nil {
		// An earlier ping could not tell of the follower's own link yet.
		isCurrent := soleFollower.inbound.arrivedAt-soleFollower.inbound.getDelay() >= c.lateSince+SampleInterval/2
		isCongested = isCurrent && c.isCongested(soleFollower.ping.OwnDelay, minConfirmedPeriod, now)
	} else {
		isCongested = len(peers) >= minPeerCount && now >= c.retryAt && !slices.ContainsFunc(peers, func(peer *Peer) bool { return !peer.Complains(now) })
	}
	if isCongested {
		m.RecordDeposition(now)
		m.detector.fault, m.detector.score = SlowLink, recoveryWindowCount
	}
	return isCongested
}

// RecordDeposition follows the decision to replace the present leader.
func (m *Monitor) RecordDeposition(now time.Duration) {
	c := &m.congestion
	c.deposed, c.hasFollowed, c.retryAt, c.holdUntil = c.leader, false, now+retryInterval, now+probationPeriod
}

// Complains reports whether this member complains of its leader.
func (m *Monitor) Complains(now time.Duration) bool { return now < m.congestion.complainsUntil }

// Complains reports whether the peer has recently complained of the leader.
func (p *Peer) Complains(now time.Duration) bool {
	return p.ping.Complains && now-p.inbound.arrivedAt < maxComplaintAge
}

// CanLead reports whether the peer has recently said that it could serve at once.
func (p *Peer) CanLead(now time.Duration) bool { return p.ping.CanLead && now < p.expiresAt }
