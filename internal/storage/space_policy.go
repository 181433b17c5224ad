package storage

import (
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/storage/integrity"
	"github.com/slotkv/slotkv/internal/storage/space"
)

// spacePolicy holds the state of package space, and its last decision. No I/O happens under mutex.
type spacePolicy struct {
	mutex   sync.Mutex
	state   space.State
	actions space.Actions
}

func (p *spacePolicy) getState() space.State {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state
}

func (p *spacePolicy) getActions() space.Actions {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.actions
}

func (p *spacePolicy) pauseMerges(end time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.MergePauseEnd, p.actions.GarbagePressure = end, 0
}

// SetImporting tells the Store whether an admitted import needs the spare space.
func (s *Store) SetImporting(isImporting bool) {
	s.disk.policy.mutex.Lock()
	defer s.disk.policy.mutex.Unlock()
	s.disk.policy.state.SetImporting(isImporting, s.getDirtyBytes())
}

// GetMaxViewAge reports whether the garbage that readers keep exceeds half of the spare space. The caller then closes
// the Views that are older than maxAge, or writes would soon be refused.
func (s *Store) GetMaxViewAge() (maxAge time.Duration, isLimited bool) {
	return space.MaxReclaimReaderAge, s.disk.policy.getActions().ClosesOldViews
}

// GetMaxSnapshotAge is GetMaxViewAge for the Snapshots of backups and verifications. It applies later, because ending one loses more work.
func (s *Store) GetMaxSnapshotAge() (maxAge time.Duration, isLimited bool) {
	return space.MaxReclaimReaderAge, s.disk.policy.getActions().ClosesOldSnapshots
}

// runSpacePolicy drops metrics if an import has begun since wasImporting was read, before them.
func (s *Store) runSpacePolicy(metrics *pebble.Metrics, wasImporting bool) {
	policy, lastLevel := &s.disk.policy, len(metrics.Levels)-1
	sample := space.Sample{
		Conditions:       s.disk.measureConditions(),
		NormalUpperBytes: toleratedGenerationCount * s.limits.generationBytes, LastLevelBytes: metrics.Levels[lastLevel].TablesSize,
		PinnedBytes: int64(metrics.Table.ZombieSize), ObsoleteBytes: int64(metrics.Table.ObsoleteSize),
		DirtyBytes: s.getDirtyBytes(), GenerationBytes: s.limits.generationBytes,
	}
	for _, level := range metrics.Levels[:lastLevel] {
		sample.UpperBytes += level.TablesSize
	}
	if policy.getState().NeedsLinkedBytes(sample) {
		s.measureLinkedTables()
	}
	policy.mutex.Lock()
	defer policy.mutex.Unlock()
	if policy.state.IsImporting() && !wasImporting {
		return
	}
	if policy.actions = policy.state.Decide(sample); policy.actions.MayMerge {
		select {
		case s.garbageSignal <- struct{}{}:
		default:
		}
	}
}

func (d *disk) measureConditions() space.Conditions {
	conditions := space.Conditions{Usage: d.measureUsage(), Now: time.Now()}
	for _, value := range d.pinTimes.Range {
		if start := value.(time.Time); !conditions.HasReaderOpenedBefore(start) {
			conditions.OldestReaderStart = start
		}
	}
	return conditions
}

func (s *Store) isCompactionPostponed(storedBytes int64, maxReaderAge time.Duration) bool {
	return s.disk.policy.getState().IsCompactionPostponed(s.disk.measureConditions(), storedBytes, maxReaderAge)
}

func (s *Store) isPersistentlyFull() bool {
	return s.disk.policy.getState().IsPersistentlyFull(time.Now())
}

// measureLinkedTables updates space.State.LinkedBytes. A file that cannot be examined has been deleted.
func (s *Store) measureLinkedTables() {
	var linkedBytes int64
	fs, directory := s.disk.options.FS, s.disk.options.Directory
	names, _ := fs.List(directory)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil && integrity.IsTable(name) {
			if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus && status.Nlink > 1 {
				linkedBytes += info.Size()
			}
		}
	}
	s.disk.policy.mutex.Lock()
	defer s.disk.policy.mutex.Unlock()
	s.disk.policy.state.LinkedBytes = linkedBytes
}
