package scheduler

import (
	"iter"
	"runtime"
	"time"

	"github.com/slotkv/slotkv/internal/base/asyncio"
	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// turnDuration is how long a pipeline may run while other requests wait.
	turnDuration = 2 * time.Millisecond
	// maxTurnDuration applies on an idle node, so that the client of a slow pipeline keeps receiving replies.
	maxTurnDuration = 50 * time.Millisecond
)

// parkReason says why a coroutine has returned to its worker.
type parkReason uint8

const (
	taskEnded parkReason = iota
	awaitsDirectRead
	awaitsBlockingWork
	sliceEnded
)

// Turn is one run of a Task, on a coroutine that later turns reuse. Only that coroutine may call its methods. A nil Turn is one that has ended.
type Turn struct {
	scheduler   *Scheduler
	resume      func() (parkReason, bool)
	park        func(parkReason) bool
	stop        func()
	cachedValue any
	turnState
}

// turnState is the part of a Turn that belongs to one task.
type turnState struct {
	task   Task
	worker *worker
	// tag is nil unless the request counts as started. state is its part in the counts of that flow.
	tag   *flow
	state requestState
	class Class
	// queuedAt and timeout are those of the ticket.
	queuedAt, timeout, wait time.Duration
	tagCreditPercent        int
	// polledAfter is the duration of ShouldEnd at its last poll.
	polledAfter         time.Duration
	furtherCommandCount int
	// endedLongCount is longCommands.endedCount at the start of the turn.
	endedLongCount int

	// isSuspended is set from Suspend until the next slice of a long command.
	isExpired, isSuspended, hasEnded bool
	long                             longState

	read         asyncio.Read[*Turn]
	blockingWork func()
	readCount    int
}

// beginTurn gives ticket a coroutine. The caller holds the mutex, as for the next three methods.
func (s *Scheduler) beginTurn(ticket *Ticket, isExpired bool, now time.Duration) (t *Turn) {
	if last := len(s.unusedTurns) - 1; last >= 0 {
		t, s.unusedTurns = s.unusedTurns[last], s.unusedTurns[:last]
	} else {
		t = &Turn{scheduler: s}
		t.resume, t.stop = iter.Pull(func(park func(parkReason) bool) {
			t.park = park
			for t.task.RunTurn(t); park(taskEnded); {
				t.task.RunTurn(t)
			}
		})
	}
	t.task, t.tag, t.class, t.isExpired = ticket.Task, ticket.tag, ticket.class, isExpired
	t.queuedAt, t.timeout, t.wait = ticket.queuedAt, ticket.Timeout, max(now-ticket.queuedAt, 0)
	t.endedLongCount = s.longCommands.endedCount
	t.tagCreditPercent = s.load.recordStart(ticket, now, isExpired)
	return t
}

// parkTurn follows each return of the coroutine to its worker.
func (s *Scheduler) parkTurn(t *Turn, reason parkReason) {
	switch reason {
	case taskEnded:
		s.finishRequest(t)
		s.commandRate.commandCount += 1 + t.furtherCommandCount
		if t.turnState = (turnState{}); len(s.unusedTurns) < maxIdleCount {
			s.unusedTurns = append(s.unusedTurns, t)
		} else {
			t.stop()
		}
	case sliceEnded:
		if s.longCommands.requiresRollback(t) {
			t.long.isRefused, t.long.mayRestart, t.long.isRolledBack = true, true, true
			s.resumable = append(s.resumable, t)
			return
		}
		s.joinFlows(t)
		s.setState(t, stateOther)
		s.queuedCount.Add(1)
		s.longCommands.addTurn(t)
	default:
		s.startRead(t, reason)
	}
}

// joinFlows counts a request that has started from the unsorted tickets.
func (s *Scheduler) joinFlows(t *Turn) {
	if t.tag == nil && !t.hasEnded {
		t.tag = s.queue.getTagFlow(t.class)
		s.queue.countStarted(t.tag)
		s.queue.changeState(t.tag, stateOther, t.state)
	}
}

func (s *Scheduler) setState(t *Turn, state requestState) {
	if isBusy := state.isBusy(); isBusy && !t.state.isBusy() {
		s.busyCount.Add(1)
	} else if !isBusy && t.state.isBusy() {
		s.busyCount.Add(-1)
	}
	if t.tag != nil {
		s.queue.changeState(t.tag, t.state, state)
	}
	t.state = state
}

// finishRequest ends the turn's part in all limits.
func (s *Scheduler) finishRequest(t *Turn) {
	s.setState(t, stateOther)
	if t.long.hasRun {
		s.longCommands.endedCount++
	}
	if s.longCommands.removeTurn(t); t.tag != nil {
		if t.long.hasRun {
			t.tag.longCount++
		}
		s.queue.finish(t.tag)
		t.tag = nil
	}
}

