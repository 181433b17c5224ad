package shard

import (
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// CrossSlotWatch describes a transaction that watches keys outside its slot. It cannot lock those, so the shard checks
// the watch again when it orders the transaction, and runs it again if HasConflict has become true.
type CrossSlotWatch struct {
	// Slots holds the watched slots and that of the transaction, in ascending order.
	Slots []slot.ID
	// HasConflict is set by the keys' Watcher, and by the shard if a watched slot is being handed off.
	HasConflict *atomic.Bool
}

// lockCommitOrder takes the mutex of the request's slot and of each slot that it watches. Writers notify under that
// mutex, so until unlockCommitOrder no change of a watched key can precede the request unnoticed.
func (x *execution) lockCommitOrder() (hasConflict bool) {
	watch := x.request.CrossSlotWatch
	if watch == nil {
		x.locks.state.mutex.Lock()
		return false
	}
	for _, id := range watch.Slots {
		state := &x.leader.slots[id]
		state.mutex.Lock()
		// SetSlots removes a slot before it opens its gate, so the gate must be read first.
		if id != x.request.Slot && (state.gate.Load() >= gateHoldWrites || !x.leader.shard.OwnsSlot(id)) {
			watch.HasConflict.Store(true)
		}
	}
	return watch.HasConflict.Load()
}

// unlockCommitOrder makes the next hold of each watched slot wait for submitted, the request's effects if there are
// any. The slot's next owner could otherwise change a watched key before they commit.
func (x *execution) unlockCommitOrder(submitted CommitFuture) {
	watch := x.request.CrossSlotWatch
	if watch == nil {
		x.locks.state.mutex.Unlock()
		return
	}
	for _, id := range watch.Slots {
		state := &x.leader.slots[id]
		if submitted.batch != nil && (state.lastWrite == nil || state.lastWrite.sequence < submitted.batch.sequence) {
			state.lastWrite = submitted.batch
		}
		state.mutex.Unlock()
	}
}

// hasCrossSlotConflict is the check of lockCommitOrder for a request without effects.
func (x *execution) hasCrossSlotConflict() bool {
	if x.request.CrossSlotWatch == nil {
		return false
	}
	defer x.unlockCommitOrder(CommitFuture{})
	return x.lockCommitOrder()
}
