package space

import "time"

// Pebble compacts by the shape of its levels, which follows the memory budget, and has no estimate of
// overwritten values. Each table above the last level may hide its own size of them. The garbage pressure is
// the size of those tables, as a percentage of the space that they may take.
const (
	// MergePressure is the garbage pressure from which all tables are merged into the last level.
	MergePressure = 25
	// SlowdownPressure is the one above which checkpoints wait for that compaction.
	SlowdownPressure = 50
	// maxRewriteFactor bounds the size of the store over that of the tables whose compaction rewrites it.
	maxRewriteFactor = 50
)

// A compaction frees its inputs only once no version and no other hard link refers to them. Until then
// it takes space, so the store compacts for garbage only while that space is not needed.
const (
	// MaxTransientReaderAge is the age from which a reader is expected to outlast a compaction.
	MaxTransientReaderAge = time.Second
	// MaxReclaimReaderAge replaces it for deleted keys, whose compaction is certain to free space once the reader ends.
	MaxReclaimReaderAge = 10 * time.Second
	// MaxTransientFullDuration is the time in which a checkpoint and the truncation of the log may free a full disk.
	MaxTransientFullDuration = 10 * time.Second
	// retainedInputDivisor sets the share of the spare space that replaced tables may take.
	retainedInputDivisor = 4
	// maxSnapshotGarbageFactor bounds the garbage that snapshots keep, over the remaining spare space.
	maxSnapshotGarbageFactor = 2
)

// Conditions are the inputs that are cheap enough to measure before each step of a compaction.
type Conditions struct {
	Usage
	Now time.Time
	// OldestReaderStart is zero if no reader pins tables.
	OldestReaderStart time.Time
}

// HasReaderOpenedBefore reports whether a reader has pinned its tables since before limit.
func (c Conditions) HasReaderOpenedBefore(limit time.Time) bool {
	return !c.OldestReaderStart.IsZero() && c.OldestReaderStart.Before(limit)
}

// Sample is the input of Decide.
type Sample struct {
	Conditions
	// UpperBytes is the size of all levels but the last, and NormalUpperBytes that size while compaction keeps up.
	UpperBytes, NormalUpperBytes, LastLevelBytes int64
	// Of the replaced tables, readers keep PinnedBytes, and ObsoleteBytes wait for their removal.
	PinnedBytes, ObsoleteBytes  int64
	DirtyBytes, GenerationBytes int64
}

// Actions is the output of Decide.
type Actions struct {
	GarbagePressure int64
	// MayMerge wakes the compaction of overwritten values.
	MayMerge bool
	// RemovesAtOnce is set while the replaced tables take space that may be needed before their gradual removal ends.
	RemovesAtOnce bool
	// These close the readers of each kind that are older than MaxReclaimReaderAge.
	ClosesOldViews, ClosesOldSnapshots bool
}

// State is what the policy remembers between samples. The zero value is that of a store that has just opened.
type State struct {
	// LinkedBytes is the size of the tables that have another hard link, as staged ones do.
	LinkedBytes int64
	// MergePauseEnd follows a merge of the levels that lacked space. A full disk ignores it.
	MergePauseEnd time.Time

	// fullSince is the first of the latest samples without spare space, or zero.
	fullSince               time.Time
	upperBytesBeforeReaders int64
	activeImport            importState
}

// Decide updates s.
func (s *State) Decide(sample Sample) (actions Actions) {
	spareBytes := max(sample.ComputeSpareBytes(BulkRestore), 0)
	if spareBytes > 0 {
		s.fullSince = time.Time{}
	} else if s.fullSince.IsZero() {
		s.fullSince = sample.Now
	}
	s.detectWritesBesideImport(sample)
	actions.ClosesOldViews, actions.ClosesOldSnapshots = s.decideReaderLimits(sample)
	upperBytes, toleratedBytes := sample.UpperBytes, max(sample.LastLevelBytes, sample.NormalUpperBytes)
	isPaused := spareBytes > 0 && sample.Now.Before(s.MergePauseEnd)
	// Imported tables hide nothing, and their import may need all of the spare space, however large that is.
	if upperBytes > sample.LastLevelBytes/maxRewriteFactor && !isPaused && !s.IsSpaceKeptForImport() &&
		!s.IsCompactionPostponed(sample.Conditions, upperBytes+sample.LastLevelBytes, MaxTransientReaderAge) {
		actions.GarbagePressure = max(100*upperBytes/(upperBytes+spareBytes), MergePressure*upperBytes/toleratedBytes)
		if s.IsImporting() { // An import has less spare space, but never slows writes.
			actions.GarbagePressure = max(actions.GarbagePressure, min(sample.computeImportPressure(upperBytes), SlowdownPressure))
		}
	}
	actions.RemovesAtOnce = sample.ObsoleteBytes > spareBytes/retainedInputDivisor
	actions.MayMerge = actions.GarbagePressure >= MergePressure || spareBytes == 0 && upperBytes > 0
	return actions
}

func (s *State) decideReaderLimits(sample Sample) (closesOldViews, closesOldSnapshots bool) {
	// Readers are not the cause of tables that predate them, or whose compaction an import postpones.
	if sample.UpperBytes < s.upperBytesBeforeReaders || s.IsSpaceKeptForImport() || !sample.HasReaderOpenedBefore(sample.Now) {
		s.upperBytesBeforeReaders = sample.UpperBytes
	}
	pinnedBytes := sample.PinnedBytes
	if !s.IsPersistentlyFull(sample.Now) { // Otherwise readers postpone no compaction.
		pinnedBytes += sample.UpperBytes - s.upperBytesBeforeReaders
	}
	spareBytes := sample.ComputeSpareBytes(BulkRestore)
	closesOldViews = pinnedBytes > max(spareBytes/2, -spareBytes, sample.LastLevelBytes/maxRewriteFactor)
	return closesOldViews, closesOldViews && pinnedBytes/maxSnapshotGarbageFactor > spareBytes
}

// IsCompactionPostponed reports whether a rewrite of storedBytes could take the space of clients or of an
// import. On a disk that stays full they have none.
func (s State) IsCompactionPostponed(c Conditions, storedBytes int64, maxReaderAge time.Duration) bool {
	if s.IsPersistentlyFull(c.Now) || c.HasSpaceForRewrite(storedBytes) {
		return false
	}
	return s.IsSpaceKeptForImport() || s.LinkedBytes > max(c.ComputeSpareBytes(BulkRestore), 0)/retainedInputDivisor ||
		c.HasReaderOpenedBefore(c.Now.Add(-maxReaderAge))
}

// IsPersistentlyFull reports whether no sample has had spare space for MaxTransientFullDuration.
func (s State) IsPersistentlyFull(now time.Time) bool {
	return !s.fullSince.IsZero() && now.Sub(s.fullSince) > MaxTransientFullDuration
}

// ComputeMaxReplacedBytes returns the size of the replaced tables above which no compaction of garbage starts.
func (u Usage) ComputeMaxReplacedBytes() int64 {
	spareBytes := u.ComputeSpareBytes(BulkRestore)
	if spareBytes <= 0 {
		spareBytes = max(u.ComputeSpareBytes(BulkRepair), 0)
	}
	return spareBytes / retainedInputDivisor
}
