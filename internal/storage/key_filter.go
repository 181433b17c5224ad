package storage

import "encoding/binary"

// narrowPrefixBytes is the length of the prefix that the members of one large value share.
const narrowPrefixBytes = 9

// keyTag is the first byte of a key in bits 0 to 7, and a hash of the rest of its first
// narrowPrefixBytes in bits 8 to 23. It lets a layer select keys without reading them.
type keyTag uint32

const (
	firstByteMask keyTag = 1<<8 - 1
	narrowMask    keyTag = 1<<24 - 1
)

func computeKeyTag(key []byte) keyTag {
	const multiplier = 0x9e3779b97f4a7c15
	switch {
	case len(key) == 0:
		return 0
	case len(key) < narrowPrefixBytes:
		return keyTag(key[0])
	}
	return keyTag(key[0]) | keyTag(binary.BigEndian.Uint64(key[1:])*multiplier>>48)<<8
}

// keyFilter accepts all keys, those with one first byte, or, if it is narrow, a superset of those
// with one prefix of narrowPrefixBytes.
type keyFilter struct{ mask, tag keyTag }

var anyKey keyFilter

// chooseKeyFilter returns the narrowest filter that accepts all keys in [lower, upper).
func chooseKeyFilter(lower, upper []byte) keyFilter {
	if len(lower) == 0 || len(upper) == 0 {
		return anyKey
	}
	if len(lower) >= narrowPrefixBytes && len(upper) >= narrowPrefixBytes && lower[0] == upper[0] {
		distance := binary.BigEndian.Uint64(upper[1:]) - binary.BigEndian.Uint64(lower[1:])
		if distance == 0 || distance == 1 && len(upper) == narrowPrefixBytes {
			return keyFilter{narrowMask, computeKeyTag(lower)}
		}
	}
	if lower[0] == upper[0] || len(upper) == 1 && int(lower[0])+1 == int(upper[0]) {
		return keyFilter{firstByteMask, keyTag(lower[0])}
	}
	return anyKey
}

func (f keyFilter) accepts(tag keyTag) bool { return tag&f.mask == f.tag }

func (f keyFilter) isNarrow() bool { return f.mask == narrowMask }

// widen returns the filter of the first byte of a narrow filter.
func (f keyFilter) widen() keyFilter { return keyFilter{firstByteMask, f.tag & firstByteMask} }
