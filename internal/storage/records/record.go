package records

import (
	"encoding/binary"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// Record is one cached key inside a segment:
//
//	size:u32 keyLength:u32 valueLength:u32 slot:u16 flags:u8 unused:u8 sequence:u64 key value padding
//
// The size, the slot and the key never change. The rest is guarded by the
// slot's mutex while cacheWriter.mutableSequence permits an overwrite in place.
type Record []byte

const (
	HeaderBytes     = 24
	recordAlignment = 8

	FlagAbsent = 1 << 0 // a delete, or a cached lookup that found nothing
	FlagRead   = 1 << 1 // copied into a read segment, so never overwritten in place
)

// ComputeSize includes the header and the padding.
func ComputeSize(keyLength, valueLength int) int {
	return (HeaderBytes + keyLength + valueLength + recordAlignment - 1) &^ (recordAlignment - 1)
}

// Initialize makes all of r one record.
func (r Record) Initialize(id slot.ID, key []byte) {
	binary.LittleEndian.PutUint32(r, uint32(len(r)))
	binary.LittleEndian.PutUint32(r[4:], uint32(len(key)))
	binary.LittleEndian.PutUint16(r[12:], uint16(id))
	copy(r[HeaderBytes:], key)
}

// SetValue needs a value that fits r.
func (r Record) SetValue(value []byte, flags uint8, sequence uint64) {
	binary.LittleEndian.PutUint32(r[8:], uint32(len(value)))
	r[14] = flags
	binary.LittleEndian.PutUint64(r[16:], sequence)
	copy(r[r.getValueOffset():], value)
}

// GetSize returns the size that r was allocated with.
func (r Record) GetSize() int { return int(binary.LittleEndian.Uint32(r)) }

// GetSlot returns the slot.
func (r Record) GetSlot() slot.ID { return slot.ID(binary.LittleEndian.Uint16(r[12:])) }

// GetFlags returns the flags.
func (r Record) GetFlags() uint8 { return r[14] }

// GetSequence returns the sequence number of the last write.
func (r Record) GetSequence() uint64 { return binary.LittleEndian.Uint64(r[16:]) }

// GetKey returns the key.
func (r Record) GetKey() []byte { return r[HeaderBytes:r.getValueOffset()] }

func (r Record) getValueOffset() int {
	return HeaderBytes + int(binary.LittleEndian.Uint32(r[4:]))
}

// GetValue returns the value.
func (r Record) GetValue() []byte {
	return r[r.getValueOffset():][:binary.LittleEndian.Uint32(r[8:])]
}

// IsLive reports whether r has a value that none of tombstones hides.
func (r Record) IsLive(tombstones effects.TombstoneSet) bool {
	return r.GetFlags()&FlagAbsent == 0 && !tombstones.IsDeletedAfter(r.GetKey(), r.GetSequence())
}
