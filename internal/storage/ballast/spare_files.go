package ballast

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// Another program can take the blocks and the inode of a released ballast. A start on an exhausted disk
// therefore creates its files by renaming spare ones, which are empty and have allocated blocks.
const (
	// SpareStartCount is the number of starts for which spare files are kept.
	SpareStartCount = 3
	// minUnexhaustedBytes is the free space from which a start needs no spare file.
	minUnexhaustedBytes = 16 << 20
	// manifestStepBytes are allocated beyond the end of a manifest, and for each storedBytesPerManifestStep in a spare one.
	manifestStepBytes          = 128 << 10
	storedBytesPerManifestStep = 2 << 30
)

// spareKind is a use of spare files.
type spareKind struct {
	name          string
	countPerStart int
	byteCount     int64
}

var (
	spareManifest = spareKind{"metadata", 1, manifestStepBytes}
	// spareSegment is the first segment of the Raft log.
	spareSegment = spareKind{"log", 1, 256 << 10}
	// spareSmallFile is Pebble's options file, marker or empty write-ahead log.
	spareSmallFile = spareKind{"small", 3, 8 << 10}
)

// listObsoletePaths returns the earlier process's write-ahead log, which has no entries, and its options file.
// Pebble can open a store without them, and deletes them only after it has created their successors.
func (l location) listObsoletePaths() (paths []string) {
	names, _ := l.fs.List(l.directory) // pebble.Open reports the error.
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "OPTIONS-") {
			paths = append(paths, l.fs.PathJoin(l.directory, name))
		}
	}
	return paths
}

func (l location) isDiskExhausted() bool {
	usage, err := fsutil.GetDiskUsage(l.fs, l.directory)
	return err == nil && usage.AvailBytes < minUnexhaustedBytes
}

func (f *Files) listPaths(kind spareKind) (paths []string) {
	for index := range SpareStartCount * kind.countPerStart {
		paths = append(paths, f.fs.PathJoin(f.directory, fmt.Sprintf("BALLAST-%s-%d", kind.name, index)))
	}
	return paths
}

// AllocateSpareFiles completes the spare files for a store of storedBytes, unless the disk is exhausted.
func (f *Files) AllocateSpareFiles(storedBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	manifest := spareManifest
	if manifest.byteCount *= 1 + storedBytes/storedBytesPerManifestStep; manifest.byteCount <= f.manifestBytes || f.isDiskExhausted() {
		return
	}
	for _, kind := range []spareKind{manifest, spareSegment, spareSmallFile} {
		for _, path := range f.listPaths(kind) {
			file := preallocatedFile{location: f.location, path: path}
			if file.growTo(kind.byteCount, kind.byteCount); file.getSize() == 0 {
				return
			}
		}
	}
	f.manifestBytes = manifest.byteCount
}

// createFile is vfs.FS.Create that uses a spare file of kind if the disk is exhausted.
func (f *Files) createFile(kind spareKind, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs := f.fs
	if !f.wasExhaustedAtOpen {
		if file, err := fs.Create(path, category); !fsutil.IsOutOfSpace(err) {
			return file, err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, sparePath := range f.listPaths(kind) {
		if info, err := fs.Stat(sparePath); err != nil || info.Size() > 0 || fs.Rename(sparePath, path) != nil {
			continue
		}
		f.manifestBytes = 0
		// A power loss must not leave the old name as a second link to the file.
		directory, err := fs.OpenDir(f.directory)
		if err == nil {
			err = errors.Join(directory.Sync(), directory.Close())
		}
		if err != nil {
			return nil, err
		}
		return fs.OpenReadWrite(path, category)
	}
	file, err := fs.Create(path, category)
	for _, obsoletePath := range f.obsoletePaths {
		if fsutil.IsOutOfSpace(err) && fs.Remove(obsoletePath) == nil {
			file, err = fs.Create(path, category)
		}
	}
	return file, err
}

// CreateMetadataFile creates a file of Pebble that is not a table.
func (f *Files) CreateMetadataFile(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasPrefix(f.fs.PathBase(path), "MANIFEST") {
		return f.createFile(spareSmallFile, path, category)
	}
	file, err := f.createFile(spareManifest, path, category)
	if err != nil {
		return nil, err
	}
	return &manifestFile{File: file}, nil
}

// manifestFile allocates its blocks ahead of its writes, because Pebble treats a failed one as fatal.
type manifestFile struct {
	vfs.File
	length int64
}

func (f *manifestFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.length += int64(count)
	_ = f.Preallocate(f.length, manifestStepBytes) // The next write repeats it.
	return count, err
}

// NewLogFS returns a file system in which the first new file fits an exhausted disk.
func (f *Files) NewLogFS() vfs.FS { return &logFS{FS: f.fs, spareFiles: f} }

type logFS struct {
	vfs.FS
	spareFiles     *Files
	hasCreatedFile atomic.Bool
}

func (fs *logFS) Unwrap() vfs.FS { return fs.FS }

func (fs *logFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.hasCreatedFile.Swap(true) {
		return fs.FS.Create(path, category)
	}
	return fs.spareFiles.createFile(spareSegment, path, category)
}
