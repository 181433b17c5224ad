package storage

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// tableImport is the ingestion of one table of another store. It does not wait
// for a checkpoint, so it can reach the disk before earlier entries do. That is
// safe because it commutes with those on other slots, and because a replay
// passes through the ClearSlots that precedes it and then repeats it.
type tableImport struct {
	path  string
	slots slot.Set
	// arrived is nil, or is closed once the file exists.
	arrived <-chan struct{}
	// cleared holds the slots whose pending ClearSlots the import has taken over
	// from the active generation.
	cleared slot.Set
	// predecessor is the last earlier generation that writes or reads the slots, or nil.
	predecessor *generation
	// done is closed once the table is ingested. abandoned is that of the Store.
	done      chan struct{}
	abandoned <-chan struct{}
}

// IngestTable adds the keys of the synced table at path, which a Part of slots within span
// wrote, as part of the current entry. Unless arrived is nil, the file exists only once that
// is closed. IngestTable never waits for I/O; reads of the slots in span, and checkpoints,
// wait until the table is ingested. The other slots keep their cached reads.
//
// Each of slots must have been cleared, and no write since may have touched the table's key
// span, except the base of the same Part. The file must exist until the durable index reaches the entry.
// After a crash, the contents of slots are undefined until the entry is replayed.
func (s *Store) IngestTable(path string, slots slot.Set, span slot.Range, arrived <-chan struct{}) {
	s.openEntry()
	queued := &tableImport{path: path, slots: slots, arrived: arrived, done: make(chan struct{}), abandoned: s.abandoned.Done()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, g := range s.frozen {
		if g.involvesSlots(&slots) {
			queued.predecessor = g
		}
	}
	if queued.predecessor != nil {
		s.awaitFrozen()
	}
	for id := range slots.All() {
		if s.writer.beginImport(id, queued, span.First <= id && id <= span.Last) {
			queued.cleared.Add(id)
		}
	}
	s.writer.active.lastImport = queued
	if s.imports = append(s.imports, queued); len(s.imports) == 1 {
		s.goroutines.Go(s.runImports)
	}
}

// WaitForTables waits until the tables of all earlier IngestTable calls are readable.
func (s *Store) WaitForTables(ctx context.Context) error {
	s.mutex.Lock()
	done := closedChannel
	if len(s.imports) > 0 {
		done = s.imports[len(s.imports)-1].done
	}
	s.mutex.Unlock()
	return s.waitForWrite(ctx, done)
}

// involvesSlots requires Store.mutex.
func (g *generation) involvesSlots(slots *slot.Set) bool {
	return slices.ContainsFunc(g.layers, func(l *layer) bool { return l.slot < slot.Count && slots.Contains(l.slot) }) ||
		slices.ContainsFunc(g.snapshots, func(s *Snapshot) bool { return s.slots.Overlaps(*slots) })
}

// beginImport removes a pending ClearSlots, which would hide a table, and reports whether there was one.
// Then, or if the table may hold keys of the slot, it blocks the slot's reads and invalidates the cached ones.
func (w *cacheWriter) beginImport(id slot.ID, pending *tableImport, isInSpan bool) (wasCleared bool) {
	state := &w.cache.slots[id]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	active := w.findActiveLayer(state)
	wasCleared = active != nil && active.clearSequence != 0
	if isInSpan || wasCleared {
		w.sequence++
		state.pendingImport, state.minReadSequence, state.readSequence = pending, w.sequence, w.sequence
		state.revision++
	}
	if !wasCleared {
		return false
	}
	active.tombstones = slices.DeleteFunc(slices.Clone(active.tombstones), func(span effects.Tombstone) bool {
		return span.Sequence == active.clearSequence
	})
	active.clearSequence = 0
	return true
}

// lockForRead locks the slot once no import of it is pending, or the store is abandoned.
func (s *slotCache) lockForRead() {
	for s.mutex.Lock(); s.pendingImport != nil; s.mutex.Lock() {
		pending := s.pendingImport
		s.mutex.Unlock()
		select {
		case <-pending.done:
		case <-pending.abandoned:
			s.mutex.Lock()
			return
		}
	}
}

// runImports runs while the queue is not empty. An abandoned store keeps its queue.
func (s *Store) runImports() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.imports) > 0 {
		next := s.imports[0]
		s.mutex.Unlock()
		if s.waitAndImportTable(next) != nil {
			s.mutex.Lock()
			return
		}
		for id := range next.slots.All() {
			state := &s.cache.slots[id]
			state.mutex.Lock()
			if state.pendingImport == next {
				state.pendingImport = nil
			}
			state.mutex.Unlock()
		}
		s.mutex.Lock()
		s.imports = slices.Delete(s.imports, 0, 1)
		close(next.done)
	}
}

// waitAndImportTable fails only with ErrAbandoned.
func (s *Store) waitAndImportTable(next *tableImport) (err error) {
	if next.arrived != nil {
		err = s.waitForWrite(context.Background(), next.arrived)
	}
	if err == nil && next.predecessor != nil {
		err = s.waitForWrite(context.Background(), next.predecessor.durable)
		next.predecessor = nil
	}
	if err != nil {
		return err
	}
	return s.retryWhileDiskFull("ingest table "+next.path, func() error { return s.importTable(next) })
}

func (s *Store) importTable(next *tableImport) error {
	s.ingestMutex.Lock()
	defer s.ingestMutex.Unlock()
	record := &checkpointRecord{index: s.GetDurableIndex(), slotsOnDisk: *s.slotsOnDisk.Load()}
	var empty slot.Set
	for id := range next.slots.All() {
		if !record.slotsOnDisk.contains(id) {
			empty.Add(id)
			record.slotsOnDisk.add(id)
		}
	}
	// Without deleted keys in its range, the table lands in the last level and
	// needs no compaction.
	isExcised, err := s.disk.tryExcise(next.cleared.Union(empty))
	if err != nil {
		return err
	}
	writer := &tableWriter{disk: s.disk}
	defer writer.discard()
	if !isExcised {
		for id := range next.cleared.Subtract(empty).All() {
			writer.addTombstones(id, effects.TombstoneSet{{}})
		}
	}
	if len(writer.tombstones) > 0 || !empty.IsEmpty() {
		if err := writer.ingest(record); err != nil {
			return err
		}
		s.slotsOnDisk.Store(&record.slotsOnDisk)
	}
	// Pebble removes the file that it ingests.
	writer.paths = []string{s.disk.makeScratchPath()}
	if err := vfs.LinkOrCopy(s.disk.options.FS, next.path, writer.paths[0]); err != nil {
		return err
	}
	return s.disk.database.Ingest(context.Background(), writer.paths)
}
