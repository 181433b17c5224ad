package shard

import (
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	// maxDeferredReads bounds the restarts of a transaction whose disk reads depend on each other.
	maxDeferredReads = 8
	// maxDeferredSorts bounds the restarts of a transaction whose values are written as fast as they are sorted.
	maxDeferredSorts = 8
	// maxDeferredExpiries bounds the restarts of a transaction that finds many expired fields in many hashes, or in its own writes.
	maxDeferredExpiries = 8
	// About 400 records are sorted in the time of one report of progress. So a transaction sorts under its locks only
	// if it has already worked four times as long as the sort takes.
	sortedRecordsPerRepeatedReport = 100
)

// execution is the command.Host of one request. It stays attached to its command.Context, so that
// requests reuse its buffers.
type execution struct {
	leader *Leader
	// request is what runs on a slot, or nil.
	request *Request
	// shardRequest is what runs without a slot, or nil.
	shardRequest *Request
	txn          storage.Txn
	lockSet      keyspace.LockSet
	// needsExclusiveLocks is set for a write, and for a read that has found an expired key.
	needsExclusiveLocks bool
	locks               heldLocks
	cpuShare            cpuShare
	deferredReadCount   int
	deferredSortCount   int
	// multiEntryWrite is set from the first CommitPart to the end of the transaction.
	multiEntryWrite *multiEntryWrite
	// blocker is the multi-entry write of another command, after which the transaction must run again.
	blocker *multiEntryWrite
	// waiter represents the request in the writeQueue, from its first wait for a blocker on.
	waiter                *multiEntryWrite
	hasVisitedWithEffects bool
	// rangeStatus is valid after errRangeInterrupted.
	rangeStatus Status
	// isScriptLoadHeld holds the request even if a transaction has replaced errHeld by its own error.
	isScriptLoadHeld bool
	// isLongTransaction is set while Leader.longTransactions lists the request.
	isLongTransaction bool
	// deferredSort is set if the run was aborted to sort records without the locks of its tags.
	deferredSort func()
	// deferredExpiry, if set, replaces the request in the next runs, until one has committed its last part.
	deferredExpiry      func(*command.Context) error
	deferredExpiryCount int
	// earlierReportCount is the part of cpuShare.reportCount that precedes the present run.
	earlierReportCount int
	// clockReadAt is the result of time.Now that the present run has converted to its time.
	clockReadAt time.Time
}

func beginExecution(c *command.Context, leader *Leader) *execution {
	x, isAttached := c.Host.(*execution)
	if !isAttached {
		x = &execution{}
		x.txn.Scheduler, c.Host = x, x
	}
	x.leader, x.hasVisitedWithEffects, x.isScriptLoadHeld, x.cpuShare = leader, false, false, cpuShare{}
	c.Reset()
	config := &leader.shard.config
	c.Clock = &leader.shard.clock
	c.Txn, c.Locks, x.txn.Meter, c.ScriptTimeLimit = nil, &x.lockSet, c.Meter, config.ScriptTimeLimit
	return x
}

// end keeps an idle connection from retaining the leader term.
func (x *execution) end() {
	x.releaseProcessor()
	x.unregisterLongTransaction()
	x.leader, x.shardRequest = nil, nil
}

// waitForPart waits for the commit of an earlier entry of the running request.
func (x *execution) waitForPart(part CommitFuture) Outcome {
	x.request.announceWait()
	start := time.Now()
	outcome := part.Wait()
	x.request.reportProgress()
	x.request.Waits.Commit += time.Since(start)
	return outcome
}

