package storage

import (
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/slot"
)

// overlayRotationBytes is the size at which a slot's newer writeSet stops
// growing, so that a slot that is never idle still frees its applied effects.
const overlayRotationBytes = 32 << 10

// Overlay holds the effects that a leader has proposed and not yet applied. It
// lives for one tenure. Begin and Add run under the caller's lock of the slot;
// Release runs concurrently, without it.
//
// While a Txn is open, the Store may apply only such effects to its slot as
// the Overlay holds. These are retained until the Txn ends, so the Txn reads
// one consistent state without blocking apply.
type Overlay struct {
	store    *Store
	released atomic.Uint64 // the sequences below this value are applied
	slots    [SlotLimit]overlaySlot

	queueMutex sync.Mutex
	queue      []queuedSlot // the slots to prune when a sequence is released
	pruneMutex sync.Mutex
	prunable   []queuedSlot
}

type overlaySlot struct {
	mutex   sync.Mutex // guards pendingWrites.pinCount, and the rest while that is 0
	pending atomic.Pointer[pendingWrites]
}

type queuedSlot struct {
	sequence uint64
	slot     slot.ID
}

// pendingWrites is the uncommitted effects of one slot.
type pendingWrites struct {
	newer, older                 *writeSet
	newerSequence, olderSequence uint64 // the last sequence in each set
	pinCount                     int    // open Txns
}

var pendingWritesPool = sync.Pool{New: func() any {
	return &pendingWrites{newer: &writeSet{}, older: &writeSet{}}
}}

// NewOverlay returns an empty overlay of s.
func (s *Store) NewOverlay() *Overlay { return &Overlay{store: s} }

// Begin binds txn to slot id, after ending it if it is open.
func (o *Overlay) Begin(txn *Txn, id slot.ID) {
	txn.End()
	txn.slot, txn.overlay = id, o
	txn.applied.begin(o.store, id)
	state := &o.slots[id]
	if state.pending.Load() == nil {
		return
	}
	state.mutex.Lock()
	if txn.pending = o.prune(state); txn.pending != nil {
		txn.pending.pinCount++
	}
	state.mutex.Unlock()
}

// Add makes the effects of txn visible to later Txns until sequence is
// released. The sequence never decreases for a slot. The caller may still use
// txn.Effects, and must then End or Begin txn.
func (o *Overlay) Add(txn *Txn, sequence uint64) {
	if len(txn.writes.writes) == 0 {
		return
	}
	state := &o.slots[txn.slot]
	state.mutex.Lock()
	pending := state.pending.Load()
	isFirstOfSequence := pending == nil || pending.newerSequence != sequence
	if pending == nil {
		pending = pendingWritesPool.Get().(*pendingWrites)
		state.pending.Store(pending)
	} else if len(pending.older.writes) == 0 && len(pending.newer.buffer) >= overlayRotationBytes {
		pending.older, pending.newer, pending.olderSequence = pending.newer, pending.older, pending.newerSequence
	}
	pending.newer.addAll(&txn.writes)
	pending.newerSequence = sequence
	state.mutex.Unlock()

	if isFirstOfSequence {
		o.queueMutex.Lock()
		o.queue = append(o.queue, queuedSlot{sequence, txn.slot})
		o.queueMutex.Unlock()
	}
}

// Release drops the effects up to sequence, which the Store has applied and
// finished. Successive calls pass non-decreasing sequences.
func (o *Overlay) Release(sequence uint64) {
	o.pruneMutex.Lock()
	defer o.pruneMutex.Unlock()
	o.released.Store(sequence + 1)

	o.queueMutex.Lock()
	remaining := o.queue[:0]
	for _, queued := range o.queue {
		if queued.sequence <= sequence {
			o.prunable = append(o.prunable, queued)
		} else {
			remaining = append(remaining, queued)
		}
	}
	o.queue = remaining
	o.queueMutex.Unlock()

	for _, queued := range o.prunable {
		state := &o.slots[queued.slot]
		state.mutex.Lock()
		o.prune(state)
		state.mutex.Unlock()
	}
	o.prunable = o.prunable[:0]
}

func (o *Overlay) unpin(id slot.ID, pending *pendingWrites) {
	state := &o.slots[id]
	state.mutex.Lock()
	pending.pinCount--
	o.prune(state)
	state.mutex.Unlock()
}

// prune frees the released effects of a slot unless a Txn reads them, and
// returns what remains. The caller holds state.mutex.
func (o *Overlay) prune(state *overlaySlot) *pendingWrites {
	pending := state.pending.Load()
	if pending == nil || pending.pinCount > 0 {
		return pending
	}
	released := o.released.Load()
	if pending.olderSequence < released && len(pending.older.writes) > 0 {
		pending.older.reset()
	}
	if pending.newerSequence >= released {
		return pending
	}
	pending.newer.reset()
	state.pending.Store(nil)
	pendingWritesPool.Put(pending)
	return nil
}

func (p *pendingWrites) lookup(key []byte, hash uint64) ([]byte, lookupResult) {
	if value, result := p.newer.lookup(key, hash); result != keyUnknown {
		return value, result
	}
	return p.older.lookup(key, hash)
}

func (p *pendingWrites) addInputs(it *Iterator) {
	it.addWriteSet(p.newer)
	if len(p.older.writes) > 0 {
		it.addWriteSet(p.older)
	}
}
