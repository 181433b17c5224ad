package faulthook

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Each file with unsynced writes has two entries in the undo directory, named
// after its inode: a hard link to it, and a journal of records
//
//	offset uint64 | written length uint64 | previous file size uint64 | overwritten bytes
const (
	undoSubdirectory  = "undo"
	journalSuffix     = ".journal"
	recordHeaderBytes = 3 * 8
)

// undoFS writes through, so a killed process loses nothing by itself, as with a real page cache.
type undoFS struct {
	vfs.FS
	directory string
}

// NewUndoFS returns a file system that records, below directory, how to undo
// each write until its file is synced. Directory entries count as durable at once.
func NewUndoFS(inner vfs.FS, directory string) vfs.FS {
	return &undoFS{inner, filepath.Join(directory, undoSubdirectory)}
}

func (u *undoFS) Unwrap() vfs.FS { return u.FS }

func (u *undoFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return u.wrapFile(u.FS.Create(name, category))
}

func (u *undoFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return u.wrapFile(u.FS.Open(name, options...))
}

func (u *undoFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return u.wrapFile(u.FS.OpenReadWrite(name, category, options...))
}

func (u *undoFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return u.wrapFile(u.FS.ReuseForWrite(oldName, newName, category))
}

func (u *undoFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	var status syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &status); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &undoFile{File: file, linkPath: filepath.Join(u.directory, strconv.FormatUint(status.Ino, 10))}, nil
}

type undoFile struct {
	vfs.File
	linkPath string
	mutex    sync.Mutex
}

func (f *undoFile) Write(data []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	offset, err := syscall.Seek(int(f.Fd()), 0, io.SeekCurrent)
	if err == nil {
		err = f.appendRecord(offset, len(data))
	}
	if err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *undoFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.appendRecord(offset, len(data)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *undoFile) appendRecord(offset int64, length int) error {
	var status syscall.Stat_t
	if err := syscall.Fstat(int(f.Fd()), &status); err != nil || status.Nlink == 0 {
		return err
	}
	record := make([]byte, recordHeaderBytes+countOverwrittenBytes(offset, int64(length), status.Size))
	for index, field := range []int64{offset, int64(length), status.Size} {
		binary.LittleEndian.PutUint64(record[8*index:], uint64(field))
	}
	if err := os.MkdirAll(filepath.Dir(f.linkPath), 0o700); err != nil {
		return err
	}
	// The link finds the file after a rename, and keeps its inode number from being reused.
	err := unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", f.Fd()), unix.AT_FDCWD, f.linkPath, unix.AT_SYMLINK_FOLLOW)
	if errors.Is(err, fs.ErrNotExist) {
		// The file has just been deleted.
		return nil
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// The file's own descriptor may use direct I/O, which refuses unaligned reads.
	reader, err := os.Open(f.linkPath)
	if err != nil {
		return err
	}
	defer reader.Close()
	if _, err := reader.ReadAt(record[recordHeaderBytes:], offset); err != nil {
		return err
	}
	journal, err := os.OpenFile(f.linkPath+journalSuffix, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = journal.Write(record)
	return errors.Join(err, journal.Close())
}

func countOverwrittenBytes(offset, length, fileSize int64) int64 {
	return max(0, min(length, fileSize-offset))
}

func (f *undoFile) Sync() error { return f.runSync(f.File.Sync) }

func (f *undoFile) SyncData() error { return f.runSync(f.File.SyncData) }

// SyncTo makes nothing durable, which its contract allows.
func (f *undoFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

func (f *undoFile) runSync(sync func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := sync(); err != nil {
		return err
	}
	for _, path := range []string{f.linkPath + journalSuffix, f.linkPath} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
