package shard

import (
	"context"
	"time"
)

// Outcome says what may be done with the reply of an executed command.
type Outcome int32

const (
	outcomePending Outcome = iota
	// Confirmed means that all that the command wrote or observed is committed, and that a quorum
	// confirmed the leader after the command arrived.
	Confirmed
	// NotExecuted means that the command certainly had no effect, so it may be redirected.
	NotExecuted
	// Unknown means that the command's effects may or may not be applied.
	Unknown
)

// CommitFuture is the reply barrier of an executed command. Futures of one leader term resolve in the order
// of execution, and equal commit futures resolve alike. The zero CommitFuture is confirmed.
type CommitFuture struct {
	batch      *batch
	hasEffects bool
	// hasEarlierEffects marks a command that also wrote to an earlier batch.
	hasEarlierEffects bool
}

// Wait blocks until the outcome is known. A batch is proposed only once someone waits for it, so
// that a whole pipeline joins one batch.
func (t CommitFuture) Wait() Outcome {
	if t.batch == nil {
		return Confirmed
	}
	if !t.IsResolved() {
		<-t.Submit()
	}
	switch outcome := Outcome(t.batch.outcome.Load()); {
	case outcome != Confirmed && t.hasEarlierEffects:
		return Unknown
	case outcome == Unknown && !t.hasEffects:
		return NotExecuted
	default:
		return outcome
	}
}

// Submit starts the commit of a non-zero commit future's batch, and returns a channel that is closed when
// Wait no longer blocks.
func (t CommitFuture) Submit() <-chan struct{} {
	t.GetCommit().Flush()
	return t.batch.resolved
}

// Commit is the batch that equal commit futures share.
type Commit struct{ batch *batch }

// GetCommit requires a non-zero commit future.
func (t CommitFuture) GetCommit() Commit { return Commit{t.batch} }

// AfterResolution calls run once Wait no longer blocks. That is usually on the goroutine of replication that has learned the outcome,
// so run must be short and must not block. It never runs inside this call. Flush must follow.
func (c Commit) AfterResolution(run func()) {
	committer := c.batch.committer
	committer.mutex.Lock()
	defer committer.mutex.Unlock()
	if Outcome(c.batch.outcome.Load()) == outcomePending {
		c.batch.onResolved = append(c.batch.onResolved, run)
	} else {
		go run()
	}
}

// Flush proposes the batch as soon as it is due.
func (c Commit) Flush() {
	b, committer := c.batch, c.batch.committer
	if !b.isSubmitted.Load() && !b.isSubmitted.Swap(true) || committer.hasReached(time.Duration(committer.dueAt.Load())) {
		committer.proposeDueBatches()
	}
}

// waitUntilApplied reports whether the batch of a commit future with effects is confirmed and in the store.
func (t CommitFuture) waitUntilApplied(ctx context.Context) (isApplied bool, err error) {
	t.Submit()
	for _, done := range [...]<-chan struct{}{t.batch.resolved, t.batch.finished} {
		select {
		case <-done:
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
		if t.Wait() != Confirmed {
			return false, nil
		}
	}
	return t.batch.isApplied, nil
}

// IsSuperseded reports whether this replica has begun a later leader term than that of the command.
func (t CommitFuture) IsSuperseded() bool {
	return t.batch != nil && t.batch.committer.isSuperseded()
}

// BlocksSuccessor reports whether a command that executes now could take effect although that of t does not.
// Within a leader term they fail together, but a future can stay pending into the next term.
func (t CommitFuture) BlocksSuccessor() bool {
	if t.IsResolved() {
		return t.Wait() != Confirmed
	}
	return t.IsSuperseded()
}

// IsResolved reports whether Wait would return at once.
func (t CommitFuture) IsResolved() bool {
	return t.batch == nil || Outcome(t.batch.outcome.Load()) != outcomePending
}
