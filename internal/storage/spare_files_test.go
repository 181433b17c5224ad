package storage

import (
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/ballast"
)

// contendedFS is a disk on which, once isExhausted is set, another program takes every free block and inode.
type contendedFS struct {
	vfs.FS
	mutex          sync.Mutex
	isExhausted    bool
	hasFreeInodes  bool
	allocatedBytes map[string]int64
}

func (fs *contendedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.isExhausted && fs.hasFreeInodes {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

func (fs *contendedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.OpenReadWrite(path, category)
}

func (fs *contendedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := fs.Stat(path); err != nil && fs.isExhausted && !fs.hasFreeInodes {
		return nil, syscall.ENOSPC
	}
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return &contendedFile{File: file, fs: fs, path: path}, err
}

func (fs *contendedFS) Rename(oldPath, newPath string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.allocatedBytes[newPath], fs.allocatedBytes[oldPath] = fs.allocatedBytes[oldPath], 0
	return fs.FS.Rename(oldPath, newPath)
}

type contendedFile struct {
	vfs.File
	fs     *contendedFS
	path   string
	length int64
}

func (f *contendedFile) Preallocate(offset, length int64) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if offset+length > f.fs.allocatedBytes[f.path] {
		if f.fs.isExhausted {
			return syscall.ENOSPC
		}
		f.fs.allocatedBytes[f.path] = offset + length
	}
	return nil
}

func (f *contendedFile) Write(data []byte) (int, error) {
	if err := f.Preallocate(f.length, int64(len(data))); err != nil {
		return 0, err
	}
	f.length += int64(len(data))
	return f.File.Write(data)
}

func TestStoreAndLogStartWhileAnotherProgramTakesAllFreedSpace(t *testing.T) {
	for name, hasFreeInodes := range map[string]bool{"blocks": true, "inodes": false} {
		t.Run(name, func(t *testing.T) {
			fs := &contendedFS{FS: vfs.NewMem(), hasFreeInodes: hasFreeInodes, allocatedBytes: map[string]int64{}}
			options := Options{Directory: testDirectory, FS: fs, MemoryBudgetBytes: 2 << 20}
			store, err := Open(options)
			require.NoError(t, err)
			putNumberedKeys(store, 1, 10, 100)
			require.NoError(t, store.Close())

			fs.isExhausted = true
			for start := range ballast.SpareStartCount {
				store, err := Open(options)
				require.NoError(t, err)
				value, _ := store.Get(0, makeNumberedKey(1))
				require.Equal(t, makeNumberedValue(1, 100), value)
				segment, err := store.NewLogFS().Create("segment"+strconv.Itoa(start), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = segment.Write(make([]byte, 256<<10))
				require.NoError(t, err)
				require.NoError(t, segment.Close())
				require.NoError(t, store.Close())
			}
		})
	}
}

// inodeLimitFS refuses to create a file once testDirectory has maxFileCount entries.
type inodeLimitFS struct {
	vfs.FS
	maxFileCount int
}

func (fs inodeLimitFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.OpenReadWrite(path, category)
}

func (fs inodeLimitFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	names, _ := fs.List(testDirectory) // The directory exists.
	if _, err := fs.Stat(path); err != nil && len(names) >= fs.maxFileCount {
		return nil, syscall.ENOSPC
	}
	return fs.FS.OpenReadWrite(path, category, options...)
}

func TestStoreOfAnEarlierReleaseOpensWithoutFreeInodes(t *testing.T) {
	fs := vfs.NewMem()
	store, err := Open(Options{Directory: testDirectory, FS: fs, MemoryBudgetBytes: 2 << 20})
	require.NoError(t, err)
	putNumberedKeys(store, 1, 10, 100)
	require.NoError(t, store.Close())
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	// Release 0.3.0 leaves only the inode of its startup ballast.
	maxFileCount := 1
	for _, name := range names {
		if strings.HasPrefix(name, "BALLAST") {
			require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, name)))
		} else {
			maxFileCount++
		}
	}

	store, err = Open(Options{Directory: testDirectory, FS: inodeLimitFS{fs, maxFileCount}, MemoryBudgetBytes: 2 << 20})
	require.NoError(t, err)
	value, _ := store.Get(0, makeNumberedKey(1))
	require.Equal(t, makeNumberedValue(1, 100), value)
	require.NoError(t, store.Close())
}
