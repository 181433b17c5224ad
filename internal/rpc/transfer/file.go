package transfer

import (
	"cmp"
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

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const (
	// blockBytes is the unit in which a file is sent, forwarded and written.
	blockBytes = 256 << 10
	// directAlignment is the alignment of buffers, offsets and lengths that direct I/O needs.
	directAlignment = 4096
)

// blockPool holds buffers that are aligned for direct I/O.
var blockPool = sync.Pool{New: func() any {
	buffer := make([]byte, blockBytes+directAlignment)
	return (*[blockBytes]byte)(buffer[-uintptr(unsafe.Pointer(&buffer[0]))%directAlignment:])
}}

// incomingFile appears under its target's path only when it is durable. The first error makes all
// later calls no-ops; commit returns it.
type incomingFile struct {
	target Target
	file   *os.File
	size   int64
	// isDirect means that writes bypass the page cache, which saves a copy and the allocation of
	// pages, and leaves the cache to the data that the recipient already has.
	isDirect bool
	err      error
}

// createFile returns a file that has already failed if refusal is not nil.
func createFile(target Target, refusal error) *incomingFile {
	f := &incomingFile{target: target, err: refusal}
	if f.err == nil {
		f.err = os.MkdirAll(filepath.Dir(target.Path), 0o750)
	}
	if f.err == nil {
		f.file, f.err = os.OpenFile(target.Path+"."+rand.Text(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	}
	if f.err == nil && !target.IsCached {
		_, err := unix.FcntlInt(f.file.Fd(), unix.F_SETFL, unix.O_DIRECT)
		f.isDirect = err == nil // Some file systems have no direct I/O.
	}
	return f
}

// writeBlock appends a prefix of a buffer of blockPool. Only the last block may be short.
func (f *incomingFile) writeBlock(block []byte) {
	if f.err != nil || len(block) == 0 {
		return
	}
	if f.err = f.target.CheckWrite(len(block)); f.err != nil {
		return
	}
	offset := f.size
	f.size += int64(len(block))
	if f.isDirect {
		block = block[:(len(block)+directAlignment-1)/directAlignment*directAlignment]
	}
	if _, f.err = f.file.Write(block); !f.isDirect {
		// One burst of writeback at commit would delay the fdatasync of the Raft log.
		_ = unix.SyncFileRange(int(f.file.Fd()), offset, int64(len(block)), unix.SYNC_FILE_RANGE_WRITE) // The later fsync reports any error.
	}
}

// verify compares the written bytes, whose hash is checksum, with the sender's and the expected ones.
func (f *incomingFile) verify(checksum uint64, sent Digest) {
	for _, expected := range []Digest{sent, cmp.Or(f.target.Expected, sent)} {
		if received := (Digest{f.size, checksum}); f.err == nil && received != expected {
			f.err = fmt.Errorf("the file has digest %+v, expected %+v", received, expected)
		}
	}
}

// commit calls reportProgress after each sync, because together they can exceed linkTimeout on a slow disk.
func (f *incomingFile) commit(reportProgress func()) error {
	if f.err != nil {
		return f.err
	}
	if f.isDirect {
		if err := f.file.Truncate(f.size); err != nil {
			return err
		}
	}
	if err := f.file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(f.file.Name(), f.target.Path); err != nil {
		return err
	}
	// The file's directory and its parent may be new too. Syncing a clean one is cheap.
	directory := filepath.Dir(f.target.Path)
	parent := filepath.Dir(directory)
	reportProgress()
	return errors.Join(concurrent.Map([]string{directory, parent, filepath.Dir(parent)}, -1, func(path string) error {
		defer reportProgress()
		return fsutil.SyncDirectory(path)
	})...)
}

// discard closes the file, and removes it unless commit has renamed it.
func (f *incomingFile) discard(ctx context.Context) {
	if f.file != nil {
		f.file.Close()
		_ = fsutil.RemoveGradually(ctx, vfs.Default, f.file.Name()) // The owner of the directory removes what remains.
	}
}
