package shard

import (
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// spilledCommit writes the entries of a transaction that keyspace spills, so that the writes of other tags
// commit between them. Its execution keeps its locks, and is a multi-entry write meanwhile.
type spilledCommit struct {
	keyspace.Transaction
	execution *execution
	txn       storage.Txn
	// lastPart is the commit future of the newest entry.
	lastPart CommitFuture
}

// startSpilledCommit returns nil if the request is aborted, or must wait for a hold or for x.blocker.
func (x *execution) startSpilledCommit(c *command.Context) *spilledCommit {
	write := newMultiEntryWrite(x.lockSet, nil)
	if write.isSpilled = true; x.startMultiEntryWrite(write) != nil {
		return nil
	}
	x.request.announceWait()
	x.waitForOlderSpilledCommit()
	s := &spilledCommit{execution: x}
	s.Transaction = keyspace.Transaction{Txn: &s.txn, Counters: c.Counters, NowMillis: c.NowMillis}
	if s.beginPart() != nil {
		s.txn.End()
		return nil
	}
	return s
}

// beginPart fails if the execution has been aborted. The new Txn would miss that, and read what a successor writes.
func (s *spilledCommit) beginPart() error {
	x := s.execution
	if x.leader.overlay.Begin(&s.txn, x.request.Slot); x.txn.IsAborted() {
		return errHeld
	}
	return nil
}

// waitForOlderSpilledCommit keeps the transactions of different tags from overwriting the slot's one spill
// record. The older commit acquires no further lock, and has itself waited for those before it.
func (x *execution) waitForOlderSpilledCommit() {
	state := x.locks.state
	state.mutex.Lock()
	older := x.multiEntryWrite.next.findMatch(func(other *multiEntryWrite) bool { return other.isSpilled })
	state.mutex.Unlock()
	if older != nil {
		start := time.Now()
		<-older.done
		x.request.Waits.Lock += time.Since(start)
	}
}

// findOldestSpilledCommit returns the multi-entry write that may have the slot's spill record, or nil.
func (state *slotState) findOldestSpilledCommit() (oldest *multiEntryWrite) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for write := state.multiEntryWrites.Load(); write != nil; write = write.next {
		if write.isSpilled {
			oldest = write
		}
	}
	return oldest
}

// commitSpilled is commit for effects that should be spilled. The returned future is that of the entry
// that commits them. If the leader term ends after it, the next leader applies the remaining parts.
func (x *execution) commitSpilled(c *command.Context, attempt *Attempt) (CommitFuture, Status) {
	s := x.startSpilledCommit(c)
	if s == nil && x.blocker != nil {
		return CommitFuture{}, statusRestart
	} else if s == nil {
		return CommitFuture{}, statusHeld
	}
	defer s.txn.End()
	if s.SpillEffects(&c.Transaction, s.commitPart) != nil {
		return CommitFuture{}, statusHeld
	}
	status, err := s.commitRecordedPart(c, attempt)
	if status != Executed {
		return CommitFuture{}, status
	}
	future := s.lastPart
	if err == nil {
		s.applyParts()
		s.extendTokens(c)
	}
	return future, Executed
}

// extendTokens follows applyParts, because the commit may have taken longer than the TTL of a ONCE token.
func (s *spilledCommit) extendTokens(c *command.Context) {
	if s.execution.txn.IsAborted() {
		return
	}
	s.ClusterVersion = c.ClusterVersion
	// Only the end of the leader term fails it, and the tokens then keep their committed expiry.
	_ = s.txn.Run(func() error {
		for effectBytes := range c.ExtendTokens(&s.Transaction, s.execution.leader.shard.readExpiryMillis) {
			if effectBytes < minLargeEntryBytes {
				continue
			}
			if err := s.commitPart(); err != nil {
				return err
			}
		}
		if len(s.txn.GetEffects()) == 0 {
			return nil
		}
		return s.commitPart()
	})
}

// finishSpilledCommit applies the parts that an earlier leader or owner of the slot has left. It never
// returns nil, because the request must then run again.
func (x *execution) finishSpilledCommit(c *command.Context) error {
	if !x.lockSet.IsWholeSlot {
		x.lockSet.Tags, x.lockSet.IsWholeSlot = x.lockSet.Tags[:0], true
		x.txn.Abort()
	}
	// The entries rely on no counter, so the slot stays unloaded, and other requests come here too.
	s := x.startSpilledCommit(c)
	if s == nil {
		return errHeld
	}
	defer s.txn.End()
	if s.txn.Run(func() error { s.ResetSweepHorizon(); return nil }) == nil {
		s.applyParts()
	}
	x.txn.Abort()
	return errHeld
}

// applyParts stops early only if the transactions of the slot are aborted, so none reads a part of the effects.
func (s *spilledCommit) applyParts() {
	err := s.txn.Run(func() (err error) {
		for err == nil && s.ApplySpilledPart() {
			err = s.commitPart()
		}
		return err
	})
	if leader := s.execution.leader; errors.Is(err, keyspace.ErrMissingPart) {
		// Stopping releases the reads that wait for a missing table, without its records.
		if !leader.shard.GetReplica().IsStopped() {
			panic(err) // Another replica may have the part.
		}
		leader.overlay.Invalidate(s.txn.GetSlot())
	}
}

// commitPart submits the effects of s, waits for the previous entry, and begins the next part. No hold succeeds
// meanwhile, so only the end of the leader term aborts it, and the committer then drops the effects.
func (s *spilledCommit) commitPart() error {
	_, err := s.commitRecordedPart(nil, nil)
	return err
}

// commitRecordedPart is commitPart for the entry that commits the transaction of c, with the row of attempt. Both may
// be nil. It submits nothing unless the status is Executed.
func (s *spilledCommit) commitRecordedPart(c *command.Context, attempt *Attempt) (Status, error) {
	x, previousPart := s.execution, s.lastPart
	state, share := x.locks.state, x.leader.largeEntries.acquire(len(s.txn.GetEffects()))
	record, status := effects.Effects(nil), statusRestart
	hasConflict := x.lockCommitOrder()
	if !hasConflict || c == nil {
		record, status = x.leader.beginRecord(attempt)
	}
	if status == Executed {
		s.Commit(func() { s.lastPart = x.leader.submitTransaction(state, &s.txn, record) })
		if c != nil {
			x.notifyWatches(c)
		}
	}
	x.unlockCommitOrder(s.lastPart)
	x.leader.largeEntries.releaseAfter(s.lastPart, share)
	if status != Executed {
		return status, nil
	}
	x.chargeEffects(len(s.txn.GetEffects()))
	s.lastPart.Submit()
	x.waitForPart(previousPart)
	// Any later part may hold the index entry, which a concurrent Sweep would otherwise pass.
	sweepAtMillis := s.SweepAtMillis
	s.Reset()
	s.SweepAtMillis = sweepAtMillis
	return Executed, s.beginPart()
}
