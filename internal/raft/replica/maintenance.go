package replica

import (
	"time"

	"github.com/slotkv/slotkv/internal/raft/core"
)

const (
	// maxUncheckpointedEntries bounds the log's in-memory index, 16 bytes per entry.
	maxUncheckpointedEntries = 1 << 18
	minCheckpointBytes       = 4 << 20
	// Applied entries stay in the tail cache for cacheDuration, for slow followers and migrations.
	cacheDuration = time.Second
	// discardDelay replaces the margin for DiscardLog: the other followers catch up meanwhile.
	discardDelay = 500 * time.Millisecond
	// After idleDuration with little traffic the log gives back its disk space.
	idleDuration = 30 * time.Second

	// Every replica retains 1/marginDivisor of the checkpoint size for followers that lag a little.
	marginDivisor = 16
)

// maintainer truncates the log and requests checkpoints.
type maintainer struct {
	*Replica
	// requestedIndex is the applied index at the last checkpoint request.
	requestedIndex uint64
	// discardingIndex is the argument of DiscardLog in progress since discardingSince.
	discardingIndex uint64
	discardingSince time.Time
	// cachedIndex is the applied index at cachedSince.
	cachedIndex uint64
	cachedSince time.Time
	// idleIndex is the applied index at idleSince, the last time that the log was busy.
	idleIndex uint64
	idleSince time.Time
	// spareBytes is the part of the disk that the log may use.
	spareBytes int64
	// unreservedBytes is the free space beyond 1/freeDiskDivisor of the disk.
	unreservedBytes int64
	// snapshotBytes is the result of Config.EstimateSnapshotBytes at snapshotEstimatedAt.
	snapshotBytes       int64
	snapshotEstimatedAt time.Time
}

func (r *Replica) runMaintenance() {
	m := &maintainer{Replica: r, idleSince: time.Now(), spareBytes: catchUpFactor * r.config.CheckpointBytes}
	for r.awaitSignal(r.taskSignals[core.TaskMaintenance]) {
		if err := m.maintainLog(); err != nil && r.lifetime.Err() == nil {
			r.logger.Warn("cannot discard old Raft log segments", "error", err)
		}
	}
}

func (m *maintainer) maintainLog() error {
	m.mutex.Lock()
	isRunning, appliedIndex, isProofDue := m.node.MayTruncateLog(), m.node.GetAppliedIndex(), m.node.IsProofDue()
	isLogOnly, mustKeepLog := m.node.IsLogOnly(), m.node.MustKeepLog()
	m.mutex.Unlock()
	if !isRunning {
		return nil
	}
	if isProofDue {
		if err := m.log.StartDurabilityMarker(); err != nil {
			m.stopFatally(err)
		}
		m.runStep(m.node.FinishProof)
	}
	if mustKeepLog {
		m.measureDisk()
		return nil
	}
	if time.Since(m.cachedSince) >= cacheDuration {
		m.log.EvictCache(m.cachedIndex)
		m.cachedIndex, m.cachedSince = appliedIndex, time.Now()
	}
	m.measureDisk()
	checkpointBytes := min(m.config.CheckpointBytes, max(m.spareBytes/2, minCheckpointBytes))
	retainedIndex := m.findSpooledIndex(m.findRetainedIndex(checkpointBytes))
	if m.isOwnDiskFull.Load() {
		checkpointBytes = min(checkpointBytes, minCheckpointBytes) // MeasureReclaimableLogBytes relies on it.
	}
	marginBytes := checkpointBytes / marginDivisor

	if m.log.CountBytesAfter(m.idleIndex) > marginBytes {
		m.idleIndex, m.idleSince = appliedIndex, time.Now()
	}
	isIdle := time.Since(m.idleSince) > idleDuration
	truncationIndex := min(m.config.StateMachine.GetTruncationIndex(), appliedIndex)
	if isLogOnly && m.isOwnDiskFull.Load() {
		truncationIndex = appliedIndex
	}
	// Counting from the last request avoids repeating it while a migration retains the log.
	checkpointIndex := min(max(truncationIndex, m.requestedIndex), appliedIndex)
	if byteCount := m.log.CountBytesAfter(checkpointIndex) - m.log.CountBytesAfter(appliedIndex); byteCount >= checkpointBytes ||
		isIdle && byteCount >= marginBytes || appliedIndex-checkpointIndex >= maxUncheckpointedEntries {
		m.requestCheckpoint(appliedIndex)
	}
	if err := m.truncateLog(min(truncationIndex, retainedIndex), marginBytes); err != nil {
		return err
	}
	if err := m.discardRequestedEntries(appliedIndex, truncationIndex, retainedIndex); err != nil {
		return err
	}
	if isIdle || checkpointBytes < m.config.CheckpointBytes {
		return m.log.ReleaseRecycledFiles()
	}
	return nil
}

// DiscardLog asks to truncate the log through the applied entry at index soon, even if the log is
// short: that entry keeps a large file alive. It does not block.
func (r *Replica) DiscardLog(index uint64) { r.runStep(func() { r.node.DiscardLog(index) }) }

// discardRequestedEntries takes the next step of DiscardLog.
func (m *maintainer) discardRequestedEntries(appliedIndex, truncationIndex, retainedIndex uint64) error {
	if base, _ := m.log.GetBounds(); m.discardingIndex <= base.Index {
		m.discardingIndex, m.discardingSince = min(queryNode(m.Replica, m.node.GetDiscardIndex), appliedIndex), time.Now()
		return nil
	}
	if time.Since(m.discardingSince) < discardDelay || m.discardingIndex > appliedIndex {
		return nil
	}
	boundary, isFound, err := m.log.RotateAfter(m.discardingIndex)
	if err != nil {
		m.stopFatally(err)
	}
	if !isFound || boundary > appliedIndex {
		return nil
	}
	if boundary > max(truncationIndex, m.requestedIndex) {
		m.requestCheckpoint(appliedIndex)
	}
	// An idle log has no next batch that would store the commit index.
	if err := m.log.SaveCommitIndex(boundary); err != nil {
		m.stopFatally(err)
	}
	return m.truncateLog(min(boundary, truncationIndex, retainedIndex), 0)
}

// truncateLog stops at the stored commit index, because core.LoadStoredState takes a later base for damage.
func (m *maintainer) truncateLog(index uint64, minRetainedBytes int64) error {
	return m.log.Truncate(min(index, m.log.GetState().Commit), minRetainedBytes)
}

func (m *maintainer) requestCheckpoint(appliedIndex uint64) {
	m.requestedIndex = appliedIndex
	m.config.StateMachine.RequestCheckpoint()
}
