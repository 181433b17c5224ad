package shard

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
)

var (
	errDiskFull     = outcome.NewRefusal(outcome.DiskFull)
	errDryRunWrites = errors.New("the dry run would write")
	// errHeld aborts a command that must run again after a hold.
	errHeld = errors.New("the slot is held")
)

// Request is one command, transaction or script.
type Request struct {
	Slot slot.ID
	// Key is the first key, if any. Its tag is locked first, and it is sampled to find hot keys.
	Key []byte
	// IsWrite is true if Run may change keys. A read may still expire them.
	IsWrite bool
	// FreesSpace admits a write while the disk is full.
	FreesSpace bool
	// AccessesWholeSlot marks maintenance that changes storage keys without naming their user keys.
	// It waits for a multi-entry write, and runs while the slot is being restored.
	AccessesWholeSlot bool
	// IsImporter admits the request to a slot that a live import has fenced.
	IsImporter bool
	// UsesOnlyMessageLog admits the request to any fenced slot. It is never spilled, because a restore may hold the spill record.
	UsesOnlyMessageLog bool
	// Arrival is when the request was received. It starts MaxHold.
	Arrival time.Time
	// Run executes the request. It may run several times, with all but the last reply and effects discarded.
	// If it returns an error, its reply and effects are discarded too.
	Run func(*command.Context) error
	// Turn is nil if the request has a goroutine of its own.
	Turn Turn
	// OnExecuted, if set, is called under the locks of a request of a slot that has succeeded. It must not block.
	OnExecuted func(CommitFuture)
	// BeforeKeyWait, if set, precedes the wait for a multi-entry write, which delays no other key of the tag.
	BeforeKeyWait func()
	// ExemptWatcher, which Run may set, stays registered and is not notified of the request's changes.
	ExemptWatcher Watcher
	// Attempt, if set, makes the request commit its result with its effects, unless the attempt is fenced.
	Attempt *Attempt
	// SlotRange, if set, restricts ExecuteOnShard to consecutive slots from Slot on. Its Last is lowered to the last one that is covered.
	SlotRange *slot.Range
	// CrossSlotWatch is set by a Run whose result depends on watches in other slots.
	CrossSlotWatch *CrossSlotWatch
	// IsDryRun ends the request with an error at its first write.
	IsDryRun bool
	// HasProgress, if set, is raised every millisecond or so while the request computes, and for each part that it commits.
	HasProgress *atomic.Bool
	// Waits grows with each execution of the request.
	Waits Waits

	runsDuringRestore bool
	// isSweep holds the request where another would wait for a multi-entry write.
	isSweep bool
	// correctsExpiry admits the request while the clock holds all others.
	correctsExpiry bool
}

func (r *Request) isMaintenance() bool { return r.AccessesWholeSlot || r.isSweep }

func (r *Request) reportProgress() {
	if r != nil && r.HasProgress != nil {
		r.HasProgress.Store(true)
	}
}

// runWithProgress reports progress during work, which belongs to the request and makes no reports of its own.
func (r *Request) runWithProgress(work func()) {
	const interval = 50 * time.Millisecond
	if hasProgress := r.HasProgress; hasProgress != nil {
		done := make(chan struct{})
		defer close(done)
		go func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(interval):
					hasProgress.Store(true)
				}
			}
		}()
	}
	work()
}

func (r *Request) getTurn() Turn {
	if r == nil || r.Turn == nil {
		return noTurn{}
	}
	return r.Turn
}

// announceWait precedes each wait for anything but the disk.
func (r *Request) announceWait() { r.getTurn().Suspend() }

// Waits holds the times for which requests have waited, by cause.
type Waits struct {
	Lock, Disk time.Duration
	// Hold is for a cutover or an election.
	Hold time.Duration
	// Commit is for the earlier parts of a write that takes several entries.
	Commit time.Duration
}

// GetTotal returns the sum of the waits.
func (w *Waits) GetTotal() time.Duration { return w.Lock + w.Disk + w.Hold + w.Commit }

// Status says whether a request ran. With any value but Executed it certainly had no effect.
type Status uint8

const (
	// Executed means that the reply is valid once the commit future is confirmed.
	Executed Status = iota
	// NotOwner means that another shard serves the slot.
	NotOwner
	// NotLeader means that the request must be sent to the shard's leader. That is this replica
	// again if a hold outlasted MaxHold.
	NotLeader
	// Unavailable means that the shard has had no leader for seconds.
	Unavailable
	// Overloaded means that the request has waited too long for its turn.
	Overloaded
	// Throttled means that Shard.IsThrottled or Shard.RefusesDirectWrite refused the request. Only the caller decides that.
	Throttled
	// Refused means that the caller has refused the request for the cause in Result.Err.
	Refused
	// Fenced means that the router has given up Request.Attempt.
	Fenced
	// Evicted means that the deduplication table may have lost a fence of Request.Attempt.
	Evicted

	// The remaining values never leave the package.
	statusHeld
	statusImporting
	statusRestart
)

// Result is the result of Execute.
type Result struct {
	Status Status
	// Err is the error of Request.Run. Like any reply, it may be sent only after the commit future.
	Err          error
	CommitFuture CommitFuture
}

