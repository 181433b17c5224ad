package storage

import (
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

// IsExact is false while some keys of a salvaged state are ahead of the applied index. No reply can show them, because a
// read follows all committed entries.
func (s *Store) IsExact() bool { return s.exactIndex.Load() == 0 }

// finishInexactEntry is part of FinishEntry.
func (s *Store) finishInexactEntry(index uint64) {
	if index >= s.exactIndex.Load() {
		s.Apply(effects.AppendDelete(nil, lsm.MetadataSlot, lsm.ExactIndexKey))
		s.exactIndex.Store(0)
	}
}
