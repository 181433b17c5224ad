package pointread

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/storage/deviceread"
	"github.com/slotkv/slotkv/internal/storage/integrity"
)

// readBlock returns a verified and decompressed block in a buffer of package bytepool.
func (f *tableFile) readBlock(scheduler deviceread.Scheduler, handle block.Handle) ([]byte, error) {
	stored := borrowBytes(int(handle.Length) + block.TrailerLen)
	if err := f.readAt(scheduler, stored, int64(handle.Offset)); err != nil {
		return nil, err
	}
	contents, isBorrowed, err := f.decodeBlock(stored, handle)
	if isBorrowed {
		bytepool.Put(stored)
	}
	return contents, err
}

// decodeBlock verifies the block at the start of stored. Its contents are borrowed from package bytepool, or a prefix of stored.
func (f *tableFile) decodeBlock(stored []byte, handle block.Handle) (contents []byte, isBorrowed bool, err error) {
	f.reader.blockReadCount.Add(1)
	if err := integrity.CheckBlockChecksum(stored, handle); err != nil {
		return nil, false, fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	compression, payload := block.CompressionIndicator(stored[handle.Length]), stored[:handle.Length]
	if compression == block.NoCompressionIndicator {
		return payload, false, nil
	}
	length, err := block.DecompressedLen(compression, payload)
	if err != nil {
		return nil, false, err
	}
	contents = borrowBytes(length)
	if err := block.DecompressInto(compression, payload, contents); err != nil {
		return nil, false, err
	}
	return contents, true, nil
}

// LastBlock keeps the data block of a caller's last lookup, which often holds the next key too.
type LastBlock struct {
	// Scheduler, if set, runs the reads of the lookups that use the LastBlock.
	Scheduler deviceread.Scheduler

	fileNumber, offset uint64
	contents           []byte // nil if there is none
}

func (b *LastBlock) readBlock(f *tableFile, handle block.Handle) (_ []byte, err error) {
	if b.contents == nil || b.fileNumber != f.number || b.offset != handle.Offset {
		b.Release()
		b.fileNumber, b.offset = f.number, handle.Offset
		b.contents, err = f.readBlock(b.Scheduler, handle)
	}
	return b.contents, err
}

// Release recycles the block. b stays usable.
func (b *LastBlock) Release() {
	if b.contents != nil {
		bytepool.Put(b.contents)
		b.contents = nil
	}
}

func borrowBytes(length int) []byte { return bytepool.Get(length)[:length] }

var iteratorPool = sync.Pool{New: func() any { return new(rowblk.Iter) }}

// openBlock points iterator at contents. The values of a data block have a prefix.
func openBlock(iterator *rowblk.Iter, contents []byte, hasValuePrefix bool) error {
	iterator.SetHasValuePrefix(hasValuePrefix)
	return iterator.Init(bytes.Compare, nil, pebble.DefaultComparer.Split, contents, block.NoTransforms)
}

// iterateBlock is openBlock for the duration of visit.
func iterateBlock(contents []byte, hasValuePrefix bool, visit func(*rowblk.Iter)) error {
	iterator := iteratorPool.Get().(*rowblk.Iter)
	defer iteratorPool.Put(iterator)
	err := openBlock(iterator, contents, hasValuePrefix)
	if err == nil {
		visit(iterator)
	}
	return err
}

// iterateIndexBlock is iterateBlock for a stored block of the index.
func (f *tableFile) iterateIndexBlock(scheduler deviceread.Scheduler, handle block.Handle, visit func(*rowblk.Iter)) error {
	contents, err := f.readBlock(scheduler, handle)
	if err != nil {
		return err
	}
	defer bytepool.Put(contents)
	return iterateBlock(contents, false, visit)
}
