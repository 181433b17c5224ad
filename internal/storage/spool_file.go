package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/storage/space"
)

const spoolBlockBytes = 128 << 10

// SpoolFile keeps bytes in an unlinked file until they are read once.
type SpoolFile struct {
	disk              *disk
	file              vfs.File
	offset, endOffset int64
	// checksums are those of the unread blocks.
	checksums []uint64
	block     []byte
}

// NewSpoolFile copies data, which is not empty, to the Store's file system. The error wraps ErrNoSpace
// if that would take the disk reserve. The caller closes the file.
func (v *View) NewSpoolFile(data []byte) (*SpoolFile, error) {
	if err := v.store.CheckBulkWrite(space.BulkImport, int64(len(data))); err != nil {
		return nil, err
	}
	d := v.store.disk
	path := d.makeScratchPath() + ".spool"
	file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	spool := &SpoolFile{disk: d, file: file, endOffset: int64(len(data)), block: make([]byte, spoolBlockBytes)}
	err = d.options.FS.Remove(path)
	for block := range slices.Chunk(data, spoolBlockBytes) {
		if err != nil {
			break
		}
		spool.checksums = append(spool.checksums, xxh3.Hash(block))
		// vfs.File.Write may modify its argument, and the caller needs data after a failure.
		_, err = file.Write(spool.block[:copy(spool.block, block)])
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return spool, nil
}

// ReadBlock returns the next bytes, which are valid until the next call.
func (f *SpoolFile) ReadBlock() (block []byte, isLast bool) {
	block = f.block[:min(f.endOffset-f.offset, spoolBlockBytes)]
	_, err := f.file.ReadAt(block, f.offset)
	if err == nil && xxh3.Hash(block) != f.checksums[0] {
		err = fmt.Errorf("checksum mismatch at offset %d", f.offset)
	}
	f.disk.check("read spool file", err)
	f.offset, f.checksums = f.offset+int64(len(block)), f.checksums[1:]
	return block, len(f.checksums) == 0
}

// Close frees the file's space.
func (f *SpoolFile) Close() {
	_ = f.file.Close() // The descriptor is released in any case.
}
