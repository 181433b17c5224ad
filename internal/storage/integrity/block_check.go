package integrity

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// minCheckedBlockBytes is the size from which a damaged block must not reach Pebble. After a mismatch, Pebble
// searches for the flipped bit by computing the block's checksum up to 327,680 times.
const minCheckedBlockBytes = 16 << 10

// CheckBlockChecksum takes stored, which starts with the block of handle and its trailer.
func CheckBlockChecksum(stored []byte, handle block.Handle) error {
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	if checksummer.Checksum(stored[:handle.Length], stored[handle.Length]) != binary.LittleEndian.Uint32(stored[handle.Length+1:]) {
		return fmt.Errorf("%w: checksum mismatch in the block of %d bytes at offset %d", ErrCorruption, handle.Length, handle.Offset)
	}
	return nil
}

// blockCheckingFile fails the read of a large data block that is damaged.
type blockCheckingFile struct {
	vfs.File
	getLargeBlocks func() ([]block.Handle, error)
}

// WithBlockChecks wraps a table in a blockCheckingFile.
func WithBlockChecks(file vfs.File, options sstable.ReaderOptions) vfs.File {
	return &blockCheckingFile{file, sync.OnceValues(func() ([]block.Handle, error) { return listLargeBlocks(file, options) })}
}

// WithoutBlockChecks undoes WithBlockChecks.
func WithoutBlockChecks(file vfs.File) vfs.File {
	if checking, hasChecks := file.(*blockCheckingFile); hasChecks {
		return checking.File
	}
	return file
}

func (f *blockCheckingFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if err != nil || len(data) < minCheckedBlockBytes+block.TrailerLen {
		return count, err
	}
	handle := block.Handle{Offset: uint64(offset), Length: uint64(len(data) - block.TrailerLen)}
	if mismatch := CheckBlockChecksum(data, handle); mismatch != nil {
		// A read of anything but one block has no matching checksum either.
		if handles, err := f.getLargeBlocks(); err == nil && slices.Contains(handles, handle) {
			// An excise ignores the failure of a read unless Pebble reports it as corruption.
			return 0, fmt.Errorf("%w: %w", pebble.ErrCorruption, mismatch)
		}
	}
	return count, nil
}

func listLargeBlocks(file readableFile, options sstable.ReaderOptions) (handles []block.Handle, _ error) {
	reader, err := openBorrowedTable(file, options)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	for _, data := range layout.Data {
		if data.Length >= minCheckedBlockBytes {
			handles = append(handles, data.Handle)
		}
	}
	return handles, nil
}

func openBorrowedTable(file readableFile, options sstable.ReaderOptions) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return nil, err
	}
	return sstable.NewReader(context.Background(), readable, options)
}
