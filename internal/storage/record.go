package storage

import (
	"encoding/binary"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// record is one cached key inside a segment:
//
//	size:u32 keyLength:u32 valueLength:u32 slot:u16 flags:u8 unused:u8 sequence:u64 key value padding
//
// The size, the slot and the key never change. The rest is guarded by the
// slot's mutex while cacheWriter.mutableSequence permits an overwrite in place.
type record []byte

const (
	recordHeaderBytes = 24
	recordAlignment   = 8

	recordIsAbsent = 1 << 0 // a delete, or a cached lookup that found nothing
	recordIsRead   = 1 << 1 // copied into a read segment, so never overwritten in place
)

func computeRecordSize(keyLength, valueLength int) int {
	return (recordHeaderBytes + keyLength + valueLength + recordAlignment - 1) &^ (recordAlignment - 1)
}

// initialize makes all of r one record.
func (r record) initialize(id slot.ID, key []byte) {
	binary.LittleEndian.PutUint32(r, uint32(len(r)))
	binary.LittleEndian.PutUint32(r[4:], uint32(len(key)))
	binary.LittleEndian.PutUint16(r[12:], uint16(id))
	copy(r[recordHeaderBytes:], key)
}

func (r record) setValue(value []byte, flags uint8, sequence uint64) {
	binary.LittleEndian.PutUint32(r[8:], uint32(len(value)))
	r[14] = flags
	binary.LittleEndian.PutUint64(r[16:], sequence)
	copy(r[r.getValueOffset():], value)
}

func (r record) getSize() int        { return int(binary.LittleEndian.Uint32(r)) }
func (r record) getSlot() slot.ID    { return slot.ID(binary.LittleEndian.Uint16(r[12:])) }
func (r record) getFlags() uint8     { return r[14] }
func (r record) getSequence() uint64 { return binary.LittleEndian.Uint64(r[16:]) }
func (r record) getKey() []byte      { return r[recordHeaderBytes:r.getValueOffset()] }

func (r record) getValueOffset() int {
	return recordHeaderBytes + int(binary.LittleEndian.Uint32(r[4:]))
}

func (r record) getValue() []byte {
	return r[r.getValueOffset():][:binary.LittleEndian.Uint32(r[8:])]
}

// isLive reports whether r has a value that none of tombstones hides.
func (r record) isLive(tombstones effects.TombstoneSet) bool {
	return r.getFlags()&recordIsAbsent == 0 && !tombstones.IsDeletedAfter(r.getKey(), r.getSequence())
}
