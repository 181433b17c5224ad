package effects

import (
	"bytes"
	"slices"
	"sort"
)

// Tombstone is a range delete of [lower, upper). It hides the writes whose
// sequence is lower than its own.
type Tombstone struct {
	Lower, Upper []byte // an empty upper is the end of the slot
	Sequence     uint64
}

// TombstoneSet is a sorted list of disjoint tombstones.
type TombstoneSet []Tombstone

// Insert adds a tombstone that is newer than all others. It retains lower and
// upper, and modifies the list in place.
func (s TombstoneSet) Insert(lower, upper []byte, sequence uint64) TombstoneSet {
	first := s.Search(lower)
	end := first
	for end < len(s) && IsBelowUpper(s[end].Lower, upper) {
		end++
	}
	pieces := make([]Tombstone, 0, 3)
	if first < end && bytes.Compare(s[first].Lower, lower) < 0 {
		pieces = append(pieces, Tombstone{s[first].Lower, lower, s[first].Sequence})
	}
	pieces = append(pieces, Tombstone{lower, upper, sequence})
	if first < end && len(upper) > 0 && IsBelowUpper(upper, s[end-1].Upper) {
		pieces = append(pieces, Tombstone{upper, s[end-1].Upper, s[end-1].Sequence})
	}
	return slices.Replace(s, first, end, pieces...)
}

// Search returns the index of the first tombstone that ends after key.
func (s TombstoneSet) Search(key []byte) int {
	return sort.Search(len(s), func(i int) bool { return IsBelowUpper(key, s[i].Upper) })
}

// FindCovering returns the tombstone that contains key.
func (s TombstoneSet) FindCovering(key []byte) (covering Tombstone, isFound bool) {
	if len(s) == 0 {
		return Tombstone{}, false
	}
	if i := s.Search(key); i < len(s) && bytes.Compare(s[i].Lower, key) <= 0 {
		return s[i], true
	}
	return Tombstone{}, false
}

// IsDeletedAfter reports whether a tombstone hides a write of key with the given sequence number.
func (s TombstoneSet) IsDeletedAfter(key []byte, sequence uint64) bool {
	covering, isFound := s.FindCovering(key)
	return isFound && covering.Sequence > sequence
}

// CoversSlot reports whether every key is inside a tombstone.
func (s TombstoneSet) CoversSlot() bool {
	var end []byte
	for _, span := range s {
		if !bytes.Equal(span.Lower, end) {
			return false
		}
		end = span.Upper
	}
	return len(s) > 0 && len(end) == 0
}
