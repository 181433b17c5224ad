package storage

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	busySampleInterval = 100 * time.Millisecond
	idleSampleInterval = time.Second
	// reclaimInterval bounds the checkpoints that a series of migrations causes.
	reclaimInterval = 5 * time.Second
	// reclaimPartCount is the number of steps in which the whole store is
	// compacted, which bounds the temporary disk space.
	reclaimPartCount = 64
)

// runSampler keeps the inputs of pacing and of IsDiskFull current.
//
// It also pins Pebble's recent versions. Whoever releases a version last evicts its replaced tables
// from the block cache, which takes up to 50 ms and must not fall to a command.
func (s *Store) runSampler() {
	older, newer := s.disk.pinTransientVersion(), s.disk.pinTransientVersion()
	defer func() {
		older.close()
		newer.close()
	}()
	for interval, lastIndex := busySampleInterval, s.GetAppliedIndex(); clock.Sleep(s.disk.closing, clock.AlignPeriod(interval)) == nil; {
		older.close()
		older, newer = newer, s.disk.pinTransientVersion()
		s.disk.check("list tables", s.disk.pointReader.Refresh(s.disk.database))
		s.sampleDisk()
		s.balanceCaches()
		s.disk.grantCompactions()
		index := s.GetAppliedIndex()
		if interval = idleSampleInterval; index != lastIndex || s.disk.compactionCount.Load() > 0 || s.releaseWaiterCount.Load() > 0 {
			interval, lastIndex = busySampleInterval, index
		}
		s.accesses.Advance(interval, s.disk.pointReader.GetStats().BlockReads)
	}
}

func (s *Store) sampleDisk() {
	wasImporting := s.disk.policy.getState().IsImporting()
	metrics := s.disk.database.Metrics()
	s.disk.level0Sublevels.Store(metrics.Levels[0].Sublevels)
	s.disk.measureFreeSpace(s.limits, int64(metrics.DiskSpaceUsage()), s.getDirtyBytes())
	s.disk.measureInodes()
	s.disk.ballast.AllocateSpareFiles(int64(metrics.Table.Local.LiveSize))
	s.runSpacePolicy(metrics, wasImporting)
}

func (s *Store) runReclaimer() {
	for clock.Sleep(s.disk.closing, clock.AlignPeriod(reclaimInterval)) == nil {
		if s.disk.policy.getState().LinkedBytes > 0 {
			s.measureLinkedTables()
		}
		s.reclaimSpace()
	}
}

// reclaimSpace frees the disk space of deleted keys without waiting for later
// writes to cause a checkpoint and a compaction.
func (s *Store) reclaimSpace() {
	metrics := s.disk.database.Metrics()
	storedBytes := int64(metrics.Table.Local.LiveSize)
	// An early checkpoint must free more than it writes.
	minCheckpointBytes := max(storedBytes/50, s.limits.tableBytes, s.activeBytes.Load())
	minCompactionBytes := max(storedBytes/4, 4*s.limits.tableBytes)
	hasJustEnded, hasRecentlyEnded := s.deletions.detectEnd()
	if hasRecentlyEnded {
		// Tombstones slow scans also in a store that is too small for its space to matter.
		minCompactionBytes = max(storedBytes/4, 1)
	}
	if s.IsDiskFull() {
		minCheckpointBytes, minCompactionBytes = 0, max(storedBytes/200, 1)
	}
	// Once a range delete is on disk, Pebble drops the tables inside it by itself.
	if s.hasRangeDeletes.Swap(false) && s.estimateDeletedBytes() >= minCheckpointBytes || hasJustEnded || s.IsDiskFull() {
		s.isCheckpointRequested.Store(true)
		s.signalCheckpointer()
	}
	garbage := metrics.Table.Garbage
	rangeBytes := int64(garbage.RangeDeletionsBytesEstimate)
	hasEmptiedSlots := s.hasEmptiedSlots.Swap(false)
	if hasEmptiedSlots {
		// Pebble's own estimate can miss most of it.
		rangeBytes = max(rangeBytes, s.disk.estimateSlotBytes(s.listEmptySlots()))
	}
	if int64(garbage.PointDeletionsBytesEstimate)+rangeBytes >= minCompactionBytes {
		if isComplete := s.compactGarbage(storedBytes, false); !isComplete && hasEmptiedSlots {
			s.hasEmptiedSlots.Store(true)
		}
	}
}

