package retry

import (
	"container/list"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// Each lost call lets turnsPerLoss of the newest calls go first, so an excess of a quarter makes all turns do so.
	turnsPerLoss = 4
	maxTurnCount = 64
	// One turn in oldestTurnInterval is that of the oldest call in any case, so a client with a long timeout advances.
	oldestTurnInterval = 16
)

// Losses counts the calls whose client has left, or whose time has run out. While there are such calls, the oldest ones of a queue are
// about to be lost too, and serving them would sustain the overload. The zero value has none.
type Losses struct{ newestTurnCount, turnCount int }

// RecordLoss follows the end of a call without a result.
func (l *Losses) RecordLoss() { l.newestTurnCount = min(l.newestTurnCount+turnsPerLoss, maxTurnCount) }

func (l *Losses) takeNewestTurn() bool {
	if l.turnCount++; l.newestTurnCount == 0 || l.turnCount%oldestTurnInterval == 0 {
		return false
	}
	l.newestTurnCount--
	return true
}

// FairQueue holds the calls that wait for credit. Their slots take turns, so a hot slot delays no other. The zero value is empty.
type FairQueue[Call any] struct {
	// turns holds a *slotCalls for each element of slots.
	turns  list.List
	slots  map[slot.ID]*slotCalls
	length int
}

type slotCalls struct {
	id    slot.ID
	calls list.List
	turn  *list.Element
}

// Waiter is the position of a call in a FairQueue.
type Waiter struct {
	slot    *slotCalls
	element *list.Element
}

// Len returns the number of calls.
func (q *FairQueue[Call]) Len() int { return q.length }

// Push appends a call on slot id.
func (q *FairQueue[Call]) Push(id slot.ID, call Call) *Waiter {
	s := q.slots[id]
	if s == nil {
		if s = (&slotCalls{id: id}); q.slots == nil {
			q.slots = map[slot.ID]*slotCalls{}
		}
		q.slots[id], s.turn = s, q.turns.PushBack(s)
	}
	q.length++
	return &Waiter{s, s.calls.PushBack(call)}
}

// Remove takes a result of Push.
func (q *FairQueue[Call]) Remove(waiter *Waiter) {
	s := waiter.slot
	q.length--
	if s.calls.Remove(waiter.element); s.calls.Len() == 0 {
		q.turns.Remove(s.turn)
		delete(q.slots, s.id)
	}
}

// SelectNext returns the call whose turn it is, which the caller then removes. The queue must not be empty.
func (q *FairQueue[Call]) SelectNext(losses *Losses) Call {
	if losses.takeNewestTurn() {
		s := q.turns.Back().Value.(*slotCalls)
		q.turns.MoveToFront(s.turn)
		return s.calls.Back().Value.(Call)
	}
	s := q.turns.Front().Value.(*slotCalls)
	q.turns.MoveToBack(s.turn)
	return s.calls.Front().Value.(Call)
}
