package storage

import (
	"iter"
	"runtime"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

// yieldIntervalBytes is about 250 µs of reading, after which a scan lets waiting requests run.
const yieldIntervalBytes = 128 << 10

// Range is a run of the keys of a Snapshot that lies within one slot, or ends at the start of a slot.
// Several can be read concurrently, until the Snapshot is closed.
type Range struct {
	// Start and End bound the range. The end of all slots is Cursor{Slot: slot.Count}.
	Start, End lsm.Cursor
	part       Part
}

// IterateRanges divides the keys of slots from start on into consecutive ranges. They end where tables start,
// after at least targetBytes on disk, so the division takes no I/O. No End needs an abbreviation.
func (s *Snapshot) IterateRanges(slots slot.Set, start lsm.Cursor, targetBytes int64) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		yieldRange := func(end lsm.Cursor) bool {
			next := Range{start, end, Part{Start: start, End: end, snapshot: s, slots: &slots}}
			start = end
			return yield(next)
		}
		var byteCount int64
		for _, next := range s.listStoredRuns(&slots, start) {
			if end := next.start; byteCount >= targetBytes {
				if end.Slot > start.Slot {
					end.Key = nil
				}
				if end.Compare(start) > 0 {
					if byteCount = 0; !yieldRange(end) {
						return
					}
				}
			}
			byteCount += next.byteCount
		}
		yieldRange(lsm.Cursor{Slot: slot.Count})
	}
}

// storedRun is a table, or the copied records of a slot.
type storedRun struct {
	start     lsm.Cursor
	byteCount int64
}

// listStoredRuns returns those that start in slots at or after start, in order.
func (s *Snapshot) listStoredRuns(slots *slot.Set, start lsm.Cursor) (runs []storedRun) {
	<-s.ready
	for i := range s.tables {
		key := s.tables[i].Smallest.UserKey
		runs = append(runs, storedRun{lsm.DecodeDiskCursor(key[:min(len(key), lsm.CursorPrefixBytes)]), int64(s.tables[i].Size)})
	}
	for id, run := range s.memory {
		runs = append(runs, storedRun{lsm.Cursor{Slot: id}, int64(len(run.buffer))})
	}
	runs = slices.DeleteFunc(runs, func(e storedRun) bool {
		return e.start.Slot >= slot.Count || !slots.Contains(e.start.Slot) || e.start.Compare(start) < 0
	})
	slices.SortStableFunc(runs, func(a, b storedRun) int { return a.start.Compare(b.start) })
	return runs
}

// VisitRecords passes the records of r to visit in order, until that fails. They are valid during the call.
// It bypasses the block cache.
func (r Range) VisitRecords(visit func(id slot.ID, key, value []byte) error) error {
	unyieldedBytes := 0
	return r.part.visitSegments(func(lower, _ []byte, it *Iterator) (err error) {
		id := lsm.DecodeDiskCursor(lower).Slot
		for isValid := it.First(); isValid && err == nil; isValid = it.Next() {
			err = visit(id, it.Key(), it.Value())
			if unyieldedBytes += len(it.key) + len(it.value); unyieldedBytes >= yieldIntervalBytes {
				unyieldedBytes = 0
				runtime.Gosched()
			}
		}
		return err
	})
}