// reclaimEmptiedSlots drops the tables of the large ranges of emptied, which checkpoints have
// deleted. Compactions would otherwise go on rewriting them. A small range is left to compaction,
// because a table that is partly excised keeps its whole file. The caller holds ingestMutex.
func (s *Store) reclaimEmptiedSlots(emptied slot.Set, minTableCount int64) {
	var large slot.Set
	for _, r := range emptied.ListRanges() {
		if span := getDiskSpan(r); s.disk.estimateBytes(span.Start, span.End) >= minTableCount*s.limits.tableBytes {
			large = large.Union(slot.NewRangeSet(r.First, r.Last))
		}
	}
	if _, err := s.disk.tryExcise(large); !fsutil.IsOutOfSpace(err) {
		s.disk.check("excise deleted slots", err)
	}
	if !emptied.IsEmpty() {
		s.hasEmptiedSlots.Store(true)
	}
}

// estimateDeletedBytes returns the disk space that the range deletes in memory cover.
func (s *Store) estimateDeletedBytes() (total int64) {
	var deleted []effects.Tombstone
	for id := range slot.ID(slot.Count) {
		if !s.slotsOnDisk.contains(id) {
			continue
		}
		state := &s.cache.slots[id]
		state.mutex.Lock()
		for _, dirty := range state.layers {
			deleted = appendDiskTombstones(deleted, id, dirty.tombstones)
		}
		state.mutex.Unlock()
	}
	for _, span := range deleted {
		total += s.disk.estimateBytes(span.Lower, span.Upper)
	}
	return total
}

// listEmptySlots returns the slots that have no keys on disk.
func (s *Store) listEmptySlots() (empty slot.Set) {
	for id := range slot.ID(slot.Count) {
		if !s.slotsOnDisk.contains(id) {
			empty.Add(id)
		}
	}
	return empty
}

// CompactDeletedData frees the space of all keys that were deleted before the call. It gives up while compactions keep failing.
func (s *Store) CompactDeletedData(ctx context.Context) {
	if s.Flush(ctx) != nil {
		return
	}
	// Pebble repeats a compaction of its own that does not fit before any manual one, so the space must come without one.
	s.ingestMutex.Lock()
	s.reclaimEmptiedSlots(s.listEmptySlots(), 1)
	s.ingestMutex.Unlock()
	for part := range s.splitForCompaction(s.GetStats().DiskBytes) {
		if isStarved := s.compactPartUnlessStarved(ctx, part); isStarved {
			return
		}
	}
}

func (s *Store) compactPartUnlessStarved(ctx context.Context, part pebble.KeyRange) (isStarved bool) {
	ctx, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	s.disk.compactionFailures.resetCount()
	monitor.Go(func() {
		for !isStarved && clock.Sleep(ctx, busySampleInterval) == nil {
			isStarved = s.disk.compactionFailures.isLooping()
		}
		cancel()
	})
	s.compactPart(ctx, part)
	cancel()
	monitor.Wait()
	return isStarved
}

// splitForCompaction yields the key ranges in which a store of storedBytes is compacted, until it closes.
func (s *Store) splitForCompaction(storedBytes int64) iter.Seq[pebble.KeyRange] {
	bytesPerPart := max(storedBytes/reclaimPartCount, 4*s.limits.tableBytes)
	bytesPerPart = min(bytesPerPart, s.disk.measureMaxCompactionBytes())
	return func(yield func(pebble.KeyRange) bool) {
		lower := appendDiskKey(nil, 0, nil)
		for _, end := range append(s.disk.splitSlots(slot.NewFullSet(), Cursor{}, bytesPerPart), Cursor{Slot: SlotLimit}) {
			upper := appendDiskKey(nil, end.Slot, end.Key)
			if s.disk.closing.Err() != nil || !yield(pebble.KeyRange{Start: lower, End: upper}) {
				return
			}
			lower = upper
		}
	}
}

// compactPart waits for the compaction of part, or for the end of ctx.
//
// Pebble 2.1 panics if it grants a manual compaction that has been withdrawn, which happens when the context
// ends or a parallel part fails. So there are no parallel parts, and the context outlasts all grants.
func (s *Store) compactPart(ctx context.Context, part pebble.KeyRange) {
	if ctx.Err() != nil {
		return
	}
	done := make(chan struct{})
	s.goroutines.Go(func() {
		defer close(done)
		// The event listener reports a failure, and a later round repeats the work. The other parts
		// may free the space that this one lacks.
		_ = s.disk.database.Compact(s.disk.closing, part.Start, part.End, false)
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}
