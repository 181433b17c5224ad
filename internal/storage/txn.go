package storage

import (
	"iter"
	"math"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// Txn collects the effects of one command, transaction or script on one slot.
// It reads its own writes, then the Overlay, then the Store. The zero value is
// ready for Overlay.Begin, and a Txn is reusable. It must not be copied.
//
// Txns of one slot may run concurrently. The caller's locks keep others from
// writing the keys that a Txn depends on; any other key reads as it was at some
// moment of the Txn. All methods copy their arguments.
type Txn struct {
	// Scheduler, if set, decides when the Txn may use the CPU and the disk.
	Scheduler Scheduler
	// Meter, if set, is charged for reads and writes, which unwind to Run if it refuses.
	Meter *membudget.Meter
	// IsReadOnly aborts the Txn before its first write; see HasRefusedWrite.
	IsReadOnly bool

	slot    slot.ID
	overlay *Overlay // nil outside Begin and End
	writes  writeSet
	// overwritten is what DropOverwrittenWrites has replaced. Values refer to it until End.
	overwritten writeSet
	pinned      []*overlaySegment // the slot's uncommitted effects at Begin, newest first
	applied     slotReader
	sample      requestSample
	isolation   isolation

	invalidationCount uint32 // of the slot at Begin
	stepCount         int
	memory            txnMemory
	diskWait          time.Duration
	cappedDiskWait    time.Duration
	hasCachedLastRead bool // the last Get has read a value from the disk into the cache
	isUnwinding       bool
	isAborted         bool
	hasRefusedWrite   bool
	deferredKey       []byte // the key whose disk read aborted the Txn, or nil

	iterators        []*Iterator
	revision         uint64 // incremented by every change of writes
	rollbackRevision uint64 // revision after the last rollback
}

// Savepoint is a position in the writes of a Txn.
type Savepoint int

// GetSlot returns the slot that the Txn is bound to.
func (t *Txn) GetSlot() slot.ID { return t.slot }

// Get returns the value of key. The value is valid until End, even if key is
// written again, and must not be modified.
func (t *Txn) Get(key []byte) ([]byte, bool) { return t.GetPrefix(key, math.MaxInt) }

// GetPrefix is Get for a key that is about to be replaced. It may omit the bytes after the first
// byteCount, and does not add the key to the cache.
func (t *Txn) GetPrefix(key []byte, byteCount int) ([]byte, bool) {
	hash := hashKey(key)
	t.hasCachedLastRead = false
	value, result := t.writes.lookup(key, hash)
	if result == keyUnknown && len(t.pinned) > 0 {
		value, result = t.lookupPinned(key, hash)
	}
	if result == keyUnknown {
		var revision uint64
		if value, result, revision = t.applied.lookupCached(key, hash, byteCount); result == keyUnknown {
			t.admitDiskRead(key)
			start := time.Now()
			value, result = t.applied.readDisk(key, hash, byteCount == math.MaxInt, revision)
			t.addDiskWait(time.Since(start))
			t.hasCachedLastRead = result == keyPresent && byteCount == math.MaxInt
		}
	}
	t.checkKeyIsolation(key)
	// The lookup that precedes the creation of a key predicts no later read.
	if t.sample.isActive && result == keyPresent {
		t.recordAccess(key, hash, false)
	}
	t.finishRead(len(value))
	return value, result == keyPresent
}

// GetOwnWrite is Get for a key that only t can have written.
func (t *Txn) GetOwnWrite(key []byte) ([]byte, bool) {
	value, result := t.writes.lookup(key, hashKey(key))
	t.finishRead(len(value))
	return value, result == keyPresent
}

func (t *Txn) getOverlayMutex() *sync.Mutex { return &t.overlay.slots[t.slot].mutex }

func (t *Txn) lookupPinned(key []byte, hash uint64) (value []byte, result lookupResult) {
	for _, segment := range t.pinned {
		if result == keyUnknown && segment.filter.Load().mayContain(hash) {
			mutex := t.getOverlayMutex()
			mutex.Lock()
			value, result = segment.lookup(key, hash)
			mutex.Unlock()
		}
	}
	return value, result
}

// unpinLocked requires the overlay's mutex of the slot.
func (t *Txn) unpinLocked() {
	for i, segment := range t.pinned {
		segment.release()
		t.pinned[i] = nil
	}
	t.pinned = t.pinned[:0]
}

// Put sets key to value.
func (t *Txn) Put(key, value []byte) { t.addWrite(effects.OperationPut, key, value, nil) }

// PutParts sets key to the concatenation of head and tail.
func (t *Txn) PutParts(key, head, tail []byte) { t.addWrite(effects.OperationPut, key, head, tail) }

// Delete removes key.
func (t *Txn) Delete(key []byte) { t.addWrite(effects.OperationDelete, key, nil, nil) }

// DeleteRange removes the keys in [lower, upper). An empty bound is unbounded.
func (t *Txn) DeleteRange(lower, upper []byte) {
	if effects.IsBelowUpper(lower, upper) {
		t.addWrite(effects.OperationDeleteRange, lower, upper, nil)
	}
}

func (t *Txn) addWrite(kind effects.OperationKind, key, head, tail []byte) {
	t.RequireWritable()
	t.chargeWrite(len(key) + len(head) + len(tail))
	t.revision++
	t.writes.add(kind, key, head, tail)
	t.stepCount++
}

// NewIterator returns an iterator over [lower, upper). End closes it if the
// caller has not.
func (t *Txn) NewIterator(lower, upper []byte) *Iterator {
	t.admitSort(lower, upper)
	it := t.newMemoryIterator(lower, upper)
	t.applied.addDisk(it)
	for count := len(t.iterators); count > 0 && t.iterators[count-1].txn == nil; count-- {
		t.iterators[count-1] = nil
		t.iterators = t.iterators[:count-1]
	}
	t.iterators = append(t.iterators, it)
	return it
}

func (t *Txn) newMemoryIterator(lower, upper []byte) *Iterator {
	it := t.newUnappliedIterator(lower, upper)
	t.applied.addMemory(it)
	return it
}

// newUnappliedIterator merges the writes of the Txn and of the Overlay.
func (t *Txn) newUnappliedIterator(lower, upper []byte) *Iterator {
	it := newIterator(lower, upper)
	it.txn = t
	it.addWriteSet(&t.writes, nil)
	for _, segment := range t.pinned {
		it.addWriteSet(&segment.writeSet, t.getOverlayMutex())
	}
	return it
}

// GetEffects returns the writes so far as one group, or nothing if there are
// none. It takes constant time. The result is valid until the next write or End.
func (t *Txn) GetEffects() effects.Effects {
	if len(t.writes.writes) == 0 {
		return nil
	}
	effects.EncodeGroupHeader(t.writes.buffer, t.slot, len(t.writes.writes))
	return t.writes.buffer
}

// DropOverwrittenWrites removes each put or delete of a key that a later one replaces. The Store applies
// effects one by one, so a reader without a lock would see it. No write may follow.
func (t *Txn) DropOverwrittenWrites() {
	hasOverwritten := false
	for i := 0; i < len(t.writes.writes)-1 && !hasOverwritten; i++ {
		hasOverwritten = t.writes.isOverwritten(i)
	}
	if !hasOverwritten {
		return
	}
	t.revision++
	t.rollbackRevision = t.revision
	t.writes, t.overwritten = t.overwritten, t.writes
	for i, w := range t.overwritten.writes {
		if !t.overwritten.isOverwritten(i) {
			t.writes.add(w.kind, t.overwritten.getKey(i), t.overwritten.getValue(i), nil)
		}
	}
}

// IterateFinalOperations yields what DropOverwrittenWrites would leave, without a copy.
func (t *Txn) IterateFinalOperations() iter.Seq[effects.Operation] {
	return func(yield func(effects.Operation) bool) {
		for i, w := range t.writes.writes {
			if !t.writes.isOverwritten(i) && !yield(effects.Operation{Slot: t.slot, Kind: w.kind, Key: t.writes.getKey(i), Value: t.writes.getValue(i)}) {
				return
			}
		}
	}
}

// CreateSavepoint returns the current position for RollbackTo.
func (t *Txn) CreateSavepoint() Savepoint { return Savepoint(len(t.writes.writes)) }

// RollbackTo discards the writes made after savepoint.
func (t *Txn) RollbackTo(savepoint Savepoint) {
	if int(savepoint) < len(t.writes.writes) {
		t.revision++
		t.rollbackRevision = t.revision
		t.writes.truncate(int(savepoint))
	}
}

// End discards the writes and invalidates all values and iterators of the Txn,
// but not its Views. It is idempotent.
func (t *Txn) End() {
	if t.overlay == nil {
		return
	}
	for i, it := range t.iterators {
		it.Close()
		t.iterators[i] = nil
	}
	t.iterators = t.iterators[:0]
	t.applied.end()
	if len(t.pinned) > 0 {
		mutex := t.getOverlayMutex()
		mutex.Lock()
		t.unpinLocked()
		mutex.Unlock()
	}
	if t.writes.reset(); len(t.overwritten.writes) > 0 {
		t.overwritten.reset()
	}
	t.refundMemory()
	t.isolation, t.hasRefusedWrite, t.cappedDiskWait = isolation{}, false, 0
	t.overlay, t.stepCount, t.isAborted, t.deferredKey, t.diskWait = nil, 0, false, nil, 0
}
