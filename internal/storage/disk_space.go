package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/storage/lsm"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// IsDiskFull reports whether free space is below the reserve that checkpoints,
// compactions and the Raft log need in order to process deletes and exports.
// The caller then refuses writes that add data. A disk on which a snapshot did
// not fit is full too, as is one that lacks the inodes or the quota for a checkpoint. It does not block.
func (s *Store) IsDiskFull() bool {
	return s.disk.IsFull.Load() || s.disk.LacksInodes.Load() || s.disk.BlockedWriteCount.Load() > 0 || s.getRecentRestoreRefusal() != nil
}

// MeasureSpareBytes returns how much bulk writes of class may still add. It is
// negative if the free space is already below their limit.
func (s *Store) MeasureSpareBytes(class space.BulkClass) int64 {
	spareBytes := s.disk.MeasureSpareBytes(class)
	if class != space.BulkRepair {
		spareBytes -= s.getDirtyBytes()
	}
	return spareBytes
}

// MeasureSpareBytesAt returns what MeasureSpareBytes(space.BulkRestore) would return if the Store's size were storedBytes
// and the caller had freed freedBytes, and by how much the free space would shrink. The reserve and the ballast grow with that size.
func (s *Store) MeasureSpareBytesAt(storedBytes, freedBytes int64) (spareBytes, growthBytes int64) {
	d := s.disk
	usage, err := fsutil.GetDiskUsage(d.Options.FS, d.Options.Directory)
	if err != nil {
		return space.UnlimitedBytes, 0
	}
	totalBytes := int64(usage.TotalBytes)
	reserveBytes := lsm.ComputeReserveBytes(s.limits, storedBytes, totalBytes)
	ballastGrowthBytes, checkpointBytes := d.Ballast.PredictSizes(reserveBytes)
	// Pebble's own count omits the tables of a running checkpoint. The ballast files have length 0.
	fileBytes, _ := fsutil.MeasureFiles(d.Options.FS, d.Options.Directory)
	growthBytes = storedBytes - fileBytes - freedBytes + ballastGrowthBytes
	minFreeBytes := max(reserveBytes-checkpointBytes, d.Options.ComputeReserveBytes(totalBytes))
	return int64(usage.AvailBytes) - growthBytes - minFreeBytes, growthBytes
}

// CheckBulkWrite precedes each block of every bulk write to the Store's file
// system, inside or outside its directory. It measures the free space, so it
// accounts for all other writers. The error wraps ErrNoSpace.
func (s *Store) CheckBulkWrite(class space.BulkClass, byteCount int64) error {
	return lsm.CheckSpareBytes(byteCount, s.MeasureSpareBytes(class))
}

func (s *Store) getDirtyBytes() int64 { return s.activeBytes.Load() + s.unwrittenBytes.Load() }

// NewLogFS returns the file system for the Raft log of the Store, in which the first new file fits an exhausted disk.
func (s *Store) NewLogFS() vfs.FS { return s.disk.Ballast.NewLogFS() }

// retryWhileDiskFull repeats write while it fails for lack of space. If the store closes meanwhile, it
// abandons the store and returns ErrAbandoned. Any other failure is fatal.
func (s *Store) retryWhileDiskFull(operation string, write func() error) error {
	for attempt := 0; ; attempt++ {
		err := write()
		if !fsutil.IsOutOfSpace(err) {
			s.disk.Check(operation, err)
			return nil
		}
		if attempt == 0 {
			s.disk.Options.Logger.Warn("waiting for disk space", "error", err)
		}
		if attempt == 1 { // Releasing the ballast has not helped.
			s.disk.BlockedWriteCount.Add(1)
			defer s.disk.BlockedWriteCount.Add(-1)
		}
		s.disk.Ballast.ReleaseCheckpoint()
		select {
		case <-s.disk.Closing.Done():
			s.abandon()
			return ErrAbandoned
		case <-time.After(lsm.DiskFullRetryInterval):
		}
	}
}

// GetFileSystemID identifies the Store's file system, or its storage pool, across machines and containers. It is empty if that is unknown.
func (s *Store) GetFileSystemID() string {
	directory := s.disk.Options.Directory
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if info, err := s.disk.Options.FS.Stat(directory); err == nil && bootErr == nil {
		if status, hasDevice := info.Sys().(*syscall.Stat_t); hasDevice {
			return fmt.Sprintf("%s/%s", bytes.TrimSpace(bootID), cmp.Or(getPoolID(findMount(directory)), fmt.Sprint(status.Dev)))
		}
	}
	return ""
}

// findMount returns a zero MountInfo if the mount of directory is unknown.
func findMount(directory string) procfs.MountInfo {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_MNT_ID, &status); err == nil && status.Mask&unix.STATX_MNT_ID != 0 {
		mounts, _ := procfs.GetMounts()
		if index := slices.IndexFunc(mounts, func(mount *procfs.MountInfo) bool { return uint64(mount.MountID) == status.Mnt_id }); index >= 0 {
			return *mounts[index]
		}
	}
	return procfs.MountInfo{}
}

// getPoolID is empty unless the file system's subvolumes share their free space. Each has its own device number in stat.
func getPoolID(mount procfs.MountInfo) string {
	switch mount.FSType {
	case "btrfs":
		return "btrfs:" + mount.MajorMinorVer // The number of the superblock.
	case "zfs":
		pool, _, _ := strings.Cut(mount.Source, "/")
		return "zfs:" + pool
	}
	return ""
}
