package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	// outcomeTimeout is how long after the end of a leader term its proposals wait to learn their outcome.
	outcomeTimeout     = 1500 * time.Millisecond
	maxLockedCopyBytes = 4 * maxAppendBytes
)

// LeaderTerm is one uninterrupted leadership. A term has several if a leadership transfer fails.
// Callbacks must not block, and never run inside Propose or Confirm.
type LeaderTerm struct {
	replica *Replica
	term    uint64
	ctx     context.Context
	cancel  context.CancelFunc

	// Guarded by replica.mutex. One quorum round is in flight for the confirming callbacks; the
	// waiting ones arrived after it began and share the next.
	confirming, waiting []func(bool)
}

type proposal struct {
	position   raftlog.Position
	done       func(Outcome, any)
	onCommit   func(data []byte)
	isResolved atomic.Bool
}

func (p *proposal) resolve(outcome Outcome, result any) {
	if p.isResolved.CompareAndSwap(false, true) && p.done != nil {
		p.done(outcome, result)
	}
}

// resolveProposals resolves the leading proposals that the applied entry decides, and counts them.
func resolveProposals(proposals []*proposal, applied raftlog.Position, result any) (count int) {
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

func abandonProposals(proposals []*proposal) {
	for _, p := range proposals {
		p.resolve(Unknown, nil)
	}
}

// GetTerm returns the Raft term of the leader term.
func (t *LeaderTerm) GetTerm() uint64 { return t.term }

// Context is cancelled when the leader term ends: by a step-down, a transfer or a dropped proposal.
func (t *LeaderTerm) Context() context.Context { return t.ctx }

// Propose appends a copy of data to the log, in call order and in this term or never. It does not
// wait for I/O. done, which may be nil, runs exactly once; for Committed it runs on the apply
// goroutine and receives the result of Apply. Data over MaxProposalBytes is dropped.
func (t *LeaderTerm) Propose(data []byte, done func(Outcome, any)) {
	t.ProposeWithCommitNotice(data, nil, done)
}

// ProposeWithCommitNotice is Propose that may also call onCommit, if that is not nil. A call proves
// that the entry is committed and that all earlier ones have applied. It can follow that of done.
func (t *LeaderTerm) ProposeWithCommitNotice(data []byte, onCommit func(data []byte), done func(Outcome, any)) {
	r, p := t.replica, &proposal{done: done, onCommit: onCommit}
	if len(data) > maxLockedCopyBytes && len(data) <= MaxProposalBytes {
		data = copyInChunks(data)
	}
	r.mutex.Lock()
	defer r.processAndUnlock()
	if r.leadership.leaderTerm == t {
		if len(data) <= MaxProposalBytes && r.proposeEntry(data) {
			p.position = raftlog.Position{Term: t.term, Index: r.last.Index + 1}
			r.proposals = append(r.proposals, p)
			return
		}
		r.logger.Warn("a proposal was dropped, which ends the leader term", "bytes", len(data))
		r.endLeaderTerm()
	}
	go p.resolve(Dropped, nil)
}

// makeCommitNotice returns the call of onCommit for the first of committed, or nil.
func (r *Replica) makeCommitNotice(committed []*raftpb.Entry) func() {
	if len(r.proposals) == 0 {
		return nil
	}
	p, entry := r.proposals[0], committed[0]
	if p.onCommit == nil || p.position != raftlog.GetPosition(entry) || p.position.Index != r.appliedIndex+1 || raftlog.NeedsLoad(committed[:1]) {
		return nil
	}
	return func() { p.onCommit(entry.GetData()) }
}

// copyInChunks can be preempted. One long copy would hold up the garbage collector, and with it
// every goroutine.
func copyInChunks(data []byte) []byte {
	copied := make([]byte, 0, len(data))
	for chunk := range slices.Chunk(data, maxInlineBytes) {
		copied = append(copied, chunk...)
	}
	return copied
}

// proposeEntry keeps Raft from copying large data under the mutex, which would stop the heartbeats.
// Raft gets a prefix that already fills a message; trackState completes the entry before anything
// reads it.
func (r *Replica) proposeEntry(data []byte) (isAppended bool) {
	if len(data) <= maxLockedCopyBytes {
		return r.node.Propose(data) == nil
	}
	if isAppended = r.node.Propose(data[:maxAppendBytes]) == nil; isAppended {
		r.oversizedData = data
	}
	return isAppended
}

// Confirm calls done(true) once a quorum has confirmed this leadership after the call, or
// done(false) if the leader term ends first. Concurrent calls share rounds.
func (t *LeaderTerm) Confirm(done func(ok bool)) {
	r := t.replica
	r.mutex.Lock()
	if r.leadership.leaderTerm != t {
		r.mutex.Unlock()
		go done(false)
		return
	}
	t.waiting = append(t.waiting, done)
	if len(t.confirming) > 0 {
		r.mutex.Unlock()
		return
	}
	r.beginReadRound(t)
	r.processAndUnlock()
}

func (r *Replica) beginReadRound(t *LeaderTerm) {
	t.confirming, t.waiting = t.waiting, nil
	r.leadership.readRound++
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.leadership.readRound))
}

