package storage

import (
	"bytes"
	"errors"
	"io"
	"math/big"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// splitKeyBytes is the length of the disk keys among which SplitCursors bisects.
const splitKeyBytes = 40

// TableSummary counts the keys of a table, and the uncompressed bytes of its keys and values.
type TableSummary struct{ KeyCount, ByteCount int64 }

// WriteTable writes the keys of slots in [start, end) as one compressed table
// for Store.IngestTable. It writes each block by itself, and nothing if there is no such key.
// The end of all slots is Cursor{Slot: slot.Count}.
func (s *Snapshot) WriteTable(writer io.Writer, slots slot.Set, start, end Cursor) (summary TableSummary, err error) {
	output := &streamWritable{writer: writer}
	var table *sstable.Writer
	var diskKey []byte
	for id, isFound := slots.FindNext(start.Slot); isFound && err == nil; id, isFound = slots.FindNext(id + 1) {
		var lower, upper []byte
		if id == start.Slot {
			lower = start.Key
		}
		if id >= end.Slot {
			if upper = end.Key; id > end.Slot || len(upper) == 0 {
				break
			}
		}
		it := s.NewIterator(id, lower, upper)
		for isValid := it.First(); isValid && err == nil; isValid = it.Next() {
			if table == nil {
				table = sstable.NewWriter(output, s.store.disk.makeWriterOptions())
			}
			diskKey = appendDiskKey(diskKey[:0], id, it.key)
			err = table.Set(diskKey, it.value)
			summary.KeyCount++
			summary.ByteCount += int64(len(it.key) + len(it.value))
		}
		it.Close()
	}
	if table != nil {
		err = errors.Join(err, table.Close())
	}
	return summary, err
}

// streamWritable adapts a stream to the output of a table writer.
type streamWritable struct{ writer io.Writer }

func (w *streamWritable) Write(data []byte) error {
	_, err := w.writer.Write(data)
	return err
}

func (w *streamWritable) Finish() error { return nil }
func (w *streamWritable) Abort()        {}

// SplitCursors returns ascending positions after start that divide slots into
// parts of about bytesPerPart on disk. It reads only index blocks.
func (s *Snapshot) SplitCursors(slots slot.Set, start Cursor, bytesPerPart int64) []Cursor {
	<-s.ready
	return s.store.disk.splitSlots(slots, start, bytesPerPart)
}

func (d *disk) splitSlots(slots slot.Set, start Cursor, bytesPerPart int64) (cursors []Cursor) {
	bytesPerPart = max(bytesPerPart, 8)
	targetBytes := bytesPerPart // from the start of the current range to the next position
	for _, r := range slots.ListRanges() {
		span := getDiskSpan(r)
		if first := appendDiskKey(nil, start.Slot, start.Key); bytes.Compare(first, span.End) >= 0 {
			continue
		} else if bytes.Compare(first, span.Start) > 0 {
			span.Start = first
		}
		// Estimates count whole blocks, so only those from one origin add up.
		spanBytes := d.estimateBytes(span.Start, span.End)
		for lower := span.Start; targetBytes+bytesPerPart/4 < spanBytes; {
			if lower = d.findSplitKey(span, lower, targetBytes, bytesPerPart/8); bytes.Equal(lower, span.End) {
				break
			}
			id, key := splitDiskKey(lower)
			cursors = append(cursors, Cursor{Slot: id, Key: key})
			targetBytes = max(targetBytes, d.estimateBytes(span.Start, lower)) + bytesPerPart
		}
		targetBytes = max(targetBytes-spanBytes, 0)
	}
	return cursors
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
