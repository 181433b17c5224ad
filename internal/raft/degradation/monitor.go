package degradation

import (
	"cmp"
	"slices"
	"time"
)

const (
	// SampleInterval is the mean time between two calls of Monitor.AddSample.
	SampleInterval = 150 * time.Millisecond
	// A window ends with the first sample after minWindowDuration.
	minWindowDuration = 900 * time.Millisecond
	// A ping and a request of a client count for maxAge.
	maxAge = 3 * time.Second
	// burstLength pings for each sample measure a loss of 1% in two windows.
	burstLength = 16
	// A link's loss is known from minSentSegments or minLostSegments in a window.
	minSentSegments = 100
	minLostSegments = 2
)

// Peer holds the measurements of the link to another member. The zero value is ready for use.
type Peer struct {
	// Socket is nil while the peer is not connected.
	Socket  Socket
	inbound inboundPath
	// ping is the peer's last one, and is current before expiresAt.
	ping      Ping
	expiresAt time.Duration
	// unansweredSince is the time of the first ping after the last answer, or 0.
	lastRoundTrip, unansweredSince time.Duration
	peerWindow
}

// peerWindow belongs to the open window.
type peerWindow struct {
	// segments covers both directions.
	roundTrips                   []time.Duration
	segments                     SegmentCounts
	hasSentPing, hasReceivedPing bool
}

// RecordPing takes a ping from the peer.
func (m *Monitor) RecordPing(p *Peer, ping Ping, now time.Duration) {
	if ping.RepeatCount > 0 {
		return
	}
	p.ping, p.expiresAt, p.hasReceivedPing = ping, now+maxAge, true
	p.segments.AddCounts(ping.Segments)
	p.inbound.recordPing(ping, now)
	if c := &m.congestion; p == c.leader {
		c.activeAt = now
		m.observeLeader(now)
	}
}

// GetFault returns what the peer has last reported, even if its link has stalled since.
func (p *Peer) GetFault() Fault { return p.ping.Fault }

// Sample is the argument of Monitor.AddSample.
type Sample struct {
	// Now is a reading of a monotonic clock, and Lateness that of the timer.
	Now, Lateness time.Duration
	IsLeader      bool
	// Peers are the other voters.
	Peers []*Peer
	// SoleFollower is set on a leader that only one of Peers answers.
	SoleFollower *Peer
	// MeasureUsage returns the totals of the process.
	MeasureUsage func() Usage
}

// Monitor measures one replica. The zero value is ready for use.
type Monitor struct {
	detector   detector
	congestion congestionState
	starvation starvation
	// ownDelay and ingressDelay are those of the last sample, and linkDelay is the least ownDelay of the last window.
	ownDelay, ingressDelay, linkDelay time.Duration
	// recentLateness is that of the last samples, newest first.
	recentLateness [8]time.Duration
	// requestBytes have been proposed since the last sample.
	requestBytes int
	// recentLevels are those of the last two windows, newest first.
	recentLevels [2]Levels
	lastUsage    Usage
	// hasRequest means that a client's request has arrived since the last sample. The last one counts before requestExpiresAt.
	hasRequest       bool
	requestExpiresAt time.Duration
	isLeader         bool
	// The last long run queue counts before runQueueExpiresAt.
	runQueueExpiresAt time.Duration
	// hasLossyLink is the result of the last window. isBursting includes the peers' requests.
	hasLossyLink, isBursting bool
	// While isSyncing, a log write has been running since syncStartedAt. The last one took syncDuration until syncEndedAt.
	isSyncing                                bool
	syncStartedAt, syncEndedAt, syncDuration time.Duration

	open openWindow
}

type openWindow struct {
	startedAt     time.Duration
	initialUsage  Usage
	sampleCount   int64
	totalLateness time.Duration
	hasRisenLoad  bool
	minLinkDelay  time.Duration
	// syncMicros and squaredSyncMicros are sums over the log writes.
	syncMicros, squaredSyncMicros float64
}

func (w *openWindow) addSync(duration time.Duration) {
	micros := float64(duration.Microseconds() + 1)
	w.syncMicros, w.squaredSyncMicros = w.syncMicros+micros, w.squaredSyncMicros+micros*micros
}

// StartSampling precedes the first sample, and the first after one for which AddSample has not asked for another.
func (m *Monitor) StartSampling(now time.Duration, usage Usage, peers []*Peer) {
	m.recentLevels, m.linkDelay = [2]Levels{unknownLevels, unknownLevels}, 0
	m.sampleCongestion(Sample{Now: now, Peers: peers})
	m.startWindow(now, usage, peers)
}

func (m *Monitor) startWindow(now time.Duration, usage Usage, peers []*Peer) {
	m.open = openWindow{startedAt: now, initialUsage: usage, minLinkDelay: maxAge}
	for _, peer := range peers {
		peer.peerWindow = peerWindow{roundTrips: peer.roundTrips[:0]}
	}
}

