package pointread

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// maxRetainedBytes bounds each array of an idle blockBuffer.
const maxRetainedBytes = 64 << 10

var bufferPool = sync.Pool{New: func() any { return new(blockBuffer) }}

// blockBuffer is the memory of one lookup. It remembers its last block, which often holds the next key too.
type blockBuffer struct {
	stored, decompressed []byte
	// contents is the block at offset of file, unless file is nil.
	contents []byte
	file     *tableFile
	offset   uint64
	iterator rowblk.Iter
}

func (b *blockBuffer) release() {
	if max(cap(b.stored), cap(b.decompressed)) <= maxRetainedBytes {
		bufferPool.Put(b)
	}
}

// readBlock returns a verified block, which is valid until the next call.
func (b *blockBuffer) readBlock(f *tableFile, handle block.Handle) ([]byte, error) {
	if b.file == f && b.offset == handle.Offset {
		return b.contents, nil
	}
	f.reader.blockReadCount.Add(1)
	b.file, b.stored = nil, resize(b.stored, int(handle.Length)+block.TrailerLen)
	if err := f.readAt(b.stored, int64(handle.Offset)); err != nil {
		return nil, err
	}
	if err := block.ValidateChecksum(f.checksumType, b.stored, handle); err != nil {
		return nil, err
	}
	b.contents = b.stored[:handle.Length]
	if compression := block.CompressionIndicator(b.stored[handle.Length]); compression != block.NoCompressionIndicator {
		length, err := block.DecompressedLen(compression, b.contents)
		if err != nil {
			return nil, err
		}
		b.decompressed = resize(b.decompressed, length)
		if err := block.DecompressInto(compression, b.contents, b.decompressed); err != nil {
			return nil, err
		}
		b.contents = b.decompressed
	}
	b.file, b.offset = f, handle.Offset
	return b.contents, nil
}

func resize(buffer []byte, length int) []byte { return slices.Grow(buffer[:0], length)[:length] }

// openBlock points the iterator at a data block or an index block.
func (b *blockBuffer) openBlock(contents []byte, hasValuePrefix bool) error {
	b.iterator.SetHasValuePrefix(hasValuePrefix)
	return b.iterator.Init(bytes.Compare, nil, pebble.DefaultComparer.Split, contents, block.NoTransforms)
}
