package storage

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// overlayRotationBytes is the size at which a slot's newer writeSet stops
	// growing, so that a slot that is never idle still frees its applied effects.
	overlayRotationBytes = 32 << 10
	// maxResidentBytes is the largest pendingWrites that stays with its slot.
	maxResidentBytes = 4 << 10
)

// Overlay holds the effects that a leader has proposed and not yet applied. It
// lives for one leader term. Begin and Add run under the caller's lock of the slot;
// Release runs concurrently, without it.
//
// While a Txn is open, the Store may apply only such effects to its slot as
// the Overlay holds. These are retained until the Txn ends, so the Txn reads
// one consistent state without blocking apply.
//
// Small buffers are resident: they stay with their slot, and its next write
// resets them. So Release, which delays every commit, visits only the slots
// with large buffers, and Add touches no memory that other slots share.
type Overlay struct {
	// slots is first, so that no element spans two cache lines.
	slots         [SlotLimit]overlaySlot
	store         *Store
	released      atomic.Uint64 // the sequences below this value are applied
	_             cpu.CacheLinePad
	residentBytes atomic.Int64

	queueMutex sync.Mutex
	queue      []queuedSlot // the slots to prune when a sequence is released
	pruneMutex sync.Mutex
	prunable   []queuedSlot
}

type overlaySlot struct {
	// mutex guards pinCount, and *pending while that is 0.
	mutex   sync.Mutex
	pending atomic.Pointer[pendingWrites]
	// end is the sequence after that of the slot's last effects.
	end      atomic.Uint64
	pinCount int // the open Txns that read pending
	// bufferHint and writesHint are the addresses of the arrays of pending.newer, for prefetching.
	bufferHint, writesHint atomic.Uintptr
	_                      [16]byte // completes the cache line
}

type queuedSlot struct {
	sequence uint64
	slot     slot.ID
}

// pendingWrites is the uncommitted effects of one slot.
type pendingWrites struct {
	newer writeSet
	// older is nil unless newer has been rotated.
	older         *writeSet
	olderEnd      uint64 // overlaySlot.end at the rotation
	queuedEnd     uint64 // overlaySlot.end when the slot was last queued
	residentBytes int64  // the part of Overlay.residentBytes; 0 if not resident

	// Inline storage makes the common write one contiguous block.
	writeStorage  [2]write
	bufferStorage [384]byte
}

var pendingWritesPool = sync.Pool{New: func() any {
	p := &pendingWrites{}
	p.newer.writes, p.newer.buffer = p.writeStorage[:0], p.bufferStorage[:0]
	return p
}}

// NewOverlay returns an empty overlay of s.
func (s *Store) NewOverlay() *Overlay { return &Overlay{store: s} }

// Begin binds txn to slot id, after ending it if it is open.
func (o *Overlay) Begin(txn *Txn, id slot.ID) {
	txn.End()
	txn.slot, txn.overlay = id, o
	txn.applied.begin(o.store, id)
	state := &o.slots[id]
	if state.end.Load() <= o.released.Load() {
		return
	}
	state.mutex.Lock()
	if txn.pending = o.prune(state); txn.pending != nil {
		state.pinCount++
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
	switch {
	case pending == nil:
		pending = pendingWritesPool.Get().(*pendingWrites)
		state.pending.Store(pending)
	case state.pinCount == 0 && state.end.Load() <= o.released.Load():
		pending.reset()
	case pending.older == nil && len(pending.newer.buffer) >= overlayRotationBytes:
		pending.rotate(state.end.Load())
	}
	pending.newer.addAll(&txn.writes)
	state.end.Store(sequence + 1)
	state.updateHints(&pending.newer)
	isQueued := !o.keepResident(pending) && pending.queuedEnd != sequence+1
	if isQueued {
		pending.queuedEnd = sequence + 1
	}
	state.mutex.Unlock()

	if isQueued {
		o.queueMutex.Lock()
		o.queue = append(o.queue, queuedSlot{sequence, txn.slot})
		o.queueMutex.Unlock()
	}
}

// keepResident reports whether the memory of p fits the limits for resident buffers.
func (o *Overlay) keepResident(p *pendingWrites) bool {
	size := int64(unsafe.Sizeof(*p)) + int64(cap(p.newer.buffer)-len(p.bufferStorage)) +
		int64(cap(p.newer.writes)-len(p.writeStorage))*int64(unsafe.Sizeof(write{}))
	if size == p.residentBytes && p.older == nil {
		return true
	}
	if p.older != nil || size > maxResidentBytes || o.residentBytes.Load()+size-p.residentBytes > o.store.limits.overlayBytes {
		size = 0
	}
	if size != p.residentBytes {
		o.residentBytes.Add(size - p.residentBytes)
		p.residentBytes = size
	}
	return size > 0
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

func (o *Overlay) unpin(id slot.ID) {
	state := &o.slots[id]
	state.mutex.Lock()
	state.pinCount--
	o.prune(state)
	state.mutex.Unlock()
}

// prune frees the released effects of a slot unless a Txn reads them, and
// returns nil if no effects are pending. The caller holds state.mutex.
func (o *Overlay) prune(state *overlaySlot) *pendingWrites {
	pending := state.pending.Load()
	if pending == nil || state.pinCount > 0 {
		return pending
	}
	released := o.released.Load()
	if pending.older != nil && pending.olderEnd <= released {
		pending.older = nil
	}
	if state.end.Load() > released {
		return pending
	}
	if pending.residentBytes == 0 {
		pending.reset()
		state.pending.Store(nil)
		pendingWritesPool.Put(pending)
	}
	return nil
}

func (p *pendingWrites) reset() {
	p.older, p.queuedEnd = nil, 0
	if p.newer.reset(); cap(p.newer.buffer) == 0 {
		p.newer.writes, p.newer.buffer = p.writeStorage[:0], p.bufferStorage[:0]
	}
}

// rotate moves newer, which has outgrown bufferStorage, to older.
func (p *pendingWrites) rotate(end uint64) {
	older := p.newer
	older.writes, older.order, older.orderedCount = slices.Clone(older.writes), nil, 0 // The index refers to &p.newer.
	p.older, p.olderEnd = &older, end
	p.newer = writeSet{buffer: make([]byte, 0, overlayRotationBytes*5/4), writes: p.newer.writes[:0]}
}

func (p *pendingWrites) lookup(key []byte, hash uint64) ([]byte, lookupResult) {
	value, result := p.newer.lookup(key, hash)
	if result == keyUnknown && p.older != nil {
		return p.older.lookup(key, hash)
	}
	return value, result
}

func (p *pendingWrites) addInputs(it *Iterator) {
	it.addWriteSet(&p.newer)
	if p.older != nil {
		it.addWriteSet(p.older)
	}
}
