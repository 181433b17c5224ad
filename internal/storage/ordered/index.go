package ordered

import (
	"bytes"
	"math"

	"github.com/tidwall/btree"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// SeekMode selects the key that a seek finds, relative to its target.
type SeekMode uint8

const (
	SeekAtOrAfter SeekMode = iota
	SeekAfter
	// SeekBefore treats an empty target as the end of the slot.
	SeekBefore
)

// Accepts reports whether key is on the side of target that m selects.
func (m SeekMode) Accepts(key, target []byte) bool {
	switch m {
	case SeekAtOrAfter:
		return bytes.Compare(key, target) >= 0
	case SeekAfter:
		return bytes.Compare(key, target) > 0
	}
	return effects.IsBelowUpper(key, target)
}

// pivotHandle stands for the seek target in comparisons.
const pivotHandle = math.MaxUint64

// Index sorts integer handles by the keys that they refer to. It is not
// safe for concurrent use.
type Index struct {
	Tree   *btree.BTreeG[uint64]
	getKey func(handle uint64) []byte
	pivot  []byte
}

func NewIndex(getKey func(handle uint64) []byte) *Index {
	index := &Index{getKey: getKey}
	index.Tree = btree.NewBTreeGOptions(func(a, b uint64) bool {
		return bytes.Compare(index.resolveKey(a), index.resolveKey(b)) < 0
	}, btree.Options{NoLocks: true})
	return index
}

func (x *Index) resolveKey(handle uint64) []byte {
	if handle == pivotHandle {
		return x.pivot
	}
	return x.getKey(handle)
}

// Insert adds handle, replacing any handle with an equal key. Ascending
// insertion takes constant time.
func (x *Index) Insert(handle uint64) { x.Tree.Load(handle) }

func (x *Index) Seek(target []byte, mode SeekMode) (handle uint64, isFound bool) {
	if mode == SeekBefore && len(target) == 0 {
		return x.Tree.Max()
	}
	visit := func(candidate uint64) bool {
		handle, isFound = candidate, mode.Accepts(x.getKey(candidate), target)
		return !isFound
	}
	x.pivot = target
	if mode == SeekBefore {
		x.Tree.Descend(pivotHandle, visit)
	} else {
		x.Tree.Ascend(pivotHandle, visit)
	}
	x.pivot = nil
	return handle, isFound
}

// AppendAdjacent appends up to count handles that follow or precede key.
func (x *Index) AppendAdjacent(dst []uint64, key []byte, isForward bool, count int) []uint64 {
	isFirst := true
	visit := func(handle uint64) bool {
		if !isFirst || !bytes.Equal(x.getKey(handle), key) {
			dst = append(dst, handle)
			count--
		}
		isFirst = false
		return count > 0
	}
	x.pivot = key
	if isForward {
		x.Tree.Ascend(pivotHandle, visit)
	} else {
		x.Tree.Descend(pivotHandle, visit)
	}
	x.pivot = nil
	return dst
}
