package storage

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/storage/integrity"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const (
	// compactionWriteCategory is how Pebble labels the outputs of compactions.
	compactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
	// minCompactionBytesPerSecond is the rate of a compaction that is not behind.
	// It doubles with each sublevel above level0CompactionSublevels.
	minCompactionBytesPerSecond = 32 << 20
	// It also doubles with each garbagePressureStep above maxPacedGarbagePressure.
	maxPacedGarbagePressure = space.MergePressure - 2*garbagePressureStep
	garbagePressureStep     = 5
	// compactionFailureDelay spaces the attempts of a compaction that does not
	// fit on the disk, which Pebble would otherwise repeat at once.
	compactionFailureDelay = time.Second
)

// compactionFS paces compactions and the deletion of their inputs, for which Pebble has no option,
// and stops them before they fill the disk. It also schedules the reads of tables.
type compactionFS struct {
	vfs.FS
	disk *disk
}

func (fs compactionFS) Unwrap() vfs.FS { return fs.FS }

// Open turns off the kernel's read-ahead for tables. One read that starts it keeps it growing.
func (fs compactionFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !integrity.IsTable(name) {
		return fs.FS.Open(name, options...)
	}
	defer fs.disk.device.BeginRead().Add(-1)
	file, err := fs.FS.Open(name, append(options, vfs.RandomReadsOption)...)
	if err != nil {
		return nil, err
	}
	return fs.disk.device.WrapFile(exciseGuardedFile{fs.disk.device.TrackFile(file), fs.disk, name}, name)
}

func (fs compactionFS) Remove(name string) error {
	if fs.disk.isFull.Load() || fs.disk.policy.getActions().RemovesAtOnce || !integrity.IsTable(name) {
		return fs.FS.Remove(name)
	}
	return fsutil.RemovePaced(fs.disk.closing, fs.FS, name, fs.disk.options.WaitForDisk)
}

func (fs compactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !integrity.IsTable(name) {
		return fs.disk.ballast.CreateMetadataFile(name, category)
	}
	if category != compactionWriteCategory {
		return fs.FS.Create(name, category)
	}
	if fs.disk.hasCompactionFailed.Swap(false) {
		_ = clock.Sleep(fs.disk.closing, compactionFailureDelay)
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &compactionFile{File: newBufferedFile(file), disk: fs.disk, stepStart: time.Now()}, nil
}

type compactionFile struct {
	vfs.File
	disk      *disk
	stepStart time.Time
	stepBytes int64
	hasFailed bool
}

func (f *compactionFile) Close() error {
	if err := f.File.Close(); err != nil || f.hasFailed {
		return err
	}
	return f.disk.checkCompactionGuards(true)
}

func (f *compactionFile) Write(data []byte) (int, error) {
	if f.stepBytes += int64(len(data)); f.stepBytes >= pacingStepBytes {
		if err := checkSpareBytes(f.stepBytes, f.disk.measureSpareBytes(space.BulkRepair)); err != nil {
			return 0, fmt.Errorf("compact tables: %w", err)
		}
		if err := f.disk.checkCompactionGuards(false); err != nil {
			f.hasFailed = true
			return 0, err
		}
		excess := min(max(int64(f.disk.level0Sublevels.Load()-level0CompactionSublevels), (f.disk.policy.getActions().GarbagePressure-maxPacedGarbagePressure)/garbagePressureStep, 0), 8)
		f.disk.waitForTurn(f.stepBytes, excess > 0 || f.disk.isFull.Load())
		duration := time.Duration(f.stepBytes) * time.Second / (minCompactionBytesPerSecond << excess)
		if delay := duration - time.Since(f.stepStart); delay >= minPacingDelay && !f.disk.isFull.Load() {
			_ = clock.Sleep(f.disk.closing, delay) // Closing ends the pacing.
		} else if excess == 0 {
			// On a saturated node a yield lasts many milliseconds, which a compaction that is behind cannot afford.
			f.disk.yieldProcessor()
		}
		f.stepStart, f.stepBytes = time.Now(), 0
	}
	return f.File.Write(data)
}
