package storage

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// minBaseDivisor divides the target size of a part into the size of the smallest base table. A
// smaller file would cost its recipient more in syncs and ingestions than encoding it costs.
const minBaseDivisor = 8

// maxDeltaFactor bounds a delta by a multiple of its base, or of the target size of a part.
const maxDeltaFactor = 2

// Part is a key range of a Snapshot that travels as at most two tables. The base is a file of
// Pebble's last level, which is copied without decoding it. The delta merges all other data of the
// range, and above a base it also holds the deletes. A recipient ingests the base first.
//
// A Part is valid until its Snapshot is closed, and is safe for concurrent use.
type Part struct {
	// Start and End bound the range. The end of all slots is Cursor{Slot: slot.Count}.
	Start, End Cursor

	snapshot *Snapshot
	slots    *slot.Set
	base     *storedTable
}

// TableSummary counts the keys of a table, and the uncompressed bytes of its keys and values.
type TableSummary struct{ KeyCount, ByteCount int64 }

// IterateParts divides the keys of slots from start on into consecutive parts. A part ends with its
// base, or else after about targetBytes on disk.
func (s *Snapshot) IterateParts(slots slot.Set, start Cursor, targetBytes int64) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		<-s.ready
		next := Part{Start: start, snapshot: s, slots: &slots}
		yieldPart := func(end Cursor, base *storedTable) bool {
			part := next
			part.End, part.base, next.Start = end, base, end
			return yield(part)
		}
		// yieldGap leaves the last keys before end to the following part.
		yieldGap := func(end Cursor) bool {
			return s.store.disk.splitSpan(slots, next.Start, end, targetBytes, func(boundary Cursor) bool { return yieldPart(boundary, nil) })
		}
		for i := range s.tables {
			table := &s.tables[i]
			if int64(table.Size) < targetBytes/minBaseDivisor || !s.isUsableAsBase(table, &slots, next.Start) || s.hasOversizedDelta(table, targetBytes) {
				continue
			}
			if !yieldGap(decodeDiskCursor(table.Smallest.UserKey)) || !yieldPart(decodeDiskCursor(table.getEnd()), table) {
				return
			}
		}
		if end := (Cursor{Slot: slot.Count}); yieldGap(end) {
			yieldPart(end, nil)
		}
	}
}

// IterateRange is IterateParts for the keys before end. A part that end cuts has no base.
func (s *Snapshot) IterateRange(slots slot.Set, start, end Cursor, targetBytes int64) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for part := range s.IterateParts(slots, start, targetBytes) {
			order := bytes.Compare(part.End.encodeDiskKey(), end.encodeDiskKey())
			if order > 0 {
				part.End, part.base = end, nil
			}
			if !yield(part) || order >= 0 {
				return
			}
		}
	}
}

func decodeDiskCursor(diskKey []byte) Cursor {
	id, key := splitDiskKey(diskKey)
	return Cursor{Slot: id, Key: key}
}

func (c Cursor) encodeDiskKey() []byte { return appendDiskKey(nil, c.Slot, c.Key) }

// isUsableAsBase reports whether the whole file of table holds only keys of slots from start on.
func (s *Snapshot) isUsableAsBase(table *storedTable, slots *slot.Set, start Cursor) bool {
	// The end of a part must be a cursor that needs no abbreviation.
	if !table.isInLastLevel || table.Virtual || len(table.Largest.UserKey) > cursorPrefixBytes || bytes.Compare(table.Smallest.UserKey, start.encodeDiskKey()) < 0 {
		return false
	}
	first, last := decodeDiskCursor(table.Smallest.UserKey).Slot, decodeDiskCursor(table.Largest.UserKey).Slot
	if last >= slot.Count || !slots.ContainsAll(slot.NewRangeSet(first, last)) {
		return false
	}
	reader := s.store.disk.openTableReader(table)
	defer reader.close()
	return reader.isIngestible()
}

// hasOversizedDelta reports whether the levels above table hold too much of its key range for one part.
// Such a part would keep all later ones from committing.
func (s *Snapshot) hasOversizedDelta(table *storedTable, targetBytes int64) bool {
	deltaBytes := s.store.disk.estimateBytes(table.Smallest.UserKey, table.Largest.UserKey) - int64(table.Size)
	return deltaBytes > maxDeltaFactor*max(int64(table.Size), targetBytes)
}

// WriteBase writes the base table, or nothing if the part has none.
func (p Part) WriteBase(writer io.Writer) (TableSummary, error) {
	if p.base == nil {
		return TableSummary{}, nil
	}
	reader := p.snapshot.store.disk.openTableReader(p.base)
	defer reader.close()
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	reader.check(err)
	const keyOverheadBytes = slotPrefixBytes + 8 // Pebble appends a sequence number and a kind.
	byteCount := properties.RawKeySize + properties.RawValueSize - keyOverheadBytes*properties.NumEntries
	return TableSummary{int64(properties.NumEntries), int64(byteCount)}, reader.copyTo(writer)
}