// runOnSlot runs r as one transaction. It starts with the lock of the tag of r.Key, and starts again
// each time that the transaction turns out to need more.
func (x *execution) runOnSlot(c *command.Context, r *Request) Result {
	state := &x.leader.slots[r.Slot]
	x.request, x.needsExclusiveLocks, x.deferredReadCount, x.deferredSortCount = r, r.IsWrite, 0, 0
	x.lockSet = keyspace.LockSet{Tags: x.lockSet.Tags[:0], IsWholeSlot: r.AccessesWholeSlot}
	if r.Key != nil && !r.AccessesWholeSlot {
		x.lockSet.Tags = append(x.lockSet.Tags, keyspace.ComputeTag(r.Key))
	}
	c.Txn, c.Counters, c.TokenExtender, c.ExpiryScheduler = &x.txn, &state.counters, &x.leader.tokenCommits, x
	x.txn.BeginRequest(x.leader.shard.store, r.Key != nil && !r.isSweep)
	x.releaseProcessor()
	for {
		c.Reset()
		x.locks.lock(state, &x.lockSet, x.needsExclusiveLocks, r)
		r.CrossSlotWatch, x.earlierReportCount = nil, x.cpuShare.reportCount
		result := x.runLocked(c)
		if x.deferredSort != nil {
			x.locks.unlockTags()
			r.announceWait()
			r.runWithProgress(x.deferredSort)
			x.deferredSort = nil
		}
		deferredKey := x.txn.GetDeferredKey()
		r.Waits.Disk += x.txn.GetDiskWait()
		x.txn.End()
		x.releaseProcessor()
		if x.multiEntryWrite != nil {
			x.endMultiEntryWrite()
		}
		if deferredKey != nil {
			x.locks.unlockTags()
			start := time.Now()
			x.leader.shard.store.Get(r.Slot, deferredKey)
			r.Waits.Disk += time.Since(start)
			x.deferredReadCount++
		}
		if x.lockSet.AwaitsSpill {
			x.lockSet.AwaitsSpill, x.blocker = false, state.findOldestSpilledCommit()
		}
		x.locks.unlock()
		if r.isSweep && result.Status == statusRestart && (x.blocker != nil || x.isSweepHeld(state)) {
			x.blocker, result.Status = nil, statusHeld
		}
		if result.Status != statusRestart {
			if x.waiter != nil {
				x.leader.writeQueue.removeWaiter(r.Slot, x.waiter)
				x.waiter = nil
			}
			x.request, c.Txn, c.Counters, c.TokenExtender, c.ExpiryScheduler = nil, nil, nil, nil, nil
			x.deferredExpiry, x.deferredExpiryCount = nil, 0
			return result
		}
		if x.blocker != nil {
			x.waitForBlocker()
		}
	}
}

func (x *execution) runLocked(c *command.Context) Result {
	r := x.request
	if x.isSweepHeld(x.locks.state) {
		return Result{Status: statusHeld}
	}
	if r.IsWrite {
		x.leader.overlay.PrefetchAdd(r.Slot)
	}
	// Begin precedes the checks, so each later loss of the slot or of leadership invalidates the Txn.
	x.leader.overlay.Begin(&x.txn, r.Slot)
	if result := x.checkAdmission(); result.Status != Executed || result.Err != nil {
		return result
	}
	// The clock is read under the lock, after every wait, so time follows the order of execution.
	if !x.readCommandTime(c) {
		return Result{Status: statusHeld}
	}
	c.ClusterVersion = x.leader.shard.GetReplica().GetClusterVersion()
	c.ArrivalMillis, c.IsDiskFull = x.leader.shard.toExpiryMillis(r.Arrival), x.leader.shard.IsDiskFull()
	// A write command that changes nothing, such as the retry of a ONCE, is answered on a full disk.
	x.txn.IsReadOnly = r.IsDryRun || r.IsWrite && !r.FreesSpace && c.IsDiskFull
	mark := c.Reply.GetMark()
	err := x.txn.Run(func() error { return x.runRequest(c) })
	if err != nil && !x.isHeld(err) && !x.IsAborted() {
		// The error may depend on the expiry of keys, which is therefore logged.
		c.Reply.Truncate(mark)
		_ = x.txn.Run(func() error { c.ReplayExpirations(); c.StoreRequestFailure(err); return nil }) // Only an abort fails it.
	}
	result, attempt := Result{Err: err}, x.prepareAttempt(c, err)
	switch {
	case x.txn.HasRefusedWrite() && r.IsDryRun:
		c.Reply.Truncate(mark)
		result.Err = errDryRunWrites
	case x.txn.HasRefusedWrite():
		c.Reply.Truncate(mark)
		result = Result{Err: errDiskFull, CommitFuture: x.leader.committer.addRead()}
	case x.IsAborted(), x.blocker != nil:
		result = Result{Status: statusRestart}
	case x.isHeld(err):
		result = Result{Status: statusHeld}
	case !c.HasEffects() && x.hasCrossSlotConflict():
		result = Result{Status: statusRestart}
	case !c.HasEffects() && attempt != nil:
		result.CommitFuture, result.Status = x.leader.commitRecord(attempt)
	case !c.HasEffects():
		result.CommitFuture = x.leader.committer.addRead()
	case x.locks.isExclusive && x.multiEntryWrite == nil && !r.isMaintenance() && !r.UsesOnlyMessageLog && c.ShouldSpill():
		result.CommitFuture, result.Status = x.commitSpilled(c, attempt)
	default:
		result.CommitFuture, result.Status = x.commit(c, attempt)
	}
	if result.CommitFuture.hasEffects && len(c.AppendedMessages) > 0 {
		x.leader.messageIndex.AddMessages(r.Slot, c.AppendedMessages)
	}
	if result.Status != Executed {
		c.Reply.Truncate(mark)
		result.Err = nil
	} else if result.Err == nil {
		c.VisitStoredTokens(func(key []byte, startMillis, expireAtMillis int64) {
			x.leader.tokenCommits.addToken(key, tokenCommit{result.CommitFuture, startMillis, expireAtMillis - startMillis})
		})
		x.recordRelativeExpiries(c, result.CommitFuture)
		if c.LacksRequiredWatch {
			x.leader.shard.unwatchedWriteCount.Add(1)
		}
		if r.OnExecuted != nil {
			r.OnExecuted(result.CommitFuture)
		}
	}
	return result
}

