package lsm

import (
	"context"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// A window starts at minWindowBytes and doubles with each read of the file, so a short scan reads little in vain.
const minWindowBytes, maxWindowBytes = 16 << 10, 256 << 10

// sequentialReadable gives each iterator a window of the file, so that one system call serves many blocks.
type sequentialReadable struct{ objstorage.Readable }

func (r sequentialReadable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return &windowHandle{file: r.Readable}
}

type windowHandle struct {
	file objstorage.Readable
	// window holds the bytes of file from offset on.
	window []byte
	offset int64
}

func (h *windowHandle) ReadAt(ctx context.Context, data []byte, offset int64) error {
	if offset < h.offset || offset+int64(len(data)) > h.offset+int64(len(h.window)) {
		length := int(min(int64(min(max(2*len(h.window), minWindowBytes), maxWindowBytes)), h.file.Size()-offset))
		if length <= len(data) {
			return h.file.ReadAt(ctx, data, offset)
		}
		if length > cap(h.window) {
			h.window = make([]byte, length)
		}
		h.window, h.offset = h.window[:length], offset
		if err := h.file.ReadAt(ctx, h.window, offset); err != nil {
			h.window = nil
			return err
		}
	}
	copy(data, h.window[offset-h.offset:])
	return nil
}

func (*windowHandle) Close() error                                 { return nil }
func (*windowHandle) SetupForCompaction()                          {}
func (*windowHandle) RecordCacheHit(context.Context, int64, int64) {}

// pooledBlockCount covers the index blocks of an iterator, and its data block before and after decompression.
const pooledBlockCount = 5

// pooledIterator reuses its buffers instead of allocating each block.
type pooledIterator struct {
	sstable.Iterator
	buffers *block.BufferPool
}

func (it pooledIterator) Close() error {
	defer it.buffers.Release()
	return it.Iterator.Close()
}

// NewPointIterator returns an iterator whose keys and values are valid until its next move.
func (r TableReader) NewPointIterator() sstable.Iterator {
	buffers := new(block.BufferPool)
	buffers.Init(pooledBlockCount)
	points, err := r.NewPointIter(context.Background(), sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock, Env: sstable.ReadEnv{Block: block.ReadEnv{BufferPool: buffers}},
		ReaderProvider: sstable.MakeTrivialReaderProvider(r.Reader), BlobContext: sstable.AssertNoBlobHandles,
	})
	r.Check(err)
	return pooledIterator{points, buffers}
}
