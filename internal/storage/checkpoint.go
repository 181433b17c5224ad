package storage

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/prefetch"
	"github.com/slotkv/slotkv/internal/storage/records"
)

// runCheckpoints makes frozen generations durable, oldest first, until the
// store is closed and none is left.
func (s *Store) runCheckpoints() {
	for {
		if oldest := s.getOldestFrozen(); oldest != nil {
			if s.runCheckpoint(oldest) != nil {
				s.copyWaitingSnapshots()
				return
			}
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
		case <-s.disk.closing.Done():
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
	s.resizeGeneration()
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

// RequestCheckpoint starts to advance the durable index, without blocking. It has
// no effect while a checkpoint is in progress.
func (s *Store) RequestCheckpoint() {
	if s.frozenCount.Load() == 0 {
		s.isCheckpointRequested.Store(true)
		s.signalCheckpointer()
	}
}

// Flush waits until all entries finished before the call are durable. The
// apply goroutine may call it only between entries.
func (s *Store) Flush(ctx context.Context) error { return s.waitForWrite(ctx, s.startFlush()) }

func (s *Store) startFlush() (durable <-chan struct{}) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.freezeGeneration()
	return s.expediteFrozen()
}

// expediteFrozen returns a channel that is closed when all frozen generations are durable.
func (s *Store) expediteFrozen() (durable <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if newest := s.awaitFrozen(); newest != nil {
		return newest.durable
	}
	return closedChannel
}

var closedChannel = func() chan struct{} {
	closed := make(chan struct{})
	close(closed)
	return closed
}()

// runCheckpoint makes the oldest frozen generation durable and retires it. It fails only with ErrAbandoned.
func (s *Store) runCheckpoint(g *generation) error {
	if g.lastImport != nil {
		if err := s.waitForWrite(context.Background(), g.lastImport.done); err != nil {
			return err
		}
	}
	start := time.Now()
	layers := slices.Clone(g.layers)
	slices.SortFunc(layers, func(a, b *layer) int { return int(a.slot) - int(b.slot) })
	pacer := newCheckpointPacer(s, g)
	if err := s.retryWhileDiskFull("write checkpoint", func() error { return s.writeCheckpoint(layers, g.lastIndex, pacer) }); err != nil {
		return err
	}
	pacer.finish()

	for _, durable := range layers {
		s.cache.detachLayer(durable)
	}
	s.checkpointCount.Add(1)
	s.mutex.Lock()
	for _, waiting := range g.snapshots {
		waiting.setDiskContents()
	}
	s.frozen = slices.Delete(s.frozen, 0, 1)
	s.frozenCount.Add(-1)
	s.mutex.Unlock()
	s.disk.options.Logger.Debug("wrote checkpoint", "index", g.lastIndex, "dirty_bytes", g.getSize(), "duration", time.Since(start))
	g.release(s.cache.arena)
	close(g.durable)
	return nil
}

// writeCheckpoint ingests layers, which are sorted by slot, together with index.
func (s *Store) writeCheckpoint(layers []*layer, index uint64, pacer *checkpointPacer) error {
	writer := &tableWriter{disk: s.disk, targetBytes: s.limits.tableBytes}
	defer writer.discard()
	defer s.alignTables(writer, pacer.generation.getSize())()
	s.limitTableOverlap(writer)
	var sorted []sortedRecord
	var nonEmpty slotBitmap
	for _, dirty := range layers {
		// Deletes are needed only where the disk may hold an older value.
		hasOlderKeys := s.slotsOnDisk.contains(dirty.slot)
		if hasOlderKeys {
			writer.addTombstones(dirty.slot, dirty.tombstones)
		}
		if hasOlderKeys = hasOlderKeys && !dirty.tombstones.CoversSlot(); hasOlderKeys {
			nonEmpty.add(dirty.slot)
		}
		sorted = dirty.sortRecords(s.cache.arena, sorted, 0, anyKey)
		for i, newest := range sorted {
			if i+2 < len(sorted) {
				prefetch.LoadBytes(s.cache.arena.GetRecordPrefix(sorted[i+2].address, records.MaxPrefetchBytes))
			}
			r := s.cache.arena.GetRecord(newest.address)
			if r.IsLive(dirty.tombstones) {
				nonEmpty.add(dirty.slot)
				writer.addPoint(dirty.slot, r.GetKey(), r.GetValue(), true)
			} else if _, isCovered := dirty.tombstones.FindCovering(r.GetKey()); hasOlderKeys && !isCovered {
				writer.addPoint(dirty.slot, r.GetKey(), nil, false)
			}
			if writer.err != nil {
				return writer.err
			}
			pacer.addProgress(dirty.recordBytes/int64(len(sorted)) + recordOverheadBytes)
		}
	}
	writer.finishTable(checkpointKey)

	s.ingestMutex.Lock()
	defer s.ingestMutex.Unlock()
	record := &checkpointRecord{index: index, slotsOnDisk: *s.slotsOnDisk.Load()}
	for _, dirty := range layers {
		if record.slotsOnDisk.remove(dirty.slot); nonEmpty.contains(dirty.slot) {
			record.slotsOnDisk.add(dirty.slot)
		}
	}
	if err := writer.ingest(record); err != nil {
		return err
	}
	previous := s.slotsOnDisk.Swap(&record.slotsOnDisk)
	s.durableIndex.Store(index)
	var emptied slot.Set
	for _, dirty := range layers {
		if dirty.slot < slot.Count && previous.contains(dirty.slot) && !nonEmpty.contains(dirty.slot) {
			emptied.Add(dirty.slot)
		}
	}
	s.reclaimEmptiedSlots(emptied, 4)
	return nil
}