// Execute runs r under the locks of its tags and adds its effects to the open batch. It does not wait for
// the commit; the caller must wait for the commit future, which is what starts it.
func (s *Shard) Execute(c *command.Context, r *Request) Result {
	leader := s.leader.Load()
	if leader != nil {
		leader.prefetchSlot(r.Slot)
	}
	return s.executeOrHold(c, r, (*Shard).tryExecute)
}

// ExecuteOnShard runs a request that has no slot. It reaches data only through command.Host.
func (s *Shard) ExecuteOnShard(c *command.Context, r *Request) Result {
	return s.executeOrHold(c, r, (*Shard).tryExecuteOnShard)
}

// executeOrHold repeats try after each change of state, until it decides r or MaxHold has passed.
func (s *Shard) executeOrHold(c *command.Context, r *Request, try func(*Shard, *command.Context, *Request) Result) Result {
	result := try(s, c, r)
	if result.Status < statusHeld {
		return result
	}
	r.announceWait()
	deadline, hasAwaitedImport, waitStart := r.Arrival.Add(MaxHold), false, time.Now()
	tryAgain := func() {
		r.Waits.Hold += time.Since(waitStart)
		if result = try(s, c, r); result.Status >= statusHeld {
			r.announceWait()
		}
		waitStart = time.Now()
	}
	s.stateChanged.waitUntil(deadline, func() (isDecided bool) {
		if tryAgain(); result.Status == statusImporting && !hasAwaitedImport {
			hasAwaitedImport = true
			s.ownership.AwaitImport(r.Slot, deadline)
			tryAgain()
		}
		return result.Status != statusHeld
	})
	r.Waits.Hold += time.Since(waitStart)
	switch result.Status {
	case statusHeld:
		result.Status = NotLeader
	case statusImporting:
		result.Status = NotOwner
	}
	return result
}

// tryExecuteOnShard is tryExecute for a request that has no slot.
func (s *Shard) tryExecuteOnShard(c *command.Context, r *Request) Result {
	leader := s.GetLeader()
	if leader == nil {
		return Result{Status: s.getStatusWithoutLeaderTerm()}
	}
	if r.Attempt != nil && leader.loadAttemptTable(r) == nil {
		return Result{Status: statusHeld}
	}
	if r.SlotRange != nil {
		status := s.narrowSlotRange(r.SlotRange)
		if status != Executed {
			return Result{Status: status}
		}
	}
	x := beginExecution(c, leader, r)
	defer x.end(c)
	x.shardRequest = r
	mark := c.Reply.GetMark()
	err := r.Run(c)
	if err != nil || x.isScriptLoadHeld {
		c.Reply.Truncate(mark)
	}
	future := leader.committer.addRead()
	switch {
	case x.isScriptLoadHeld:
		return Result{Status: statusHeld}
	case errors.Is(err, errRangeInterrupted):
		return Result{Status: x.rangeStatus}
	case x.hasVisitedWithEffects:
		future.hasEffects, future.hasEarlierEffects = true, true
	case errors.Is(err, errHeld):
		// VisitSlots has already waited for MaxHold, or the leader term has ended.
		return Result{Status: NotLeader}
	}
	return Result{Err: err, CommitFuture: future}
}

func (s *Shard) getStatusWithoutLeaderTerm() Status {
	if s.canRedirect() {
		return NotLeader
	}
	// While s.leader is set, the leader term has only just ended and election.since may still predate it.
	if s.leader.Load() == nil && time.Since(s.election.Load().since) > unavailableAfter {
		return Unavailable
	}
	return statusHeld
}

// tryExecute runs r, or says why it cannot run now.
func (s *Shard) tryExecute(c *command.Context, r *Request) Result {
	leader := s.leader.Load()
	if leader == nil || leader.hasEnded() {
		roles := s.slots.Load()
		// A replica that has not applied its initial slots yet may be about to own this one.
		if !roles.owned.Contains(r.Slot) && !roles.importing.Contains(r.Slot) && !roles.owned.IsEmpty() {
			return Result{Status: NotOwner}
		}
		return Result{Status: s.getStatusWithoutLeaderTerm()}
	}
	if r.Attempt != nil && leader.loadAttemptTable(r) == nil {
		return Result{Status: statusHeld}
	}
	x := beginExecution(c, leader, r)
	defer x.end(c)
	sample, replyStart, diskWait := s.load.observeOperation(c, r.Slot), c.Reply.Len(), r.Waits.Disk
	defer stopObserving(c)
	result := x.runOnSlot(c, r)
	if result.Status == Overloaded {
		s.RecordRefusal(r.Slot)
	}
	if result.Status == Executed {
		s.load.recordOperation(r, requestWork{x.slices.reportCount, c.Reply.Len() - replyStart, r.Waits.Disk > diskWait}, sample)
		if future := result.CommitFuture; x.isLongTransaction && future.hasEffects && !future.IsResolved() {
			leader.registerLongCommit(r, future)
		}
		if c.SweepAtMillis != 0 {
			leader.findExpiryBacklog(r.Slot).addKeys(r, len(c.ModifiedKeys))
		}
	}
	return result
}
