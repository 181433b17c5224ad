package storage

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bufferedFile collects the blocks of a table into large writes. Pebble writes
// each block by itself, and the kernel's cost is mostly per call and per folio.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func newBufferedFile(file vfs.File) *bufferedFile {
	return &bufferedFile{File: file, writer: bufio.NewWriterSize(file, writebackBytes)}
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }
func (f *bufferedFile) Sync() error                    { return errors.Join(f.writer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error                { return errors.Join(f.writer.Flush(), f.File.SyncData()) }
func (f *bufferedFile) Close() error                   { return errors.Join(f.writer.Flush(), f.File.Close()) }

// SyncTo starts the writeback of the part of the first length bytes that has
// left the buffer. It promises no durability.
func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if length -= int64(f.writer.Buffered()); length > 0 {
		_, err = f.File.SyncTo(length)
	}
	return false, err
}
