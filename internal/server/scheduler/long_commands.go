package scheduler

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// Further long commands wait for admission, because all would otherwise end late. One slot cannot reach the node's limit.
	longCommandsPerProcessor, slotLongCommandsPerProcessor = 4, 2
	// A request that has waited behind minLongQueueLength long commands is in a queue, which a refusal shortens.
	minLongQueueLength = 2
	// Behind maxWaitingWithMemoryCount others, a command is rolled back before it waits, which frees its interpreter and its effects.
	maxWaitingWithMemoryCount = 16
	// expiryCheckInterval separates the searches for waiting commands whose time has run out.
	expiryCheckInterval = time.Millisecond
)

// longState is the part of a Turn that longCommands uses.
type longState struct {
	// hasRun is set from the first admission on. isAdmitted lasts until the turn ends or waits for something else.
	hasRun, isAdmitted   bool
	mayRefuse, isRefused bool
	// mayRestart means that the refusal only asks for a rollback. isRolledBack is set from then on.
	mayRestart, isRolledBack bool
	// slot is that of the admission, and nextSlot that of the last slice.
	slot, nextSlot slot.ID
}

// longCommands holds the turns that have reentered the queue after a slice. The admitted ones take slices in turn, and together get as much
// time as all other requests while both wait. It has no clock and is not safe for concurrent use.
type longCommands struct {
	maxCount, maxCountPerSlot int
	admittedCount, endedCount int
	admittedCountBySlot       map[slot.ID]int
	runnable                  []*Turn
	// waiting holds the turns that have had only their first slice, oldest first.
	waiting []*Turn
	// excessRunTime is what the admitted commands have run beyond the other requests.
	excessRunTime time.Duration
	nextExpiryAt  time.Duration
}

func newLongCommands(processorCount int) longCommands {
	count := max(processorCount, 2)
	return longCommands{
		maxCount: longCommandsPerProcessor * count, maxCountPerSlot: slotLongCommandsPerProcessor * count, admittedCountBySlot: map[slot.ID]int{},
	}
}

func (l *longCommands) hasRunnable() bool { return len(l.runnable) > 0 }

func (l *longCommands) isDue() bool { return l.excessRunTime == 0 }

func (l *longCommands) chargeRunTime(duration time.Duration, isLong bool) {
	if isLong {
		l.excessRunTime = min(l.excessRunTime+duration, turnDuration)
	} else {
		l.excessRunTime = max(l.excessRunTime-duration, 0)
	}
}

func (l *longCommands) hasRoomFor(t *Turn) bool {
	return l.admittedCount < l.maxCount && l.admittedCountBySlot[t.long.slot] < l.maxCountPerSlot
}

// requiresRollback reports whether t, which has ended a slice, must be rolled back before addTurn.
func (l *longCommands) requiresRollback(t *Turn) bool {
	return len(l.waiting) >= maxWaitingWithMemoryCount && t.long.mayRefuse && !t.long.hasRun && !t.long.isRolledBack
}

// addTurn follows each slice. A command that has been admitted before may hold locks for which admitted ones wait, so it never waits again.
func (l *longCommands) addTurn(t *Turn) {
	if !t.long.isAdmitted {
		t.long.slot = t.long.nextSlot
	}
	if t.long.hasRun || !t.long.mayRefuse || l.hasRoomFor(t) {
		l.admitTurn(t)
	} else {
		l.waiting = append(l.waiting, t)
	}
}

func (l *longCommands) admitTurn(t *Turn) {
	if l.runnable = append(l.runnable, t); !t.long.isAdmitted {
		t.long.hasRun, t.long.isAdmitted = true, true
		l.admittedCount++
		l.admittedCountBySlot[t.long.slot]++
	}
}

// removeTurn ends the admission of a running turn, if it has one.
func (l *longCommands) removeTurn(t *Turn) {
	if !t.long.isAdmitted {
		return
	}
	t.long.isAdmitted = false
	l.admittedCount--
	if l.admittedCountBySlot[t.long.slot]--; l.admittedCountBySlot[t.long.slot] == 0 {
		delete(l.admittedCountBySlot, t.long.slot)
	}
	if index := slices.IndexFunc(l.waiting, l.hasRoomFor); index >= 0 {
		l.admitTurn(l.waiting[index])
		l.waiting = slices.Delete(l.waiting, index, index+1)
	}
}

func (l *longCommands) takeRunnable() *Turn {
	t := l.runnable[0]
	l.runnable = slices.Delete(l.runnable, 0, 1)
	return t
}

// takeExpired returns a waiting turn that must be refused by the rule of q, or nil.
func (l *longCommands) takeExpired(now time.Duration, q *queue) *Turn {
	if len(l.waiting) == 0 || now < l.nextExpiryAt {
		return nil
	}
	index := slices.IndexFunc(l.waiting, func(t *Turn) bool { return now-t.queuedAt >= q.getWaitLimit(t.timeout) })
	if index < 0 {
		l.nextExpiryAt = now + expiryCheckInterval
		return nil
	}
	t := l.waiting[index]
	l.waiting, t.long.isRefused = slices.Delete(l.waiting, index, index+1), true
	return t
}

// getOldestWait returns 0 if no turn waits for admission.
func (l *longCommands) getOldestWait(now time.Duration) time.Duration {
	if len(l.waiting) == 0 {
		return 0
	}
	return now - l.waiting[0].queuedAt
}