// SwapCachedValue keeps value for the later turns of this coroutine, and returns the previous one. A nil Turn returns value.
func (t *Turn) SwapCachedValue(value any) (previous any) {
	if t == nil {
		return value
	}
	previous, t.cachedValue = t.cachedValue, value
	return previous
}

// GetWait returns the time that the ticket was queued.
func (t *Turn) GetWait() time.Duration { return t.wait }

// GetClass returns the class with which the ticket was queued.
func (t *Turn) GetClass() Class { return t.class }

// GetTagCreditPercent is Scheduler.GetCreditPercent for the requests of the turn's tag. It is 0 unless the tag's own backlog delays them.
func (t *Turn) GetTagCreditPercent() int { return t.tagCreditPercent }

// ShouldRefuse reports whether a command on slot id must be refused. A ticket that has waited too
// long is refused with those of its later commands that would have to queue again.
func (t *Turn) ShouldRefuse(id slot.ID) bool {
	if t == nil || !t.isExpired {
		return false
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return id == t.class.Slot || s.queue.hasQueued(id) || s.isPaused()
}

// HasExpiredBehindLongCommands reports whether a command that has waited for its locks must be refused. A refusal would not shorten the wait for a single long command.
func (t *Turn) HasExpiredBehindLongCommands() bool {
	if t == nil {
		return false
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.longCommands.endedCount-t.endedLongCount >= minLongQueueLength && s.getTime()-t.queuedAt >= s.queue.getWaitLimit(t.timeout)
}

// ShouldEnd follows each command of a pipeline. It reports whether a task that has run for duration must leave its other commands to a later turn.
func (t *Turn) ShouldEnd(duration time.Duration) bool {
	t.furtherCommandCount++
	if t.hasEnded || duration < turnDuration || duration >= maxTurnDuration {
		return t.hasEnded || duration >= maxTurnDuration
	}
	// Other requests may be unread, because this turn has the loop.
	s := t.scheduler
	if duration-t.polledAfter >= pollInterval {
		t.polledAfter = duration
		s.config.Poll()
	}
	return s.queuedCount.Load() > 0 || s.flushes.hasWork() || s.hasWaitingReads() || s.config.IsPaused()
}

// YieldSlice follows each millisecond of a long command on slot id, which then reenters the queue. If mayRefuse, and too many others keep the
// command from continuing within the ticket's time, the result is false. The command must then end without effects.
func (t *Turn) YieldSlice(id slot.ID, mayRefuse bool) (mayContinue bool) {
	if t == nil || t.hasEnded {
		runtime.Gosched()
		return true
	}
	t.long.nextSlot, t.long.mayRefuse, t.long.isRefused, t.long.mayRestart = id, mayRefuse, false, false
	t.park(sliceEnded)
	t.isSuspended = false
	return !t.long.isRefused
}

// MayRestart reports whether the command that YieldSlice has just refused may call it again after its rollback, to wait without its memory.
func (t *Turn) MayRestart() bool { return t != nil && t.long.mayRestart }

// Suspend precedes a wait for another request or for a quorum. Another worker takes over the loop, and the request counts as started until it ends.
func (t *Turn) Suspend() { t.suspendInState(stateOther) }

// SuspendForLock is Suspend for the wait for the lock of a hash tag. The tag's further requests stay queued meanwhile.
func (t *Turn) SuspendForLock(tag uint64) {
	if t != nil && t.class.hasSlot() && tag == t.class.Tag {
		t.suspendInState(stateAwaitingLock)
	} else {
		t.Suspend()
	}
}

func (t *Turn) suspendInState(state requestState) {
	if t == nil {
		return
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.joinFlows(t)
	s.setState(t, state)
	s.longCommands.removeTurn(t)
	t.isSuspended = true
	s.detachWorker(t.worker)
}

// SuspendOutsideClass is Suspend for a wait that the other requests of the turn's class do not share. The request
// then leaves the limit of that class, unless MaxStartedCount others have left theirs.
func (t *Turn) SuspendOutsideClass() {
	if t.Suspend(); t == nil || t.hasEnded {
		return
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if others := s.queue.getTagFlow(detached); others.startedCount < s.queue.maxStartedCount && others != t.tag {
		s.queue.finish(t.tag)
		t.tag = others
		s.queue.countStarted(others)
		s.wakeUnlessServed()
	}
}

// End precedes a wait for the client, which must delay nobody else.
func (t *Turn) End() {
	if t == nil || t.hasEnded {
		return
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.hasEnded, t.isSuspended = true, true
	s.finishRequest(t)
	s.detachWorker(t.worker)
}
