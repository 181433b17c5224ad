package storage

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The reserve binds only this process. Two preallocated files hold the part of it that recovery
// needs after another program has filled the disk.
const (
	// The startup ballast is released only by Open. It covers Pebble's new manifest and the first
	// segments of the Raft log.
	startupBallastName  = "BALLAST-startup"
	startupBallastBytes = 8 << 20
	// The checkpoint ballast follows the peak of the dirty bytes, because deleted data is freed only
	// after a checkpoint. It is released as soon as the disk is exhausted.
	checkpointBallastName = "BALLAST-checkpoint"
	ballastStepBytes      = 4 << 20
	exhaustedFreeBytes    = 1 << 20
)

// ballast is an empty file with allocated blocks. It is safe for concurrent use.
type ballast struct {
	options Options
	path    string
	mutex   sync.Mutex
	size    atomic.Int64
}

// openBallast releases the file of an earlier process.
func openBallast(options Options, name string) *ballast {
	b := &ballast{options: options, path: options.FS.PathJoin(options.Directory, name)}
	b.release()
	return b
}

func (b *ballast) getSize() int64 { return b.size.Load() }

func (b *ballast) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.options.FS.Remove(b.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.options.Logger.Warn("cannot release the ballast file", "path", b.path, "error", err)
	}
	b.size.Store(0)
}

// growTo allocates up to targetBytes, unless that takes more than availableBytes.
func (b *ballast) growTo(targetBytes, availableBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := b.size.Load()
	if targetBytes <= size || targetBytes-size > availableBytes {
		return
	}
	file, err := b.options.FS.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(size, targetBytes-size), file.Close())
	}
	if err != nil {
		b.options.Logger.Debug("cannot allocate the ballast file", "path", b.path, "error", err)
		return
	}
	b.size.Store(targetBytes)
}

func computeBallastLimits(reserveBytes int64) (maxStartupBytes, maxCheckpointBytes int64) {
	return min(startupBallastBytes, reserveBytes/8), reserveBytes / 3
}

// adjustBallast allocates only above half of the reserve, so it never takes back the space that a
// recovery is using.
func (d *disk) adjustBallast(freeBytes, reserveBytes, dirtyBytes int64) {
	if freeBytes < exhaustedFreeBytes {
		d.checkpointBallast.release()
	}
	maxStartupBytes, maxCheckpointBytes := computeBallastLimits(reserveBytes)
	d.startupBallast.growTo(maxStartupBytes, freeBytes-reserveBytes/2)
	d.checkpointBallast.growTo(min(dirtyBytes/ballastStepBytes*ballastStepBytes+ballastStepBytes, maxCheckpointBytes), freeBytes-reserveBytes/2)
}
