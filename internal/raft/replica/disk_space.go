package replica

import (
	"cmp"
	"os"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// IsDiskFull reports whether the leader should refuse writes that free no space: its own disk is
// within Config.DiskReserveBytes of full, or no quorum has more space. It takes no lock.
func (r *Replica) IsDiskFull() bool { return r.isOwnDiskFull.Load() || r.view.Load().IsQuorumDiskFull }

// ComputeDiskReserve returns DiskReserveBytes, or its default for a disk of totalBytes.
func (c Config) ComputeDiskReserve(totalBytes int64) int64 {
	return cmp.Or(c.DiskReserveBytes, min(totalBytes/10, 2*cmp.Or(c.CheckpointBytes, defaultCheckpointBytes)))
}

// MeasureReclaimableLogBytes returns the space that the log gives back if the disk is full after
// appendedBytes more. It is negative if the log would be larger then than it is now.
func (r *Replica) MeasureReclaimableLogBytes(appendedBytes int64) int64 {
	const retainedSegmentCount = 3 // The previous, the current and the prepared one.
	usage, err := fsutil.GetDiskUsage(r.config.FS, r.config.Directory)
	if err != nil {
		return 0
	}
	logBytes, largestBytes := fsutil.MeasureFiles(r.config.FS, r.config.Directory)
	// A new segment takes at most 1/32 of the free space, and at most a third of a full disk is free.
	segmentBytes := min(int64(usage.TotalBytes/3/32), maxSegmentBytes)
	if appendedBytes < retainedSegmentCount*largestBytes {
		segmentBytes = max(segmentBytes, largestBytes)
	}
	return logBytes - minCheckpointBytes - retainedSegmentCount*segmentBytes
}

// CountLogBytesAfter returns the size of the log's entries after index.
func (r *Replica) CountLogBytesAfter(index uint64) int64 { return r.log.CountBytesAfter(index) }

// RemoveDamagedLog deletes the log that setAside has moved out of directory.
func RemoveDamagedLog(directory string) error { return os.RemoveAll(getDamagedDirectory(directory)) }

func (m *maintainer) measureDisk() {
	usage, err := fsutil.GetDiskUsage(m.config.FS, m.config.Directory)
	if err != nil {
		return
	}
	freeBytes := int64(usage.AvailBytes)
	reserveBytes := m.config.ComputeDiskReserve(int64(usage.TotalBytes))
	m.spareBytes = (freeBytes + m.log.CountBytesAfter(0) - reserveBytes) / 2
	m.unreservedBytes = freeBytes - int64(usage.TotalBytes/freeDiskDivisor)
	if m.isOwnDiskFull.Load() {
		reserveBytes += reserveBytes / 8 // Hysteresis keeps the leadership from oscillating.
	}
	isFull := freeBytes < reserveBytes || m.config.IsStateMachineFull != nil && m.config.IsStateMachineFull()
	if m.isOwnDiskFull.Swap(isFull) != isFull {
		m.runStep(func() { m.node.SetDiskFull(isFull) })
		m.logger.Warn("the free disk space crossed the reserve", "is_full", isFull, "free_bytes", freeBytes, "reserve_bytes", reserveBytes)
	}
}
