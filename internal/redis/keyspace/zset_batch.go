package keyspace

import "github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"

const (
	// minPreloadedSetCount is the size from which the pages of a sorted set are unlikely to be cached.
	minPreloadedSetCount = 100_000
	// A run is worth its pages from minRunEntries on, and saves nothing for members above maxRunMemberBytes.
	minRunEntries     = 64
	maxRunMemberBytes = 1024
)

// insertBatch is the state of a command that inserts many scattered entries into a large set.
type insertBatch struct {
	isMeasured  bool
	insertCount int
	// isDeferring collects the inserts in deferred, which have their member keys but are not in the tree yet.
	isDeferring bool
	deferred    []ranktree.Entry
}

// StartBatch speeds up the insertion of count entries, whose members must stay valid until Commit. Only
// FindScore, Insert and ChangeScore may follow.
func (s *SortedSet) StartBatch(count int, getEntry func(index int) ranktree.Entry) {
	if count < minLoadedNames || s.Count < minPreloadedSetCount || s.isVersionNew() || s.openTree().ShareLeaf(getEntry(0), getEntry(count-1)) {
		return
	}
	s.batch.isMeasured = count >= minRunEntries
	if s.batch.isDeferring = s.batch.isMeasured && s.tree.IsLoading(s.transaction.NowMillis); s.batch.isDeferring {
		s.batch.deferred = make([]ranktree.Entry, 0, count)
		return
	}
	entries := make([]ranktree.Entry, min(count, maxLoadedNames))
	for index := range entries {
		entries[index] = getEntry(index)
	}
	s.tree.LoadPaths(entries, s.transaction.Txn.LoadKeys)
}

// insertIntoTree may defer the entry of a new member.
func (s *SortedSet) insertIntoTree(entry ranktree.Entry, isNewMember bool) {
	if isNewMember {
		s.batch.insertCount++
	}
	if isNewMember && s.batch.isDeferring && len(entry.Member) <= maxRunMemberBytes {
		s.batch.deferred = append(s.batch.deferred, entry)
	} else {
		s.openTree().Insert(entry)
	}
}

// insertDeferred precedes each search for an entry that may be deferred.
func (s *SortedSet) insertDeferred() {
	deferred := s.batch.deferred
	if s.batch.deferred = deferred[:0]; len(deferred) < minRunEntries {
		for _, entry := range deferred {
			s.tree.Insert(entry)
		}
		return
	}
	if !s.tree.HasRuns() {
		s.transaction.scheduleGarbageCollection(s.Key, s.Version, s.valueType)
	}
	s.tree.AddRun(deferred, s.transaction.Txn)
}

func (s *SortedSet) finishBatch() {
	if s.insertDeferred(); s.batch.isMeasured && s.batch.insertCount >= minRunEntries {
		s.tree.RecordScatteredInserts(s.transaction.NowMillis, s.batch.insertCount)
	}
	s.batch = insertBatch{}
}
