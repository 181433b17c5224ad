package storage

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// exactIndexKey, the last key of MetadataSlot, exists while a salvaged state holds values of later entries. Its value
// is the index from which the state is exact. As a key it survives restarts and travels with snapshots.
var exactIndexKey = []byte("~exact-index")

// readExactIndex returns zero for an exact state.
func (d *disk) readExactIndex() (uint64, error) {
	value, closer, err := d.database.Get(appendDiskKey(nil, MetadataSlot, exactIndexKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	index, _ := binary.Uvarint(value)
	return index, nil
}

// IsExact is false while some keys of a salvaged state are ahead of the applied index. No reply can show them, because a
// read follows all committed entries. Only the apply goroutine may call it.
func (s *Store) IsExact() bool { return s.exactIndex == 0 }

// finishInexactEntry is part of FinishEntry.
func (s *Store) finishInexactEntry(index uint64) {
	if index >= s.exactIndex {
		s.Apply(effects.AppendDelete(nil, MetadataSlot, exactIndexKey))
		s.exactIndex = 0
	}
}
