package lsm

import (
	"bytes"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/storage/pointread"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// Consecutive checkpoints end their tables at the same keys, and so do compactions. Tables that
// ended anywhere would overlap in a chain, and each compaction of level 0 would rewrite the whole
// next level at once, with both copies on disk and in the page cache. See journal/stored-layout.md.
const (
	// TablesPerCheckpoint is the least number of key ranges that compact independently.
	TablesPerCheckpoint = 8
	// MaxTableGrowth is the factor by which a table may exceed its share before the boundaries are chosen again.
	MaxTableGrowth = 3
	// maxBoundaryBytes truncates the key of a boundary.
	maxBoundaryBytes = 32
)

// GetTableBoundaries returns ascending positions, or nil if the next full checkpoint chooses them.
func (d *Disk) GetTableBoundaries() []Cursor {
	if boundaries := d.TableBoundaries.Load(); boundaries != nil {
		return *boundaries
	}
	return nil
}

// MeasureMaxCompactionBytes returns a size of which several compactions fit on the disk, also if it is full.
func (d *Disk) MeasureMaxCompactionBytes() int64 {
	return max(d.ReserveBytes.Load(), d.MeasureSpareBytes(space.BulkImport)) / 8
}

// ListLevel0Spans returns the ascending key ranges of the groups of overlapping tables in level 0.
func (d *Disk) ListLevel0Spans() (spans []pebble.KeyRange) {
	levels, err := d.Database.SSTables()
	d.Check("list tables", err)
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for _, table := range levels[0] {
		if last := len(spans) - 1; last >= 0 && bytes.Compare(table.Smallest.UserKey, spans[last].End) < 0 {
			spans[last].End = MaxKey(spans[last].End, pointread.GetTableEnd(&table))
		} else {
			spans = append(spans, pebble.KeyRange{Start: table.Smallest.UserKey, End: pointread.GetTableEnd(&table)})
		}
	}
	return spans
}

// FindCompactionBoundary is a pebble.SpanPolicyFunc. It returns the first boundary above diskKey, or nil.
func (d *Disk) FindCompactionBoundary(diskKey []byte) (_ pebble.SpanPolicy, limit []byte, _ error) {
	boundaries := d.GetTableBoundaries()
	encode := func(index int) []byte { return AppendDiskKey(nil, boundaries[index].Slot, boundaries[index].Key) }
	if index := sort.Search(len(boundaries), func(index int) bool { return bytes.Compare(encode(index), diskKey) > 0 }); index < len(boundaries) {
		limit = encode(index)
	}
	return pebble.SpanPolicy{}, limit, nil
}
