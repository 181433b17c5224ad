package storage

import "golang.org/x/sys/unix"

// reservedInodeCount covers the tables of a checkpoint and of a compaction, and segments of the Raft log.
const reservedInodeCount = 512

// measureInodes updates lacksInodes.
func (d *disk) measureInodes() {
	var status unix.Statfs_t
	lacksInodes := unix.Statfs(d.options.Directory, &status) == nil && isBelowInodeReserve(status.Ffree, status.Files)
	if d.lacksInodes.Swap(lacksInodes) != lacksInodes {
		d.options.Logger.Warn("the free inodes crossed the reserve", "is_full", lacksInodes, "free_inodes", status.Ffree)
	}
}

// isBelowInodeReserve is false for a file system without a limit, whose totalCount is 0.
func isBelowInodeReserve(freeCount, totalCount uint64) bool {
	return freeCount < min(reservedInodeCount, totalCount/10)
}
