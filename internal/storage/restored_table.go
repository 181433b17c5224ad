package storage

import (
	"errors"
	"io"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

// WriteTable encodes runs of puts, which ascend within one slot, as a table for IngestTable.
func (s *Store) WriteTable(output io.Writer, runs []effects.Effects) (err error) {
	writer := deltaWriter{disk: s.disk, output: output}
	table := writer.openTable()
	for _, puts := range runs {
		for put := range puts.IterateOperations() {
			if writer.diskKey = lsm.AppendDiskKey(writer.diskKey[:0], put.Slot, put.Key); err == nil {
				err = table.Set(writer.diskKey, put.Value)
			}
		}
	}
	return errors.Join(err, table.Close())
}

// OrderRangeDeletes lets range deletes stand in for the ClearSlots that IngestTable requires. It starts a checkpoint
// of those in slot id, which the table then waits for. It precedes the first write of an entry.
func (s *Store) OrderRangeDeletes(id slot.ID) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	state := &s.cache.slots[id]
	state.mutex.Lock()
	active := s.writer.findActiveLayer(state)
	hasRangeDeletes := active != nil && len(active.tombstones) > 0
	state.mutex.Unlock()
	if hasRangeDeletes {
		s.freezeGeneration()
	}
}
