package storage

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const (
	// toleratedGenerationCount is the size of level 0 and the base level while compaction keeps up.
	toleratedGenerationCount = level0CompactionSublevels/2 + baseLevelGenerations
	// fullDiskPauseFactor is the pause after a compaction of a full disk that had no pressure, over its duration.
	fullDiskPauseFactor = 10
	// maxMergeRetryDelay bounds the delay that doubles with each incomplete compaction.
	maxMergeRetryDelay = time.Minute
	// inputReleaseTimeout exceeds the time for which runSampler pins a version.
	inputReleaseTimeout      = 3 * idleSampleInterval
	inputReleasePollInterval = 20 * time.Millisecond
)

// runGarbageCompactions frees the space of overwritten values. A full disk is compacted also without
// pressure, because a small value may hide a large one.
func (s *Store) runGarbageCompactions() {
	var pauseEnd time.Time
	retryDelay := reclaimInterval
	for {
		select {
		case <-s.disk.closing.Done():
			return
		case <-s.garbageSignal:
		}
		start := time.Now()
		if s.disk.policy.getActions().GarbagePressure < space.MergePressure && (start.Before(pauseEnd) || s.disk.measureSpareBytes(space.BulkRestore) > 0) {
			continue
		}
		if !s.compactGarbage(int64(s.disk.database.Metrics().Table.Local.LiveSize), true) {
			s.disk.policy.pauseMerges(time.Now().Add(retryDelay))
			retryDelay = min(2*retryDelay, maxMergeRetryDelay)
		} else {
			retryDelay = reclaimInterval
		}
		pauseEnd = time.Now().Add(max(fullDiskPauseFactor*time.Since(start), reclaimInterval))
	}
}

// computeGarbageDelay returns the delay of one step of a checkpoint, so that writes slow down before their garbage fills the disk.
func (d *disk) computeGarbageDelay() time.Duration {
	const maxExcess = 100 - space.SlowdownPressure
	excess := time.Duration(min(max(d.policy.getActions().GarbagePressure-space.SlowdownPressure, 0), maxExcess))
	return maxPacingDelay * excess * excess / (maxExcess * maxExcess)
}

// waitForInputRelease reports whether the replaced tables have fallen below their share of the spare space
// within inputReleaseTimeout.
func (s *Store) waitForInputRelease() bool {
	d := s.disk
	s.releaseWaiterCount.Add(1)
	defer s.releaseWaiterCount.Add(-1)
	for deadline := time.Now().Add(inputReleaseTimeout); ; {
		tables := d.database.Metrics().Table
		if int64(tables.ZombieSize+tables.ObsoleteSize) <= d.measureUsage().ComputeMaxReplacedBytes() {
			return true
		}
		if time.Now().After(deadline) || clock.Sleep(d.closing, inputReleasePollInterval) != nil {
			return false
		}
	}
}

// compactGarbage compacts a store of storedBytes part by part, until the replaced tables would stay on the disk.
// isSpeculative means that it may free nothing. It then yields to an import, and leaves the reserve of a disk that is not full.
func (s *Store) compactGarbage(storedBytes int64, isSpeculative bool) (isComplete bool) {
	// A compaction that ended with the first spare byte would leave the disk almost full.
	wasFull := s.isPersistentlyFull()
	isComplete, keepsReserve := true, isSpeculative
	maxReaderAge, readerWaitNanoseconds := space.MaxReclaimReaderAge, int64(0)
	if isSpeculative {
		maxReaderAge = space.MaxTransientReaderAge
	}
	for part := range s.splitForCompaction(storedBytes) {
		if !s.waitForInputRelease() {
			return false
		}
		if s.disk.policy.getState().IsImporting() {
			wasFull = s.isPersistentlyFull()
		}
		if wasFull {
			s.compactPart(s.disk.closing, part)
			continue
		}
		if s.measureLinkedTables(); isSpeculative && s.disk.policy.getState().IsSpaceKeptForImport() || s.isCompactionPostponed(storedBytes, maxReaderAge) {
			return false
		}
		keepsReserve = keepsReserve && s.disk.measureSpareBytes(space.BulkRestore) > 0
		guard := &compactionGuard{store: s, storedBytes: storedBytes, keepsReserve: keepsReserve, maxReaderAge: maxReaderAge}
		guard.readerWaitNanoseconds.Store(readerWaitNanoseconds)
		s.disk.compactionGuards.Store(guard, nil)
		s.compactPart(s.disk.closing, part)
		s.disk.compactionGuards.Delete(guard)
		readerWaitNanoseconds = guard.readerWaitNanoseconds.Load()
		isComplete = isComplete && guard.failureCount.Load() == 0
	}
	return isComplete
}
