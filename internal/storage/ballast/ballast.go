// Package ballast preallocates the part of the disk reserve that a store needs for its recovery after another
// program has filled the disk.
package ballast

import (
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The startup ballast is released only by Open. It covers Pebble's new manifest and the first
	// segments of the Raft log.
	startupBallastName  = "BALLAST-startup"
	startupBallastBytes = 8 << 20
	// The checkpoint ballast follows the peak of the dirty bytes, because deleted data is freed only
	// after a checkpoint. It is released as soon as the disk is exhausted.
	checkpointBallastName = "BALLAST-checkpoint"
	// StepBytes is the unit in which it grows.
	StepBytes          = 4 << 20
	exhaustedFreeBytes = 1 << 20
)

// Files are the preallocated files of one store. They are safe for concurrent use.
type Files struct {
	location
	startup, checkpoint *preallocatedFile

	wasExhaustedAtOpen bool
	// obsoletePaths are deleted if no spare file is left, as after an upgrade.
	obsoletePaths []string

	mutex sync.Mutex
	// manifestBytes is the size of the spare manifests, or 0 if a spare file may be missing.
	manifestBytes int64
}

type location struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
}

// Open releases the ballast of an earlier process.
func Open(fs vfs.FS, directory string, logger *slog.Logger) *Files {
	l := location{fs, directory, logger}
	f := &Files{location: l, wasExhaustedAtOpen: l.isDiskExhausted(), obsoletePaths: l.listObsoletePaths()}
	f.startup = &preallocatedFile{location: l, path: fs.PathJoin(directory, startupBallastName)}
	f.checkpoint = &preallocatedFile{location: l, path: fs.PathJoin(directory, checkpointBallastName)}
	f.startup.release()
	f.checkpoint.release()
	return f
}

// GetCheckpointBytes returns what ReleaseCheckpoint would free.
func (f *Files) GetCheckpointBytes() int64 { return f.checkpoint.getSize() }

// GetTotalBytes returns the size of the startup and the checkpoint ballast.
func (f *Files) GetTotalBytes() int64 { return f.startup.getSize() + f.checkpoint.getSize() }

// ReleaseCheckpoint frees the checkpoint ballast.
func (f *Files) ReleaseCheckpoint() { f.checkpoint.release() }

// PredictSizes returns the largest growth of the ballast at a reserve of reserveBytes, and the size of the checkpoint ballast after it.
func (f *Files) PredictSizes(reserveBytes int64) (growthBytes, checkpointBytes int64) {
	maxStartupBytes, maxCheckpointBytes := computeBallastLimits(reserveBytes)
	checkpointBytes = max(maxCheckpointBytes, f.checkpoint.getSize())
	return max(maxStartupBytes, f.startup.getSize()) + checkpointBytes - f.GetTotalBytes(), checkpointBytes
}

// preallocatedFile is an empty file with allocated blocks.
type preallocatedFile struct {
	location
	path  string
	mutex sync.Mutex
	size  atomic.Int64
}

func (b *preallocatedFile) getSize() int64 { return b.size.Load() }

func (b *preallocatedFile) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.fs.Remove(b.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.logger.Warn("cannot release the ballast file", "path", b.path, "error", err)
	}
	b.size.Store(0)
}

// growTo allocates up to targetBytes, unless that takes more than availableBytes.
func (b *preallocatedFile) growTo(targetBytes, availableBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := b.size.Load()
	if targetBytes <= size || targetBytes-size > availableBytes {
		return
	}
	file, err := b.fs.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(size, targetBytes-size), file.Close())
	}
	if err != nil {
		b.logger.Debug("cannot allocate the ballast file", "path", b.path, "error", err)
		return
	}
	b.size.Store(targetBytes)
}

func computeBallastLimits(reserveBytes int64) (maxStartupBytes, maxCheckpointBytes int64) {
	return min(startupBallastBytes, reserveBytes/8), reserveBytes / 3
}

// Adjust allocates only above half of the reserve, so it never takes back the space that a
// recovery is using.
func (f *Files) Adjust(freeBytes, reserveBytes, dirtyBytes int64) {
	if freeBytes < exhaustedFreeBytes {
		f.checkpoint.release()
	}
	maxStartupBytes, maxCheckpointBytes := computeBallastLimits(reserveBytes)
	f.startup.growTo(maxStartupBytes, freeBytes-reserveBytes/2)
	f.checkpoint.growTo(min(dirtyBytes/StepBytes*StepBytes+StepBytes, maxCheckpointBytes), freeBytes-reserveBytes/2)
}
