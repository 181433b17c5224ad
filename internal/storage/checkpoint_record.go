package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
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

// formatVersionError is the format version of an intact record that this binary does not support.
type formatVersionError uint32

func (e formatVersionError) Error() string {
	return fmt.Sprintf("data has format version %d; this binary supports %d", uint32(e), FormatVersion)
}

func decodeCheckpointRecord(encoded []byte) (r checkpointRecord, err error) {
	if len(encoded) >= 4 {
		if version := binary.LittleEndian.Uint32(encoded); version != FormatVersion {
			return r, formatVersionError(version)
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

// encodeIndexKey returns the key of a tombstone that follows the checkpoint record. It is the upper bound of the
// record's table, so the MANIFEST holds a second copy of index until a compaction drops the tombstone.
func encodeIndexKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(checkpointKey), index)
}

// findIndexInManifest returns the index of the checkpoint record without reading its table. The tombstone must be the
// newest write in that key range, because earlier releases write records without one.
func (d *disk) findIndexInManifest() (index uint64, isFound bool) {
	levels, err := d.database.SSTables(pebble.WithKeyRangeFilter(checkpointKey, appendDiskKey(nil, 0xFFFF, nil)))
	tables := slices.Concat(levels...)
	if err != nil || len(tables) == 0 {
		return 0, false
	}
	newest := slices.MaxFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	encoded, hasPrefix := bytes.CutPrefix(newest.Largest.UserKey, checkpointKey)
	if !hasPrefix || len(encoded) != 8 || newest.Largest.SeqNum() != newest.LargestSeqNum || newest.LargestSeqNum == 0 {
		return 0, false
	}
	return binary.BigEndian.Uint64(encoded), true
}

// slotBitmap is a set of slots and pseudo-slots.
type slotBitmap [slotBitmapWords]uint64

func (b *slotBitmap) contains(id slot.ID) bool { return b[id/64]>>(id%64)&1 != 0 }
func (b *slotBitmap) add(id slot.ID)           { b[id/64] |= 1 << (id % 64) }
func (b *slotBitmap) remove(id slot.ID)        { b[id/64] &^= 1 << (id % 64) }

// atomicSlotBitmap publishes immutable slotBitmaps.
type atomicSlotBitmap struct{ atomic.Pointer[slotBitmap] }

func (b *atomicSlotBitmap) contains(id slot.ID) bool { return b.Load().contains(id) }
