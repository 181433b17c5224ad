package storage

import (
	"context"
	"slices"
	"time"
)

// runCheckpoints makes frozen generations durable, oldest first, until the
// store is closed and none is left.
func (s *Store) runCheckpoints() {
	for {
		if oldest := s.getOldestFrozen(); oldest != nil {
			s.writeCheckpoint(oldest)
			continue
		}
		if s.isCheckpointRequested.Swap(false) {
			s.applyMutex.Lock()
			s.freezeGeneration()
			s.applyMutex.Unlock()
			continue
		}
		select {
		case <-s.checkpointSignal:
		case <-s.closed:
			if s.getOldestFrozen() == nil {
				return
			}
		}
	}
}

func (s *Store) signalCheckpointer() {
	select {
	case s.checkpointSignal <- struct{}{}:
	default:
	}
}

func (s *Store) getOldestFrozen() *generation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.frozen) == 0 {
		return nil
	}
	return s.frozen[0]
}

// freezeGeneration queues the active generation for a checkpoint, unless it is
// empty. The caller holds applyMutex.
func (s *Store) freezeGeneration() {
	frozen := s.writer.active
	if !frozen.hasEntries {
		return
	}
	s.startGeneration()
	s.unwrittenBytes.Add(frozen.getSize())
	s.mutex.Lock()
	s.frozen = append(s.frozen, frozen)
	s.frozenCount.Add(1)
	s.mutex.Unlock()
	s.signalCheckpointer()
}

func (s *Store) startGeneration() {
	s.writer.active = newGeneration()
	s.writer.protectRecords()
	s.activeBytes.Store(0)
}

// awaitFrozen turns off the pacing of all queued checkpoints and returns the
// newest, or nil. The caller holds s.mutex.
func (s *Store) awaitFrozen() (newest *generation) {
	for _, newest = range s.frozen {
		newest.isAwaited.Store(true)
	}
	return newest
}

// RequestCheckpoint starts to advance DurableIndex, without blocking. It has
// no effect while a checkpoint is in progress.
func (s *Store) RequestCheckpoint() {
	if s.frozenCount.Load() == 0 {
		s.isCheckpointRequested.Store(true)
		s.signalCheckpointer()
	}
}

// Flush waits until all entries finished before the call are durable. The
// apply goroutine may call it only between entries.
func (s *Store) Flush(ctx context.Context) error {
	s.applyMutex.Lock()
	s.freezeGeneration()
	s.applyMutex.Unlock()
	return s.waitForFrozen(ctx)
}

func (s *Store) waitForFrozen(ctx context.Context) error {
	s.mutex.Lock()
	newest := s.awaitFrozen()
	s.mutex.Unlock()
	if newest == nil {
		return nil
	}
	select {
	case <-newest.durable:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// writeCheckpoint ingests the oldest frozen generation together with its index.
func (s *Store) writeCheckpoint(g *generation) {
	start := time.Now()
	record := &checkpointRecord{index: g.lastIndex, slotsOnDisk: *s.slotsOnDisk.Load()}
	pacer := newCheckpointPacer(s, g)
	paths, err := s.writeTables(g, record, pacer)
	s.disk.check("write checkpoint", err)
	s.disk.check("ingest checkpoint", s.disk.database.Ingest(context.Background(), paths))
	pacer.finish()

	// Readers must find the data on disk before it can leave the cache.
	s.slotsOnDisk.Store(&record.slotsOnDisk)
	for _, durable := range g.layers {
		s.cache.detachLayer(durable)
	}
	s.durableIndex.Store(g.lastIndex)
	s.checkpointCount.Add(1)
	s.mutex.Lock()
	for _, waiting := range g.snapshots {
		waiting.setContents(nil, s.disk.pinVersion())
	}
	s.frozen = slices.Delete(s.frozen, 0, 1)
	s.frozenCount.Add(-1)
	s.mutex.Unlock()
	s.disk.options.Logger.Debug("wrote checkpoint", "index", g.lastIndex, "dirty_bytes", g.getSize(),
		"table_count", len(paths), "duration", time.Since(start))
	g.release(s.cache.arena)
	close(g.durable)
}

// writeTables writes the layers of g and updates record.slotsOnDisk.
func (s *Store) writeTables(g *generation, record *checkpointRecord, pacer *checkpointPacer) ([]string, error) {
	writer := &tableWriter{disk: s.disk, targetBytes: s.limits.tableBytes}
	var sorted []sortedRecord
	for _, dirty := range sortLayersBySlot(g.layers) {
		// Deletes are needed only where the disk may hold an older value.
		hasOlderKeys := record.slotsOnDisk.contains(dirty.slot)
		if hasOlderKeys {
			writer.addTombstones(dirty.slot, dirty.tombstones)
		}
		if dirty.tombstones.coversSlot() {
			hasOlderKeys = false
			record.slotsOnDisk.remove(dirty.slot)
		}
		sorted = dirty.sortRecords(s.cache.arena, sorted, 0, anyFirstByte)
		for _, newest := range sorted {
			r := s.cache.arena.getRecord(newest.address)
			if r.isLive(dirty.tombstones) {
				record.slotsOnDisk.add(dirty.slot)
				writer.addPoint(dirty.slot, r.getKey(), r.getValue(), true)
			} else if _, isCovered := dirty.tombstones.findCovering(r.getKey()); hasOlderKeys && !isCovered {
				writer.addPoint(dirty.slot, r.getKey(), nil, false)
			}
			pacer.addProgress(dirty.recordBytes/int64(len(sorted)) + recordOverheadBytes)
		}
	}
	paths, err := writer.finish(record)
	if err != nil {
		writer.discard()
	}
	return paths, err
}

func sortLayersBySlot(layers []*layer) []*layer {
	sorted := slices.Clone(layers)
	slices.SortFunc(sorted, func(a, b *layer) int { return int(a.slot) - int(b.slot) })
	return sorted
}
