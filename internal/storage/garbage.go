package storage

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble compacts by the shape of its levels, which follows the memory budget, and has no estimate of
// overwritten values. Each table above the last level may hide its own size of them. The garbage pressure is
// the size of those tables, as a percentage of the space that they may take.
const (
	// From compactionGarbagePressure on, all tables are merged into the last level.
	compactionGarbagePressure = 25
	// Above slowdownGarbagePressure, checkpoints wait for that compaction.
	slowdownGarbagePressure = 50
	// toleratedGenerationCount is the size of level 0 and the base level while compaction keeps up.
	toleratedGenerationCount = level0CompactionSublevels/2 + baseLevelGenerations
	// maxRewriteFactor bounds the size of the store over that of the tables whose compaction rewrites it.
	maxRewriteFactor = 50
	// fullDiskPauseFactor is the pause after a compaction of a full disk that had no pressure, over its duration.
	fullDiskPauseFactor = 10
	// maxMergeRetryDelay bounds the delay that doubles with each incomplete compaction.
	maxMergeRetryDelay = time.Minute
)

// measureGarbage updates the garbage pressure, and wakes runGarbageCompactions if it may have work.
// wasImporting is the state from before metrics was read.
func (s *Store) measureGarbage(metrics *pebble.Metrics, wasImporting bool) {
	var upperBytes, pressure int64
	for _, level := range metrics.Levels[:len(metrics.Levels)-1] {
		upperBytes += level.TablesSize
	}
	lastLevelBytes, obsoleteBytes := metrics.Levels[len(metrics.Levels)-1].TablesSize, int64(metrics.Table.ObsoleteSize)
	spareBytes := max(s.disk.measureSpareBytes(BulkRestore), 0)
	if spareBytes > 0 {
		s.fullSince.Store(nil)
	} else {
		s.fullSince.CompareAndSwap(nil, new(time.Now()))
	}
	if wasImporting {
		s.measureWritesBesideImport(upperBytes)
	}
	s.measureRetainedGarbage(int64(metrics.Table.ZombieSize), upperBytes, lastLevelBytes)
	toleratedBytes := max(lastLevelBytes, toleratedGenerationCount*s.limits.generationBytes)
	pauseEnd := s.mergePauseEnd.Load()
	isPaused := spareBytes > 0 && pauseEnd != nil && time.Now().Before(*pauseEnd)
	// Imported tables hide nothing, and their import may need all of the spare space, however large that is.
	if upperBytes > lastLevelBytes/maxRewriteFactor && !isPaused && !s.isSpaceKeptForImport() && !s.isCompactionPostponed(upperBytes+lastLevelBytes, maxTransientSnapshotAge) {
		pressure = max(100*upperBytes/(upperBytes+spareBytes), compactionGarbagePressure*upperBytes/toleratedBytes)
		if s.isImporting.Load() { // An import has less spare space, but never slows writes.
			pressure = max(pressure, min(s.computeImportPressure(upperBytes), slowdownGarbagePressure))
		}
	}
	s.disk.garbagePressure.Store(pressure)
	s.disk.isRemovalUrgent.Store(obsoleteBytes > min(spareBytes/4, toleratedBytes))
	if pressure >= compactionGarbagePressure || spareBytes == 0 && upperBytes > 0 {
		select {
		case s.garbageSignal <- struct{}{}:
		default:
		}
	}
}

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
		if s.disk.garbagePressure.Load() < compactionGarbagePressure && (start.Before(pauseEnd) || s.disk.measureSpareBytes(BulkRestore) > 0) {
			continue
		}
		if !s.compactGarbage(int64(s.disk.database.Metrics().Table.Local.LiveSize), true) {
			s.mergePauseEnd.Store(new(time.Now().Add(retryDelay)))
			s.disk.garbagePressure.Store(0)
			retryDelay = min(2*retryDelay, maxMergeRetryDelay)
		} else {
			retryDelay = reclaimInterval
		}
		pauseEnd = time.Now().Add(max(fullDiskPauseFactor*time.Since(start), reclaimInterval))
	}
}

// computeGarbageDelay returns the delay of one step of a checkpoint, so that writes slow down before their garbage fills the disk.
func (d *disk) computeGarbageDelay() time.Duration {
	const maxExcess = 100 - slowdownGarbagePressure
	excess := time.Duration(min(max(d.garbagePressure.Load()-slowdownGarbagePressure, 0), maxExcess))
	return maxPacingDelay * excess * excess / (maxExcess * maxExcess)
}
