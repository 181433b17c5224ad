package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/integrity"
	"github.com/slotkv/slotkv/internal/storage/pointread"
)

// copyStepBytes is the size of the reads that copy a stored table.
const copyStepBytes = 512 << 10

// storedTable is one table of a pinned version of Pebble.
type storedTable struct {
	pebble.SSTableInfo
	isInLastLevel bool
}

// pinTables is pinVersion, and also lists the tables of the version. Where two overlap, the newer
// comes first. Those of the last level are in key order.
func (d *disk) pinTables() (_ *diskVersion, tables []storedTable) {
	levels, pin, err := pointread.PinTables(d.database)
	d.check("list tables", err)
	slices.Reverse(levels[0]) // Pebble lists level 0 from the oldest table on.
	for level, infos := range levels {
		for _, info := range infos {
			tables = append(tables, storedTable{info, level == len(levels)-1})
		}
	}
	return d.newVersion(pin), tables
}

// getEnd returns the exclusive upper bound of the table's disk keys.
func (t *storedTable) getEnd() []byte { return pointread.GetTableEnd(&t.SSTableInfo) }

func (t *storedTable) overlaps(lower, upper []byte) bool {
	return bytes.Compare(t.Smallest.UserKey, upper) < 0 && bytes.Compare(t.getEnd(), lower) > 0
}

// tableReader reads a stored table without the block cache, which a bulk read would flush.
type tableReader struct {
	*sstable.Reader
	disk *disk
	path string
}

func (d *disk) openTableReader(table *storedTable) tableReader {
	r := tableReader{disk: d, path: d.options.FS.PathJoin(d.options.Directory, fmt.Sprintf("%s.sst", table.BackingSSTNum))}
	file, err := d.pebbleOptions.FS.Open(r.path)
	r.check(err)
	readable, err := objstorageprovider.NewFileReadable(file, d.pebbleOptions.FS, d.pebbleOptions.Local.ReadaheadConfig, r.path)
	r.check(err)
	r.Reader, err = sstable.NewReader(context.Background(), readable, d.pebbleOptions.MakeReaderOptions())
	r.check(err)
	return r
}

func (r tableReader) check(err error) {
	if err != nil {
		r.disk.check("read table "+r.path, err)
	}
}

func (r tableReader) close() { r.check(r.Close()) }

func (r tableReader) newPointIterator() sstable.Iterator {
	points, err := r.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	r.check(err)
	return points
}

// isIngestible reports whether Pebble would ingest the file unchanged. It requires sequence number 0
// of the first and the last key, and then gives all keys one new sequence number.
func (r tableReader) isIngestible() bool {
	if r.Attributes.Intersects(sstable.AttributeRangeDels | sstable.AttributeValueBlocks | sstable.AttributeBlobValues) {
		return false
	}
	points := r.newPointIterator()
	defer func() { r.check(points.Close()) }()
	if first := points.First(); first == nil || first.SeqNum() != 0 {
		return false
	}
	last := points.Last()
	return last != nil && last.SeqNum() == 0
}

// listBlocks returns the blocks of an ingestible table in file order.
func (r tableReader) listBlocks() []block.Handle {
	layout, err := r.Layout()
	r.check(err)
	blocks := append(slices.Clone(layout.Index), layout.TopIndex, layout.Properties, layout.MetaIndex)
	for _, data := range layout.Data {
		blocks = append(blocks, data.Handle)
	}
	for _, filter := range layout.Filter {
		blocks = append(blocks, filter.Handle)
	}
	blocks = slices.DeleteFunc(blocks, func(handle block.Handle) bool { return handle.Length == 0 })
	slices.SortFunc(blocks, func(a, b block.Handle) int { return cmp.Compare(a.Offset, b.Offset) })
	return blocks
}

// copyTo writes the file of an ingestible table unchanged. It verifies the checksum of every block,
// because the recipient would otherwise store a damaged one on all its replicas.
func (r tableReader) copyTo(writer io.Writer) error {
	file, blocks := r.BlockReader().Readable(), r.listBlocks()
	buffer := make([]byte, 0, copyStepBytes)
	getEnd := func(handle block.Handle) uint64 { return handle.Offset + handle.Length + block.TrailerLen }
	for offset := uint64(0); len(blocks) > 0; {
		count := 1
		for count < len(blocks) && getEnd(blocks[count]) <= offset+copyStepBytes {
			count++
		}
		end := getEnd(blocks[count-1])
		if count == len(blocks) {
			end = uint64(file.Size()) // The footer follows the last block.
		}
		buffer = slices.Grow(buffer[:0], int(end-offset))[:end-offset]
		r.check(file.ReadAt(context.Background(), buffer, int64(offset)))
		for _, handle := range blocks[:count] {
			r.check(integrity.CheckBlockChecksum(buffer[handle.Offset-offset:], handle))
		}
		if _, err := writer.Write(buffer); err != nil {
			return err
		}
		offset, blocks = end, blocks[count:]
	}
	return nil
}

// readTombstones returns the range deletes of the file, in disk keys.
func (r tableReader) readTombstones() (tombstones effects.TombstoneSet) {
	spans, err := r.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if r.check(err); spans == nil {
		return nil
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		tombstones = append(tombstones, effects.Tombstone{Lower: bytes.Clone(span.Start), Upper: bytes.Clone(span.End)})
	}
	r.check(err)
	return tombstones
}

// clipTombstones returns a copy of the parts of tombstones within [lower, upper). All keys are disk keys.
func clipTombstones(tombstones effects.TombstoneSet, lower, upper []byte) (clipped effects.TombstoneSet) {
	for _, span := range tombstones[tombstones.Search(lower):] {
		if span.Lower, span.Upper = maxKey(span.Lower, lower), minKey(span.Upper, upper); bytes.Compare(span.Lower, span.Upper) >= 0 {
			break
		}
		clipped = append(clipped, span)
	}
	return clipped
}

func minKey(a, b []byte) []byte { return slices.MinFunc([][]byte{a, b}, bytes.Compare) }
func maxKey(a, b []byte) []byte { return slices.MaxFunc([][]byte{a, b}, bytes.Compare) }
