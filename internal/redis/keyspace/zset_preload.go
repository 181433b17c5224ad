package keyspace

import "github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"

// minPreloadedSetCount is the size from which the pages of a sorted set are unlikely to be cached.
const minPreloadedSetCount = 100_000

// LoadPages speeds up the insertion of count entries by reading their pages from the disk together.
func (s *SortedSet) LoadPages(count int, getEntry func(index int) ranktree.Entry) {
	if count < minLoadedNames || s.Count < minPreloadedSetCount || s.isVersionNew() {
		return
	}
	entries := make([]ranktree.Entry, min(count, maxLoadedNames))
	for index := range entries {
		entries[index] = getEntry(index)
	}
	s.openTree().LoadPaths(entries, s.transaction.Txn.LoadKeys)
}
