package replica

import (
	"cmp"
	"os"
)

// IsDiskFull reports whether the leader should refuse writes that free no space: its own disk is
// within Config.DiskReserveBytes of full, or no quorum has more space. It takes no lock.
func (r *Replica) IsDiskFull() bool { return r.isOwnDiskFull.Load() || r.view.Load().IsQuorumDiskFull }

// ComputeDiskReserve returns DiskReserveBytes, or its default for a disk of totalBytes.
func (c Config) ComputeDiskReserve(totalBytes int64) int64 {
	return cmp.Or(c.DiskReserveBytes, min(totalBytes/10, 2*cmp.Or(c.CheckpointBytes, defaultCheckpointBytes)))
}

// RemoveDamagedLog deletes the log that SetAside has moved out of directory.
func RemoveDamagedLog(directory string) error { return os.RemoveAll(getDamagedDirectory(directory)) }

func (m *maintainer) measureDisk() {
	usage, err := m.config.FS.GetDiskUsage(m.config.Directory)
	if err != nil {
		return
	}
	freeBytes := int64(usage.AvailBytes)
	reserveBytes := m.config.ComputeDiskReserve(int64(usage.TotalBytes))
	m.spareBytes = (freeBytes + m.log.CountBytesAfter(0) - reserveBytes) / 2
	if m.isOwnDiskFull.Load() {
		reserveBytes += reserveBytes / 8 // Hysteresis keeps the leadership from oscillating.
	}
	isFull := freeBytes < reserveBytes || m.config.IsStateMachineFull != nil && m.config.IsStateMachineFull()
	if m.isOwnDiskFull.Swap(isFull) != isFull {
		m.runStep(func() { m.node.SetDiskFull(isFull) })
		m.logger.Warn("the free disk space crossed the reserve", "is_full", isFull, "free_bytes", freeBytes, "reserve_bytes", reserveBytes)
	}
}