// GetFault returns NoFault unless the replica is degraded.
func (m *Monitor) GetFault() Fault { return m.detector.fault }

// GetLevels returns those of the last window. An unknown one is negative.
func (m *Monitor) GetLevels() Levels { return m.recentLevels[0] }

// GetLinkDelay returns the standing queue of the own link during the last window.
func (m *Monitor) GetLinkDelay() time.Duration { return m.linkDelay }

// RecordRequest notes that the group has clients, and that the leader replicates byteCount bytes for them.
func (m *Monitor) RecordRequest(byteCount int) {
	m.hasRequest = true
	m.requestBytes += byteCount + requestOverheadBytes
}

// RecordLongRunQueue notes that the goroutines of the process queue for its processors.
func (m *Monitor) RecordLongRunQueue(now time.Duration) {
	m.runQueueExpiresAt = now + minWindowDuration
}

// RecordElection notes why this replica has become the leader. cause may be the name of its predecessor's Fault.
func (m *Monitor) RecordElection(cause string) {
	for fault := SlowCPU; fault < faultCount; fault++ {
		if fault.String() == cause {
			m.detector.exemptWindowCount = inheritedWindowCount
		}
	}
}

// BeginSync and FinishSync bound a log write.
func (m *Monitor) BeginSync(now time.Duration) { m.isSyncing, m.syncStartedAt = true, now }

// FinishSync does nothing without BeginSync.
func (m *Monitor) FinishSync(now time.Duration) {
	if m.isSyncing {
		m.isSyncing, m.syncEndedAt, m.syncDuration = false, now, now-m.syncStartedAt
		m.open.addSync(m.syncDuration)
	}
}

// getRecentSyncDuration returns the longer of the running log write and one that has just ended.
func (m *Monitor) getRecentSyncDuration(now time.Duration) (duration time.Duration) {
	if now-m.syncEndedAt < maxSampleInterval {
		duration = m.syncDuration
	}
	if m.isSyncing {
		duration = max(duration, now-m.syncStartedAt)
	}
	return duration
}

// RecordAnswer takes the peer's answer to ping, and returns the next ping of a burst, if any.
func (m *Monitor) RecordAnswer(peer *Peer, ping Ping, now time.Duration) (next Ping, hasNext bool) {
	if ping.RepeatCount == 0 {
		peer.lastRoundTrip, peer.unansweredSince = now-ping.SentAt, 0
		peer.roundTrips = append(peer.roundTrips, peer.lastRoundTrip)
	}
	return Ping{RepeatCount: ping.RepeatCount + 1}, m.isBursting && ping.RepeatCount < burstLength
}

// MakePing returns the ping for a peer to which the replica has sent segments since the previous one.
func (m *Monitor) MakePing(peer *Peer, segments SegmentCounts, now time.Duration) Ping {
	peer.segments.AddCounts(segments)
	peer.hasSentPing, peer.unansweredSince = true, cmp.Or(peer.unansweredSince, now)
	ping := m.makeRequests(now)
	ping.SentAt, ping.Segments, ping.Fault, ping.Usage = now, segments, m.detector.fault, m.lastUsage
	for fault := range ping.Levels {
		ping.Levels[fault] = max(m.recentLevels[0][fault], m.recentLevels[1][fault])
	}
	if m.isLeader {
		ping.LeaderBaseline = m.detector.leaderBaseline.usage
	}
	ping.LinkReport = LinkReport{
		Offset: peer.inbound.offset, Delay: peer.inbound.getDelay(), HasOffset: now < peer.expiresAt,
		Lateness: slices.Max(m.recentLateness[:]), OwnDelay: m.ownDelay, IngressDelay: m.ingressDelay,
		PromisesPing: now+2*maxSampleInterval < m.requestExpiresAt, HasLongRunQueue: now < m.runQueueExpiresAt, Complains: m.Complains(now),
		IsSlowerThanLeader: m.IsSlowerThanLeader(now), Pacing: m.choosePacing(now),
	}
	return ping
}

func (m *Monitor) makeRequests(now time.Duration) Ping {
	d := &m.detector
	return Ping{
		RequestsSamples: now < m.requestExpiresAt,
		RequestsSync:    d.fault == SlowDisk || d.score > 0 && m.recentLevels[0][SlowDisk] >= margins[SlowDisk],
		RequestsBurst:   d.fault == PacketLoss || m.hasLossyLink,
	}
}

