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
	"github.com/slotkv/slotkv/internal/storage/lsm"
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
	Start, End lsm.Cursor

	snapshot *Snapshot
	slots    *slot.Set
	base     *lsm.StoredTable
}

// TableSummary counts the keys of a table, and the uncompressed bytes of its keys and values.
type TableSummary struct{ KeyCount, ByteCount int64 }

// IterateParts divides the keys of slots from start on into consecutive parts. A part ends with its
// base, or else after about targetBytes on disk.
func (s *Snapshot) IterateParts(slots slot.Set, start lsm.Cursor, targetBytes int64) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		<-s.ready
		next := Part{Start: start, snapshot: s, slots: &slots}
		yieldPart := func(end lsm.Cursor, base *lsm.StoredTable) bool {
			part := next
			part.End, part.base, next.Start = end, base, end
			return yield(part)
		}
		// yieldGap leaves the last keys before end to the following part.
		yieldGap := func(end lsm.Cursor) bool {
			return s.store.disk.SplitSpan(slots, next.Start, end, targetBytes, func(boundary lsm.Cursor) bool { return yieldPart(boundary, nil) })
		}
		for i := range s.tables {
			table := &s.tables[i]
			if int64(table.Size) < targetBytes/minBaseDivisor || !s.isUsableAsBase(table, &slots, next.Start) || s.hasOversizedDelta(table, targetBytes) {
				continue
			}
			if !yieldGap(lsm.DecodeDiskCursor(table.Smallest.UserKey)) || !yieldPart(lsm.DecodeDiskCursor(table.GetEnd()), table) {
				return
			}
		}
		if end := (lsm.Cursor{Slot: slot.Count}); yieldGap(end) {
			yieldPart(end, nil)
		}
	}
}

// IterateRange is IterateParts for the keys before end. A part that end cuts has no base.
func (s *Snapshot) IterateRange(slots slot.Set, start, end lsm.Cursor, targetBytes int64) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for part := range s.IterateParts(slots, start, targetBytes) {
			order := bytes.Compare(part.End.EncodeDiskKey(), end.EncodeDiskKey())
			if order > 0 {
				part.End, part.base = end, nil
			}
			if !yield(part) || order >= 0 {
				return
			}
		}
	}
}

// isUsableAsBase reports whether the whole file of table holds only keys of slots from start on.
func (s *Snapshot) isUsableAsBase(table *lsm.StoredTable, slots *slot.Set, start lsm.Cursor) bool {
	// The end of a part must be a cursor that needs no abbreviation.
	if !table.IsInLastLevel || table.Virtual || len(table.Largest.UserKey) > lsm.CursorPrefixBytes || bytes.Compare(table.Smallest.UserKey, start.EncodeDiskKey()) < 0 {
		return false
	}
	first, last := lsm.DecodeDiskCursor(table.Smallest.UserKey).Slot, lsm.DecodeDiskCursor(table.Largest.UserKey).Slot
	if last >= slot.Count || !slots.ContainsAll(slot.NewRangeSet(first, last)) {
		return false
	}
	reader := s.store.disk.OpenTableReader(table)
	defer reader.Close()
	return reader.IsIngestible()
}

// hasOversizedDelta reports whether the levels above table hold too much of its key range for one part.
// Such a part would keep all later ones from committing.
func (s *Snapshot) hasOversizedDelta(table *lsm.StoredTable, targetBytes int64) bool {
	deltaBytes := s.store.disk.EstimateBytes(table.Smallest.UserKey, table.Largest.UserKey) - int64(table.Size)
	return deltaBytes > maxDeltaFactor*max(int64(table.Size), targetBytes)
}

// WriteBase writes the base table, or nothing if the part has none.
func (p Part) WriteBase(writer io.Writer) (TableSummary, error) {
	if p.base == nil {
		return TableSummary{}, nil
	}
	reader := p.snapshot.store.disk.OpenTableReader(p.base)
	defer reader.Close()
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	reader.Check(err)
	const keyOverheadBytes = lsm.SlotPrefixBytes + 8 // Pebble appends a sequence number and a kind.
	byteCount := properties.RawKeySize + properties.RawValueSize - keyOverheadBytes*properties.NumEntries
	return TableSummary{int64(properties.NumEntries), int64(byteCount)}, reader.CopyTo(writer)
}