func (x *execution) checkAdmission() Result {
	r, leader, s := x.request, x.leader, x.leader.shard
	// SetSlots removes a slot before it opens its gate, so the gate must be read first.
	gate := x.locks.state.gate.Load()
	switch roles := s.slots.Load(); {
	case roles.importing.Contains(r.Slot):
		return Result{Status: statusImporting}
	case !roles.owned.Contains(r.Slot):
		return Result{Status: NotOwner}
	case gate == gateHoldAll, leader.hasEnded():
		return Result{Status: statusHeld}
	case r.IsWrite && gate == gateHoldWrites:
		return Result{Status: statusHeld}
	case s.scriptGates.isExpired(r):
		return Result{Status: Overloaded}
	}
	return Result{}
}

func (x *execution) runRequest(c *command.Context) error {
	r, state := x.request, x.locks.state
	if !state.isLoadedFor(&x.txn) {
		if keyspace.ReadSlotState(c.Txn).HasUnappliedSpill {
			return x.finishSpilledCommit(c)
		}
		state.load(c)
	}
	if state.isFenced.Load() && !r.AccessesWholeSlot && !r.runsDuringRestore && !r.UsesOnlyMessageLog {
		if err := c.CheckFence(r.IsImporter); err != nil {
			return err
		}
	}
	if x.deferredExpiry != nil {
		return x.deferredExpiry(c)
	}
	if err := r.Run(c); err != nil {
		return err
	}
	c.CompactWrites()
	if err := c.CollectGarbage(); err != nil {
		return err
	}
	c.RestartTokenExpiry(x.leader.shard.readExpiryMillis)
	return c.CheckEntrySize()
}

func (x *execution) isHeld(err error) bool {
	return err != nil && (x.isScriptLoadHeld || errors.Is(err, errHeld))
}

// RequireLeader implements command.Host.
func (*execution) RequireLeader() {}

// GetLeaderMillis implements command.Host.
func (*execution) GetLeaderMillis(c *command.Context) int64 { return c.NowMillis }

// IsAborted implements command.Host.
func (x *execution) IsAborted() bool {
	if x.request == nil {
		return x.leader.hasEnded()
	}
	return x.txn.IsAborted()
}

// ShouldDeferDiskRead implements storage.Scheduler. The commands of a busy tag, such as a large
// leaderboard, would otherwise read the disk one at a time.
func (x *execution) ShouldDeferDiskRead() bool {
	return x.deferredReadCount < maxDeferredReads && x.isRestartCheap(1) && x.locks.isContended()
}

// DeferSort implements storage.SortScheduler.
func (x *execution) DeferSort(recordCount int64, sortRecords func()) bool {
	if x.deferredSortCount == maxDeferredSorts || !x.isRestartCheap(int(recordCount/sortedRecordsPerRepeatedReport)) || len(x.locks.tags) == 0 {
		return false
	}
	x.deferredSort = sortRecords
	x.deferredSortCount++
	return true
}

