package keyspace

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Type is the data type of a key. Its values are stored.
type Type uint8

// The data types.
const (
	TypeNone Type = iota
	TypeString
	TypeHash
	TypeList
	TypeSet
	TypeSortedSet
	TypeOnceToken
	TypeStream
	typeLimit
)

var typeNames = [typeLimit]string{"none", "string", "hash", "list", "set", "zset", "once", "stream"}

// String returns the name that the TYPE command reports.
func (t Type) String() string { return typeNames[t] }

// Record is the decoded key record of one user key. Transaction.Lookup returns
// it; the caller changes the exported fields and passes it to Transaction.Save.
// Saving or deleting a record invalidates every other Record of the same key.
type Record struct {
	Key  []byte
	Type Type // TypeNone if the key does not exist
	// ExpireAtMillis is the last Unix millisecond at which the key exists, or 0.
	ExpireAtMillis int64
	// Version names the member keys of a large value. It is 0 for a packed value.
	Version uint64
	// Count is the number of elements; for a string, the number of bytes. A stream counts its groups
	// and their contents too.
	Count int64
	// Payload is the packed value, or the type's own metadata of a large value.
	// It aliases storage memory: replace it, never modify it in place.
	Payload []byte

	lifetime tokenLifetime
	position uint64
	stored   storedState
}

// storedState is what Save needs to know about the record that it replaces.
type storedState struct {
	valueType Type
	version   uint64
	count     int64
	metadata  uint64
	// removedCount is the number of elements removed from the version so far.
	removedCount int64
	// sweepAtMillis is the time of the key's expiry index entry, or 0. It may
	// precede the expiry, so that extending a TTL does not touch the index.
	sweepAtMillis int64
}

// Exists reports whether the record holds a value.
func (r *Record) Exists() bool { return r.Type != TypeNone }

// IsPacked reports whether Payload holds the whole value.
func (r *Record) IsPacked() bool { return r.Version == 0 }

// Reset makes the record an empty packed value of valueType without expiry.
// Save then drops the members of the previous value.
func (r *Record) Reset(valueType Type) {
	r.Type, r.ExpireAtMillis, r.Version, r.Count, r.Payload, r.lifetime = valueType, 0, 0, 0, nil, 0
}

// An encoded record is a header byte, the fields that it announces, and the
// payload:
//
//	header(1) [expireAt(8)] [sweepAt(8)] [version(uvarint) removedCount(uvarint)] count(uvarint) payload
//
// A ONCE token stores its tokenLifetime in place of the count.
const (
	headerTypeMask   = 0b0000_0111
	headerHasVersion = 0b0000_1000
	headerHasExpiry  = 0b0001_0000
	headerHasSweep   = 0b0010_0000
	headerFormatMask = 0b1100_0000
	headerFormatV1   = 0b0100_0000

	// maxMetadataBytes covers all fields and the integer of getMetadata.
	maxMetadataBytes = 1 + 2*8 + 3*binary.MaxVarintLen64 + 8
)

var errTruncatedRecord = errors.New("key record is truncated")

// appendMetadata appends all of the encoded record but the payload.
func (r *Record) appendMetadata(dst []byte) []byte {
	headerIndex := len(dst)
	dst = append(dst, headerFormatV1|byte(r.Type))
	if r.ExpireAtMillis != 0 {
		dst[headerIndex] |= headerHasExpiry
		dst = binary.BigEndian.AppendUint64(dst, uint64(r.ExpireAtMillis))
	}
	if r.stored.sweepAtMillis != 0 {
		dst[headerIndex] |= headerHasSweep
		dst = binary.BigEndian.AppendUint64(dst, uint64(r.stored.sweepAtMillis))
	}
	if r.Version != 0 {
		dst[headerIndex] |= headerHasVersion
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, r.Version), uint64(r.stored.removedCount))
	}
	if r.Type == TypeOnceToken {
		return binary.AppendUvarint(dst, uint64(r.lifetime))
	}
	return binary.AppendUvarint(dst, uint64(r.Count))
}

func (r *Record) decode(encoded []byte) error {
	if len(encoded) == 0 {
		return errTruncatedRecord
	}
	header, rest := encoded[0], encoded[1:]
	r.Type = Type(header & headerTypeMask)
	if header&headerFormatMask != headerFormatV1 || r.Type == TypeNone || r.Type >= typeLimit {
		return fmt.Errorf("key record header %#x has an unknown format or type", header)
	}
	if header&headerHasExpiry != 0 {
		if len(rest) < 8 {
			return errTruncatedRecord
		}
		r.ExpireAtMillis, rest = int64(binary.BigEndian.Uint64(rest)), rest[8:]
	}
	if header&headerHasSweep != 0 {
		if len(rest) < 8 {
			return errTruncatedRecord
		}
		r.stored.sweepAtMillis, rest = int64(binary.BigEndian.Uint64(rest)), rest[8:]
	}
	var removedCount uint64
	isValid := true
	if header&headerHasVersion != 0 {
		r.Version, rest, isValid = splitUvarint(rest)
		if isValid = isValid && r.Version != 0; isValid {
			removedCount, rest, isValid = splitUvarint(rest)
		}
	}
	count, rest, hasCount := splitUvarint(rest)
	if !isValid || !hasCount {
		return errTruncatedRecord
	}
	if r.Type == TypeOnceToken {
		r.lifetime, count = tokenLifetime(count), 0
	}
	r.Count, r.Payload, r.stored.removedCount = int64(count), rest[:len(rest):len(rest)], int64(removedCount)
	r.rememberStoredState()
	return nil
}

func splitUvarint(encoded []byte) (value uint64, rest []byte, isValid bool) {
	value, length := binary.Uvarint(encoded)
	return value, encoded[max(length, 0):], length > 0
}

// countRemovals estimates the tombstones among the members of Version.
func (r *Record) countRemovals() int64 {
	if r.IsPacked() || r.Version != r.stored.version {
		return 0
	}
	return r.stored.removedCount + max(r.stored.count-r.Count, 0)
}

// mustDecode panics on a malformed record: storage verifies checksums, so one
// can only come from a defect or from a newer format, and serving it could
// give a wrong answer.
func (r *Record) mustDecode(encoded []byte) {
	if err := r.decode(encoded); err != nil {
		panic(&CorruptRecordError{Key: r.Key, Cause: err})
	}
}

func (r *Record) rememberStoredState() {
	r.stored.valueType, r.stored.version, r.stored.count = r.Type, r.Version, r.Count
	r.stored.metadata = r.getMetadata()
}

// getMetadata returns the integer that is the payload of a large list, hash or string, or 0.
func (r *Record) getMetadata() uint64 {
	if r.IsPacked() || len(r.Payload) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(r.Payload)
}
