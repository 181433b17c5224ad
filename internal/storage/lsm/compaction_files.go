package lsm

import (
	"fmt"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/storage/integrity"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const (
	// CompactionWriteCategory is how Pebble labels the outputs of compactions.
	CompactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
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

// CompactionFS paces compactions and the deletion of their inputs, for which Pebble has no option,
// and stops them before they fill the disk. It also schedules the reads of tables.
type CompactionFS struct {
	vfs.FS
	Disk *Disk
}

func (fs CompactionFS) Unwrap() vfs.FS { return fs.FS }

// Open turns off the kernel's read-ahead for tables. One read that starts it keeps it growing.
func (fs CompactionFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !integrity.IsTable(name) {
		return fs.FS.Open(name, options...)
	}
	defer fs.Disk.Device.BeginRead().Add(-1)
	file, err := fs.FS.Open(name, append(options, vfs.RandomReadsOption)...)
	if err != nil {
		return nil, err
	}
	return fs.Disk.Device.WrapFile(exciseGuardedFile{fs.Disk.Device.TrackFile(file), fs.Disk, name})
}

func (fs CompactionFS) Remove(name string) error {
	if fs.Disk.IsFull.Load() || fs.Disk.Policy.GetActions().RemovesAtOnce || !integrity.IsTable(name) {
		return fs.FS.Remove(name)
	}
	return fsutil.RemoveGradually(fs.Disk.Closing, fs.FS, name)
}

func (fs CompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !integrity.IsTable(name) {
		return fs.Disk.Ballast.CreateMetadataFile(name, category)
	}
	if category != CompactionWriteCategory {
		return fs.FS.Create(name, category)
	}
	if fs.Disk.hasCompactionFailed.Swap(false) {
		_ = clock.Sleep(fs.Disk.Closing, compactionFailureDelay)
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &compactionFile{File: newBufferedFile(file), disk: fs.Disk, stepStart: time.Now()}, nil
}

type compactionFile struct {
	vfs.File
	disk      *Disk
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
	if f.stepBytes += int64(len(data)); f.stepBytes >= PacingStepBytes {
		if err := CheckSpareBytes(f.stepBytes, f.disk.MeasureSpareBytes(space.BulkRepair)); err != nil {
			return 0, fmt.Errorf("compact tables: %w", err)
		}
		if err := f.disk.checkCompactionGuards(false); err != nil {
			f.hasFailed = true
			return 0, err
		}
		excess := min(max(int64(f.disk.Level0Sublevels.Load()-Level0CompactionSublevels), (f.disk.Policy.GetActions().GarbagePressure-maxPacedGarbagePressure)/garbagePressureStep, 0), 8)
		duration := time.Duration(f.stepBytes) * time.Second / (minCompactionBytesPerSecond << excess)
		if delay := duration - time.Since(f.stepStart); delay >= MinPacingDelay && !f.disk.IsFull.Load() {
			_ = clock.Sleep(f.disk.Closing, delay) // Closing ends the pacing.
		} else if excess == 0 {
			// On a saturated node a yield lasts many milliseconds, which a compaction that is behind cannot afford.
			runtime.Gosched()
		}
		f.stepStart, f.stepBytes = time.Now(), 0
	}
	return f.File.Write(data)
}

const (
	// PacingStepBytes is the work of a checkpoint or compaction between two pacing decisions.
	PacingStepBytes = 128 << 10
	MinPacingDelay  = time.Millisecond
	MaxPacingDelay  = 20 * time.Millisecond
	// Level0CompactionSublevels is the depth of level 0 from which compaction is behind. Pebble starts
	// it at half of that. A sublevel costs a lookup one filter probe; see journal/storage-cpu.md.
	Level0CompactionSublevels = 16
	// Above level0UrgentSublevels, nothing may cancel a compaction.
	level0UrgentSublevels = Level0CompactionSublevels + 1
	// Level0SlowdownSublevels is the read amplification of level 0 above which
	// checkpoints wait for compaction.
	Level0SlowdownSublevels = Level0CompactionSublevels + 4
)
