package hlc

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
)

const (
	// MaxDisagreement is the largest difference at which two clocks still agree.
	MaxDisagreement = 250 * time.Millisecond
	// maxUncomparedDrift is the change of a follower's offset that requests a comparison, which holds no command.
	maxUncomparedDrift = 20 * time.Millisecond
	// leaseDuration bounds an unnoticed forward jump of the monotonic clock. A leader ticks at least every 200 ms.
	leaseDuration = time.Second
	// minLeaseExtension keeps most answers from writing to memory that every command reads.
	minLeaseExtension = 50 * time.Millisecond
)

// Verdict says how a leader may use its clock. It is Trusted on other replicas.
type Verdict uint8

const (
	// Trusted means that no evidence contradicts the clock.
	Trusted Verdict = iota
	// Checking means that commands wait for an answer or a comparison.
	Checking
	// Disputed means that a replica disagrees, and that neither another replica nor a majority of the machines agrees.
	Disputed
)

// Answer is a reading of a peer's clock between two uptimes of this one.
type Answer struct {
	SentAt, ReceivedAt time.Duration
	Time               Timestamp
}

// FindNearestOrigin returns the origin nearest to reference that explains the answer. So a delay never counts as an offset.
func (a Answer) FindNearestOrigin(reference Timestamp) Timestamp {
	return min(max(reference, a.Time.AddDuration(-a.ReceivedAt)), a.Time.AddDuration(-a.SentAt))
}

type peerOffset struct {
	// offset is positive if this clock is ahead.
	offset time.Duration
	// isUnreported is set until TakeDifferingPeers has returned the peer.
	isUnreported bool
}

// leaderCheck holds the evidence for the verdict.
type leaderCheck struct {
	isLeader bool
	// startedAt is the uptime at the start of the last check. Answers to earlier requests may precede a stop or a jump of the clock.
	startedAt time.Duration
	// hasQuorum is set by RecordQuorumRound.
	hasQuorum bool
	// peers lacks those whose offset has always been below maxUncomparedDrift.
	peers map[string]peerOffset
}

func (c *leaderCheck) applyCorrection(correction time.Duration) {
	for address, peer := range c.peers {
		peer.offset += correction
		c.peers[address] = peer
	}
}

func (c *leaderCheck) findLead() (lead time.Duration) {
	for _, peer := range c.peers {
		lead = max(lead, peer.offset)
	}
	return lead
}

func (c *leaderCheck) hasDisagreement() bool {
	for _, peer := range c.peers {
		if peer.offset.Abs() > MaxDisagreement {
			return true
		}
	}
	return false
}

// BeginLeadership starts a check. The answer that commits the leader's first entry usually ends it, before the first command.
func (p *PhysicalClock) BeginLeadership() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.check.isLeader = true
	clear(p.check.peers)
	p.beginCheck()
}

// EndLeadership makes the verdict Trusted.
func (p *PhysicalClock) EndLeadership() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.check.isLeader = false
	clear(p.check.peers)
	p.setVerdict(Trusted)
}

