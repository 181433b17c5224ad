// Package integrity finds the damage in a Pebble directory that Pebble itself would miss or mishandle, and corrects single flipped bits.
package integrity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// ErrCorruption is wrapped by the errors that report damaged stored data.
var ErrCorruption = errors.New("stored data is corrupt")

// oldestTableFormat is the lowest that any release has written.
const oldestTableFormat = sstable.TableFormatPebblev4

// IsTable reports whether name is that of a table.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// footerCheckingFS checks the footer of each table when it is first opened. The footer has no checksum, and
// with a damaged format version Pebble panics on any goroutine, or misreads the blocks.
type footerCheckingFS struct {
	vfs.FS
	getReaderOptions func() sstable.ReaderOptions
	checkedPaths     *sync.Map
}

// WithFooterChecks checks the footer of each table of fs, and applies WithBlockChecks.
func WithFooterChecks(fs vfs.FS, getReaderOptions func() sstable.ReaderOptions) vfs.FS {
	return &footerCheckingFS{fs, getReaderOptions, new(sync.Map)} // Pebble compares file systems.
}

func (fs *footerCheckingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *footerCheckingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !IsTable(path) {
		return file, err
	}
	readerOptions := fs.getReaderOptions()
	if _, isChecked := fs.checkedPaths.Load(path); !isChecked {
		if err := CheckTable(file, readerOptions, false); err != nil {
			return nil, errors.Join(fmt.Errorf("table %s: %w", path, err), file.Close())
		}
		fs.checkedPaths.Store(path, nil)
	}
	return WithBlockChecks(file, readerOptions), nil
}

func (fs *footerCheckingFS) Remove(path string) error {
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

// CheckTable checks the footer and the properties of a table, and with checksAllBlocks every checksum.
// The error wraps ErrCorruption unless it says nothing about the contents of the file.
func CheckTable(file readableFile, options sstable.ReaderOptions, checksAllBlocks bool) (err error) {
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
	if format, _ := reader.TableFormat(); format < oldestTableFormat || format.BlockColumnar() != (properties.KeySchemaName != "") {
		return fmt.Errorf("the footer has format %s, but the key schema is %q", format, properties.KeySchemaName)
	}
	if checksAllBlocks {
		return reader.ValidateBlockChecksums()
	}
	return nil
}
