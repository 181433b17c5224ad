package storage

import (
	"bytes"
	"sync"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/ordered"
	"github.com/slotkv/slotkv/internal/storage/writeset"
)

// Iterator reads the keys of a range of one slot in order. Every move returns
// Valid(). Key and Value are valid until the next move, and must not be modified.
//
// An iterator of a Txn tolerates writes to that Txn: each move observes all
// writes made before it. Next and Prev on an invalid iterator return false.
type Iterator struct {
	inputs       []iteratorInput // newest layer first
	lower, upper []byte
	key, value   []byte
	isValid      bool
	isForward    bool
	// isLive is false at a deleted key, which only includesDeletions exposes.
	isLive            bool
	includesDeletions bool

	// current is the input of key. If hasExclusiveRange, no other input has or hides a key between key and exclusiveEnd.
	current           *iteratorInput
	hasExclusiveRange bool
	exclusiveEnd      []byte

	txn         *Txn   // nil unless the first input reads the writes of a Txn
	txnRevision uint64 // Txn.revision when the first input was positioned
	disk        diskCursor
	part        *viewPart // nil outside View.ReadPart

	// Inline storage keeps the common iterator to one allocation.
	inputStorage    [5]iteratorInput
	writeSetCursors [3]writeset.Cursor
	layerCursors    [2]layerCursor
	byteStorage     [192]byte
}

type iteratorInput struct {
	cursor  ordered.Cursor
	key     []byte
	isValid bool
}

func newIterator(lower, upper []byte) *Iterator {
	it := &Iterator{}
	it.inputs = it.inputStorage[:0]
	bounds := append(append(it.byteStorage[:0], lower...), upper...)
	it.lower, it.upper, it.key = bounds[:len(lower)], bounds[len(lower):], bounds[len(bounds):]
	return it
}

// addInput adds a layer that is older than all added before.
func (it *Iterator) addInput(c ordered.Cursor) {
	it.inputs = append(it.inputs, iteratorInput{cursor: c})
}

// addWriteSet is addInput for a writeSet, which mutex guards unless it is nil.
// These are added before other layers.
func (it *Iterator) addWriteSet(set *writeset.Set, mutex *sync.Mutex) {
	c := &it.writeSetCursors[len(it.inputs)]
	c.Set, c.Mutex = set, mutex
	c.LoadTombstones()
	it.addInput(c)
}

// First moves to the lowest key.
func (it *Iterator) First() bool { return it.seek(it.lower, ordered.SeekAtOrAfter) }

// Last moves to the highest key.
func (it *Iterator) Last() bool { return it.seek(it.upper, ordered.SeekBefore) }

// SeekGE moves to the lowest key that is greater than or equal to key.
func (it *Iterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, it.lower) < 0 {
		return it.First()
	}
	return it.seek(key, ordered.SeekAtOrAfter)
}

// SeekLT moves to the highest key that is less than key.
func (it *Iterator) SeekLT(key []byte) bool {
	if len(key) == 0 {
		it.isValid = false
		return false
	}
	if !effects.IsBelowUpper(key, it.upper) {
		return it.Last()
	}
	return it.seek(key, ordered.SeekBefore)
}

// Next moves to the following key.
func (it *Iterator) Next() bool { return it.move(true) }

// Prev moves to the preceding key.
func (it *Iterator) Prev() bool { return it.move(false) }

// Valid reports whether the iterator is positioned at a key.
func (it *Iterator) Valid() bool { return it.isValid }

// Key returns the slot-relative key at the position.
func (it *Iterator) Key() []byte { return it.key[:len(it.key):len(it.key)] }

// Value returns the value at the position.
func (it *Iterator) Value() []byte { return it.value[:len(it.value):len(it.value)] }

// Close releases the iterator, except for its Key. It is idempotent.
func (it *Iterator) Close() {
	it.disk.close()
	it.inputs, it.isValid, it.txn = nil, false, nil
}

func (it *Iterator) seek(target []byte, mode ordered.SeekMode) bool {
	it.isForward, it.current = mode != ordered.SeekBefore, nil
	if !effects.IsBelowUpper(it.lower, it.upper) {
		it.isValid = false
		return false
	}
	if it.txn != nil && it.txn.sample.isActive {
		it.txn.recordAccess(target, ordered.HashKey(target), true)
	}
	for i := range it.inputs {
		input := &it.inputs[i]
		input.key, input.isValid = input.cursor.Seek(target, mode)
	}
	return it.findVisibleKey()
}

