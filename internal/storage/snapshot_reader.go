package storage

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const streamChunkBytes = 256 << 10

// Cursor is the position of the next key to read from a Snapshot. The zero
// value is the start. A Cursor is valid in every Snapshot, on every replica.
type Cursor struct {
	Slot slot.ID `json:"slot"`
	Key  []byte  `json:"key,omitempty"`
}

// Equal reports whether c and other are the same position.
func (c Cursor) Equal(other Cursor) bool { return c.Compare(other) == 0 }

// Compare orders cursors as their keys are stored.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Slot, other.Slot), bytes.Compare(c.Key, other.Key))
}

// ReadChunk appends to dst puts for the keys of slots, in order from start,
// until it has appended at least maxBytes. It returns the position after them;
// isDone means that no key remains, and next.Slot is then slot.Count. slots is
// a subset of the snapshot's slots. Pseudo-slots are read with NewIterator.
func (s *Snapshot) ReadChunk(dst effects.Effects, slots slot.Set, start Cursor, maxBytes int) (chunk effects.Effects, next Cursor, isDone bool) {
	builder := effects.Builder{Effects: dst}
	limit := len(dst) + max(maxBytes, 1)
	for id, isFound := slots.FindNext(start.Slot); isFound; id, isFound = slots.FindNext(id + 1) {
		position := Cursor{Slot: id}
		if id == start.Slot {
			position = start
		}
		if next, isSlotDone := s.readSlot(&builder, position, limit); !isSlotDone {
			return builder.Effects, next, false
		}
	}
	return builder.Effects, Cursor{Slot: slot.Count}, true
}

// readSlot appends keys of start.Slot while the effects are shorter than limit.
func (s *Snapshot) readSlot(builder *effects.Builder, start Cursor, limit int) (next Cursor, isDone bool) {
	it := s.NewIterator(start.Slot, start.Key, nil)
	defer it.Close()
	for isValid := it.First(); isValid; isValid = it.Next() {
		if len(builder.Effects) >= limit {
			return Cursor{Slot: start.Slot, Key: bytes.Clone(it.Key())}, false
		}
		builder.Append(effects.Operation{Slot: start.Slot, Kind: effects.OperationPut, Key: it.Key(), Value: it.Value()})
	}
	return Cursor{}, true
}

// WriteTo writes the whole snapshot as the chunk stream that Store.Restore reads.
func (s *Snapshot) WriteTo(writer io.Writer) (int64, error) { return s.WriteSlots(writer, s.slots) }

// WriteSlots writes slots, a subset of the snapshot's, and both pseudo-slots as a chunk stream.
func (s *Snapshot) WriteSlots(writer io.Writer, slots slot.Set) (_ int64, err error) {
	if err := s.WaitUntilReadable(context.Background()); err != nil {
		return 0, err
	}
	counted := &countingWriter{Writer: writer}
	buffered := bufio.NewWriterSize(counted, streamChunkBytes)
	stream, stored := effects.NewChunkWriter(buffered), s.ListStoredSlots()
	for id := range slot.ID(SlotLimit) {
		isDone := id < slot.Count && (!slots.Contains(id) || !stored.Contains(id))
		for position := (Cursor{Slot: id}); !isDone && err == nil; {
			var builder effects.Builder
			position, isDone = s.readSlot(&builder, position, streamChunkBytes)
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
		if s.slotsOnDisk.contains(id) || s.memory[id] != nil {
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
