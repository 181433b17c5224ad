package storage

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// writeIndexBits sizes the table so that a read of a few milliseconds rarely meets an unrelated write.
const writeIndexBits = 15

// writeIndexes lets a Txn read one state while entries apply, without a lock that would delay them. Apply records
// an entry's index before each write, and each read of an isolated Txn is followed by a comparison with it.
type writeIndexes struct {
	// byPrefix is indexed by a hash of the slot and the keyTag, so the members of a large value share an element.
	byPrefix [1 << writeIndexBits]atomic.Uint64
	// bySlot covers all writes, and byWideDelete the range deletes that span several keyTags.
	bySlot, byWideDelete [SlotLimit]atomic.Uint64
	// replacementCount is odd while the whole state is being replaced.
	replacementCount atomic.Uint64

	overlayOnce  sync.Once
	emptyOverlay *Overlay
}

func (w *writeIndexes) findPrefixIndex(id slot.ID, tag keyTag) *atomic.Uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	return &w.byPrefix[(uint64(id)<<32|uint64(tag))*multiplier>>(64-writeIndexBits)]
}

// recordWrite precedes operation.
func (s *Store) recordWrite(operation *effects.Operation) {
	w, index := &s.writeIndexes, s.GetAppliedIndex()+1
	narrowest := &w.byWideDelete[operation.Slot]
	if operation.Kind != effects.OperationDeleteRange || chooseKeyFilter(operation.Key, operation.Value).isNarrow() {
		narrowest = w.findPrefixIndex(operation.Slot, computeKeyTag(operation.Key))
	}
	for _, lastIndex := range [...]*atomic.Uint64{narrowest, &w.bySlot[operation.Slot]} {
		if lastIndex.Load() != index {
			lastIndex.Store(index)
		}
	}
}

// SuspendIsolatedReads aborts all isolated Txns until the returned function is called. It must enclose Restore.
func (s *Store) SuspendIsolatedReads() (resume func()) {
	w := &s.writeIndexes
	w.replacementCount.Add(1)
	return func() {
		// Every key may have changed, and the applied index may have fallen.
		appliedIndex := s.GetAppliedIndex()
		for _, indexes := range [][]atomic.Uint64{w.byPrefix[:], w.bySlot[:], w.byWideDelete[:]} {
			for i := range indexes {
				indexes[i].Store(appliedIndex)
			}
		}
		w.replacementCount.Add(1)
	}
}

// isolation is the state that a Txn reads. It is zero for a Txn that relies on its caller's locks.
type isolation struct {
	writeIndexes            *writeIndexes
	index, replacementCount uint64
}

// BeginIsolated binds txn to the applied state of slot id, and returns the index of that state. A read that
// might see a later entry aborts txn instead.
func (s *Store) BeginIsolated(txn *Txn, id slot.ID) (index uint64) {
	w := &s.writeIndexes
	w.overlayOnce.Do(func() { w.emptyOverlay = s.NewOverlay() })
	w.emptyOverlay.Begin(txn, id)
	// An odd count is rounded down, so that it never matches.
	replacementCount := w.replacementCount.Load() & (math.MaxUint64 - 1)
	txn.isolation = isolation{w, s.GetAppliedIndex(), replacementCount}
	return txn.isolation.index
}

// RequireUnchangedSince makes each later read of an isolated Txn abort it if the key may have changed after index.
func (t *Txn) RequireUnchangedSince(index uint64) { t.isolation.index = min(t.isolation.index, index) }

// GetIsolatedIndex returns the index of the state that an isolated Txn reads.
func (t *Txn) GetIsolatedIndex() uint64 { return t.isolation.index }

// WaitForOpenEntry returns once the entry that is being applied, if any, has finished.
func (s *Store) WaitForOpenEntry() {
	if s.writeIndexes.replacementCount.Load()%2 == 0 {
		s.applyMutex.Lock()
		defer s.applyMutex.Unlock()
	}
}

// hasChanged reports whether the keys that filter accepts may differ from those at the Txn's index.
func (t *Txn) hasChanged(filter keyFilter) bool {
	w := t.isolation.writeIndexes
	lastIndex := w.bySlot[t.slot].Load()
	if filter.isNarrow() {
		lastIndex = max(w.findPrefixIndex(t.slot, filter.tag).Load(), w.byWideDelete[t.slot].Load())
	}
	return lastIndex > t.isolation.index || w.replacementCount.Load() != t.isolation.replacementCount
}

// checkKeyIsolation must follow each read of key from the Store.
func (t *Txn) checkKeyIsolation(key []byte) {
	if t.isolation.writeIndexes != nil && t.hasChanged(keyFilter{narrowMask, computeKeyTag(key)}) {
		t.Abort()
	}
}

// isRangeOutdated must follow each read in [lower, upper) from the Store. If it is true, the caller aborts.
func (t *Txn) isRangeOutdated(lower, upper []byte) bool {
	return t.isolation.writeIndexes != nil && t.hasChanged(chooseKeyFilter(lower, upper))
}
