package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const diskFullRetryInterval = 200 * time.Millisecond

// ErrNoSpace is wrapped by the error of a bulk write that the Store refuses.
var ErrNoSpace = errors.New("not enough disk space")

// IsDiskFull reports whether free space is below the reserve that checkpoints,
// compactions and the Raft log need in order to process deletes and exports.
// The caller then refuses writes that add data. A disk on which a snapshot did
// not fit is full too, as is one that lacks the inodes or the quota for a checkpoint. It does not block.
func (s *Store) IsDiskFull() bool {
	return s.disk.isFull.Load() || s.disk.lacksInodes.Load() || s.disk.blockedWriteCount.Load() > 0 || s.getRecentRestoreRefusal() != nil
}

// MeasureSpareBytes returns how much bulk writes of class may still add. It is
// negative if the free space is already below their limit.
func (s *Store) MeasureSpareBytes(class space.BulkClass) int64 {
	spareBytes := s.disk.measureSpareBytes(class)
	if class != space.BulkRepair {
		spareBytes -= s.getDirtyBytes()
	}
	return spareBytes
}

// MeasureSpareBytesAt returns what MeasureSpareBytes(space.BulkRestore) would return if the Store's size were storedBytes
// and the caller had freed freedBytes, and by how much the free space would shrink. The reserve and the ballast grow with that size.
func (s *Store) MeasureSpareBytesAt(storedBytes, freedBytes int64) (spareBytes, growthBytes int64) {
	d := s.disk
	usage, err := fsutil.GetDiskUsage(d.options.FS, d.options.Directory)
	if err != nil {
		return space.UnlimitedBytes, 0
	}
	totalBytes := int64(usage.TotalBytes)
	reserveBytes := computeReserveBytes(s.limits, storedBytes, totalBytes)
	ballastGrowthBytes, checkpointBytes := d.ballast.PredictSizes(reserveBytes)
	// Pebble's own count omits the tables of a running checkpoint. The ballast files have length 0.
	fileBytes, _ := fsutil.MeasureFiles(d.options.FS, d.options.Directory)
	growthBytes = storedBytes - fileBytes - freedBytes + ballastGrowthBytes
	minFreeBytes := max(reserveBytes-checkpointBytes, d.options.ComputeReserveBytes(totalBytes))
	return int64(usage.AvailBytes) - growthBytes - minFreeBytes, growthBytes
}

// CheckBulkWrite precedes each block of every bulk write to the Store's file
// system, inside or outside its directory. It measures the free space, so it
// accounts for all other writers. The error wraps ErrNoSpace.
func (s *Store) CheckBulkWrite(class space.BulkClass, byteCount int64) error {
	return checkSpareBytes(byteCount, s.MeasureSpareBytes(class))
}

func checkSpareBytes(byteCount, spareBytes int64) error {
	if byteCount <= spareBytes {
		return nil
	}
	return fmt.Errorf("%w: %d more bytes must be free to keep the disk reserve", ErrNoSpace, byteCount-spareBytes)
}

func (s *Store) getDirtyBytes() int64 { return s.activeBytes.Load() + s.unwrittenBytes.Load() }

func (d *disk) measureUsage() space.Usage {
	usage, err := fsutil.GetDiskUsage(d.options.FS, d.options.Directory)
	if err != nil {
		return space.Usage{FreeBytes: space.UnlimitedBytes}
	}
	return space.Usage{
		FreeBytes: int64(usage.AvailBytes), ReserveBytes: d.reserveBytes.Load(), BallastBytes: d.ballast.GetCheckpointBytes(),
		CallerReserveBytes: d.options.ComputeReserveBytes(int64(usage.TotalBytes)),
	}
}

func (d *disk) measureSpareBytes(class space.BulkClass) int64 {
	return d.measureUsage().ComputeSpareBytes(class)
}

func computeReserveBytes(limits memoryLimits, storedBytes, totalBytes int64) int64 {
	return space.ComputeReserveBytes(limits.generationBytes, (level0CompactionSublevels+baseLevelGenerations)*limits.generationBytes, storedBytes, totalBytes)
}

// NewLogFS returns the file system for the Raft log of the Store, in which the first new file fits an exhausted disk.
func (s *Store) NewLogFS() vfs.FS { return s.disk.ballast.NewLogFS() }

// measureInodes updates lacksInodes.
func (d *disk) measureInodes() {
	var status unix.Statfs_t
	lacksInodes := unix.Statfs(d.options.Directory, &status) == nil && space.IsBelowInodeReserve(status.Ffree, status.Files)
	if d.lacksInodes.Swap(lacksInodes) != lacksInodes {
		d.options.Logger.Warn("the free inodes crossed the reserve", "is_full", lacksInodes, "free_inodes", status.Ffree)
	}
}

// measureFreeSpace updates isFull and the ballast for a store of storedBytes.
func (d *disk) measureFreeSpace(limits memoryLimits, storedBytes, dirtyBytes int64) {
	usage, err := fsutil.GetDiskUsage(d.options.FS, d.options.Directory)
	if err != nil {
		return // The file system has no limit that it reports.
	}
	reserveBytes := computeReserveBytes(limits, storedBytes, int64(usage.TotalBytes))
	d.reserveBytes.Store(reserveBytes)
	freeBytes := int64(usage.AvailBytes)
	isFull := space.Usage{FreeBytes: freeBytes, ReserveBytes: reserveBytes, BallastBytes: d.ballast.GetCheckpointBytes()}.IsFull()
	if d.isFull.Swap(isFull) != isFull {
		d.options.Logger.Warn("free disk space crossed the reserve", "is_full", isFull, "free_bytes", freeBytes, "reserve_bytes", reserveBytes)
	}
	d.ballast.Adjust(freeBytes, reserveBytes, dirtyBytes)
}

// retryWhileDiskFull repeats write while it fails for lack of space. If the store closes meanwhile, it
// abandons the store and returns ErrAbandoned. Any other failure is fatal.
func (s *Store) retryWhileDiskFull(operation string, write func() error) error {
	for attempt := 0; ; attempt++ {
		err := write()
		if !fsutil.IsOutOfSpace(err) {
			s.disk.check(operation, err)
			return nil
		}
		if attempt == 0 {
			s.disk.options.Logger.Warn("waiting for disk space", "error", err)
		}
		if attempt == 1 { // Releasing the ballast has not helped.
			s.disk.blockedWriteCount.Add(1)
			defer s.disk.blockedWriteCount.Add(-1)
		}
		s.disk.ballast.ReleaseCheckpoint()
		select {
		case <-s.disk.closing.Done():
			s.abandon()
			return ErrAbandoned
		case <-time.After(diskFullRetryInterval):
		}
	}
}
