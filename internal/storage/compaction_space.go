package storage

import (
	"syscall"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// A compaction frees its inputs only once no version and no other hard link refers to them. Until then
// it takes space, so the store compacts for garbage only while that space is not needed.
const (
	// A reader that is older than maxTransientSnapshotAge is expected to outlast a compaction.
	maxTransientSnapshotAge = time.Second
	// maxReclaimReaderAge replaces it for deleted keys, whose compaction is certain to free space once the reader ends.
	maxReclaimReaderAge = 10 * time.Second
	// Within maxTransientFullDuration, a checkpoint and the truncation of the log may free a full disk.
	maxTransientFullDuration = 2 * reclaimInterval
	// retainedInputDivisor sets the share of the spare space that replaced tables may take.
	retainedInputDivisor = 4
	// maxSnapshotGarbageFactor bounds the garbage that Snapshots keep, over the remaining spare space.
	maxSnapshotGarbageFactor = 2
	// inputReleaseTimeout exceeds the time for which runSampler pins a version.
	inputReleaseTimeout      = 3 * idleSampleInterval
	inputReleasePollInterval = 20 * time.Millisecond
	unmeasuredBytes          = -1
)

// SetImporting tells the Store whether an admitted import needs the spare space.
func (s *Store) SetImporting(isImporting bool) {
	if isImporting && !s.isImporting.Load() {
		s.hasWritesBesideImport.Store(false)
		s.upperBytesBeforeImport.Store(unmeasuredBytes)
		s.dirtyBytesBeforeImport.Store(s.getDirtyBytes())
	}
	s.isImporting.Store(isImporting)
}

// isSpaceKeptForImport reports whether an import postpones compactions, because they would free less than they take.
func (s *Store) isSpaceKeptForImport() bool {
	return s.isImporting.Load() && !s.hasWritesBesideImport.Load()
}

// measureWritesBesideImport sets hasWritesBesideImport, for the rest of an import, once the tables written since
// its start have reached compactionGarbagePressure of its spare space.
func (s *Store) measureWritesBesideImport(upperBytes int64) {
	s.upperBytesBeforeImport.CompareAndSwap(unmeasuredBytes, upperBytes)
	// The admission has already subtracted the earlier dirty records from the spare space.
	growthBytes := upperBytes - s.upperBytesBeforeImport.Load() - s.dirtyBytesBeforeImport.Load()
	if s.hasWritesBesideImport.Load() || s.computeImportPressure(growthBytes) < compactionGarbagePressure {
		return
	}
	s.measureLinkedTables()
	// The imported tables are part of the growth, and a compaction copies them.
	growthBytes -= 2 * s.linkedBytes.Load()
	s.hasWritesBesideImport.Store(growthBytes > s.limits.generationBytes/2 && s.computeImportPressure(growthBytes) >= compactionGarbagePressure)
}

func (s *Store) computeImportPressure(garbageBytes int64) int64 {
	if garbageBytes <= 0 {
		return 0
	}
	return 100 * garbageBytes / (garbageBytes + max(s.MeasureSpareBytes(BulkImport), 0))
}

// GetMaxViewAge reports whether the garbage that readers keep exceeds half of the spare space. The caller then closes
// the Views that are older than maxAge, or writes would soon be refused.
func (s *Store) GetMaxViewAge() (maxAge time.Duration, isLimited bool) {
	return maxReclaimReaderAge, s.isViewAgeLimited.Load()
}

// GetMaxSnapshotAge is GetMaxViewAge for the Snapshots of backups and verifications. It applies later, because ending one loses more work.
func (s *Store) GetMaxSnapshotAge() (maxAge time.Duration, isLimited bool) {
	return maxReclaimReaderAge, s.isSnapshotAgeLimited.Load()
}

// measureRetainedGarbage updates the results of GetMaxViewAge and GetMaxSnapshotAge. pinnedBytes are the replaced tables that readers keep.
func (s *Store) measureRetainedGarbage(pinnedBytes, upperBytes, lastLevelBytes int64) {
	// Readers are not the cause of tables that predate them, or whose compaction an import postpones.
	if upperBytes < s.upperBytesBeforeReaders.Load() || s.isSpaceKeptForImport() || !s.disk.hasReaderOpenedBefore(time.Now()) {
		s.upperBytesBeforeReaders.Store(upperBytes)
	}
	if !s.isPersistentlyFull() { // Otherwise readers postpone no compaction.
		pinnedBytes += upperBytes - s.upperBytesBeforeReaders.Load()
	}
	spareBytes := s.disk.measureSpareBytes(BulkRestore)
	isViewAgeLimited := pinnedBytes > max(spareBytes/2, -spareBytes, lastLevelBytes/maxRewriteFactor)
	s.isViewAgeLimited.Store(isViewAgeLimited)
	s.isSnapshotAgeLimited.Store(isViewAgeLimited && pinnedBytes/maxSnapshotGarbageFactor > spareBytes)
}

// isCompactionPostponed reports whether a rewrite of storedBytes could take the space of clients or of an
// import. On a disk that stays full they have none.
func (s *Store) isCompactionPostponed(storedBytes int64, maxReaderAge time.Duration) bool {
	spareBytes := max(s.disk.measureSpareBytes(BulkRestore), 0)
	if s.isPersistentlyFull() || s.hasSpaceForRewrite(storedBytes) {
		return false
	}
	return s.isSpaceKeptForImport() || s.linkedBytes.Load() > spareBytes/retainedInputDivisor ||
		s.disk.hasReaderOpenedBefore(time.Now().Add(-maxReaderAge))
}

func (s *Store) isPersistentlyFull() bool {
	since := s.fullSince.Load()
	return since != nil && time.Since(*since) > maxTransientFullDuration
}

func (s *Store) hasSpaceForRewrite(storedBytes int64) bool {
	return s.disk.measureSpareBytes(BulkImport) >= 2*storedBytes
}

func (d *disk) hasReaderOpenedBefore(limit time.Time) bool {
	for _, openedAt := range d.pinTimes.Range {
		if openedAt.(time.Time).Before(limit) {
			return true
		}
	}
	return false
}

// measureLinkedTables updates linkedBytes. A file that cannot be examined has been deleted.
func (s *Store) measureLinkedTables() {
	var linkedBytes int64
	fs, directory := s.disk.options.FS, s.disk.options.Directory
	names, _ := fs.List(directory)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil && isTable(name) {
			if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus && status.Nlink > 1 {
				linkedBytes += info.Size()
			}
		}
	}
	s.linkedBytes.Store(linkedBytes)
}

