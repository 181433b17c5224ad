package storage

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/storage/lsm"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const (
	// toleratedGenerationCount is the size of level 0 and the base level while compaction keeps up.
	toleratedGenerationCount = lsm.Level0CompactionSublevels/2 + lsm.BaseLevelGenerations
	// fullDiskPauseFactor is the pause after a compaction of a full disk that had no pressure, over its duration.
	fullDiskPauseFactor = 10
	// maxMergeRetryDelay bounds the delay that doubles with each incomplete compaction.
	maxMergeRetryDelay = time.Minute
	// inputReleaseTimeout exceeds the time for which runSampler pins a version.
	inputReleaseTimeout = 3 * idleSampleInterval
)

// runGarbageCompactions frees the space of overwritten values. A full disk is compacted also without
// pressure, because a small value may hide a large one.
func (s *Store) runGarbageCompactions() {
	var pauseEnd time.Time
	retryDelay := reclaimInterval
	for {
		select {
		case <-s.disk.Closing.Done():
			return
		case <-s.garbageSignal:
		}
		start := time.Now()
		if s.disk.Policy.GetActions().GarbagePressure < space.MergePressure && (start.Before(pauseEnd) || s.disk.MeasureSpareBytes(space.BulkRestore) > 0) {
			continue
		}
		if !s.compactGarbage(s.disk.Closing, int64(s.disk.Database.Metrics().Table.Local.LiveSize), true) {
			s.disk.Policy.PauseMerges(time.Now().Add(retryDelay))
			retryDelay = min(2*retryDelay, maxMergeRetryDelay)
		} else {
			retryDelay = reclaimInterval
		}
		pauseEnd = time.Now().Add(max(fullDiskPauseFactor*time.Since(start), reclaimInterval))
	}
}

// waitForInputRelease reports whether the replaced tables have fallen below their share of the spare space
// within inputReleaseTimeout.
func (s *Store) waitForInputRelease() bool {
	d := s.disk
	s.releaseWaiterCount.Add(1)
	defer s.releaseWaiterCount.Add(-1)
	for deadline := time.Now().Add(inputReleaseTimeout); ; {
		tables := d.Database.Metrics().Table
		if int64(tables.ZombieSize+tables.ObsoleteSize) <= d.MeasureUsage().ComputeMaxReplacedBytes() {
			return true
		}
		if time.Now().After(deadline) || clock.Sleep(d.Closing, lsm.InputReleasePollInterval) != nil {
			return false
		}
	}
}

// compactGarbage compacts a store of storedBytes part by part, until the replaced tables would stay on the disk.
// isSpeculative means that it may free nothing. It then yields to an import, and leaves the reserve of a disk that is not full.
func (s *Store) compactGarbage(ctx context.Context, storedBytes int64, isSpeculative bool) (isComplete bool) {
	// A compaction that ended with the first spare byte would leave the disk almost full.
	wasFull := s.isPersistentlyFull()
	isComplete, keepsReserve := true, isSpeculative
	maxReaderAge, readerWaitNanoseconds := space.MaxReclaimReaderAge, int64(0)
	if isSpeculative {
		maxReaderAge = space.MaxTransientReaderAge
	}
	for part := range s.splitForCompaction(storedBytes) {
		if ctx.Err() != nil || !s.waitForInputRelease() {
			return false
		}
		if s.disk.Policy.GetState().IsImporting() {
			wasFull = s.isPersistentlyFull()
		}
		if wasFull {
			s.compactPart(ctx, part)
			continue
		}
		if s.measureLinkedTables(); isSpeculative && s.disk.Policy.GetState().IsSpaceKeptForImport() || s.isCompactionPostponed(storedBytes, maxReaderAge) {
			return false
		}
		keepsReserve = keepsReserve && s.disk.MeasureSpareBytes(space.BulkRestore) > 0
		guard := s.newCompactionGuard(storedBytes, keepsReserve, maxReaderAge)
		guard.ReaderWaitNanoseconds.Store(readerWaitNanoseconds)
		s.disk.CompactionGuards.Store(guard, nil)
		s.compactPart(ctx, part)
		s.disk.CompactionGuards.Delete(guard)
		readerWaitNanoseconds = guard.ReaderWaitNanoseconds.Load()
		isComplete = isComplete && guard.FailureCount.Load() == 0
	}
	return isComplete
}

func (s *Store) newCompactionGuard(storedBytes int64, keepsReserve bool, maxReaderAge time.Duration) *lsm.CompactionGuard {
	isPostponed := func() bool { return s.isCompactionPostponed(storedBytes, maxReaderAge) }
	return &lsm.CompactionGuard{Disk: s.disk, IsPostponed: isPostponed, StoredBytes: storedBytes, KeepsReserve: keepsReserve}
}
