package storage

import (
	"bytes"
	"sync"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// cursor reads one layer of a slot in key order, deleted keys included. A key
// that it returns is valid until its next move.
type cursor interface {
	seek(target []byte, mode seekMode) (key []byte, isValid bool)
	// step requires a valid position.
	step(isForward bool) (key []byte, isValid bool)
	// loadValue returns the value at the position; isLive is false for a deleted key.
	loadValue() (value []byte, isLive bool)
	// getTombstones returns the range deletes that hide keys of older layers.
	getTombstones() effects.TombstoneSet
}

// seekAdjacent moves c to the neighbor of key.
func seekAdjacent(c cursor, key []byte, isForward bool) ([]byte, bool) {
	if isForward {
		return c.seek(key, seekAfter)
	}
	return seekStrictlyBefore(c, key)
}

// seekStrictlyBefore is seekBefore for a target that is a key and not a bound.
func seekStrictlyBefore(c cursor, key []byte) ([]byte, bool) {
	if len(key) == 0 {
		return nil, false
	}
	return c.seek(key, seekBefore)
}

// precedes reports whether an iteration in the given direction reaches a before b.
func precedes(a, b []byte, isForward bool) bool {
	if isForward {
		return bytes.Compare(a, b) < 0
	}
	return bytes.Compare(a, b) > 0
}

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
	writeSetCursors [3]writeSetCursor
	layerCursors    [2]layerCursor
	byteStorage     [192]byte
}

type iteratorInput struct {
	cursor  cursor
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
func (it *Iterator) addInput(c cursor) { it.inputs = append(it.inputs, iteratorInput{cursor: c}) }

// addWriteSet is addInput for a writeSet, which mutex guards unless it is nil.
// These are added before other layers.
func (it *Iterator) addWriteSet(set *writeSet, mutex *sync.Mutex) {
	c := &it.writeSetCursors[len(it.inputs)]
	c.set, c.mutex = set, mutex
	c.loadTombstones()
	it.addInput(c)
}

// First moves to the lowest key.
func (it *Iterator) First() bool { return it.seek(it.lower, seekAtOrAfter) }

// Last moves to the highest key.
func (it *Iterator) Last() bool { return it.seek(it.upper, seekBefore) }

// SeekGE moves to the lowest key that is greater than or equal to key.
func (it *Iterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, it.lower) < 0 {
		return it.First()
	}
	return it.seek(key, seekAtOrAfter)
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
	return it.seek(key, seekBefore)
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

func (it *Iterator) seek(target []byte, mode seekMode) bool {
	it.isForward, it.current = mode != seekBefore, nil
	if !effects.IsBelowUpper(it.lower, it.upper) {
		it.isValid = false
		return false
	}
	if it.txn != nil && it.txn.sample.isActive {
		it.txn.recordAccess(target, hashKey(target), true)
	}
	for i := range it.inputs {
		input := &it.inputs[i]
		input.key, input.isValid = input.cursor.seek(target, mode)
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
		if input.key, input.isValid = input.cursor.step(true); input.isValid && effects.IsBelowUpper(input.key, it.exclusiveEnd) {
			it.key = append(it.key[:0], input.key...)
			it.value, it.isLive = input.cursor.loadValue()
			if it.finishRead(); it.isLive || it.includesDeletions {
				return true
			}
		}
	}
	for i := range staleCount {
		input := &it.inputs[i]
		input.key, input.isValid = seekAdjacent(input.cursor, it.key, isForward)
	}
	it.stepPastKey()
	return it.findVisibleKey()
}

func (it *Iterator) stepPastKey() {
	for i := range it.inputs {
		if input := &it.inputs[i]; input.isValid && bytes.Equal(input.key, it.key) {
			input.key, input.isValid = input.cursor.step(it.isForward)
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
		it.value, it.isLive = input.cursor.loadValue()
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
			tombstones := other.cursor.getTombstones()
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
		if input := &it.inputs[i]; input.isValid && (nearest < 0 || precedes(input.key, it.inputs[nearest].key, it.isForward)) {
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
		covering, isCovered := newer.cursor.getTombstones().FindCovering(input.key)
		switch {
		case !isCovered:
			continue
		case !it.isForward:
			input.key, input.isValid = seekStrictlyBefore(input.cursor, covering.Lower)
		case len(covering.Upper) == 0:
			input.isValid = false
		default:
			input.key, input.isValid = input.cursor.seek(covering.Upper, seekAtOrAfter)
		}
		return true
	}
	return false
}
