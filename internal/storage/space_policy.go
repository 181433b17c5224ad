package storage

import (
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/storage/integrity"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// SetImporting tells the Store whether an admitted import needs the spare space.
func (s *Store) SetImporting(isImporting bool) {
	s.disk.Policy.Mutex.Lock()
	defer s.disk.Policy.Mutex.Unlock()
	s.disk.Policy.State.SetImporting(isImporting, s.getDirtyBytes())
}

// GetMaxViewAge reports whether the garbage that readers keep exceeds half of the spare space. The caller then closes
// the Views that are older than maxAge, or writes would soon be refused.
func (s *Store) GetMaxViewAge() (maxAge time.Duration, isLimited bool) {
	return space.MaxReclaimReaderAge, s.disk.Policy.GetActions().ClosesOldViews
}

// GetMaxSnapshotAge is GetMaxViewAge for the Snapshots of backups and verifications. It applies later, because ending one loses more work.
func (s *Store) GetMaxSnapshotAge() (maxAge time.Duration, isLimited bool) {
	return space.MaxReclaimReaderAge, s.disk.Policy.GetActions().ClosesOldSnapshots
}

// runSpacePolicy drops metrics if an import has begun since wasImporting was read, before them.
func (s *Store) runSpacePolicy(metrics *pebble.Metrics, wasImporting bool) {
	policy, lastLevel := &s.disk.Policy, len(metrics.Levels)-1
	sample := space.Sample{
		Conditions:       s.disk.MeasureConditions(),
		NormalUpperBytes: toleratedGenerationCount * s.limits.GenerationBytes, LastLevelBytes: metrics.Levels[lastLevel].TablesSize,
		PinnedBytes: int64(metrics.Table.ZombieSize), ObsoleteBytes: int64(metrics.Table.ObsoleteSize),
		DirtyBytes: s.getDirtyBytes(), GenerationBytes: s.limits.GenerationBytes,
	}
	for _, level := range metrics.Levels[:lastLevel] {
		sample.UpperBytes += level.TablesSize
	}
	if policy.GetState().NeedsLinkedBytes(sample) {
		s.measureLinkedTables()
	}
	policy.Mutex.Lock()
	defer policy.Mutex.Unlock()
	if policy.State.IsImporting() && !wasImporting {
		return
	}
	if policy.Actions = policy.State.Decide(sample); policy.Actions.MayMerge {
		select {
		case s.garbageSignal <- struct{}{}:
		default:
		}
	}
}

func (s *Store) isCompactionPostponed(storedBytes int64, maxReaderAge time.Duration) bool {
	return s.disk.Policy.GetState().IsCompactionPostponed(s.disk.MeasureConditions(), storedBytes, maxReaderAge)
}

func (s *Store) isPersistentlyFull() bool {
	return s.disk.Policy.GetState().IsPersistentlyFull(time.Now())
}

// measureLinkedTables updates space.State.LinkedBytes. A file that cannot be examined has been deleted.
func (s *Store) measureLinkedTables() {
	var linkedBytes int64
	fs, directory := s.disk.Options.FS, s.disk.Options.Directory
	names, _ := fs.List(directory)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil && integrity.IsTable(name) {
			if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus && status.Nlink > 1 {
				linkedBytes += info.Size()
			}
		}
	}
	s.disk.Policy.Mutex.Lock()
	defer s.disk.Policy.Mutex.Unlock()
	s.disk.Policy.State.LinkedBytes = linkedBytes
}
