package lsm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// CheckpointKey follows the keys of all slots.
var CheckpointKey = AppendDiskKey(nil, 0xFFFE, nil)

const (
	SlotBitmapWords       = (SlotLimit + 63) / 64
	checkpointRecordBytes = 4 + 8 + 8*SlotBitmapWords
)

// CheckpointRecord is ingested atomically with the data that it describes:
//
//	formatVersion:u32 index:u64 slotsOnDisk:u64[257]   (little-endian)
type CheckpointRecord struct {
	Index uint64
	// SlotsOnDisk includes every slot that has keys on disk. A lookup in any
	// other slot needs no disk read.
	SlotsOnDisk SlotBitmap
}

func (r *CheckpointRecord) Encode() []byte {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 0, checkpointRecordBytes), FormatVersion)
	encoded = binary.LittleEndian.AppendUint64(encoded, r.Index)
	for _, word := range r.SlotsOnDisk {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return encoded
}

func decodeCheckpointRecord(encoded []byte) (r CheckpointRecord, err error) {
	if len(encoded) >= 4 {
		if version := binary.LittleEndian.Uint32(encoded); version != FormatVersion {
			return r, fmt.Errorf("data has format version %d; this binary supports %d", version, FormatVersion)
		}
	}
	if len(encoded) != checkpointRecordBytes {
		return r, fmt.Errorf("%w: checkpoint record has %d bytes, expected %d", ErrCorruption, len(encoded), checkpointRecordBytes)
	}
	r.Index = binary.LittleEndian.Uint64(encoded[4:])
	for i := range r.SlotsOnDisk {
		r.SlotsOnDisk[i] = binary.LittleEndian.Uint64(encoded[12+8*i:])
	}
	return r, nil
}

// ReadCheckpointRecord returns the zero record for a new store.
func (d *Disk) ReadCheckpointRecord() (CheckpointRecord, error) {
	encoded, closer, err := d.Database.Get(CheckpointKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return CheckpointRecord{}, nil
	} else if err != nil {
		return CheckpointRecord{}, err
	}
	defer closer.Close()
	return decodeCheckpointRecord(encoded)
}

// SlotBitmap is a set of slots and pseudo-slots.
type SlotBitmap [SlotBitmapWords]uint64

func (b *SlotBitmap) Contains(id slot.ID) bool { return b[id/64]>>(id%64)&1 != 0 }
func (b *SlotBitmap) Add(id slot.ID)           { b[id/64] |= 1 << (id % 64) }
func (b *SlotBitmap) Remove(id slot.ID)        { b[id/64] &^= 1 << (id % 64) }

// AtomicSlotBitmap publishes immutable slotBitmaps.
type AtomicSlotBitmap struct{ atomic.Pointer[SlotBitmap] }

func (b *AtomicSlotBitmap) Contains(id slot.ID) bool { return b.Load().Contains(id) }
