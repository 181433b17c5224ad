package pointread

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/zeebo/xxh3"
)

// A table stores all its range deletes in one uncompressed block, which can exceed the metadata
// cache. So the block is divided at restart points into pages that are cached like index partitions.
const (
	minRangeDeletePageBytes = 1 << 10
	maxRangeDeletePageCount = 512
	// A block ends with the offsets of its restart points and their count, of restartBytes each.
	restartBytes = 4
)

// singleRestart ends a block whose only restart point is its first entry.
var singleRestart = []byte{0, 0, 0, 0, 1, 0, 0, 0}

// rangeDeletePage holds ascending range deletes within [lower, upper). Each has its lower bound as the
// key and its upper bound as the value. Those that overlap have equal bounds, and the newest is first.
type rangeDeletePage struct {
	lower, upper []byte
	checksum     uint64
	cachedBlock
}

// divideRangeDeletes sets f.rangeDeletes from the table's block at handle.
func (f *tableFile) divideRangeDeletes(handle block.Handle) error {
	if handle.Length == 0 {
		return nil
	}
	contents, err := f.readBlock(nil, handle)
	if err != nil {
		return err
	}
	restartCount := int(binary.LittleEndian.Uint32(contents[len(contents)-restartBytes:]))
	entriesEnd := len(contents) - (restartCount+1)*restartBytes
	pageBytes, starts := max(minRangeDeletePageBytes, entriesEnd/maxRangeDeletePageCount), []int{0}
	for restart := range slices.Chunk(contents[entriesEnd:len(contents)-restartBytes], restartBytes) {
		if offset := int(binary.LittleEndian.Uint32(restart)); offset >= starts[len(starts)-1]+pageBytes {
			starts = append(starts, offset)
		}
	}
	f.rangeDeletes = make([]rangeDeletePage, len(starts))
	starts = append(starts, entriesEnd)
	for index := range f.rangeDeletes {
		page, entries := &f.rangeDeletes[index], contents[starts[index]:starts[index+1]]
		page.checksum, page.handle = xxh3.Hash(entries), block.Handle{Offset: handle.Offset + uint64(starts[index]), Length: uint64(len(entries))}
		if err := iterateBlock(slices.Concat(entries, singleRestart), false, func(iterator *rowblk.Iter) {
			page.lower = bytes.Clone(iterator.First().K.UserKey)
			page.upper = bytes.Clone(iterator.Last().InPlaceValue())
		}); err != nil {
			return err
		}
		f.pinnedBytes += int64(len(page.lower)+len(page.upper)) + 2*entryOverheadBytes
	}
	return nil
}

// visitRangeDelete passes visit the newest of the first range deletes that end above first. It may omit
// one that starts above last.
func (f *tableFile) visitRangeDelete(first, last []byte, visit func(start []byte, _ pebble.SeqNum)) (err error) {
	index := sort.Search(len(f.rangeDeletes), func(index int) bool { return bytes.Compare(first, f.rangeDeletes[index].upper) < 0 })
	if index == len(f.rangeDeletes) || bytes.Compare(last, f.rangeDeletes[index].lower) < 0 {
		return nil
	}
	contents := f.rangeDeletes[index].getData()
	if contents == nil {
		contents, err = f.loadRangeDeletePage(&f.rangeDeletes[index])
	}
	if err != nil {
		return err
	}
	return iterateBlock(contents, false, func(iterator *rowblk.Iter) {
		entry := iterator.First()
		for bytes.Compare(entry.InPlaceValue(), first) <= 0 {
			entry = iterator.Next()
		}
		visit(entry.K.UserKey, entry.SeqNum())
	})
}

func (f *tableFile) loadRangeDeletePage(page *rangeDeletePage) ([]byte, error) {
	f.reader.blockReadCount.Add(1)
	entries := make([]byte, page.handle.Length, int(page.handle.Length)+len(singleRestart))
	if err := f.readAt(nil, entries, int64(page.handle.Offset)); err != nil {
		return nil, err
	}
	if xxh3.Hash(entries) != page.checksum {
		return nil, fmt.Errorf("%w: checksum mismatch in the range deletes at offset %d", pebble.ErrCorruption, page.handle.Offset)
	}
	contents := append(entries, singleRestart...)
	f.reader.cache.insert(&page.cachedBlock, contents)
	return contents, nil
}
