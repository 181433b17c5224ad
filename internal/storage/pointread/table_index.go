package pointread

import (
	"bytes"
	"errors"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/slotkv/slotkv/internal/storage/deviceread"
)

// partition is one block of the index. It is cached as a packedIndex.
type partition struct {
	// separator is at least the partition's last key. It is nil if the partition is the whole index.
	separator []byte
	cachedBlock
}

// blockPosition is the index entry of a data block. The zero value is the end of the table.
type blockPosition struct {
	packed                     packedIndex
	partitionIndex, blockIndex int
}

func (p blockPosition) isValid() bool { return p.packed != nil }

func (p blockPosition) getHandle() block.Handle {
	_, encoded := p.packed.getEntry(p.blockIndex)
	handle, _ := block.DecodeHandle(encoded)
	return handle
}

// findDataBlock returns the first block that may hold a key from key on.
func (f *tableFile) findDataBlock(scheduler deviceread.Scheduler, key []byte) (blockPosition, error) {
	index := sort.Search(len(f.partitions), func(index int) bool {
		return f.partitions[index].separator == nil || bytes.Compare(key, f.partitions[index].separator) <= 0
	})
	position, err := f.findFirstBlock(scheduler, index)
	if position.isValid() {
		if position.blockIndex = position.packed.findBlock(key); position.blockIndex == position.packed.countBlocks() {
			return f.findFirstBlock(scheduler, index+1)
		}
	}
	return position, err
}

func (f *tableFile) findNextBlock(scheduler deviceread.Scheduler, position blockPosition) (blockPosition, error) {
	if position.blockIndex++; position.blockIndex < position.packed.countBlocks() {
		return position, nil
	}
	return f.findFirstBlock(scheduler, position.partitionIndex+1)
}

func (f *tableFile) findFirstBlock(scheduler deviceread.Scheduler, partitionIndex int) (blockPosition, error) {
	if partitionIndex == len(f.partitions) {
		return blockPosition{}, nil
	}
	p := &f.partitions[partitionIndex]
	packed := packedIndex(p.getData())
	if packed == nil {
		var packErr error
		err := f.iterateIndexBlock(scheduler, p.handle, func(iterator *rowblk.Iter) { packed, packErr = packIndex(iterator) })
		if err = errors.Join(err, packErr); err != nil {
			return blockPosition{}, err
		}
		f.reader.cache.insert(&p.cachedBlock, packed)
	}
	return blockPosition{packed: packed, partitionIndex: partitionIndex}, nil
}

func (f *tableFile) readPartitions(layout *sstable.Layout) error {
	f.partitions = make([]partition, len(layout.Index))
	for index, handle := range layout.Index {
		f.partitions[index].handle = handle
		f.pinnedBytes += entryOverheadBytes
	}
	if layout.TopIndex.Length == 0 {
		return nil
	}
	return f.iterateIndexBlock(nil, layout.TopIndex, func(iterator *rowblk.Iter) {
		for index, entry := 0, iterator.First(); entry != nil; index, entry = index+1, iterator.Next() {
			f.partitions[index].separator = bytes.Clone(entry.K.UserKey)
			f.pinnedBytes += int64(len(entry.K.UserKey))
		}
	})
}
