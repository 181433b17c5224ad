package replica

import (
	"cmp"
	"os"
)

// IsDiskFull reports whether the leader should refuse writes that free no space: its own disk is
// within Config.DiskReserveBytes of full, or no quorum has more space. It takes no lock.
func (r *Replica) IsDiskFull() bool { return r.isOwnDiskFull.Load() || r.isQuorumDiskFull.Load() }

// ComputeDiskReserve returns DiskReserveBytes, or its default for a disk of totalBytes.
func (c Config) ComputeDiskReserve(totalBytes int64) int64 {
	return cmp.Or(c.DiskReserveBytes, min(totalBytes/10, 2*cmp.Or(c.CheckpointBytes, defaultCheckpointBytes)))
}

// RemoveDamagedLog deletes the log that SetAside has moved out of directory.
func RemoveDamagedLog(directory string) error { return os.RemoveAll(getDamagedDirectory(directory)) }

// hasQuorumWithout reports whether the leader and its active followers commit without excludedID.
func (r *Replica) hasQuorumWithout(excludedID uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var voterCount, activeCount int
	for _, m := range r.metadata.Membership.Members {
		if m.IsVoter {
			voterCount++
			if m.ID != excludedID && (m.ID == r.metadata.MemberID || r.isMemberActive(m.ID)) {
				activeCount++
			}
		}
	}
	return r.isLeader() && activeCount > voterCount/2
}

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
		m.logger.Warn("the free disk space crossed the reserve", "is_full", isFull, "free_bytes", freeBytes, "reserve_bytes", reserveBytes)
	}
}

func (r *Replica) transferFromFullLeader() {
	if transferee, _ := r.chooseTransferee(""); transferee != 0 && r.hasQuorumWithSpace() && !r.isMemberDiskFull(transferee) {
		r.logger.Warn("the disk is full; transferring leadership")
		r.beginTransfer(transferee)
	}
}

func (r *Replica) isMemberDiskFull(id uint64) bool {
	if l := r.network.links[id]; l != nil {
		return l.condition.isDiskFull
	}
	return r.isOwnDiskFull.Load()
}

// hasQuorumWithSpace reports whether commits can go on without using the reserve of a full disk.
func (r *Replica) hasQuorumWithSpace() bool {
	var voterCount, fullCount, usableCount int
	for _, m := range r.metadata.Membership.Members {
		if !m.IsVoter {
			continue
		}
		voterCount++
		if r.isMemberDiskFull(m.ID) {
			fullCount++
		} else if m.ID == r.metadata.MemberID || r.isMemberActive(m.ID) {
			usableCount++
		}
	}
	return fullCount == 0 || usableCount > voterCount/2
}
