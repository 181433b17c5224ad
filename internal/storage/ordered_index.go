package storage

import (
	"bytes"
	"math"

	"github.com/tidwall/btree"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// seekMode selects the key that a seek finds, relative to its target.
type seekMode uint8

const (
	seekAtOrAfter seekMode = iota
	seekAfter
	// seekBefore treats an empty target as the end of the slot.
	seekBefore
)

// accepts reports whether key is on the side of target that m selects.
func (m seekMode) accepts(key, target []byte) bool {
	switch m {
	case seekAtOrAfter:
		return bytes.Compare(key, target) >= 0
	case seekAfter:
		return bytes.Compare(key, target) > 0
	}
	return effects.IsBelowUpper(key, target)
}

// pivotHandle stands for the seek target in comparisons.
const pivotHandle = math.MaxUint64

// orderedIndex sorts integer handles by the keys that they refer to. It is not
// safe for concurrent use.
type orderedIndex struct {
	tree   *btree.BTreeG[uint64]
	getKey func(handle uint64) []byte
	pivot  []byte
}

func newOrderedIndex(getKey func(handle uint64) []byte) *orderedIndex {
	index := &orderedIndex{getKey: getKey}
	index.tree = btree.NewBTreeGOptions(func(a, b uint64) bool {
		return bytes.Compare(index.resolveKey(a), index.resolveKey(b)) < 0
	}, btree.Options{NoLocks: true})
	return index
}

func (x *orderedIndex) resolveKey(handle uint64) []byte {
	if handle == pivotHandle {
		return x.pivot
	}
	return x.getKey(handle)
}

// insert adds handle, replacing any handle with an equal key. Ascending
// insertion takes constant time.
func (x *orderedIndex) insert(handle uint64) { x.tree.Load(handle) }

func (x *orderedIndex) seek(target []byte, mode seekMode) (handle uint64, isFound bool) {
	if mode == seekBefore && len(target) == 0 {
		return x.tree.Max()
	}
	visit := func(candidate uint64) bool {
		handle, isFound = candidate, mode.accepts(x.getKey(candidate), target)
		return !isFound
	}
	x.pivot = target
	if mode == seekBefore {
		x.tree.Descend(pivotHandle, visit)
	} else {
		x.tree.Ascend(pivotHandle, visit)
	}
	x.pivot = nil
	return handle, isFound
}

// appendAdjacent appends up to count handles that follow or precede key.
func (x *orderedIndex) appendAdjacent(dst []uint64, key []byte, isForward bool, count int) []uint64 {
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
		x.tree.Ascend(pivotHandle, visit)
	} else {
		x.tree.Descend(pivotHandle, visit)
	}
	x.pivot = nil
	return dst
}
