package storage

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/slot"
)

// View is an immutable Reader of a key range of one slot. It outlives the Txn
// and the slot lock. One goroutine at a time may use it.
type View struct {
	slot         slot.ID
	lower, upper []byte
	memory       *sortedRun
	disk         *diskVersion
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
// inside the view. The caller closes it before the view.
func (v *View) NewIterator(lower, upper []byte) *Iterator {
	if bytes.Compare(lower, v.lower) < 0 {
		lower = v.lower
	}
	if len(upper) == 0 || !isBelowUpper(upper, v.upper) {
		upper = v.upper
	}
	return v.disk.newIterator(v.memory, v.slot, lower, upper)
}

// Close releases the view. It is idempotent.
func (v *View) Close() { v.disk.close() }
