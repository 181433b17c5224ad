package replica

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/descriptors"
)

const (
	// catchUpFactor times the checkpoint size may be retained for an active follower, which may be receiving a snapshot.
	catchUpFactor = 16
	// maxRetainedEntries bounds the log's in-memory index for a member that is down, at 16 bytes for each entry.
	maxRetainedEntries = 1 << 21
	// The log for such a member leaves 1/freeDiskDivisor of the disk, and as much as its own size, free. The
	// replicas that share a disk thereby share its space, and the longest log is the first to be truncated.
	freeDiskDivisor = 5
	// snapshotSizeInterval is how long an estimate of the snapshot's size is used.
	snapshotSizeInterval = 2 * time.Second
)

// StopRetainingForInactiveFollowers lets the log be truncated although an inactive follower lacks the entry at index.
func (r *Replica) StopRetainingForInactiveFollowers(index uint64) { r.unretainedIndex.Store(index) }

// MeasureRetainedLog returns the size of the entries after index, and the size up to which a leader retains
// them for the recipient of a snapshot at index.
func (r *Replica) MeasureRetainedLog(index uint64) (usedBytes, maxBytes int64) {
	return r.log.CountBytesAfter(index), r.catchUpBytes.Load()
}

// findRetainedIndex returns the index after which other members still need this replica's entries.
func (m *maintainer) findRetainedIndex(checkpointBytes int64) uint64 {
	inactiveBytes := m.computeInactiveBytes(checkpointBytes)
	m.catchUpBytes.Store(max(checkpointBytes, inactiveBytes, min(catchUpFactor*checkpointBytes, m.spareBytes)))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.node.FindRetainedIndex(func(index uint64, isCatchingUp bool) bool {
		if isCatchingUp {
			return m.log.CountBytesAfter(index) <= m.catchUpBytes.Load()
		}
		return index >= m.unretainedIndex.Load() && index+maxRetainedEntries >= m.node.GetAppliedIndex() && m.log.CountBytesAfter(index) <= inactiveBytes
	})
}

// computeInactiveBytes returns how much log may be kept for a member that is down: as much as a snapshot would cost, if the disk has room.
func (m *maintainer) computeInactiveBytes(checkpointBytes int64) int64 {
	if m.config.EstimateSnapshotBytes == nil {
		return checkpointBytes
	}
	minBytes := checkpointBytes / marginDivisor
	if m.log.CountBytesAfter(0) > 2*minBytes && time.Since(m.snapshotEstimatedAt) >= snapshotSizeInterval {
		m.snapshotBytes, m.snapshotEstimatedAt = m.config.EstimateSnapshotBytes(), time.Now()
	}
	// Each segment is an open file.
	roomBytes := min(m.spareBytes, m.unreservedBytes, int64(descriptors.GetQuota().LogFiles)*maxSegmentBytes)
	return max(min(m.snapshotBytes, max(roomBytes, checkpointBytes)), 2*minBytes)
}
