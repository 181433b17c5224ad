package degradation

import "time"

const (
	// maxSampleInterval separates two pings of a sender whose timers are punctual.
	maxSampleInterval = SampleInterval * 3 / 2
	// A peer whose last ping is older than maxPingAge is no reference for a link.
	maxPingAge = time.Second
	// Two monotonic clocks drift apart by less than one part in maxDriftDivisor.
	maxDriftDivisor = 10_000
)

// inboundPath measures how long the pings of a peer queue on their way. The sender stamps each one when it sends it, so its own
// lack of CPU time does not count.
type inboundPath struct {
	hasPing   bool
	arrivedAt time.Duration
	// offset is the arrival time of the last ping less its SentAt, and minOffset what that is without a queue.
	offset, minOffset time.Duration
}

func (p *inboundPath) recordPing(ping Ping, now time.Duration) {
	if p.offset = now - ping.SentAt; !p.hasPing {
		p.minOffset = p.offset
	}
	p.minOffset += (now - p.arrivedAt) / maxDriftDivisor
	if ping.HasOffset {
		// No ping arrives before it was sent. This bound corrects minOffset after a clock has stood still.
		p.minOffset = max(p.minOffset, -ping.Offset)
	}
	p.hasPing, p.arrivedAt, p.minOffset = true, now, min(p.minOffset, p.offset)
}

func (p *inboundPath) getDelay() time.Duration { return p.offset - p.minOffset }

func (p *Peer) hasRecentPing(now time.Duration) bool {
	return p.Socket != nil && p.inbound.hasPing && now-p.inbound.arrivedAt < maxPingAge
}

// findBestDelay returns the least delay of the peers with a recent ping, their number, and the last of them.
func findBestDelay(peers []*Peer, now time.Duration, getDelay func(*Peer) time.Duration) (best time.Duration, peerCount int, last *Peer) {
	for _, peer := range peers {
		if !peer.hasRecentPing(now) {
			continue
		}
		if delay := getDelay(peer); peerCount == 0 || delay < best {
			best = delay
		}
		peerCount, last = peerCount+1, peer
	}
	return best, peerCount, last
}

func (p *Peer) getInboundDelay() time.Duration { return p.inbound.getDelay() }

func (p *Peer) getTwoWayDelay() time.Duration { return p.inbound.getDelay() + max(p.ping.Delay, 0) }

// getRoundTrip returns that of the last answered ping, or at least that of a later one.
func (p *Peer) getRoundTrip(now time.Duration) time.Duration {
	if p.unansweredSince == 0 {
		return p.lastRoundTrip
	}
	return max(p.lastRoundTrip, now-p.unansweredSince)
}

// Socket is the connection on which a peer sends its requests.
type Socket interface {
	// TakeReceivedBytes returns the bytes that were read since the last call, also those of an incomplete message.
	TakeReceivedBytes() int
	// CountUnreadBytes returns the input that waits in the socket.
	CountUnreadBytes() int
	// MeasureReferenceDelay returns the queueing delay of the process's connections with all machines but the peer's, as the
	// kernel measures it, or 0 without one. It is the third reference that tells which end of a link is slow.
	MeasureReferenceDelay() time.Duration
}

// confirmByReference returns how much of delay, which the link to p has, is due to the own end.
func (p *Peer) confirmByReference(delay time.Duration) time.Duration {
	// A shorter one may be that of delayed acknowledgements.
	return p.confirmFrom(minCongestedDelay, delay)
}

// confirmFrom returns 0 unless both delay and the reference reach minDelay.
func (p *Peer) confirmFrom(minDelay, delay time.Duration) time.Duration {
	if delay < minDelay || p.Socket == nil {
		return 0
	}
	if reference := p.Socket.MeasureReferenceDelay(); reference >= minDelay {
		return min(delay, reference)
	}
	return 0
}

// measureOwnLink returns the queueing delay of the own link. One slow machine leaves each of the others a prompt link.
func measureOwnLink(peers []*Peer, now time.Duration) time.Duration {
	delay, peerCount, last := findBestDelay(peers, now, (*Peer).getTwoWayDelay)
	if peerCount == 1 {
		return last.confirmByReference(last.getRoundTrip(now))
	}
	return delay
}

// EstimateQueueing returns the time for which a round trip to the nearest of peers queues. Timeouts add it.
func EstimateQueueing(peers []*Peer, now time.Duration) time.Duration {
	// Pings stop with the leader term, and a long queue makes them rare.
	delay, _, _ := findBestDelay(peers, now-maxAge+maxPingAge, (*Peer).getTwoWayDelay)
	return min(delay, maxAge)
}
