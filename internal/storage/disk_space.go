package storage

import (
	"errors"
	"syscall"
	"time"
)

const (
	diskFullRetryInterval = 200 * time.Millisecond
	// logReserveBytes of the reserve are for the Raft log.
	logReserveBytes = 64 << 20
)

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsDiskFull reports whether free space is below the reserve that checkpoints,
// compactions and the Raft log need in order to process deletes and exports.
// The caller then refuses writes that add data. It does not block.
func (s *Store) IsDiskFull() bool { return s.disk.isFull.Load() }

// measureFreeSpace updates isFull for a store of storedBytes.
func (d *disk) measureFreeSpace(limits memoryLimits, storedBytes int64) {
	usage, err := d.options.FS.GetDiskUsage(d.options.Directory)
	if err != nil {
		return // The file system has no limit that it reports.
	}
	// All dirty records, one compaction and the log.
	reserveBytes := 3*limits.generationBytes + max(storedBytes/20, min(storedBytes, 2*level0CompactionSublevels*limits.generationBytes)) + logReserveBytes
	reserveBytes = min(reserveBytes, int64(usage.TotalBytes/3))
	d.reserveBytes.Store(reserveBytes)
	isFull := int64(usage.AvailBytes) < reserveBytes
	if d.isFull.Swap(isFull) != isFull {
		d.options.Logger.Warn("free disk space crossed the reserve", "is_full", isFull, "free_bytes", usage.AvailBytes, "reserve_bytes", reserveBytes)
	}
}

// hasSpaceForCompaction keeps the last quarter of the reserve for checkpoints and the log.
func (d *disk) hasSpaceForCompaction() bool {
	usage, err := d.options.FS.GetDiskUsage(d.options.Directory)
	return err != nil || int64(usage.AvailBytes) >= d.reserveBytes.Load()/4
}

// retryWhileDiskFull repeats write while it fails for lack of space and the store is open.
func (s *Store) retryWhileDiskFull(write func() error) error {
	for attempt := 0; ; attempt++ {
		err := write()
		if !isOutOfSpace(err) {
			return err
		}
		if attempt == 0 {
			s.disk.options.Logger.Warn("waiting for disk space", "error", err)
		}
		select {
		case <-s.disk.closing.Done():
			return err
		case <-time.After(diskFullRetryInterval):
		}
	}
}