func (it *Iterator) move(isForward bool) bool {
	if !it.isValid {
		return false
	}
	staleCount := 0
	if isForward != it.isForward {
		it.isForward, staleCount = isForward, len(it.inputs)
	} else if it.txn != nil && it.txn.revision != it.txnRevision {
		staleCount = 1
		if it.txn.rollbackRevision > it.txnRevision {
			// The inputs may have skipped a range whose delete was rolled back.
			staleCount = len(it.inputs)
		}
	}
	if input := it.current; staleCount == 0 && it.hasExclusiveRange {
		if input.key, input.isValid = input.cursor.Step(true); input.isValid && effects.IsBelowUpper(input.key, it.exclusiveEnd) {
			it.key = append(it.key[:0], input.key...)
			it.value, it.isLive = input.cursor.LoadValue()
			if it.finishRead(); it.isLive || it.includesDeletions {
				return true
			}
		}
	}
	for i := range staleCount {
		input := &it.inputs[i]
		input.key, input.isValid = ordered.SeekAdjacent(input.cursor, it.key, isForward)
	}
	it.stepPastKey()
	return it.findVisibleKey()
}

func (it *Iterator) stepPastKey() {
	for i := range it.inputs {
		if input := &it.inputs[i]; input.isValid && bytes.Equal(input.key, it.key) {
			input.key, input.isValid = input.cursor.Step(it.isForward)
		}
	}
}

// findVisibleKey advances the inputs to the nearest key that is not deleted.
func (it *Iterator) findVisibleKey() bool {
	if it.hasExclusiveRange = false; it.txn != nil {
		it.txnRevision = it.txn.revision
	}
	for {
		nearest := it.findNearestInput()
		if nearest < 0 {
			it.finishRead()
			it.isValid = false
			return false
		}
		if it.skipDeletedRange(nearest) {
			continue
		}
		input := &it.inputs[nearest]
		it.key = append(it.key[:0], input.key...)
		it.value, it.isLive = input.cursor.LoadValue()
		if it.part != nil && it.part.admitEntry(it) {
			return it.seekCurrentKey()
		}
		it.finishRead()
		if it.isLive || it.includesDeletions {
			if it.current == input && it.isForward && it.part == nil {
				it.findExclusiveRange(nearest)
			}
			it.isValid, it.current = true, input
			return true
		}
		it.stepPastKey()
	}
}

// findExclusiveRange follows two consecutive keys of input index. One input usually holds most keys of a range.
func (it *Iterator) findExclusiveRange(index int) {
	end := it.upper
	for i := range it.inputs {
		other := &it.inputs[i]
		if i != index && other.isValid && effects.IsBelowUpper(other.key, end) {
			end = other.key
		}
		if i < index {
			tombstones := other.cursor.GetTombstones()
			if next := tombstones.Search(it.key); next < len(tombstones) && effects.IsBelowUpper(tombstones[next].Lower, end) {
				end = tombstones[next].Lower
			}
		}
	}
	it.hasExclusiveRange, it.exclusiveEnd = true, end
}

func (it *Iterator) finishRead() {
	if it.txn != nil {
		if it.txn.isRangeOutdated(it.lower, it.upper) {
			it.txn.Abort()
		}
		it.txn.finishRead(len(it.key) + len(it.value))
	}
}

// findNearestInput returns the newest input at the nearest key within the
// bounds, or -1.
func (it *Iterator) findNearestInput() int {
	nearest := -1
	for i := range it.inputs {
		if input := &it.inputs[i]; input.isValid && (nearest < 0 || ordered.Precedes(input.key, it.inputs[nearest].key, it.isForward)) {
			nearest = i
		}
	}
	if nearest < 0 {
		return -1
	}
	key := it.inputs[nearest].key
	if it.isForward && !effects.IsBelowUpper(key, it.upper) || !it.isForward && bytes.Compare(key, it.lower) < 0 {
		return -1
	}
	return nearest
}

// skipDeletedRange moves input index past a range delete of a newer layer that
// covers its key, and reports whether there was one.
func (it *Iterator) skipDeletedRange(index int) bool {
	input := &it.inputs[index]
	for _, newer := range it.inputs[:index] {
		covering, isCovered := newer.cursor.GetTombstones().FindCovering(input.key)
		switch {
		case !isCovered:
			continue
		case !it.isForward:
			input.key, input.isValid = ordered.SeekStrictlyBefore(input.cursor, covering.Lower)
		case len(covering.Upper) == 0:
			input.isValid = false
		default:
			input.key, input.isValid = input.cursor.Seek(covering.Upper, ordered.SeekAtOrAfter)
		}
		return true
	}
	return false
}
