package storage

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// overlayRotationBytes is the size at which a slot's newer segment stops
	// growing, so that a slot that is never idle still frees its applied effects.
	overlayRotationBytes = 32 << 10
	// maxResidentBytes is the largest overlaySegment that stays with its slot.
	maxResidentBytes = 4 << 10
)

// Overlay holds the effects that a leader has proposed and not yet applied. It
// lives for one leader term, and is safe for concurrent use.
//
// A Txn pins the segments that were pending at Begin, so it reads one state of
// every key that nobody writes meanwhile, without blocking apply. The Store may
// apply other effects than the Overlay's to a slot only after Invalidate.
//
// Small segments are resident: they stay with their slot, and its next write
// resets them. So Release, which delays every commit, visits only the slots
// with large segments, and Add touches no memory that other slots share.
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

	// rewriteBytes is what Txn.TryChargeRewrite has charged during the Unix second rewriteSecond.
	rewriteSecond, rewriteBytes atomic.Int64
}

type overlaySlot struct {
	// mutex guards the slot's segments, also those that only a Txn still refers to.
	mutex sync.Mutex
	// newer is atomic for prefetching. older is nil unless newer has been rotated.
	newer atomic.Pointer[overlaySegment]
	older *overlaySegment
	// end is the sequence after that of the slot's last effects.
	end atomic.Uint64
	// bufferHint and writesHint are the addresses of newer's arrays, for prefetching without the mutex.
	bufferHint, writesHint atomic.Uintptr
	invalidationCount      atomic.Uint32
	_                      [12]byte // completes the cache line
}

type queuedSlot struct {
	sequence uint64
	slot     slot.ID
}

// overlaySegment is a run of consecutive effects of one slot.
type overlaySegment struct {
	end           uint64 // overlaySlot.end after the segment's last effects
	queuedEnd     uint64 // end when the slot was last queued
	residentBytes int64  // the part of Overlay.residentBytes; 0 if not resident
	// referenceCount counts the slot and the Txns that pin the segment.
	referenceCount int
	// filter is nil while a linear search is cheap.
	filter atomic.Pointer[writeFilter]
	writeSet

	// Inline storage makes the common write one contiguous block.
	writeStorage  [2]write
	bufferStorage [384]byte
}

var overlaySegmentPool = sync.Pool{New: func() any { return new(overlaySegment) }}

// NewOverlay returns an empty overlay of s.
func (s *Store) NewOverlay() *Overlay { return &Overlay{store: s} }

// Begin binds txn to slot id, after ending it if it is open.
func (o *Overlay) Begin(txn *Txn, id slot.ID) {
	txn.End()
	state := &o.slots[id]
	txn.slot, txn.overlay, txn.invalidationCount = id, o, state.invalidationCount.Load()
	txn.applied.begin(o.store, id)
	if state.end.Load() <= o.released.Load() {
		return
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	released := o.released.Load()
	for _, segment := range [...]*overlaySegment{state.newer.Load(), state.older} {
		if segment != nil && segment.end > released {
			segment.referenceCount++
			txn.pinned = append(txn.pinned, segment)
		}
	}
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
	txn.unpinLocked()
	segment := o.getWritableSegment(state)
	segment.addAll(&txn.writes)
	segment.extendFilter(txn.writes.writes)
	state.updateHints(&segment.writeSet)
	segment.end = sequence + 1
	state.end.Store(segment.end)
	isQueued := !o.keepResident(segment) && segment.queuedEnd != segment.end
	if isQueued {
		segment.queuedEnd = segment.end
	}
	state.mutex.Unlock()

	if isQueued {
		o.queueMutex.Lock()
		o.queue = append(o.queue, queuedSlot{sequence, txn.slot})
		o.queueMutex.Unlock()
	}
}

// getWritableSegment returns the segment for the slot's next effects. The caller holds state.mutex.
func (o *Overlay) getWritableSegment(state *overlaySlot) *overlaySegment {
	released := o.released.Load()
	o.prune(state, released)
	switch segment := state.newer.Load(); {
	case segment == nil:
	case segment.end <= released: // prune has left it, so it is resident and not pinned.
		segment.reset()
		return segment
	case state.older == nil && len(segment.buffer) >= overlayRotationBytes:
		state.older = segment
	default:
		return segment
	}
	segment := overlaySegmentPool.Get().(*overlaySegment)
	segment.reset()
	segment.referenceCount = 1
	state.newer.Store(segment)
	return segment
}

// keepResident reports whether the memory of s fits the limits for resident segments.
func (o *Overlay) keepResident(s *overlaySegment) bool {
	size := int64(unsafe.Sizeof(*s)) + int64(cap(s.buffer)-len(s.bufferStorage)) +
		int64(cap(s.writes)-len(s.writeStorage))*int64(unsafe.Sizeof(write{}))
	if size == s.residentBytes {
		return true
	}
	if size > maxResidentBytes || o.residentBytes.Load()+size-s.residentBytes > o.store.limits.overlayBytes {
		size = 0
	}
	o.setResidentBytes(s, size)
	return size > 0
}

func (o *Overlay) setResidentBytes(s *overlaySegment, size int64) {
	if size != s.residentBytes {
		o.residentBytes.Add(size - s.residentBytes)
		s.residentBytes = size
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
		o.prune(state, sequence+1)
		state.mutex.Unlock()
	}
	o.prunable = o.prunable[:0]
}

// Invalidate aborts each open Txn of slot id at its next read, before that returns anything which
// the Store applies from now on. See Txn.Run.
func (o *Overlay) Invalidate(id slot.ID) { o.slots[id].invalidationCount.Add(1) }

// prune unlinks the segments of a slot that end by released, except a resident one that can be
// reused. The caller holds state.mutex.
func (o *Overlay) prune(state *overlaySlot, released uint64) {
	if older := state.older; older != nil && older.end <= released {
		state.older = nil
		older.release()
	}
	if newer := state.newer.Load(); newer != nil && newer.end <= released && (newer.residentBytes == 0 || newer.referenceCount > 1) {
		state.newer.Store(nil)
		o.setResidentBytes(newer, 0)
		newer.release()
	}
}

// release drops one reference. The caller holds the mutex of the segment's slot.
func (s *overlaySegment) release() {
	if s.referenceCount--; s.referenceCount == 0 {
		s.reset()
		overlaySegmentPool.Put(s)
	}
}

func (s *overlaySegment) reset() {
	if s.queuedEnd = 0; s.filter.Load() != nil {
		s.filter.Store(nil)
	}
	if s.writeSet.reset(); cap(s.buffer) == 0 {
		s.writes, s.buffer = s.writeStorage[:0], s.bufferStorage[:0]
	}
}

func (s *overlaySegment) extendFilter(added []write) {
	if filter := s.filter.Load(); filter != nil {
		filter.addWrites(added)
	} else if len(s.writes) > maxUnindexedWrites {
		filter = new(writeFilter)
		filter.addWrites(s.writes)
		s.filter.Store(filter)
	}
}
