// Package keyspace maps Redis keys and values to the storage keys of one slot.
//
// slotRecordKinds lists those storage keys, which are all relative to the slot.
//
// A version is unique within its slot and does not mention the user key, so
// renaming, deleting or overwriting a large value changes only its key record.
package keyspace

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	countPrefix    = 'c'
	deadlinePrefix = 'd'
	expiryPrefix   = 'e'
	cleanupPrefix  = 'g'
	horizonPrefix  = 'h'
	recordPrefix   = 'k'
	memberPrefix   = 'm'
	messagePrefix  = 'n'
	requestPrefix  = 'q'
	restorePrefix  = 'r'
	spillPrefix    = 't'
	versionPrefix  = 'v'
)

const (
	// PositionBits is the width of a key's position within its slot. With the
	// 14 bits of the slot, a SCAN cursor stays exact in a float64.
	PositionBits = tagHashBits + keyHashBits
	tagHashBits  = 19
	keyHashBits  = 20

	recordKeyHeaderLength = 1 + 5
	expiryKeyHeaderLength = 1 + 8

	// MemberPrefixLength is the length of the prefix that AppendMemberPrefix appends.
	MemberPrefixLength = 1 + 8
)

var (
	countKey    = []byte{countPrefix}
	deadlineKey = []byte{deadlinePrefix}
	horizonKey  = []byte{horizonPrefix}
	versionKey  = []byte{versionPrefix}
)

func computePosition(key []byte) uint64 {
	position, _ := computePositionAndTag(key)
	return position
}

// computePositionAndTag orders keys by the hash of their tag first, so that the
// records of one tag share disk blocks.
func computePositionAndTag(key []byte) (position uint64, _ Tag) {
	keyHash := xxh3.Hash(key)
	tagHash := keyHash
	if tag := slot.FindHashTag(key); len(tag) != len(key) {
		tagHash = xxh3.Hash(tag)
	}
	return tagHash>>(64-tagHashBits)<<keyHashBits | keyHash&(1<<keyHashBits-1), Tag(tagHash)
}

func appendRecordKey(dst []byte, position uint64, key []byte) []byte {
	dst = append(dst, recordPrefix, byte(position>>32))
	dst = binary.BigEndian.AppendUint32(dst, uint32(position))
	return append(dst, key...)
}

func splitRecordKey(storageKey []byte) (position uint64, key []byte) {
	position = uint64(storageKey[1])<<32 | uint64(binary.BigEndian.Uint32(storageKey[2:]))
	return position, storageKey[recordKeyHeaderLength:]
}

func appendExpiryKey(dst []byte, sweepAtMillis int64, key []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, expiryPrefix), uint64(sweepAtMillis))
	return append(dst, key...)
}

func appendCleanupKey(dst []byte, version uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, cleanupPrefix), version)
}

// AppendMemberPrefix appends the prefix of all storage keys of a version.
// Neither those keys' suffixes nor their values may contain the version, so
// that a value can be copied to another version byte for byte.
func AppendMemberPrefix(dst []byte, version uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, memberPrefix), version)
}

// GetMemberBounds returns the half-open range of all storage keys of a version.
func GetMemberBounds(version uint64) (lower, upper []byte) {
	bounds := make([]byte, 0, 2*MemberPrefixLength)
	bounds = AppendMemberPrefix(AppendMemberPrefix(bounds, version), version+1)
	return bounds[:MemberPrefixLength:MemberPrefixLength], bounds[MemberPrefixLength:]
}

func getPrefixBounds(prefix byte) (lower, upper []byte) {
	return []byte{prefix}, []byte{prefix + 1}
}
