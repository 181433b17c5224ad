package storage

import (
	"bytes"
	"slices"
	"sort"
)

// tombstone is a range delete of [lower, upper). It hides the writes whose
// sequence is lower than its own.
type tombstone struct {
	lower, upper []byte // an empty upper is the end of the slot
	sequence     uint64
}

// tombstoneSet is a sorted list of disjoint tombstones.
type tombstoneSet []tombstone

// insert adds a tombstone that is newer than all others. It retains lower and
// upper, and modifies the list in place.
func (s tombstoneSet) insert(lower, upper []byte, sequence uint64) tombstoneSet {
	first := s.search(lower)
	end := first
	for end < len(s) && isBelowUpper(s[end].lower, upper) {
		end++
	}
	pieces := make([]tombstone, 0, 3)
	if first < end && bytes.Compare(s[first].lower, lower) < 0 {
		pieces = append(pieces, tombstone{s[first].lower, lower, s[first].sequence})
	}
	pieces = append(pieces, tombstone{lower, upper, sequence})
	if first < end && len(upper) > 0 && isBelowUpper(upper, s[end-1].upper) {
		pieces = append(pieces, tombstone{upper, s[end-1].upper, s[end-1].sequence})
	}
	return slices.Replace(s, first, end, pieces...)
}

// search returns the index of the first tombstone that ends after key.
func (s tombstoneSet) search(key []byte) int {
	return sort.Search(len(s), func(i int) bool { return isBelowUpper(key, s[i].upper) })
}

// findCovering returns the tombstone that contains key.
func (s tombstoneSet) findCovering(key []byte) (covering tombstone, isFound bool) {
	if len(s) == 0 {
		return tombstone{}, false
	}
	if i := s.search(key); i < len(s) && bytes.Compare(s[i].lower, key) <= 0 {
		return s[i], true
	}
	return tombstone{}, false
}

// isDeletedAfter reports whether a tombstone hides a write of key with the given sequence number.
func (s tombstoneSet) isDeletedAfter(key []byte, sequence uint64) bool {
	covering, isFound := s.findCovering(key)
	return isFound && covering.sequence > sequence
}

// coversSlot reports whether every key is inside a tombstone.
func (s tombstoneSet) coversSlot() bool {
	var end []byte
	for _, span := range s {
		if !bytes.Equal(span.lower, end) {
			return false
		}
		end = span.upper
	}
	return len(s) > 0 && len(end) == 0
}