// waitForInputRelease reports whether the replaced tables have fallen below their share of the spare space
// within inputReleaseTimeout.
func (s *Store) waitForInputRelease() bool {
	d := s.disk
	s.releaseWaiterCount.Add(1)
	defer s.releaseWaiterCount.Add(-1)
	for deadline := time.Now().Add(inputReleaseTimeout); ; {
		tables := d.database.Metrics().Table
		spareBytes := d.measureSpareBytes(BulkRestore)
		if spareBytes <= 0 {
			spareBytes = max(d.measureSpareBytes(BulkRepair), 0)
		}
		if int64(tables.ZombieSize+tables.ObsoleteSize) <= spareBytes/retainedInputDivisor {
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
	maxReaderAge, readerWaitNanoseconds := maxReclaimReaderAge, int64(0)
	if isSpeculative {
		maxReaderAge = maxTransientSnapshotAge
	}
	for part := range s.splitForCompaction(storedBytes) {
		if !s.waitForInputRelease() {
			return false
		}
		if s.isImporting.Load() {
			wasFull = s.isPersistentlyFull()
		}
		if wasFull {
			s.compactPart(s.disk.closing, part)
			continue
		}
		if s.measureLinkedTables(); isSpeculative && s.isSpaceKeptForImport() || s.isCompactionPostponed(storedBytes, maxReaderAge) {
			return false
		}
		keepsReserve = keepsReserve && s.disk.measureSpareBytes(BulkRestore) > 0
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
