package storage

import (
	"bytes"
	"math/big"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// splitKeyBytes is the length of the disk keys among which findSplitKey bisects.
const splitKeyBytes = 40

// splitSlots is splitSpan up to the end of all slots.
func (d *disk) splitSlots(slots slot.Set, start Cursor, bytesPerPart int64) []Cursor {
	return slices.Collect(func(yield func(Cursor) bool) {
		d.splitSpan(slots, start, Cursor{Slot: slot.Count}, bytesPerPart, yield)
	})
}

// splitSpan yields ascending positions in (start, end) that divide slots into parts of about
// bytesPerPart on disk. It reads only index blocks, and reports false if yield has stopped it.
func (d *disk) splitSpan(slots slot.Set, start, end Cursor, bytesPerPart int64, yield func(Cursor) bool) bool {
	bytesPerPart = max(bytesPerPart, 8)
	targetBytes := bytesPerPart // from the start of the current range to the next position
	for _, r := range slots.ListRanges() {
		span := getDiskSpan(r)
		if span.Start, span.End = maxKey(span.Start, start.encodeDiskKey()), minKey(span.End, end.encodeDiskKey()); bytes.Compare(span.Start, span.End) >= 0 {
			continue
		}
		// Estimates count whole blocks, so only those from one origin add up.
		spanBytes := d.estimateBytes(span.Start, span.End)
		for lower := span.Start; targetBytes+bytesPerPart/4 < spanBytes; {
			if lower = d.findSplitKey(span, lower, targetBytes, bytesPerPart/8); bytes.Equal(lower, span.End) {
				break
			}
			if !yield(decodeDiskCursor(lower)) {
				return false
			}
			targetBytes = max(targetBytes, d.estimateBytes(span.Start, lower)) + bytesPerPart
		}
		targetBytes = max(targetBytes-spanBytes, 0)
	}
	return true
}

// findSplitKey returns a disk key in (lower, span.End] that about targetBytes of span precede.
func (d *disk) findSplitKey(span pebble.KeyRange, lower []byte, targetBytes, toleranceBytes int64) []byte {
	decode := func(key []byte) *big.Int {
		var padded [splitKeyBytes]byte
		copy(padded[:], key)
		return new(big.Int).SetBytes(padded[:])
	}
	low, high, best := decode(lower), decode(span.End), span.End
	for {
		middle := new(big.Int).Add(low, high)
		if middle.Rsh(middle, 1).Cmp(low) == 0 {
			return best
		}
		key := middle.FillBytes(make([]byte, splitKeyBytes))
		key = key[:max(len(bytes.TrimRight(key, "\x00")), slotPrefixBytes)]
		switch size := d.estimateBytes(span.Start, key); {
		case size < targetBytes:
			low = middle
		case size <= targetBytes+toleranceBytes:
			return key
		default:
			high, best = middle, key
		}
	}
}
