package shard

import (
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/storage"
)

// slotState is the leader's state of one slot. It fills three cache lines, of which only REQUEST uses the last.
type slotState struct {
	// slotLock is shared by all running transactions, unless one needs the whole slot.
	slotLock sync.RWMutex
	// mutex orders the slot's effects. No command runs and no disk is read under it, except in
	// storage.ScriptSlot, which has no other lock.
	mutex    sync.Mutex
	tagLocks tagLockTree
	// lastWrite is the batch of the slot's newest effects, and stripe holds them.
	lastWrite *batch
	stripe    stripeIndex

	gate atomic.Int32
	// loadedValidityID is the storage.Txn.GetValidityID for which counters and isFenced are valid, or 0.
	loadedValidityID atomic.Uint32
	isFenced         atomic.Bool
	// multiEntryWrites is a list that changes under mutex.
	multiEntryWrites atomic.Pointer[multiEntryWrite]
	throttle         atomic.Pointer[slotThrottle]
	watches          atomic.Pointer[watchTable]
	counters         keyspace.SlotCounters
	_                [40]byte
}

func (state *slotState) isLoadedFor(txn *storage.Txn) bool {
	return state.loadedValidityID.Load() == txn.GetValidityID()
}

// load reads the counters and the fence. Several transactions may read them at once. The
// first to finish has read current values, because none commits before they are loaded.
func (state *slotState) load(c *command.Context) {
	stored, isFenced := keyspace.ReadCounters(c.Txn), c.CheckFence(false) != nil
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !state.isLoadedFor(c.Txn) && !c.Txn.IsAborted() {
		state.counters.Load(stored)
		state.isFenced.Store(isFenced)
		state.loadedValidityID.Store(c.Txn.GetValidityID())
	}
}

// resetSlot ends the transactions, hold and throttle of a slot that the shard has lost.
func (l *Leader) resetSlot(id slot.ID) {
	state := &l.slots[id]
	l.overlay.Invalidate(id)
	l.watchTokens.InvalidateSlot(id) // IssueWatchToken relies on this order.
	l.messageIndex.CloseSlot(id)
	l.setGate(state, gateOpen)
	state.throttle.Store(nil)
	state.counters.RequestSweep(0)
}

// waitForTransactions returns once no transaction of an ended leader term uses the slot.
func (state *slotState) waitForTransactions() {
	state.slotLock.Lock()
	state.mutex.Lock()
	state.lastWrite = nil
	state.mutex.Unlock()
	state.slotLock.Unlock()
	for b := state.multiEntryWrites.Load(); b != nil; b = state.multiEntryWrites.Load() {
		<-b.done
	}
}
