package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// Another program can take the blocks and the inode of a released ballast. A start on an exhausted disk
// therefore creates its files by renaming spare ones, which are empty and have allocated blocks.
const (
	// spareStartCount is the number of starts for which spare files are kept.
	spareStartCount = 3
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

// spareFiles is safe for concurrent use.
type spareFiles struct {
	options            Options
	wasExhaustedAtOpen bool
	// obsoletePaths are deleted if no spare file is left, as after an upgrade.
	obsoletePaths []string

	mutex sync.Mutex
	// manifestBytes is the size of the spare manifests, or 0 if a spare file may be missing.
	manifestBytes int64
}

// openSpareFiles precedes the release of the ballast.
func openSpareFiles(options Options) *spareFiles {
	return &spareFiles{options: options, wasExhaustedAtOpen: isDiskExhausted(options), obsoletePaths: listObsoletePaths(options)}
}

// listObsoletePaths returns the earlier process's write-ahead log, which has no entries, and its options file.
// Pebble can open a store without them, and deletes them only after it has created their successors.
func listObsoletePaths(options Options) (paths []string) {
	names, _ := options.FS.List(options.Directory) // pebble.Open reports the error.
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "OPTIONS-") {
			paths = append(paths, options.FS.PathJoin(options.Directory, name))
		}
	}
	return paths
}

func isDiskExhausted(options Options) bool {
	usage, err := fsutil.GetDiskUsage(options.FS, options.Directory)
	return err == nil && usage.AvailBytes < minUnexhaustedBytes
}

func (s *spareFiles) listPaths(kind spareKind) (paths []string) {
	for index := range spareStartCount * kind.countPerStart {
		paths = append(paths, s.options.FS.PathJoin(s.options.Directory, fmt.Sprintf("BALLAST-%s-%d", kind.name, index)))
	}
	return paths
}

// allocateFiles completes the spare files for a store of storedBytes, unless the disk is exhausted.
func (s *spareFiles) allocateFiles(storedBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	manifest := spareManifest
	if manifest.byteCount *= 1 + storedBytes/storedBytesPerManifestStep; manifest.byteCount <= s.manifestBytes || isDiskExhausted(s.options) {
		return
	}
	for _, kind := range []spareKind{manifest, spareSegment, spareSmallFile} {
		for _, path := range s.listPaths(kind) {
			file := ballast{options: s.options, path: path}
			if file.growTo(kind.byteCount, kind.byteCount); file.getSize() == 0 {
				return
			}
		}
	}
	s.manifestBytes = manifest.byteCount
}

// createFile is vfs.FS.Create that uses a spare file of kind if the disk is exhausted.
func (s *spareFiles) createFile(kind spareKind, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs := s.options.FS
	if !s.wasExhaustedAtOpen {
		if file, err := fs.Create(path, category); !isOutOfSpace(err) {
			return file, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sparePath := range s.listPaths(kind) {
		if info, err := fs.Stat(sparePath); err != nil || info.Size() > 0 || fs.Rename(sparePath, path) != nil {
			continue
		}
		s.manifestBytes = 0
		// A power loss must not leave the old name as a second link to the file.
		directory, err := fs.OpenDir(s.options.Directory)
		if err == nil {
			err = errors.Join(directory.Sync(), directory.Close())
		}
		if err != nil {
			return nil, err
		}
		return fs.OpenReadWrite(path, category)
	}
	file, err := fs.Create(path, category)
	for _, obsoletePath := range s.obsoletePaths {
		if isOutOfSpace(err) && fs.Remove(obsoletePath) == nil {
			file, err = fs.Create(path, category)
		}
	}
	return file, err
}

// createMetadataFile creates a file of Pebble that is not a table.
func (s *spareFiles) createMetadataFile(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasPrefix(s.options.FS.PathBase(path), "MANIFEST") {
		return s.createFile(spareSmallFile, path, category)
	}
	file, err := s.createFile(spareManifest, path, category)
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

// NewLogFS returns the file system for the Raft log of the Store, in which the first new file fits an exhausted disk.
func (s *Store) NewLogFS() vfs.FS {
	return &logFS{FS: s.disk.options.FS, spareFiles: s.disk.spareFiles}
}

type logFS struct {
	vfs.FS
	spareFiles     *spareFiles
	hasCreatedFile atomic.Bool
}

func (fs *logFS) Unwrap() vfs.FS { return fs.FS }

func (fs *logFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.hasCreatedFile.Swap(true) {
		return fs.FS.Create(path, category)
	}
	return fs.spareFiles.createFile(spareSegment, path, category)
}
