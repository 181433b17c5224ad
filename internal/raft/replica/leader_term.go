package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/raft/core"
)

// LeaderTerm is a period in which the leader admits requests. A Raft term has several if a leadership
// transfer fails or a lost quorum returns. Callbacks must not block, and never run inside Propose or Confirm.
type LeaderTerm struct {
	replica *Replica
	state   *core.LeaderTerm
	ctx     context.Context
	// resumesAt is nil unless the leader is throttled.
	resumesAt atomic.Pointer[time.Time]
}

// GetTerm returns the Raft term of the leader term.
func (t *LeaderTerm) GetTerm() uint64 { return t.state.Term }

// Context is cancelled when the leader term ends: by a lost quorum, a step-down, a transfer or a dropped proposal.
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
	t.replica.mutex.Lock()
	defer t.replica.finishStep()
	t.replica.node.Propose(t.state, data, &core.Proposal{Done: done, OnCommit: onCommit})
	t.updateThrottle()
}

// Confirm calls done(true) once a quorum has confirmed this leadership after the call, or done(false)
// if the leader term ends first. Up to 8 quorum rounds are in flight; further calls share the next.
func (t *LeaderTerm) Confirm(done func(ok bool)) {
	t.replica.mutex.Lock()
	defer t.replica.finishStep()
	t.replica.node.Confirm(t.state, done)
}

var outcomeErrors = map[Outcome]error{Dropped: ErrDropped, Unknown: ErrUnknownOutcome}

// ProposeAndWait returns the result of Apply, ErrDropped, ErrUnknownOutcome, or the cause of ctx,
// which also leaves the outcome unknown.
func (t *LeaderTerm) ProposeAndWait(ctx context.Context, data []byte) (any, error) {
	return WaitForProposal(ctx, func(done func(Outcome, any)) { t.Propose(data, done) })
}

// WaitForProposal is LeaderTerm.ProposeAndWait for the entry that propose submits with done.
func WaitForProposal(ctx context.Context, propose func(done func(Outcome, any))) (any, error) {
	var result any
	outcomes := make(chan Outcome, 1)
	propose(func(outcome Outcome, applied any) {
		result = applied
		outcomes <- outcome
	})
	select {
	case outcome := <-outcomes:
		return result, outcomeErrors[outcome]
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
