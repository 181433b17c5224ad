// Package space holds the store's policy for disk space: what stays free, and when garbage is compacted. It has no I/O or clock.
package space

import "math"

const (
	// UnlimitedBytes is the free space of a file system that reports no limit.
	UnlimitedBytes = math.MaxInt64 / 2
	// logReserveBytes of the reserve are for the Raft log.
	logReserveBytes = 64 << 20
	// importMarginDivisor sets the share of the reserve that an import leaves free on top of it, so
	// that client writes are still accepted while the import stops and rolls back.
	importMarginDivisor = 4
	// reservedInodeCount covers the tables of a checkpoint and of a compaction, and segments of the Raft log.
	reservedInodeCount = 512
)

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

// Usage is the state of the file system.
type Usage struct {
	FreeBytes, ReserveBytes int64
	// CallerReserveBytes is the free space below which the store's caller refuses client writes.
	CallerReserveBytes int64
	// BallastBytes of the reserve are held by a file.
	BallastBytes int64
}

// IsFull reports whether the free space is below the store's reserve.
func (u Usage) IsFull() bool { return u.FreeBytes+u.BallastBytes < u.ReserveBytes }

// ComputeSpareBytes returns how much writes of class may add. It is negative below their limit.
func (u Usage) ComputeSpareBytes(class BulkClass) int64 {
	if class == BulkRepair {
		return u.FreeBytes - max(u.ReserveBytes/4-u.BallastBytes, u.ReserveBytes/8)
	}
	spareBytes := u.FreeBytes - max(u.ReserveBytes-u.BallastBytes, u.CallerReserveBytes)
	if class == BulkImport {
		spareBytes -= max(u.ReserveBytes, u.CallerReserveBytes) / importMarginDivisor
	}
	return spareBytes
}

// HasSpaceForRewrite reports whether a compaction of storedBytes takes no space that anybody needs.
func (u Usage) HasSpaceForRewrite(storedBytes int64) bool {
	return u.ComputeSpareBytes(BulkImport) >= 2*storedBytes
}

// ComputeReserveBytes covers all dirty records, one compaction and the log. upperLevelBytes is the largest size of the two upper levels.
func ComputeReserveBytes(generationBytes, upperLevelBytes, storedBytes, totalBytes int64) int64 {
	compactionBytes := max(storedBytes/20, min(storedBytes, upperLevelBytes))
	return min(3*generationBytes+compactionBytes+logReserveBytes, totalBytes/3)
}

// IsBelowInodeReserve is false for a file system without a limit, whose totalCount is 0.
func IsBelowInodeReserve(freeCount, totalCount uint64) bool {
	return freeCount < min(reservedInodeCount, totalCount/10)
}
