package lsm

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

// StoredTable is one table of a pinned version of Pebble.
type StoredTable struct {
	pebble.SSTableInfo
	IsInLastLevel bool
}

// PinTables is pinVersion, and also lists the tables of the version. Where two overlap, the newer
// comes first. Those of the last level are in key order.
func (d *Disk) PinTables() (_ *DiskVersion, tables []StoredTable) {
	levels, pin, err := pointread.PinTables(d.Database)
	d.Check("list tables", err)
	slices.Reverse(levels[0]) // Pebble lists level 0 from the oldest table on.
	for level, infos := range levels {
		for _, info := range infos {
			tables = append(tables, StoredTable{info, level == len(levels)-1})
		}
	}
	return d.newVersion(pin), tables
}

// GetEnd returns the exclusive upper bound of the table's disk keys.
func (t *StoredTable) GetEnd() []byte { return pointread.GetTableEnd(&t.SSTableInfo) }

func (t *StoredTable) Overlaps(lower, upper []byte) bool {
	return bytes.Compare(t.Smallest.UserKey, upper) < 0 && bytes.Compare(t.GetEnd(), lower) > 0
}

// TableReader reads a stored table without the block cache, which a bulk read would flush.
type TableReader struct {
	*sstable.Reader
	disk *Disk
	path string
}

func (d *Disk) OpenTableReader(table *StoredTable) TableReader {
	r := TableReader{disk: d, path: d.Options.FS.PathJoin(d.Options.Directory, fmt.Sprintf("%s.sst", table.BackingSSTNum))}
	file, err := d.PebbleOptions.FS.Open(r.path)
	r.Check(err)
	readable, err := objstorageprovider.NewFileReadable(file, d.PebbleOptions.FS, d.PebbleOptions.Local.ReadaheadConfig, r.path)
	r.Check(err)
	r.Reader, err = sstable.NewReader(context.Background(), sequentialReadable{readable}, d.PebbleOptions.MakeReaderOptions())
	r.Check(err)
	return r
}

func (r TableReader) Check(err error) {
	if err != nil {
		r.disk.Check("read table "+r.path, err)
	}
}

func (r TableReader) Close() { r.Check(r.Reader.Close()) }

// IsIngestible reports whether Pebble would ingest the file unchanged. It requires sequence number 0
// of the first and the last key, and then gives all keys one new sequence number.
func (r TableReader) IsIngestible() bool {
	if r.Attributes.Intersects(sstable.AttributeRangeDels | sstable.AttributeValueBlocks | sstable.AttributeBlobValues) {
		return false
	}
	points := r.NewPointIterator()
	defer func() { r.Check(points.Close()) }()
	if first := points.First(); first == nil || first.SeqNum() != 0 {
		return false
	}
	last := points.Last()
	return last != nil && last.SeqNum() == 0
}

// listBlocks returns the blocks of an ingestible table in file order.
func (r TableReader) listBlocks() []block.Handle {
	layout, err := r.Layout()
	r.Check(err)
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

// CopyTo writes the file of an ingestible table unchanged. It verifies the checksum of every block,
// because the recipient would otherwise store a damaged one on all its replicas.
func (r TableReader) CopyTo(writer io.Writer) error {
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
		r.Check(file.ReadAt(context.Background(), buffer, int64(offset)))
		for _, handle := range blocks[:count] {
			r.Check(integrity.CheckBlockChecksum(buffer[handle.Offset-offset:], handle))
		}
		if _, err := writer.Write(buffer); err != nil {
			return err
		}
		offset, blocks = end, blocks[count:]
	}
	return nil
}

// ReadTombstones returns the range deletes of the file, in disk keys.
func (r TableReader) ReadTombstones() (tombstones effects.TombstoneSet) {
	spans, err := r.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if r.Check(err); spans == nil {
		return nil
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		tombstones = append(tombstones, effects.Tombstone{Lower: bytes.Clone(span.Start), Upper: bytes.Clone(span.End)})
	}
	r.Check(err)
	return tombstones
}

// ClipTombstones returns a copy of the parts of tombstones within [lower, upper). All keys are disk keys.
func ClipTombstones(tombstones effects.TombstoneSet, lower, upper []byte) (clipped effects.TombstoneSet) {
	for _, span := range tombstones[tombstones.Search(lower):] {
		if span.Lower, span.Upper = MaxKey(span.Lower, lower), MinKey(span.Upper, upper); bytes.Compare(span.Lower, span.Upper) >= 0 {
			break
		}
		clipped = append(clipped, span)
	}
	return clipped
}

func MinKey(a, b []byte) []byte { return slices.MinFunc([][]byte{a, b}, bytes.Compare) }
func MaxKey(a, b []byte) []byte { return slices.MaxFunc([][]byte{a, b}, bytes.Compare) }
