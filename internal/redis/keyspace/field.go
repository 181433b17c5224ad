package keyspace

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/storage"
)

// The member keys of a large hash or set, after the version's prefix:
//
//	'f' position(6) name    a field; sorted sets store their members this way too
//	'x' expireAt(8) name    expiry index of a hash's fields; empty value
//
// The position is a hash of the name. It makes a scan cursor stateless, spreads
// random picks, and gives all sets one order, in which they can be merged.
const (
	fieldSuffix       = 'f'
	fieldExpirySuffix = 'x'

	fieldPositionBits          = 48
	fieldKeyHeaderLength       = MemberPrefixLength + 1 + fieldPositionBits/8
	fieldExpiryKeyHeaderLength = MemberPrefixLength + 1 + 8
)

// AppendFieldKey appends the storage key of a field or member.
func AppendFieldKey(dst []byte, version uint64, name []byte) []byte {
	return append(appendFieldPosition(dst, version, xxh3.Hash(name)>>(64-fieldPositionBits)), name...)
}

// GetFieldName is the inverse of AppendFieldKey.
func GetFieldName(storageKey []byte) []byte { return storageKey[fieldKeyHeaderLength:] }

func appendFieldPosition(dst []byte, version, position uint64) []byte {
	dst = append(AppendMemberPrefix(dst, version), fieldSuffix, byte(position>>40), byte(position>>32))
	return binary.BigEndian.AppendUint32(dst, uint32(position))
}

func getFieldPosition(storageKey []byte) uint64 {
	return binary.BigEndian.Uint64(storageKey[fieldKeyHeaderLength-8:]) & (1<<fieldPositionBits - 1)
}

func appendFieldExpiryKey(dst []byte, version uint64, expireAtMillis int64, name []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(AppendMemberPrefix(dst, version), fieldExpirySuffix), uint64(expireAtMillis))
	return append(dst, name...)
}

// LoadNames reads fewer names one by one, and ignores those beyond maxLoadedNames.
const (
	minLoadedNames = 16
	maxLoadedNames = 4096
)

// LoadNames speeds up the lookups of the fields or members arguments[0], arguments[stride], and so
// on, by reading them from the disk together.
func (c *collection) LoadNames(arguments [][]byte, stride int) {
	nameCount := min((len(arguments)+stride-1)/stride, maxLoadedNames)
	if nameCount < minLoadedNames || c.IsPacked() || c.isVersionNew() {
		return
	}
	keys, byteCount := make([][]byte, nameCount), 0
	for index := range keys {
		byteCount += fieldKeyHeaderLength + len(arguments[index*stride])
	}
	arena := make([]byte, 0, byteCount)
	for index := range keys {
		start := len(arena)
		arena = AppendFieldKey(arena, c.Version, arguments[index*stride])
		keys[index] = arena[start:]
	}
	c.transaction.Txn.LoadKeys(keys)
}

// NewFieldScanner scans the fields of a version from firstPosition on.
func NewFieldScanner(version, firstPosition uint64) Scanner {
	return NewScanner(appendFieldPosition(nil, version, firstPosition), append(AppendMemberPrefix(nil, version), fieldSuffix+1))
}

// ScanFields visits about count fields of a version with their stored values,
// never stopping between two of one position. It returns the next cursor, or 0.
func ScanFields(reader storage.Reader, version, cursor uint64, count int64, visit func(name, storedValue []byte)) (nextCursor uint64) {
	if cursor >= 1<<fieldPositionBits {
		return 0
	}
	scanner := NewFieldScanner(version, cursor)
	scanner.ExpectEntries(count + 1)
	for visitedBytes := 0; scanner.Next(reader); count-- {
		position := getFieldPosition(scanner.Key())
		if (count <= 0 || visitedBytes > maxScanPageBytes) && position != cursor {
			return position
		}
		cursor = position
		visitedBytes += len(scanner.Key()) + len(scanner.Value())
		visit(GetFieldName(scanner.Key()), scanner.Value())
	}
	return 0
}

// The stored value of a hash field or set member is a flag byte, the expiry if
// the flag says so, and the value.
const fieldHasExpiry = 1

func appendFieldHeader(dst []byte, expireAtMillis int64) []byte {
	if expireAtMillis == 0 {
		return append(dst, 0)
	}
	return binary.BigEndian.AppendUint64(append(dst, fieldHasExpiry), uint64(expireAtMillis))
}

func decodeFieldValue(storedValue []byte) (value []byte, expireAtMillis int64) {
	if len(storedValue) > 8 && storedValue[0] == fieldHasExpiry {
		return storedValue[9:], int64(binary.BigEndian.Uint64(storedValue[1:]))
	}
	return storedValue[min(1, len(storedValue)):], 0
}
