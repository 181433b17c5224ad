package storage

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

// ReadChunk appends to dst puts for the keys of slots, in order from start,
// until it has appended at least maxBytes. It returns the position after them;
// isDone means that no key remains, and next.Slot is then slot.Count. slots is
// a subset of the snapshot's slots. Pseudo-slots are read with NewIterator.
func (s *Snapshot) ReadChunk(dst effects.Effects, slots slot.Set, start lsm.Cursor, maxBytes int) (chunk effects.Effects, next lsm.Cursor, isDone bool) {
	builder := effects.Builder{Effects: dst}
	limit := len(dst) + max(maxBytes, 1)
	for id, isFound := slots.FindNext(start.Slot); isFound; id, isFound = slots.FindNext(id + 1) {
		position := lsm.Cursor{Slot: id}
		if id == start.Slot {
			position = start
		}
		if next, isSlotDone := s.readSlot(&builder, position, limit); !isSlotDone {
			return builder.Effects, next, false
		}
	}
	return builder.Effects, lsm.Cursor{Slot: slot.Count}, true
}

// readSlot appends keys of start.Slot while the effects are shorter than limit.
func (s *Snapshot) readSlot(builder *effects.Builder, start lsm.Cursor, limit int) (next lsm.Cursor, isDone bool) {
	it := s.NewIterator(start.Slot, start.Key, nil)
	defer it.Close()
	for isValid := it.First(); isValid; isValid = it.Next() {
		if len(builder.Effects) >= limit {
			return lsm.Cursor{Slot: start.Slot, Key: bytes.Clone(it.Key())}, false
		}
		builder.Append(effects.Operation{Slot: start.Slot, Kind: effects.OperationPut, Key: it.Key(), Value: it.Value()})
	}
	return lsm.Cursor{}, true
}

// WriteTo writes the whole snapshot as the chunk stream that Store.Restore reads.
func (s *Snapshot) WriteTo(writer io.Writer) (int64, error) { return s.WriteSlots(writer, s.slots) }

// WriteSlots writes slots, a subset of the snapshot's, and both pseudo-slots as a chunk stream.
func (s *Snapshot) WriteSlots(writer io.Writer, slots slot.Set) (_ int64, err error) {
	if err := s.WaitUntilReadable(context.Background()); err != nil {
		return 0, err
	}
	counted := &countingWriter{Writer: writer}
	buffered := bufio.NewWriterSize(counted, lsm.StreamChunkBytes)
	stream, stored := effects.NewChunkWriter(buffered), s.ListStoredSlots()
	for id := range slot.ID(lsm.SlotLimit) {
		isDone := id < slot.Count && (!slots.Contains(id) || !stored.Contains(id))
		for position := (lsm.Cursor{Slot: id}); !isDone && err == nil; {
			var builder effects.Builder
			position, isDone = s.readSlot(&builder, position, lsm.StreamChunkBytes)
			err = stream.WriteChunk(builder.Effects)
		}
	}
	if err == nil {
		err = cmp.Or(stream.Finish(), buffered.Flush())
	}
	return counted.byteCount, err
}

// ListStoredSlots returns a superset of the snapshot's slots that have keys.
func (s *Snapshot) ListStoredSlots() (stored slot.Set) {
	<-s.ready
	for id := range s.slots.All() {
		if s.slotsOnDisk.Contains(id) || s.memory[id] != nil {
			stored.Add(id)
		}
	}
	return stored
}

// EstimateBytes returns the size of the store's tables at the snapshot, and of the records that it has copied.
func (s *Snapshot) EstimateBytes() int64 {
	<-s.ready
	byteCount := s.copiedBytes.Load()
	for i := range s.tables {
		byteCount += int64(s.tables[i].Size)
	}
	return byteCount
}

type countingWriter struct {
	io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.Writer.Write(data)
	w.byteCount += int64(count)
	return count, err
}

func (s *Snapshot) contains(id slot.ID) bool { return id >= slot.Count || s.slots.Contains(id) }

// ResolveCursor returns the position that Abbreviate has encoded as c. If the snapshot lacks that key,
// it returns the start of the keys with the same prefix, so a reader may repeat keys but skips none.
func (s *Snapshot) ResolveCursor(c lsm.Cursor) lsm.Cursor {
	if !c.IsAbbreviated() {
		return c
	}
	prefix := c.Key[:lsm.CursorPrefixBytes]
	it := s.NewIterator(c.Slot, prefix, nil)
	defer it.Close()
	for it.First(); it.Valid() && bytes.HasPrefix(it.Key(), prefix); it.Next() {
		if (lsm.Cursor{Slot: c.Slot, Key: it.Key()}).Abbreviate().Equal(c) {
			return lsm.Cursor{Slot: c.Slot, Key: bytes.Clone(it.Key())}
		}
	}
	return lsm.Cursor{Slot: c.Slot, Key: prefix}
}

// EstimateFractionBefore returns the fraction of the EstimateBytes of slots that precedes cursor. Dirty records
// are unsorted, so they count as distributed like the slot's tables. For a slot without tables the
// estimate uses recordBytes, the uncompressed size of the records before cursor.
func (s *Store) EstimateFractionBefore(slots slot.Set, cursor lsm.Cursor, recordBytes int64) float64 {
	if cursor.Slot >= slot.Count {
		return 1
	}
	completedBytes := float64(s.EstimateBytes(slots.Subtract(slot.NewRangeSet(cursor.Slot, slot.Count-1))))
	current := slots.Intersect(slot.NewSet(cursor.Slot))
	currentBytes, tableBytes := float64(s.EstimateBytes(current)), float64(s.disk.EstimateSlotBytes(current))
	partialBytes := float64(recordBytes) - completedBytes
	if len(cursor.Key) == 0 {
		partialBytes = 0
	} else if tableBytes > 0 {
		partialBytes = currentBytes * float64(s.disk.EstimateBytes(lsm.AppendDiskKey(nil, cursor.Slot, nil), cursor.EncodeDiskKey())) / tableBytes
	}
	return min((completedBytes+min(max(partialBytes, 0), currentBytes))/float64(max(s.EstimateBytes(slots), 1)), 1)
}
