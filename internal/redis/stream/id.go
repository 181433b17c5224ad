// Package stream defines the parts of a Redis stream, which the stored layout, the commands and the
// RDB format share.
package stream

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
)

// ID identifies an entry. No entry has the zero ID.
type ID struct{ Millis, Sequence uint64 }

// MaxID is the greatest ID.
var MaxID = ID{math.MaxUint64, math.MaxUint64}

// Compare orders IDs by time, then by sequence number.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Millis, other.Millis), cmp.Compare(id.Sequence, other.Sequence))
}

// IsBelow reports whether id precedes other.
func (id ID) IsBelow(other ID) bool { return id.Compare(other) < 0 }

// IsZero reports whether id is 0-0.
func (id ID) IsZero() bool { return id == ID{} }

// Increment returns the successor of id, which MaxID lacks.
func (id ID) Increment() (next ID, exists bool) {
	sequence, carry := bits.Add64(id.Sequence, 1, 0)
	return ID{id.Millis + carry, sequence}, id != MaxID
}

// Decrement returns the predecessor of id, which the zero ID lacks.
func (id ID) Decrement() (previous ID, exists bool) {
	sequence, borrow := bits.Sub64(id.Sequence, 1, 0)
	return ID{id.Millis - borrow, sequence}, !id.IsZero()
}

// AppendText appends "millis-sequence".
func (id ID) AppendText(dst []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(dst, id.Millis, 10), '-'), id.Sequence, 10)
}

// ParseID parses "millis-sequence", or "millis", which gets defaultSequence.
func ParseID(text []byte, defaultSequence uint64) (id ID, isValid bool) {
	const maxTextBytes = 127
	if len(text) > maxTextBytes {
		return id, false
	}
	millis, sequence, hasSequence := bytes.Cut(text, []byte("-"))
	id.Millis, isValid = parseIDPart(millis)
	if id.Sequence = defaultSequence; isValid && hasSequence {
		id.Sequence, isValid = parseIDPart(sequence)
	}
	return id, isValid
}

// parseIDPart accepts leading white space and a plus sign, as Valkey does.
func parseIDPart(text []byte) (value uint64, isValid bool) {
	value, err := strconv.ParseUint(string(bytes.TrimPrefix(bytes.TrimLeft(text, " \t\n\v\f\r"), []byte("+"))), 10, 64)
	return value, err == nil
}

// AppendKey appends the stored form of id: for each part, its length and its big-endian bytes. Keys sort
// as their IDs do, and none is a prefix of another.
func (id ID) AppendKey(dst []byte) []byte {
	for _, part := range [...]uint64{id.Millis, id.Sequence} {
		var digits [8]byte
		binary.BigEndian.PutUint64(digits[:], part)
		length := (bits.Len64(part) + 7) / 8
		dst = append(append(dst, byte(length)), digits[8-length:]...)
	}
	return dst
}
