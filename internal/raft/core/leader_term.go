package core

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	// MaxProposalBytes limits the data of one entry.
	MaxProposalBytes = 80 << 20
	// outcomeTimeout is how long after the end of a leader term its proposals wait to learn their outcome.
	outcomeTimeout = 1500 * time.Millisecond
	// maxReadRounds bounds the quorum rounds in flight. Further confirmations share the next round.
	maxReadRounds = 8
)

// Outcome is the result of a proposal.
type Outcome int

// Outcomes.
const (
	// Committed means that the entry has been applied.
	Committed Outcome = iota + 1
	// Dropped means that neither the entry nor a later one of its leader term ever applies.
	Dropped
	// Unknown means that the entry may still apply.
	Unknown
)

// LeaderTerm is a period in which the leader admits requests. A Raft term has several if a leadership
// transfer fails or a lost quorum returns.
type LeaderTerm struct {
	// Term is the Raft term.
	Term uint64

	// rounds are in flight, oldest first. The waiting callbacks share the next one.
	rounds  []readRound
	waiting []func(bool)
}

type readRound struct {
	id        uint64
	callbacks []func(bool)
}

// Proposal holds the callbacks of one entry, which run outside of any step. Either may be nil.
type Proposal struct {
	// Done runs exactly once. For Committed it receives the result of the apply.
	Done func(Outcome, any)
	// OnCommit may run once the entry is committed and all earlier ones have applied.
	OnCommit func(data []byte)

	position raftlog.Position
	// isResolved arbitrates between an ApplyBatch and the outcome timeout.
	isResolved atomic.Bool
}

func (p *Proposal) resolve(outcome Outcome, result any) {
	if p.isResolved.CompareAndSwap(false, true) && p.Done != nil {
		p.Done(outcome, result)
	}
}

// resolveProposals resolves the leading proposals that the applied entry decides, and counts them.
func resolveProposals(proposals []*Proposal, applied raftlog.Position, result any) (count int) {
	for _, p := range proposals {
		switch {
		case p.position == applied:
			p.resolve(Committed, result)
		case p.position.Term < applied.Term || p.position.Index <= applied.Index:
			// Terms never decrease along the log, so no later index can hold this proposal.
			p.resolve(Dropped, nil)
		default:
			return count
		}
		count++
	}
	return count
}

func (n *Node) abandonProposals() {
	n.host.StopTimer(TimerOutcome)
	if abandoned := n.proposals; len(abandoned) > 0 {
		n.host.RunCallback(func() {
			for _, p := range abandoned {
				p.resolve(Unknown, nil)
			}
		})
	}
	n.proposals = nil
}

// Propose appends a copy of data to the log, in call order and during t or never.
func (n *Node) Propose(t *LeaderTerm, data []byte, p *Proposal) {
	if n.leadership.leaderTerm == t {
		if len(data) <= MaxProposalBytes && n.raft.Propose(data) == nil {
			p.position = n.advanceLastPosition()
			n.proposals = append(n.proposals, p)
			n.recordRequest(len(data))
			n.chargeThrottle(len(data))
			return
		}
		n.host.Log(slog.LevelWarn, "a proposal was dropped, which ends the leader term", "bytes", len(data))
		n.endLeaderTerm()
	}
	n.host.RunCallback(func() { p.resolve(Dropped, nil) })
}

// advanceLastPosition accounts for an entry just proposed, so that a step can propose several.
func (n *Node) advanceLastPosition() raftlog.Position {
	n.last = raftlog.Position{Term: n.state.Term, Index: n.last.Index + 1}
	return n.last
}

// makeCommitNotice returns the call of OnCommit for the first of committed, or nil.
func (n *Node) makeCommitNotice(committed []*raftpb.Entry) func() {
	if len(n.proposals) == 0 {
		return nil
	}
	p, entry := n.proposals[0], committed[0]
	if p.OnCommit == nil || p.position != raftlog.GetPosition(entry) || p.position.Index != n.applier.appliedIndex+1 || raftlog.NeedsLoad(committed[:1]) {
		return nil
	}
	return func() { p.OnCommit(entry.GetData()) }
}

// Confirm calls done(true) once a quorum has confirmed this leadership after the call, or done(false)
// if t ends first.
func (n *Node) Confirm(t *LeaderTerm, done func(isConfirmed bool)) {
	if n.leadership.leaderTerm != t {
		n.host.RunCallback(func() { done(false) })
		return
	}
	t.waiting = append(t.waiting, done)
	n.recordRequest(0)
	n.beginReadRoundIfDue(t)
}

func (n *Node) beginReadRoundIfDue(t *LeaderTerm) {
	if len(t.waiting) == 0 || len(t.rounds) >= maxReadRounds {
		return
	}
	n.leadership.readRoundCount++
	t.rounds, t.waiting = append(t.rounds, readRound{n.leadership.readRoundCount, t.waiting}), nil
	n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, n.leadership.readRoundCount))
}

// finishReadRound appends the callbacks of a confirmed round to confirmed. Rounds finish in order.
func (n *Node) finishReadRound(encodedID []byte, confirmed []func(bool)) []func(bool) {
	t := n.leadership.leaderTerm
	if t == nil || len(t.rounds) == 0 || binary.LittleEndian.Uint64(encodedID) != t.rounds[0].id {
		return confirmed
	}
	confirmed = append(confirmed, t.rounds[0].callbacks...)
	t.rounds = slices.Delete(t.rounds, 0, 1)
	n.beginReadRoundIfDue(t)
	return confirmed
}

func runConfirmations(callbacks []func(bool), isConfirmed bool) {
	for _, done := range callbacks {
		done(isConfirmed)
	}
}

// beginLeaderTermIfDue returns a new leader term once the leader has applied, and can read, everything proposed before.
func (n *Node) beginLeaderTermIfDue() *LeaderTerm {
	l := &n.leadership
	if l.leaderTerm != nil || n.applier.isLogOnly || n.applier.isIncomplete || n.isAwaitingVerification() || !n.isLeaderReady() || n.isBelowMinVersion() {
		return nil
	}
	n.host.StopTimer(TimerOutcome)
	l.leaderTerm = &LeaderTerm{Term: n.state.Term}
	n.host.BeginLeaderTerm()
	return l.leaderTerm
}

// isLeaderReady reports whether the node leads without restriction and has applied its whole log.
func (n *Node) isLeaderReady() bool {
	l := &n.leadership
	isRestricted := l.transferee != 0 || l.isCheckingGeneration || l.isSuspended || n.applier.appliedIndex < n.last.Index
	return n.isLeader() && !isRestricted
}

func (n *Node) endLeaderTerm() {
	t := n.leadership.leaderTerm
	if t == nil {
		return
	}
	n.leadership.leaderTerm = nil
	n.host.EndLeaderTerm()
	var callbacks []func(bool)
	for _, round := range t.rounds {
		callbacks = append(callbacks, round.callbacks...)
	}
	if callbacks = append(callbacks, t.waiting...); len(callbacks) > 0 {
		n.host.RunCallback(func() { runConfirmations(callbacks, false) })
	}
	t.rounds, t.waiting = nil, nil
	if len(n.proposals) > 0 {
		n.host.StartTimer(TimerOutcome, outcomeTimeout)
	}
	n.host.RequestTask(TaskApply) // If this node is still the leader, the next leader term may be due.
}

// HasOpenProposals reports whether any proposal awaits its outcome.
func (n *Node) HasOpenProposals() bool { return len(n.proposals) > 0 }