// RecordTick renews a leader's lease, or repeats the request of an open check.
func (p *PhysicalClock) RecordTick() {
	if p.leaseEnd.Load() == unlimitedLease {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.check.isLeader && p.state.Load().verdict == Checking {
		p.RequestComparison()
	} else if p.check.isLeader {
		p.renewLease(p.ReadUptime())
	}
}

// renewLease requires the mutex. After the lease has ended it starts a check, because a jump of the clock looks like a pause of the process.
func (p *PhysicalClock) renewLease(uptime time.Duration) {
	if remaining := time.Duration(p.leaseEnd.Load()) - uptime; remaining < 0 {
		p.beginCheck()
		p.RequestComparison()
	} else if remaining < leaseDuration-minLeaseExtension {
		p.leaseEnd.Store(int64(uptime + leaseDuration))
	}
}

// beginCheck requires the mutex. It ends the lease, which stops the commit timestamps.
func (p *PhysicalClock) beginCheck() {
	p.check.startedAt, p.check.hasQuorum = p.ReadUptime(), false
	p.leaseEnd.Store(min(p.leaseEnd.Load(), int64(p.check.startedAt)))
	p.setVerdict(Checking)
}

// setVerdict requires the mutex.
func (p *PhysicalClock) setVerdict(verdict Verdict) {
	next := *p.state.Load()
	isChanged := next.verdict != verdict
	next.verdict = verdict
	p.publishState(next)
	if !p.check.isLeader {
		p.leaseEnd.Store(unlimitedLease)
	} else if isChanged && verdict != Checking {
		p.leaseEnd.Store(int64(p.ReadUptime() + leaseDuration))
	}
	if isChanged && p.listener != nil {
		p.listener.ObserveVerdict(verdict)
	}
}

// RecordAnswer compares a leader's clock with that of the replica at address. An offset that has not changed
// starts no second check, so a follower whose clock stays wrong costs nothing.
func (p *PhysicalClock) RecordAnswer(address string, answer Answer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.check.isLeader && p.state.Load().verdict != Checking {
		p.renewLease(answer.ReceivedAt)
	}
	if !p.check.isLeader || answer.SentAt < p.check.startedAt {
		return
	}
	state, knownOffset := p.state.Load(), p.check.peers[address].offset
	origin := state.getExpiryOrigin()
	offset := origin.GetDurationSince(answer.FindNearestOrigin(origin.AddDuration(-knownOffset)))
	isChanged, isAgreeing := (offset-knownOffset).Abs() > maxUncomparedDrift, offset.Abs() <= MaxDisagreement
	if isChanged {
		p.check.peers[address] = peerOffset{offset, true}
		p.RequestComparison()
	}
	switch {
	case isAgreeing && state.verdict != Trusted:
		p.setVerdict(Trusted)
	case !isAgreeing && isChanged && state.verdict == Trusted:
		p.beginCheck()
	case isChanged && state.verdict == Disputed:
		p.setVerdict(Disputed) // It updates the lead.
	}
}

// RecordSendTime starts a check if a message of the replica at address has arrived before it was sent. Such messages
// accumulate while a leader's machine is paused, so they end the use of its clock sooner than the next answer.
func (p *PhysicalClock) RecordSendTime(address string, sentAt Timestamp) {
	if p.leaseEnd.Load() == unlimitedLease {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.state.Load()
	offset := state.getExpiryOrigin().AddDuration(p.ReadUptime()).GetDurationSince(sentAt)
	if p.check.isLeader && state.verdict == Trusted && offset < min(p.check.peers[address].offset, 0)-MaxDisagreement {
		p.check.peers[address] = peerOffset{offset, true}
		p.beginCheck()
		p.RequestComparison()
	}
}

// RecordQuorumRound notes that a Raft quorum has answered a request from the uptime startedAt. If no answer had a time,
// the followers are unconfirmed or run release 0.6.0, and FinishComparison need not wait for one.
func (p *PhysicalClock) RecordQuorumRound(startedAt time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.check.hasQuorum = p.check.hasQuorum || startedAt >= p.check.startedAt
}

// FinishComparison ends the check that preceded the uptime startedAt, or a dispute. hasMajority means that a majority of the machines agrees with the clock.
func (p *PhysicalClock) FinishComparison(startedAt time.Duration, hasMajority bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch verdict := p.state.Load().verdict; {
	case verdict == Trusted || startedAt < p.check.startedAt:
	case hasMajority:
		p.setVerdict(Trusted)
	case p.check.hasDisagreement():
		p.setVerdict(Disputed)
	case p.check.hasQuorum:
		p.setVerdict(Trusted)
	}
}

// GetVerdict returns the present verdict, whether or not the lease has ended.
func (p *PhysicalClock) GetVerdict() Verdict { return p.state.Load().verdict }

// RequestComparison sends to GetComparisonRequests without blocking.
func (p *PhysicalClock) RequestComparison() { concurrent.Signal(p.comparisonRequests) }

// GetComparisonRequests returns the channel that tells when the clock must be compared with those of the other machines.
func (p *PhysicalClock) GetComparisonRequests() <-chan struct{} { return p.comparisonRequests }

// TakeDifferingPeers returns the replicas whose clocks have moved away from this one since the last call.
func (p *PhysicalClock) TakeDifferingPeers() (addresses []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, peer := range p.check.peers {
		if peer.isUnreported && peer.offset.Abs() > maxUncomparedDrift {
			addresses = append(addresses, address)
		}
		p.check.peers[address] = peerOffset{offset: peer.offset}
	}
	return addresses
}