// WriteDelta writes the delta table block by block, or nothing if it would be empty.
func (p Part) WriteDelta(writer io.Writer) (_ TableSummary, err error) {
	disk, lower, upper := p.snapshot.store.disk, p.Start.encodeDiskKey(), p.End.encodeDiskKey()
	var cursors []*storedTableCursor
	for i := range p.snapshot.tables {
		if table := &p.snapshot.tables[i]; table != p.base && table.overlaps(lower, upper) {
			cursors = append(cursors, &storedTableCursor{table: table, end: table.getEnd()})
			defer cursors[len(cursors)-1].close()
		}
	}
	delta := deltaWriter{disk: disk, output: writer}
	for id, isFound := p.slots.FindNext(p.Start.Slot); isFound && id <= p.End.Slot && err == nil; id, isFound = p.slots.FindNext(id + 1) {
		err = p.mergeSlot(&delta, id, cursors)
	}
	if delta.table != nil {
		err = errors.Join(err, delta.table.Close())
	}
	return delta.summary, err
}

// mergeSlot writes what the memory and cursors hold of slot id within the part. It proceeds in
// segments between the bounds of the tables, so that at most one of each level or sublevel is open.
func (p Part) mergeSlot(delta *deltaWriter, id slot.ID, cursors []*storedTableCursor) (err error) {
	lower, end := maxKey(p.Start.encodeDiskKey(), appendDiskKey(nil, id, nil)), minKey(p.End.encodeDiskKey(), appendDiskKey(nil, id+1, nil))
	for err == nil && bytes.Compare(lower, end) < 0 {
		upper := end
		var overlapping []*storedTableCursor
		for _, c := range cursors {
			switch start := c.table.Smallest.UserKey; {
			case bytes.Compare(c.end, lower) <= 0:
				c.close()
			case bytes.Compare(start, lower) > 0:
				upper = minKey(upper, start)
			default:
				upper, overlapping = minKey(upper, c.end), append(overlapping, c)
			}
		}
		lower, err = upper, p.mergeSegment(delta, lower, upper, overlapping)
	}
	return err
}

// mergeSegment writes the disk keys [lower, upper) of one slot.
func (p Part) mergeSegment(delta *deltaWriter, lower, upper []byte, cursors []*storedTableCursor) (err error) {
	id, it := decodeDiskCursor(lower).Slot, newIterator(lower[slotPrefixBytes:], upper[slotPrefixBytes:])
	if run := p.snapshot.memory[id]; run != nil {
		it.addInput(&sortedRunCursor{run: run})
	}
	for _, c := range cursors {
		c.selectSegment(delta.disk, lower, upper)
		it.addInput(c)
	}
	if it.includesDeletions = p.base != nil; it.includesDeletions {
		var merged effects.TombstoneSet
		for _, input := range it.inputs {
			for _, span := range input.cursor.getTombstones() {
				merged = merged.Insert(span.Lower, span.Upper, 0)
			}
		}
		for _, span := range clipTombstones(appendDiskTombstones(nil, id, merged), lower, upper) {
			err = errors.Join(err, delta.openTable().DeleteRange(span.Lower, span.Upper))
		}
	}
	for isValid := it.First(); isValid && err == nil; isValid = it.Next() {
		err = delta.addPoint(id, it)
	}
	return err
}

// deltaWriter encodes one table, and is the output of its own sstable.Writer.
type deltaWriter struct {
	disk    *disk
	output  io.Writer
	table   *sstable.Writer // nil until there is something to write
	summary TableSummary
	diskKey []byte
}

func (w *deltaWriter) openTable() *sstable.Writer {
	if w.table == nil {
		w.table = sstable.NewWriter(w, w.disk.makeWriterOptions())
	}
	return w.table
}

func (w *deltaWriter) addPoint(id slot.ID, it *Iterator) error {
	w.diskKey = appendDiskKey(w.diskKey[:0], id, it.key)
	w.summary.KeyCount++
	w.summary.ByteCount += int64(len(it.key) + len(it.value))
	if it.isLive {
		return w.openTable().Set(w.diskKey, it.value)
	}
	return w.openTable().Delete(w.diskKey)
}

func (w *deltaWriter) Write(data []byte) error {
	_, err := w.output.Write(data)
	return err
}

func (w *deltaWriter) Finish() error { return nil }
func (w *deltaWriter) Abort()        {}
