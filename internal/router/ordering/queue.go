// Package ordering decides when the requests of one connection may be sent and answered. It has no I/O and no clock.
//
// Replies leave in the order of the requests. Each slot has at most one batch in flight, and slots are independent.
// After a refusal, the later requests on its slot are refused too, until the reply to the first one has left the queue.
package ordering

import (
	"cmp"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// Entry is a request in a Queue. The caller allocates it, and may reuse it after Pop.
type Entry[Request any] struct {
	Request Request
	Slot    slot.ID

	isAnswered, isFirstRefusal bool
	sequence                   uint64
	next, nextInSlot           *Entry[Request]
}

// GetNextInSlot returns the following unanswered entry of the same slot, or nil.
func (e *Entry[Request]) GetNextInSlot() *Entry[Request] { return e.nextInSlot }

// FindNextUnanswered returns the following unanswered entry of any slot, or nil.
func (e *Entry[Request]) FindNextUnanswered() *Entry[Request] {
	next := e.next
	for next != nil && next.isAnswered {
		next = next.next
	}
	return next
}

type slotState uint8

const (
	slotReady slotState = iota
	slotInFlight
	// slotDeferred becomes slotReady once the slot's first entry is the oldest of the queue.
	slotDeferred
	slotRefused
)

// slotQueue lists the unanswered entries of a slot.
type slotQueue[Request any] struct {
	state       slotState
	first, last *Entry[Request]
}

// Queue holds a connection's requests from their arrival to their reply. The zero value is empty.
type Queue[Request any] struct {
	first, last  *Entry[Request]
	length       int
	slots        map[slot.ID]slotQueue[Request]
	lastSequence uint64
	// ready has the first entry of each slot in the state slotReady, from readyIndex on.
	ready           []*Entry[Request]
	readyIndex      int
	isReadyUnsorted bool
}

// Len returns the number of entries, answered or not.
func (q *Queue[Request]) Len() int { return q.length }

func (q *Queue[Request]) appendEntry(entry *Entry[Request], isAnswered bool) {
	entry.isAnswered, entry.isFirstRefusal, entry.next, entry.nextInSlot = isAnswered, false, nil, nil
	q.lastSequence++
	entry.sequence = q.lastSequence
	if q.first == nil {
		q.first = entry
	} else {
		q.last.next = entry
	}
	q.last = entry
	q.length++
}

// PushAnswered appends an entry that only waits for the earlier replies.
func (q *Queue[Request]) PushAnswered(entry *Entry[Request]) { q.appendEntry(entry, true) }

// Push appends an entry for its slot. If it follows a refusal, it counts as answered, and the caller gives it an error.
func (q *Queue[Request]) Push(entry *Entry[Request]) (isRefused bool) {
	pending, hasPending := q.slots[entry.Slot]
	isRefused = pending.state == slotRefused
	q.appendEntry(entry, isRefused)
	switch {
	case isRefused:
		return true
	case hasPending:
		pending.last.nextInSlot = entry
	default:
		pending.first, q.ready = entry, append(q.ready, entry)
	}
	if q.slots == nil {
		q.slots = map[slot.ID]slotQueue[Request]{}
	}
	pending.last = entry
	q.slots[entry.Slot] = pending
	return false
}

func (q *Queue[Request]) setState(id slot.ID, state slotState) (first *Entry[Request]) {
	pending := q.slots[id]
	pending.state = state
	q.slots[id] = pending
	return pending.first
}

// StartBatch returns the first entry of a slot that may send a batch, or nil. The batch is that entry and any number of its
// successors in the slot. The slot sends no other until FinishBatch, RefuseBatch or DeferBatch.
// Older entries come first, so none waits behind later ones in a batch of several slots.
func (q *Queue[Request]) StartBatch() (first *Entry[Request], wasDeferred bool) {
	if q.isReadyUnsorted {
		q.isReadyUnsorted = false
		slices.SortFunc(q.ready[q.readyIndex:], func(a, b *Entry[Request]) int { return cmp.Compare(a.sequence, b.sequence) })
	}
	if q.HasReadySlot() {
		first, q.ready[q.readyIndex] = q.ready[q.readyIndex], nil
		q.readyIndex++
		return q.setState(first.Slot, slotInFlight), false
	}
	q.ready, q.readyIndex = q.ready[:0], 0
	if q.first != nil && !q.first.isAnswered && q.slots[q.first.Slot].state == slotDeferred {
		return q.setState(q.first.Slot, slotInFlight), true
	}
	return nil, false
}

// HasReadySlot reports whether StartBatch has a further slot that has not been deferred.
func (q *Queue[Request]) HasReadySlot() bool { return q.readyIndex < len(q.ready) }

// FinishBatch marks the first answeredCount entries of a slot as answered. The others form its next batch.
func (q *Queue[Request]) FinishBatch(id slot.ID, answeredCount int) {
	pending := q.slots[id]
	for range answeredCount {
		pending.first.isAnswered, pending.first = true, pending.first.nextInSlot
	}
	if pending.first == nil {
		delete(q.slots, id)
		return
	}
	q.isReadyUnsorted = q.isReadyUnsorted || q.HasReadySlot() && q.ready[len(q.ready)-1].sequence > pending.first.sequence
	pending.state, q.ready = slotReady, append(q.ready, pending.first)
	q.slots[id] = pending
}

// RefuseBatch marks all entries of the slot of refused as answered. The caller gives an error to refused and its successors.
func (q *Queue[Request]) RefuseBatch(refused *Entry[Request]) {
	for entry := q.slots[refused.Slot].first; entry != nil; entry = entry.nextInSlot {
		entry.isAnswered = true
	}
	refused.isFirstRefusal = true
	q.slots[refused.Slot] = slotQueue[Request]{state: slotRefused}
}

// DeferBatch ends a batch that has had no effect. The slot sends again when no earlier reply is left.
func (q *Queue[Request]) DeferBatch(id slot.ID) { q.setState(id, slotDeferred) }

// IsOldest reports whether no earlier entry is left.
func (q *Queue[Request]) IsOldest(entry *Entry[Request]) bool { return q.first == entry }

// PeekAnswered returns the entry whose reply is due, or nil.
func (q *Queue[Request]) PeekAnswered() *Entry[Request] {
	if q.first != nil && q.first.isAnswered {
		return q.first
	}
	return nil
}

// Pop removes the result of PeekAnswered. If endsRefusal is true, its slot accepts entries again.
func (q *Queue[Request]) Pop() (endsRefusal bool) {
	entry := q.first
	q.first = entry.next
	q.length--
	if entry.isFirstRefusal {
		delete(q.slots, entry.Slot)
	}
	return entry.isFirstRefusal
}

// Clear removes all entries, and passes each to release.
func (q *Queue[Request]) Clear(release func(*Entry[Request])) {
	for entry := q.first; entry != nil; {
		next := entry.next
		release(entry)
		entry = next
	}
	*q = Queue[Request]{}
}