// AddSample reports whether a further sample is needed, and a log write, even an empty one.
func (m *Monitor) AddSample(sample Sample) (needsSample, needsSync bool) {
	now := sample.Now
	if m.hasRequest || m.detector.fault != NoFault {
		m.hasRequest, m.requestExpiresAt = false, now+maxAge
	}
	m.isLeader = sample.IsLeader
	copy(m.recentLateness[1:], m.recentLateness[:])
	m.recentLateness[0] = sample.Lateness
	m.starvation.addSample(sample.Lateness)
	m.sampleCongestion(sample)
	m.open.hasRisenLoad = m.open.hasRisenLoad || m.isLeader && m.congestion.isLate && m.congestion.logRate.hasRisen()
	m.open.minLinkDelay = min(m.open.minLinkDelay, m.ownDelay)
	m.open.sampleCount++
	m.open.totalLateness += sample.Lateness
	if now-m.open.startedAt >= minWindowDuration {
		m.finishWindow(sample)
	}
	own := m.makeRequests(now)
	needsSample, needsSync, m.isBursting = own.RequestsSamples, own.RequestsSync, own.RequestsBurst
	for _, peer := range sample.Peers {
		if ping := &peer.ping; now < peer.expiresAt {
			needsSample, needsSync, m.isBursting = needsSample || ping.RequestsSamples, needsSync || ping.RequestsSync, m.isBursting || ping.RequestsBurst
			if !m.isLeader && ping.LeaderBaseline != (Usage{}) {
				m.detector.leaderBaseline = baseline{ping.LeaderBaseline, 1}
			}
		}
	}
	return needsSample, needsSync && m.open.sampleCount > 0 && m.open.syncMicros == 0 && !m.isSyncing
}

func (m *Monitor) finishWindow(sample Sample) {
	open, now, usage := &m.open, sample.Now, sample.MeasureUsage()
	w := window{levels: unknownLevels, isLeader: m.isLeader, hasRisenLoad: open.hasRisenLoad, hasLongRunQueue: open.startedAt+minWindowDuration < m.runQueueExpiresAt}
	w.usage = usage.combineWith(open.initialUsage, func(last, first int64) int64 { return int64(float64(last-first) / (now - open.startedAt).Seconds()) })
	w.levels[SlowCPU] = open.totalLateness.Microseconds() / open.sampleCount
	if m.isSyncing {
		open.addSync(now - m.syncStartedAt)
	}
	if open.syncMicros > 0 {
		w.levels[SlowDisk] = int64(open.squaredSyncMicros / open.syncMicros)
	}
	var losses, roundTrips []int64
	var measured *Peer
	m.hasLossyLink = false
	for _, peer := range sample.Peers {
		if now >= peer.expiresAt {
			continue
		}
		w.peers = append(w.peers, peer.ping)
		if len(peer.roundTrips) == 0 {
			if !peer.hasSentPing || !peer.hasReceivedPing {
				continue // A link that is cut is not degraded.
			}
			peer.roundTrips = append(peer.roundTrips, minWindowDuration) // The pings wait behind entries.
		}
		roundTrips, measured = append(roundTrips, peer.computeRoundTrip(m.isLeader)), peer
		if loss := peer.computeLoss(); loss != unknown {
			losses, m.hasLossyLink = append(losses, loss), m.hasLossyLink || loss >= margins[PacketLoss]
		}
	}
	w.levels[PacketLoss], w.levels[SlowLink] = findBestLevel(losses, PacketLoss), findBestLevel(roundTrips, SlowLink)
	if w.levels[SlowLink] == unknown && len(w.peers) == 1 && measured != nil {
		w.levels[SlowLink] = measured.confirmByReference(time.Duration(roundTrips[0]) * time.Microsecond).Microseconds()
	}
	m.detector.addWindow(&w)
	m.starvation.addWindow(w.levels[SlowCPU], m.congestion.leader, now)
	m.recentLevels, m.lastUsage, m.linkDelay = [2]Levels{w.levels, m.recentLevels[0]}, w.usage, open.minLinkDelay
	m.startWindow(now, usage, sample.Peers)
}

// findBestLevel takes one good link for a healthy end, but not one bad link for a faulty end.
func findBestLevel(linkLevels []int64, fault Fault) int64 {
	if len(linkLevels) == 0 || len(linkLevels) < minPeerCount && linkLevels[0] >= margins[fault] {
		return unknown
	}
	return slices.Min(linkLevels)
}

func (p *Peer) computeRoundTrip(isFollower bool) int64 {
	slices.Sort(p.roundTrips)
	micros := p.roundTrips[(len(p.roundTrips)-1)/2].Microseconds()
	if isFollower {
		micros -= max(p.ping.Levels[SlowDisk], 0) // It may write its log before it reads the leader's next message.
	}
	return max(micros, 0)
}

func (p *Peer) computeLoss() int64 {
	if p.segments.Sent < minSentSegments && p.segments.Lost < minLostSegments {
		return unknown
	}
	return 1_000_000 * int64(max(p.segments.Lost, 0)) / int64(max(p.segments.Sent, 1))
}
