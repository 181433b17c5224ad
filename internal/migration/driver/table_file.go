package driver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// directAlignment is the alignment of buffers, offsets and lengths that direct I/O needs.
const directAlignment = 4096

// tableFile is a table that is being written. It appears under its path only when it is durable.
type tableFile struct {
	file *os.File
	path string
	size int64
	// isDirect means that writes bypass the page cache, which saves a copy and the allocation of
	// pages, and leaves the cache to the slots that the replica already has.
	isDirect bool
}

// blockPool holds buffers that are aligned for direct I/O.
var blockPool = sync.Pool{New: func() any {
	buffer := make([]byte, maxBlockBytes+directAlignment)
	return (*[maxBlockBytes]byte)(buffer[-uintptr(unsafe.Pointer(&buffer[0]))%directAlignment:])
}}

func acquireBlock() []byte { return blockPool.Get().(*[maxBlockBytes]byte)[:] }

func releaseBlock(block []byte) { blockPool.Put((*[maxBlockBytes]byte)(block[:maxBlockBytes])) }

func createTableFile(path string, prefersDirect bool) (*tableFile, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path+"."+rand.Text(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return nil, err
	}
	return &tableFile{file: file, path: path, isDirect: prefersDirect && enableDirectIO(file)}, nil
}

// enableDirectIO reports whether the file system supports direct I/O.
func enableDirectIO(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// writeBlock appends block, which is a prefix of a buffer of acquireBlock.
func (f *tableFile) writeBlock(block []byte) error {
	if len(block) > maxBlockBytes || f.size%directAlignment != 0 {
		return fmt.Errorf("a block of %d bytes is invalid at offset %d", len(block), f.size)
	}
	offset := f.size
	f.size += int64(len(block))
	if f.isDirect {
		block = block[:(len(block)+directAlignment-1)/directAlignment*directAlignment]
	}
	if _, err := f.file.Write(block); err != nil {
		return err
	}
	if !f.isDirect {
		// One burst of writeback at commit would delay the fdatasync of the Raft log.
		_ = unix.SyncFileRange(int(f.file.Fd()), offset, int64(len(block)), unix.SYNC_FILE_RANGE_WRITE) // The later fsync reports any error.
	}
	return nil
}

func (f *tableFile) commit() error {
	if f.isDirect {
		if err := f.file.Truncate(f.size); err != nil {
			return err
		}
	}
	if err := f.file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(f.file.Name(), f.path); err != nil {
		return err
	}
	// The import's directory and the staging directory may be new too. Syncing a clean one is cheap.
	importDirectory := filepath.Dir(f.path)
	stagingDirectory := filepath.Dir(importDirectory)
	return errors.Join(fsutil.SyncDirectory(importDirectory), fsutil.SyncDirectory(stagingDirectory), fsutil.SyncDirectory(filepath.Dir(stagingDirectory)))
}

// discard closes the file, and removes it unless commit has renamed it.
func (f *tableFile) discard(ctx context.Context) {
	f.file.Close()
	_ = fsutil.RemoveGradually(ctx, vfs.Default, f.file.Name()) // The sweep removes what remains.
}
