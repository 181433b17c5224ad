package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// checkpointKey follows the keys of all slots.
var checkpointKey = appendDiskKey(nil, 0xFFFE, nil)

const (
	slotBitmapWords       = (SlotLimit + 63) / 64
	checkpointRecordBytes = 4 + 8 + 8*slotBitmapWords
)

// checkpointRecord is ingested atomically with the data that it describes:
//
//	formatVersion:u32 index:u64 slotsOnDisk:u64[257]   (little-endian)
type checkpointRecord struct {
	index uint64
	// slotsOnDisk includes every slot that has keys on disk. A lookup in any
	// other slot needs no disk read.
	slotsOnDisk slotBitmap
}

func (r *checkpointRecord) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 0, checkpointRecordBytes), FormatVersion)
	encoded = binary.LittleEndian.AppendUint64(encoded, r.index)
	for _, word := range r.slotsOnDisk {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return encoded
}

func decodeCheckpointRecord(encoded []byte) (r checkpointRecord, err error) {
	if len(encoded) >= 4 {
		if version := binary.LittleEndian.Uint32(encoded); version != FormatVersion {
			return r, fmt.Errorf("data has format version %d; this binary supports %d", version, FormatVersion)
		}
	}
	if len(encoded) != checkpointRecordBytes {
		return r, fmt.Errorf("%w: checkpoint record has %d bytes, expected %d", ErrCorruption, len(encoded), checkpointRecordBytes)
	}
	r.index = binary.LittleEndian.Uint64(encoded[4:])
	for i := range r.slotsOnDisk {
		r.slotsOnDisk[i] = binary.LittleEndian.Uint64(encoded[12+8*i:])
	}
	return r, nil
}

// readCheckpointRecord returns the zero record for a new store.
func (d *disk) readCheckpointRecord() (checkpointRecord, error) {
	encoded, closer, err := d.database.Get(checkpointKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return checkpointRecord{}, nil
	} else if err != nil {
		return checkpointRecord{}, err
	}
	defer closer.Close()
	return decodeCheckpointRecord(encoded)
}

// slotBitmap is a set of slots and pseudo-slots.
type slotBitmap [slotBitmapWords]uint64

func (b *slotBitmap) contains(id slot.ID) bool { return b[id/64]>>(id%64)&1 != 0 }
func (b *slotBitmap) add(id slot.ID)           { b[id/64] |= 1 << (id % 64) }
func (b *slotBitmap) remove(id slot.ID)        { b[id/64] &^= 1 << (id % 64) }

// atomicSlotBitmap publishes immutable slotBitmaps.
type atomicSlotBitmap struct{ atomic.Pointer[slotBitmap] }

func (b *atomicSlotBitmap) contains(id slot.ID) bool { return b.Load().contains(id) }