// WriteDelta writes the delta table block by block, or nothing if it would be empty.
func (p Part) WriteDelta(writer io.Writer) (TableSummary, error) {
	delta := deltaWriter{disk: p.snapshot.store.disk, output: writer, isAboveBase: p.base != nil}
	err := p.visitSegments(delta.addSegment)
	if delta.table != nil {
		err = errors.Join(err, delta.table.Close())
	}
	return delta.summary, err
}

// segmentVisitor receives an unpositioned iterator over the disk keys [lower, upper), which are within one slot.
type segmentVisitor func(lower, upper []byte, it *Iterator) error

// visitSegments merges all data of the part but its base.
func (p Part) visitSegments(visit segmentVisitor) (err error) {
	lower, upper := p.Start.EncodeDiskKey(), p.End.EncodeDiskKey()
	var cursors []*storedTableCursor
	for i := range p.snapshot.tables {
		if table := &p.snapshot.tables[i]; table != p.base && table.Overlaps(lower, upper) {
			cursors = append(cursors, &storedTableCursor{table: table, end: table.GetEnd()})
			defer cursors[len(cursors)-1].close()
		}
	}
	for id, isFound := p.slots.FindNext(p.Start.Slot); isFound && id <= p.End.Slot && err == nil; id, isFound = p.slots.FindNext(id + 1) {
		err = p.mergeSlot(id, cursors, visit)
	}
	return err
}

// mergeSlot visits what the memory and cursors hold of slot id within the part. It proceeds in
// segments between the bounds of the tables, so that at most one of each level or sublevel is open.
func (p Part) mergeSlot(id slot.ID, cursors []*storedTableCursor, visit segmentVisitor) (err error) {
	lower, end := lsm.MaxKey(p.Start.EncodeDiskKey(), lsm.AppendDiskKey(nil, id, nil)), lsm.MinKey(p.End.EncodeDiskKey(), lsm.AppendDiskKey(nil, id+1, nil))
	for err == nil && bytes.Compare(lower, end) < 0 {
		upper := end
		var overlapping []*storedTableCursor
		for _, c := range cursors {
			switch start := c.table.Smallest.UserKey; {
			case bytes.Compare(c.end, lower) <= 0:
				c.close()
			case bytes.Compare(start, lower) > 0:
				upper = lsm.MinKey(upper, start)
			default:
				upper, overlapping = lsm.MinKey(upper, c.end), append(overlapping, c)
			}
		}
		lower, err = upper, visit(lower, upper, p.mergeSegment(lower, upper, overlapping))
	}
	return err
}

func (p Part) mergeSegment(lower, upper []byte, cursors []*storedTableCursor) *Iterator {
	it := newIterator(lower[lsm.SlotPrefixBytes:], upper[lsm.SlotPrefixBytes:])
	if run := p.snapshot.memory[lsm.DecodeDiskCursor(lower).Slot]; run != nil {
		it.addInput(&sortedRunCursor{run: run})
	}
	for _, c := range cursors {
		c.selectSegment(p.snapshot.store.disk, lower, upper)
		it.addInput(c)
	}
	return it
}

// deltaWriter encodes one table, and is the output of its own sstable.Writer.
type deltaWriter struct {
	disk    *lsm.Disk
	output  io.Writer
	table   *sstable.Writer // nil until there is something to write
	summary TableSummary
	diskKey []byte
	// isAboveBase makes the table include the deletes.
	isAboveBase bool
}

func (w *deltaWriter) addSegment(lower, upper []byte, it *Iterator) (err error) {
	id := lsm.DecodeDiskCursor(lower).Slot
	if it.includesDeletions = w.isAboveBase; it.includesDeletions {
		var merged effects.TombstoneSet
		for _, input := range it.inputs {
			for _, span := range input.cursor.GetTombstones() {
				merged = merged.Insert(span.Lower, span.Upper, 0)
			}
		}
		for _, span := range lsm.ClipTombstones(lsm.AppendDiskTombstones(nil, id, merged), lower, upper) {
			err = errors.Join(err, w.openTable().DeleteRange(span.Lower, span.Upper))
		}
	}
	for isValid := it.First(); isValid && err == nil; isValid = it.Next() {
		err = w.addPoint(id, it)
	}
	return err
}

func (w *deltaWriter) openTable() *sstable.Writer {
	if w.table == nil {
		w.table = sstable.NewWriter(w, w.disk.MakeWriterOptions())
	}
	return w.table
}

func (w *deltaWriter) addPoint(id slot.ID, it *Iterator) error {
	w.diskKey = lsm.AppendDiskKey(w.diskKey[:0], id, it.key)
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
