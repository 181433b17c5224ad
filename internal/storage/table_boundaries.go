package storage

import (
	"bytes"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

// alignTables makes writer, which is about to write a checkpoint of dirtyBytes, follow or choose the
// boundaries. The caller runs the result once all points are added.
func (s *Store) alignTables(writer *lsm.TableWriter, dirtyBytes int64) (updateBoundaries func()) {
	if dirtyBytes < s.limits.GenerationBytes/4 {
		return func() {}
	}
	writer.TargetBytes = min(s.limits.GenerationBytes/lsm.TablesPerCheckpoint, s.limits.TableBytes)
	if writer.Boundaries = s.disk.GetTableBoundaries(); writer.Boundaries == nil {
		return func() {
			chosen := writer.SizeBoundaries
			s.disk.TableBoundaries.Store(&chosen)
		}
	}
	writer.TargetBytes *= lsm.MaxTableGrowth
	return func() {
		if len(writer.SizeBoundaries) > 0 {
			s.disk.TableBoundaries.Store(nil)
		}
	}
}

// limitTableOverlap ends the tables of writer so that each one's compaction fits on the disk, also
// if the disk fills afterwards. A small table of deletes that spans the store would otherwise make
// one compaction rewrite all of it, and their space would never be freed.
func (s *Store) limitTableOverlap(writer *lsm.TableWriter) {
	boundaries := s.disk.SplitSlots(slot.NewFullSet(), lsm.Cursor{}, s.disk.MeasureMaxCompactionBytes())
	// The split differs from that of earlier checkpoints. Tables that crossed the bounds of theirs
	// would join all of level 0 into one compaction.
	for _, span := range s.disk.ListLevel0Spans() {
		if slices.ContainsFunc(boundaries, func(boundary lsm.Cursor) bool {
			key := boundary.EncodeDiskKey()
			return bytes.Compare(span.Start, key) < 0 && bytes.Compare(key, span.End) < 0
		}) {
			boundaries = append(boundaries, lsm.DecodeDiskCursor(span.Start), lsm.DecodeDiskCursor(span.End))
		}
	}
	writer.Boundaries = slices.Concat(boundaries, writer.Boundaries)
	slices.SortFunc(writer.Boundaries, lsm.Cursor.Compare)
}
