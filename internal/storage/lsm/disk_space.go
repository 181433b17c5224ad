package lsm

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const DiskFullRetryInterval = 200 * time.Millisecond

// ErrNoSpace is wrapped by the error of a bulk write that the Store refuses.
var ErrNoSpace = errors.New("not enough disk space")

func CheckSpareBytes(byteCount, spareBytes int64) error {
	if byteCount <= spareBytes {
		return nil
	}
	return fmt.Errorf("%w: %d more bytes must be free to keep the disk reserve", ErrNoSpace, byteCount-spareBytes)
}

func (d *Disk) MeasureUsage() space.Usage {
	usage, err := fsutil.GetDiskUsage(d.Options.FS, d.Options.Directory)
	if err != nil {
		return space.Usage{FreeBytes: space.UnlimitedBytes}
	}
	return space.Usage{
		FreeBytes: int64(usage.AvailBytes), ReserveBytes: d.ReserveBytes.Load(), BallastBytes: d.Ballast.GetCheckpointBytes(),
		CallerReserveBytes: d.Options.ComputeReserveBytes(int64(usage.TotalBytes)),
	}
}

func (d *Disk) MeasureSpareBytes(class space.BulkClass) int64 {
	return d.MeasureUsage().ComputeSpareBytes(class)
}

func ComputeReserveBytes(limits MemoryLimits, storedBytes, totalBytes int64) int64 {
	return space.ComputeReserveBytes(limits.GenerationBytes, (Level0CompactionSublevels+BaseLevelGenerations)*limits.GenerationBytes, storedBytes, totalBytes)
}

// MeasureInodes updates lacksInodes.
func (d *Disk) MeasureInodes() {
	var status unix.Statfs_t
	lacksInodes := unix.Statfs(d.Options.Directory, &status) == nil && space.IsBelowInodeReserve(status.Ffree, status.Files)
	if d.LacksInodes.Swap(lacksInodes) != lacksInodes {
		d.Options.Logger.Warn("the free inodes crossed the reserve", "is_full", lacksInodes, "free_inodes", status.Ffree)
	}
}

// MeasureFreeSpace updates isFull and the ballast for a store of storedBytes.
func (d *Disk) MeasureFreeSpace(limits MemoryLimits, storedBytes, dirtyBytes int64) {
	usage, err := fsutil.GetDiskUsage(d.Options.FS, d.Options.Directory)
	if err != nil {
		return // The file system has no limit that it reports.
	}
	reserveBytes := ComputeReserveBytes(limits, storedBytes, int64(usage.TotalBytes))
	d.ReserveBytes.Store(reserveBytes)
	freeBytes := int64(usage.AvailBytes)
	isFull := space.Usage{FreeBytes: freeBytes, ReserveBytes: reserveBytes, BallastBytes: d.Ballast.GetCheckpointBytes()}.IsFull()
	if d.IsFull.Swap(isFull) != isFull {
		d.Options.Logger.Warn("free disk space crossed the reserve", "is_full", isFull, "free_bytes", freeBytes, "reserve_bytes", reserveBytes)
	}
	d.Ballast.Adjust(freeBytes, reserveBytes, dirtyBytes)
}
