package storage

import (
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const (
	diskFullRetryInterval = 200 * time.Millisecond
	// logReserveBytes of the reserve are for the Raft log.
	logReserveBytes = 64 << 20
	// importMarginDivisor sets the share of the reserve that an import leaves free on top of it, so
	// that client writes are still accepted while the import stops and rolls back.
	importMarginDivisor = 4
	// unlimitedBytes is the spare space of a file system that reports no limit.
	unlimitedBytes = math.MaxInt64 / 2
)

// ErrNoSpace is wrapped by the error of a bulk write that the Store refuses.
var ErrNoSpace = errors.New("not enough disk space")

// BulkClass selects how much of the reserve a bulk write leaves free.
type BulkClass int

const (
	// BulkImport is data that can be rolled back. It leaves the whole reserve and a margin.
	BulkImport BulkClass = iota
	// BulkRepair is a compaction, or committed data that this replica lacks. It leaves only the last
	// quarter of the reserve, because a full shard must be able to free space and regain a replica.
	BulkRepair
	// BulkRestore is the data of a backup. It leaves the reserve but no margin, because it never rolls back.
	BulkRestore
)

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsDiskFull reports whether free space is below the reserve that checkpoints,
// compactions and the Raft log need in order to process deletes and exports.
// The caller then refuses writes that add data. A disk on which a snapshot did
// not fit is full too, as is one that lacks the inodes or the quota for a checkpoint. It does not block.
func (s *Store) IsDiskFull() bool {
	return s.disk.isFull.Load() || s.disk.lacksInodes.Load() || s.disk.blockedWriteCount.Load() > 0 || s.getRecentRestoreRefusal() != nil
}

// MeasureSpareBytes returns how much bulk writes of class may still add. It is
// negative if the free space is already below their limit.
func (s *Store) MeasureSpareBytes(class BulkClass) int64 {
	spareBytes := s.disk.measureSpareBytes(class)
	if class != BulkRepair {
		spareBytes -= s.getDirtyBytes()
	}
	return spareBytes
}

// MeasureSpareBytesAt returns what MeasureSpareBytes(BulkRestore) would return if the Store's size were storedBytes
// and the caller had freed freedBytes, and by how much the free space would shrink. The reserve and the ballast grow with that size.
func (s *Store) MeasureSpareBytesAt(storedBytes, freedBytes int64) (spareBytes, growthBytes int64) {
	d := s.disk
	usage, err := fsutil.GetDiskUsage(d.options.FS, d.options.Directory)
	if err != nil {
		return unlimitedBytes, 0
	}
	totalBytes := int64(usage.TotalBytes)
	reserveBytes := computeReserveBytes(s.limits, storedBytes, totalBytes)
	maxStartupBytes, maxCheckpointBytes := computeBallastLimits(reserveBytes)
	checkpointBytes := d.checkpointBallast.getSize()
	ballastGrowthBytes := max(maxStartupBytes-d.startupBallast.getSize(), 0) + max(maxCheckpointBytes-checkpointBytes, 0)
	// Pebble's own count omits the tables of a running checkpoint. The ballast files have length 0.
	fileBytes, _ := fsutil.MeasureFiles(d.options.FS, d.options.Directory)
	growthBytes = storedBytes - fileBytes - freedBytes + ballastGrowthBytes
	minFreeBytes := max(reserveBytes-max(checkpointBytes, maxCheckpointBytes), d.options.ComputeReserveBytes(totalBytes))
	return int64(usage.AvailBytes) - growthBytes - minFreeBytes, growthBytes
}

// CheckBulkWrite precedes each block of every bulk write to the Store's file
// system, inside or outside its directory. It measures the free space, so it
// accounts for all other writers. The error wraps ErrNoSpace.
func (s *Store) CheckBulkWrite(class BulkClass, byteCount int64) error {
	return checkSpareBytes(byteCount, s.MeasureSpareBytes(class))
}

func checkSpareBytes(byteCount, spareBytes int64) error {
	if byteCount <= spareBytes {
		return nil
	}
	return fmt.Errorf("%w: %d more bytes must be free to keep the disk reserve", ErrNoSpace, byteCount-spareBytes)
}

func (s *Store) getDirtyBytes() int64 { return s.activeBytes.Load() + s.unwrittenBytes.Load() }

func (d *disk) measureSpareBytes(class BulkClass) int64 {
	usage, err := fsutil.GetDiskUsage(d.options.FS, d.options.Directory)
	if err != nil {
		return unlimitedBytes
	}
	freeBytes, reserveBytes, ballastBytes := int64(usage.AvailBytes), d.reserveBytes.Load(), d.checkpointBallast.getSize()
	if class == BulkRepair {
		return freeBytes - max(reserveBytes/4-ballastBytes, reserveBytes/8)
	}
	callerBytes := d.options.ComputeReserveBytes(int64(usage.TotalBytes))
	spareBytes := freeBytes - max(reserveBytes-ballastBytes, callerBytes)
	if class == BulkImport {
		spareBytes -= max(reserveBytes, callerBytes) / importMarginDivisor
	}
	return spareBytes
}

// computeReserveBytes covers all dirty records, one compaction and the log.
func computeReserveBytes(limits memoryLimits, storedBytes, totalBytes int64) int64 {
	compactionBytes := max(storedBytes/20, min(storedBytes, (level0CompactionSublevels+baseLevelGenerations)*limits.generationBytes))
	return min(3*limits.generationBytes+compactionBytes+logReserveBytes, totalBytes/3)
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
	isFull := freeBytes+d.checkpointBallast.getSize() < reserveBytes
	if d.isFull.Swap(isFull) != isFull {
		d.options.Logger.Warn("free disk space crossed the reserve", "is_full", isFull, "free_bytes", freeBytes, "reserve_bytes", reserveBytes)
	}
	d.adjustBallast(freeBytes, reserveBytes, dirtyBytes)
}

// retryWhileDiskFull repeats write while it fails for lack of space. If the store closes meanwhile, it
// abandons the store and returns ErrAbandoned. Any other failure is fatal.
func (s *Store) retryWhileDiskFull(operation string, write func() error) error {
	for attempt := 0; ; attempt++ {
		err := write()
		if !isOutOfSpace(err) {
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
		s.disk.checkpointBallast.release()
		select {
		case <-s.disk.closing.Done():
			s.abandon()
			return ErrAbandoned
		case <-time.After(diskFullRetryInterval):
		}
	}
}