// finishReadRound appends the callbacks of a confirmed round to confirmed.
func (r *Replica) finishReadRound(round []byte, confirmed []func(bool)) []func(bool) {
	t := r.leadership.leaderTerm
	if t == nil || binary.LittleEndian.Uint64(round) != r.leadership.readRound {
		return confirmed
	}
	if confirmed == nil {
		confirmed = t.confirming
	} else {
		confirmed = append(confirmed, t.confirming...)
	}
	t.confirming = nil
	if len(t.waiting) > 0 {
		r.beginReadRound(t)
	}
	return confirmed
}

func runConfirmations(callbacks []func(bool), isConfirmed bool) {
	for _, done := range callbacks {
		done(isConfirmed)
	}
}

// ProposeAndWait returns the result of Apply, ErrDropped, ErrUnknownOutcome, or the cause of ctx,
// which also leaves the outcome unknown.
func (t *LeaderTerm) ProposeAndWait(ctx context.Context, data []byte) (any, error) {
	var result any
	outcomes := make(chan Outcome, 1)
	t.Propose(data, func(outcome Outcome, applied any) {
		result = applied
		outcomes <- outcome
	})
	select {
	case outcome := <-outcomes:
		switch outcome {
		case Committed:
			return result, nil
		case Dropped:
			return nil, ErrDropped
		default:
			return nil, ErrUnknownOutcome
		}
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// ConfirmAndWait returns nil, ErrNotLeader or the cause of ctx.
func (t *LeaderTerm) ConfirmAndWait(ctx context.Context) error {
	results := make(chan bool, 1)
	t.Confirm(func(isConfirmed bool) { results <- isConfirmed })
	select {
	case isConfirmed := <-results:
		if !isConfirmed {
			return ErrNotLeader
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// beginLeaderTermIfDue returns a new leader term once the leader has applied everything proposed before.
func (r *Replica) beginLeaderTermIfDue() *LeaderTerm {
	l := &r.leadership
	if !r.isLeader() || l.leaderTerm != nil || l.transferee != 0 || l.isCheckingGeneration || r.appliedIndex < r.last.Index {
		return nil
	}
	l.leaderTerm = &LeaderTerm{replica: r, term: r.state.Term}
	l.leaderTerm.ctx, l.leaderTerm.cancel = context.WithCancel(context.Background())
	return l.leaderTerm
}

func (r *Replica) endLeaderTerm() {
	t := r.leadership.leaderTerm
	if t == nil {
		return
	}
	r.leadership.leaderTerm = nil
	t.cancel()
	if callbacks := append(t.confirming, t.waiting...); len(callbacks) > 0 {
		go runConfirmations(callbacks, false)
	}
	t.confirming, t.waiting = nil, nil
	if unresolved := r.proposals; len(unresolved) > 0 {
		time.AfterFunc(outcomeTimeout, func() { abandonProposals(unresolved) })
	}
	r.applySignal.notify() // If this replica is still the leader, the next leader term may be due.
}
