// Package ordered has the cursor that each layer of a slot implements, and the index that sorts a layer in memory.
package ordered

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// Cursor reads one layer of a slot in key order, deleted keys included. A key
// that it returns is valid until its next move.
type Cursor interface {
	Seek(target []byte, mode SeekMode) (key []byte, isValid bool)
	// Step requires a valid position.
	Step(isForward bool) (key []byte, isValid bool)
	// LoadValue returns the value at the position; isLive is false for a deleted key.
	LoadValue() (value []byte, isLive bool)
	// GetTombstones returns the range deletes that hide keys of older layers.
	GetTombstones() effects.TombstoneSet
}

// SeekAdjacent moves c to the neighbor of key.
func SeekAdjacent(c Cursor, key []byte, isForward bool) ([]byte, bool) {
	if isForward {
		return c.Seek(key, SeekAfter)
	}
	return SeekStrictlyBefore(c, key)
}

// SeekStrictlyBefore is seekBefore for a target that is a key and not a bound.
func SeekStrictlyBefore(c Cursor, key []byte) ([]byte, bool) {
	if len(key) == 0 {
		return nil, false
	}
	return c.Seek(key, SeekBefore)
}

// Precedes reports whether an iteration in the given direction reaches a before b.
func Precedes(a, b []byte, isForward bool) bool {
	if isForward {
		return bytes.Compare(a, b) < 0
	}
	return bytes.Compare(a, b) > 0
}