// DeferExpiry implements keyspace.ExpiryScheduler.
func (x *execution) DeferExpiry(key []byte, expire func(keyspace.PartialCommitFunc) error) bool {
	if x.deferredExpiryCount == maxDeferredExpiries || !x.isRestartCheap(x.earlierReportCount+longWorkReports) || x.txn.IsReadOnly {
		return false
	}
	x.deferredExpiryCount++
	x.deferredExpiry = func(c *command.Context) error {
		x.request.ExemptWatcher = nil // The next run checks its watches again.
		commitPart := func() error {
			err := x.CommitPart(c, func() [][]byte { return [][]byte{key} })
			if x.multiEntryWrite == nil && x.blocker != nil && !x.blocker.isKeyListed(key) {
				x.abandonDeferredExpiry() // The request does not wait for a multi-entry write of other keys.
			}
			return err
		}
		if err := c.RunDeferredExpiry(expire, commitPart); errors.Is(err, script.ErrInternal) {
			x.abandonDeferredExpiry() // The command that meets the defect reports it.
		} else if err != nil {
			return err
		}
		if err := commitPart(); err != nil {
			return err
		}
		x.deferredExpiry = nil
		x.txn.Abort()
		return nil
	}
	return true
}

// abandonDeferredExpiry does not return. The next run of the request passes the expired fields under its locks.
func (x *execution) abandonDeferredExpiry() {
	x.blocker, x.deferredExpiry, x.deferredExpiryCount = nil, nil, maxDeferredExpiries
	x.txn.Abort()
}

// isRestartCheap reports whether a restart would repeat the work of fewer than reportLimit reports of progress.
func (x *execution) isRestartCheap(reportLimit int) bool {
	return x.cpuShare.reportCount < reportLimit && x.multiEntryWrite == nil
}

// commit adds the effects to the open batch, or says why the transaction must run again. The gate is
// checked here, so a hold need not wait for running transactions. attempt is the result of prepareAttempt.
func (x *execution) commit(c *command.Context, attempt *Attempt) (CommitFuture, Status) {
	if !x.locks.isExclusive {
		x.needsExclusiveLocks = true
		return CommitFuture{}, statusRestart
	}
	share := int64(0)
	if byteCount := len(x.txn.GetEffects()); byteCount >= minLargeEntryBytes && !x.request.isMaintenance() {
		x.releaseProcessor()
		x.request.announceWait()
		share = x.leader.largeEntries.acquire(byteCount)
	}
	future, status := x.submitEffects(c, attempt)
	x.leader.largeEntries.releaseAfter(future, share)
	return future, status
}

func (x *execution) submitEffects(c *command.Context, attempt *Attempt) (future CommitFuture, status Status) {
	state := x.locks.state
	hasConflict := x.lockCommitOrder()
	defer func() { x.unlockCommitOrder(future) }()
	if hasConflict {
		return CommitFuture{}, statusRestart
	}
	// A lost slot is invalidated before its gate opens. No hold succeeds during a multi-entry write.
	if state.gate.Load() >= gateHoldWrites && x.multiEntryWrite == nil {
		return CommitFuture{}, statusHeld
	}
	if x.blocker = x.findConflictingMultiEntryWrite(c); x.blocker != nil || x.txn.IsAborted() {
		return CommitFuture{}, statusRestart
	}
	record, status := x.leader.beginRecord(attempt)
	if status != Executed {
		return CommitFuture{}, status
	}
	c.Commit(func() { future = x.leader.submitTransaction(state, &x.txn, record) })
	x.notifyWatches(c)
	if c.IsSlotFlushed {
		state.counters.Load(keyspace.StoredCounters{})
	}
	if c.IsSlotFlushed || x.request.AccessesWholeSlot {
		state.loadedValidityID.Store(0)
	}
	x.chargeEffects(len(x.txn.GetEffects()))
	if c.Lookups.Expired > 0 {
		x.leader.shard.load.expiredKeyCount.Add(int64(c.Lookups.Expired))
		c.Lookups.Expired = 0
	}
	return future, Executed
}

// submitTransaction makes the effects of txn part of the open batch and visible to later commands.
// The caller holds state.mutex. record is the result of beginRecord.
func (l *Leader) submitTransaction(state *slotState, txn *storage.Txn, record effects.Effects) CommitFuture {
	if state.lastWrite != l.committer.open.Load() {
		state.stripe = getLocalStripe()
	}
	future := l.submitRecord(txn.GetEffects(), record, state.stripe)
	l.overlay.Add(txn, future.batch.sequence)
	state.lastWrite = future.batch
	return future
}
