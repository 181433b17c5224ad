package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// footerCheckingFS checks the footer of each table when it is first opened. The footer has no checksum, and
// with a damaged format version Pebble panics on any goroutine, or misreads the blocks.
type footerCheckingFS struct {
	vfs.FS
	disk         *disk
	checkedPaths *sync.Map
}

func (d *disk) withFooterChecks(fs vfs.FS) vfs.FS { return footerCheckingFS{fs, d, new(sync.Map)} }

func (fs footerCheckingFS) Unwrap() vfs.FS { return fs.FS }

func (fs footerCheckingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !isTable(path) {
		return file, err
	}
	readerOptions := fs.disk.pebbleOptions.MakeReaderOptions()
	if _, isChecked := fs.checkedPaths.Load(path); !isChecked {
		if err := checkTable(file, readerOptions, false); err != nil {
			return nil, errors.Join(fmt.Errorf("table %s: %w", path, err), file.Close())
		}
		fs.checkedPaths.Store(path, nil)
	}
	return withBlockChecks(file, readerOptions), nil
}

func (fs footerCheckingFS) Remove(path string) error {
	fs.checkedPaths.Delete(path)
	return fs.FS.Remove(path)
}

type readableFile interface {
	io.ReaderAt
	Stat() (vfs.FileInfo, error)
}

// borrowedFile outlives the sstable.Reader that reads it.
type borrowedFile struct{ readableFile }

func (borrowedFile) Close() error { return nil }

// checkTable checks the footer and the properties of a table, and with checksAllBlocks every checksum.
// The error wraps ErrCorruption unless it says nothing about the contents of the file.
func checkTable(file readableFile, options sstable.ReaderOptions, checksAllBlocks bool) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%v", failure)
		}
		if _, isErrno := errors.AsType[syscall.Errno](err); err != nil && (!isErrno || fsutil.IsUnreadable(err)) {
			err = fmt.Errorf("%w: %w", ErrCorruption, err)
		}
	}()
	reader, err := openBorrowedTable(file, options)
	if err != nil {
		return err
	}
	defer reader.Close()
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if err != nil {
		return err
	}
	// Only columnar tables name a key schema.
	if format, _ := reader.TableFormat(); format < tableFormat || format.BlockColumnar() != (properties.KeySchemaName != "") {
		return fmt.Errorf("the footer has format %s, but the key schema is %q", format, properties.KeySchemaName)
	}
	if checksAllBlocks {
		return reader.ValidateBlockChecksums()
	}
	return nil
}
