package pointread

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/slotkv/slotkv/internal/base/bytepool"
)

// maxRetainedBytes bounds blockBuffer.stored while the buffer is idle.
const maxRetainedBytes = 64 << 10

var bufferPool = sync.Pool{New: func() any { return new(blockBuffer) }}

// blockBuffer is the memory of one lookup.
type blockBuffer struct {
	stored, contents []byte
	iterator         rowblk.Iter
}

func (b *blockBuffer) release() {
	if cap(b.stored) <= maxRetainedBytes && cap(b.contents) <= maxCachedBlockBytes {
		bufferPool.Put(b)
	}
}

// readBlock sets b.contents to a verified and decompressed block.
func (b *blockBuffer) readBlock(f *tableFile, handle block.Handle) error {
	f.reader.blockReadCount.Add(1)
	b.stored = resize(b.stored, int(handle.Length)+block.TrailerLen)
	if err := f.readAt(b.stored, int64(handle.Offset)); err != nil {
		return err
	}
	if err := block.ValidateChecksum(f.checksumType, b.stored, handle); err != nil {
		return err
	}
	compression, payload := block.CompressionIndicator(b.stored[handle.Length]), b.stored[:handle.Length]
	if compression == block.NoCompressionIndicator {
		b.stored, b.contents = b.contents, payload
		return nil
	}
	length, err := block.DecompressedLen(compression, payload)
	if err != nil {
		return err
	}
	b.contents = resize(b.contents, length)
	return block.DecompressInto(compression, payload, b.contents)
}

// resize drops the contents of buffer. Capacities are powers of two, so an array is rarely replaced.
func resize(buffer []byte, length int) []byte {
	if length > cap(buffer) {
		return make([]byte, length, bytepool.RoundCapacity(length))
	}
	return buffer[:length]
}

// openBlock points the iterator at a data block or an index block.
func (b *blockBuffer) openBlock(contents []byte, hasValuePrefix bool) error {
	b.iterator.SetHasValuePrefix(hasValuePrefix)
	return b.iterator.Init(bytes.Compare, nil, pebble.DefaultComparer.Split, contents, block.NoTransforms)
}
