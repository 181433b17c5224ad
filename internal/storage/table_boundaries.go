package storage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/pointread"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// Consecutive checkpoints end their tables at the same keys, and so do compactions. Tables that
// ended anywhere would overlap in a chain, and each compaction of level 0 would rewrite the whole
// next level at once, with both copies on disk and in the page cache. See journal/stored-layout.md.
const (
	// tablesPerCheckpoint is the least number of key ranges that compact independently.
	tablesPerCheckpoint = 8
	// maxTableGrowth is the factor by which a table may exceed its share before the boundaries are chosen again.
	maxTableGrowth = 3
	// maxBoundaryBytes truncates the key of a boundary.
	maxBoundaryBytes = 32
)

// getTableBoundaries returns ascending positions, or nil if the next full checkpoint chooses them.
func (d *disk) getTableBoundaries() []Cursor {
	if boundaries := d.tableBoundaries.Load(); boundaries != nil {
		return *boundaries
	}
	return nil
}

// alignTables makes writer, which is about to write a checkpoint of dirtyBytes, follow or choose the
// boundaries. The caller runs the result once all points are added.
func (s *Store) alignTables(writer *tableWriter, dirtyBytes int64) (updateBoundaries func()) {
	if dirtyBytes < s.limits.generationBytes/4 {
		return func() {}
	}
	writer.targetBytes = min(s.limits.generationBytes/tablesPerCheckpoint, s.limits.tableBytes)
	if writer.boundaries = s.disk.getTableBoundaries(); writer.boundaries == nil {
		return func() {
			chosen := writer.sizeBoundaries
			s.disk.tableBoundaries.Store(&chosen)
		}
	}
	writer.targetBytes *= maxTableGrowth
	return func() {
		if len(writer.sizeBoundaries) > 0 {
			s.disk.tableBoundaries.Store(nil)
		}
	}
}

// limitTableOverlap ends the tables of writer so that each one's compaction fits on the disk, also
// if the disk fills afterwards. A small table of deletes that spans the store would otherwise make
// one compaction rewrite all of it, and their space would never be freed.
func (s *Store) limitTableOverlap(writer *tableWriter) {
	boundaries := s.disk.splitSlots(slot.NewFullSet(), Cursor{}, s.disk.measureMaxCompactionBytes())
	// The split differs from that of earlier checkpoints. Tables that crossed the bounds of theirs
	// would join all of level 0 into one compaction.
	for _, span := range s.disk.listLevel0Spans() {
		if slices.ContainsFunc(boundaries, func(boundary Cursor) bool {
			key := boundary.encodeDiskKey()
			return bytes.Compare(span.Start, key) < 0 && bytes.Compare(key, span.End) < 0
		}) {
			boundaries = append(boundaries, decodeDiskCursor(span.Start), decodeDiskCursor(span.End))
		}
	}
	writer.boundaries = slices.Concat(boundaries, writer.boundaries)
	slices.SortFunc(writer.boundaries, Cursor.Compare)
}

// measureMaxCompactionBytes returns a size of which several compactions fit on the disk, also if it is full.
func (d *disk) measureMaxCompactionBytes() int64 {
	return max(d.reserveBytes.Load(), d.measureSpareBytes(space.BulkImport)) / 8
}

// listLevel0Spans returns the ascending key ranges of the groups of overlapping tables in level 0.
func (d *disk) listLevel0Spans() (spans []pebble.KeyRange) {
	levels, err := d.database.SSTables()
	d.check("list tables", err)
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for _, table := range levels[0] {
		if last := len(spans) - 1; last >= 0 && bytes.Compare(table.Smallest.UserKey, spans[last].End) < 0 {
			spans[last].End = maxKey(spans[last].End, pointread.GetTableEnd(&table))
		} else {
			spans = append(spans, pebble.KeyRange{Start: table.Smallest.UserKey, End: pointread.GetTableEnd(&table)})
		}
	}
	return spans
}

// findCompactionBoundary is a pebble.SpanPolicyFunc. It returns the first boundary above diskKey, or nil.
func (d *disk) findCompactionBoundary(diskKey []byte) (_ pebble.SpanPolicy, limit []byte, _ error) {
	boundaries := d.getTableBoundaries()
	encode := func(index int) []byte { return appendDiskKey(nil, boundaries[index].Slot, boundaries[index].Key) }
	if index := sort.Search(len(boundaries), func(index int) bool { return bytes.Compare(encode(index), diskKey) > 0 }); index < len(boundaries) {
		limit = encode(index)
	}
	return pebble.SpanPolicy{}, limit, nil
}
