package storage

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// View is an immutable Reader of a key range of one slot. It outlives the Txn
// and its locks. One goroutine at a time may use it.
type View struct {
	store        *Store
	slot         slot.ID
	lower, upper []byte
	memory       *sortedRun
	// The state below memory is disk or, if that is nil, snapshot.
	disk     *diskVersion
	snapshot *Snapshot
	// part is nil outside ReadPart.
	part *viewPart
}

// The size of the record cache, divided by these, gives the number of dirty records that Freeze
// may sort within its Txn, and the bytes that one View may copy.
const (
	viewSortDivisor = 4096
	viewCopyDivisor = 128
)

// Freeze returns the current contents of [lower, upper), the Txn's own writes
// included. It copies the part of the range that is not yet on disk, so the
// bounds should be tight. The caller closes the View.
func (t *Txn) Freeze(lower, upper []byte) *View {
	view := t.newView(lower, upper)
	if t.isRangeOutdated(lower, upper) {
		view.Close()
		t.Abort()
	}
	return view
}

func (t *Txn) newView(lower, upper []byte) *View {
	store := t.overlay.store
	view := &View{store: store, slot: t.slot, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}
	if cacheBytes := store.limits.recordCacheBytes; t.applied.countUnorderedRecords(chooseKeyFilter(lower, upper)) <= cacheBytes/viewSortDivisor {
		if view.memory = copyInputsUpTo(t.newMemoryIterator(lower, upper), cacheBytes/viewCopyDivisor); view.memory != nil {
			view.disk = store.disk.pinVersion()
			return view
		}
	}
	// A Snapshot is prepared in the background and within the memory budget. It
	// differs from the Txn's state only in keys that the Overlay hides. The
	// checkpoint lets the slot's next views be copies again.
	var slots slot.Set
	if t.slot < slot.Count { // every Snapshot includes the pseudo-slots
		slots.Add(t.slot)
	}
	view.memory, view.snapshot = copyInputs(t.newUnappliedIterator(lower, upper)), store.TakeSnapshot(slots)
	store.RequestCheckpoint()
	return view
}

// Get returns a copy of the value of key. Keys outside the range are absent.
func (v *View) Get(key []byte) ([]byte, bool) {
	it := v.NewIterator(key, append(key[:len(key):len(key)], 0))
	defer it.Close()
	if !it.First() {
		return nil, false
	}
	return bytes.Clone(it.Value()), true
}

// NewIterator returns an iterator over the part of [lower, upper) that is
// inside the view. It may wait for a checkpoint. The caller closes it before the view.
func (v *View) NewIterator(lower, upper []byte) *Iterator {
	if bytes.Compare(lower, v.lower) < 0 {
		lower = v.lower
	}
	if len(upper) == 0 || !effects.IsBelowUpper(upper, v.upper) {
		upper = v.upper
	}
	disk, runs := v.waitForDiskVersion(), []*sortedRun{v.memory, nil}
	if v.snapshot != nil {
		runs[1] = v.snapshot.memory[v.slot]
	}
	it := disk.newIterator(v.slot, lower, upper, runs...)
	if it.part = v.part; v.part != nil {
		v.part.countIterator()
	}
	return it
}

func (v *View) waitForDiskVersion() *diskVersion {
	if v.snapshot == nil {
		return v.disk
	}
	<-v.snapshot.ready
	return v.snapshot.disk
}

// Close releases the view. It is idempotent.
func (v *View) Close() {
	if v.snapshot != nil {
		v.snapshot.Close()
	} else {
		v.disk.close()
	}
}
