package storage

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/deviceread"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/hotkeys"
	"github.com/slotkv/slotkv/internal/storage/records"
)

// Store is the applied state of one replica: a write-back cache in front of
// Pebble. Apply, ClearSlots, FinishEntry and Restore are for the apply
// goroutine only; the rest is safe for concurrent use.
//
// Lock order: applyMutex, mutex, then the locks of the cache.
type Store struct {
	disk          *disk
	cache         *cache
	limits        memoryLimits
	reduction     cacheReduction
	accesses      *hotkeys.Tracker
	views         viewLimiter
	slotsOnDisk   atomicSlotBitmap
	writeIndexes  writeIndexes
	groupCounters groupCounters

	// applyMutex is held from the first write of an entry to FinishEntry, so
	// that checkpoints and Snapshots see only whole entries.
	applyMutex sync.Mutex
	writer     cacheWriter
	// isEntryOpen and owedDelay belong to the apply goroutine.
	isEntryOpen bool
	owedDelay   time.Duration
	// exactIndex, the value of exactIndexKey or zero, does too.
	exactIndex uint64

	isVerified atomic.Bool
	// isRestoreUnverified is true during RunUnverifiedRestore.
	isRestoreUnverified atomic.Bool
	// restoreRefusal is nil unless the last Restore failed for lack of space.
	restoreRefusal atomic.Pointer[restoreRefusal]

	mutex   sync.Mutex
	frozen  []*generation  // oldest first
	imports []*tableImport // oldest first

	// releaseWaiterCount counts the calls of waitForInputRelease, for which runSampler releases its versions sooner.
	releaseWaiterCount atomic.Int32

	// ingestMutex serializes the changes of Pebble with those of slotsOnDisk and durableIndex.
	ingestMutex sync.Mutex

	appliedIndex, durableIndex atomic.Uint64
	frozenCount                atomic.Int32
	activeBytes                atomic.Int64 // the size of the active generation
	generationBytes            atomic.Int64 // the activeBytes that start a checkpoint
	unwrittenBytes             atomic.Int64 // what checkpoints have yet to write of frozen
	snapshotBytes              atomic.Int64 // copied by open Snapshots
	checkpointCount            atomic.Uint64
	throttledNanoseconds       atomic.Int64

	deletions             deletionDetector
	hasRangeDeletes       atomic.Bool // since the last reclaimSpace
	hasEmptiedSlots       atomic.Bool // on disk, since the last reclaimSpace
	isCheckpointRequested atomic.Bool
	checkpointSignal      chan struct{}
	garbageSignal         chan struct{}
	goroutines            sync.WaitGroup

	// abandoned ends when the store gives up its pending tables and checkpoints.
	abandoned context.Context
	abandon   context.CancelFunc
}

// Open opens or creates the store in options.Directory. The error wraps
// ErrCorruption if the stored data is damaged.
func Open(options Options) (*Store, error) {
	options = options.applyDefaults()
	limits := divideMemoryBudget(options.MemoryBudgetBytes)
	d, err := openDisk(options, limits)
	if err != nil {
		return nil, err
	}
	record, err := d.readCheckpointRecord()
	if err == nil {
		err = d.finishRestore(record.index)
	}
	if err == nil {
		err = errors.Join(d.checkRestoreID(), d.checkDivergence())
	}
	var exactIndex uint64
	if err == nil {
		exactIndex, err = d.readExactIndex()
	}
	if err != nil {
		return nil, errors.Join(d.describeError("open", err), d.release())
	}
	d.isOpen.Store(true)
	s := &Store{
		disk: d, cache: &cache{arena: records.NewArena(limits.segmentBytes, limits.recordCacheBytes)}, limits: limits, views: newViewLimiter(options.MemoryBudgetBytes),
		checkpointSignal: make(chan struct{}, 1), garbageSignal: make(chan struct{}, 1), exactIndex: exactIndex,
	}
	s.writer.cache, s.accesses = s.cache, hotkeys.NewTracker(options.MemoryBudgetBytes)
	s.abandoned, s.abandon = context.WithCancel(context.Background())
	s.startGeneration()
	s.slotsOnDisk.Store(&record.slotsOnDisk)
	s.appliedIndex.Store(record.index)
	s.durableIndex.Store(record.index)
	if s.isVerified.Store(d.hasFile(verifiedFileName)); record.index == 0 {
		s.MarkVerified()
	}
	s.goroutines.Go(s.runCheckpoints)
	s.sampleDisk()
	s.goroutines.Go(s.runSampler)
	s.goroutines.Go(s.runReclaimer)
	s.goroutines.Go(s.runGarbageCompactions)
	s.goroutines.Go(s.runScrubber)
	return s, nil
}

// Close makes all finished entries durable, unless the store is abandoned or its
// disk is full, and closes the store. No Txn or entry may be open. Open Views and
// Snapshots keep the files open until they are closed.
func (s *Store) Close() error {
	s.startFlush()
	s.disk.pebbleOptions.Experimental.CompactionScheduler.Unregister() // See compactPart.
	s.disk.startClosing()
	s.goroutines.Wait()
	return s.disk.release()
}

// Apply adds well-formed effects to the current entry. They are visible at once.
func (s *Store) Apply(encodedEffects effects.Effects) {
	s.openEntry()
	var group [PrefetchGroupLength]effects.Operation
	count := 0
	var writeCount, deleteCount int64
	for operation := range encodedEffects.IterateOperations() {
		if writeCount++; operation.Kind == effects.OperationDeleteRange {
			s.hasRangeDeletes.Store(true)
		} else if operation.Kind == effects.OperationDelete {
			deleteCount++
		}
		s.recordWrite(&operation)
		group[count] = operation
		if count++; count == len(group) {
			s.writer.applyOperations(group[:])
			count = 0
		}
	}
	s.writer.applyOperations(group[:count])
	s.deletions.recordWrites(writeCount, deleteCount)
}

// ClearSlots deletes all keys of slots, as part of the current entry. It takes
// constant time per slot. The disk space is reclaimed in the background.
func (s *Store) ClearSlots(slots slot.Set) {
	s.openEntry()
	s.hasRangeDeletes.Store(true)
	for id := range slots.All() {
		operation := effects.Operation{Slot: id, Kind: effects.OperationDeleteRange}
		s.recordWrite(&operation)
		s.writer.applyOperation(operation, 0)
	}
}

func (s *Store) openEntry() {
	if !s.isEntryOpen {
		s.applyMutex.Lock()
		s.isEntryOpen = true
	}
}

// FinishEntry ends the entry at index. It delays the caller while checkpoints
// are behind.
func (s *Store) FinishEntry(index uint64) {
	s.openEntry()
	if !s.IsExact() {
		s.finishInexactEntry(index)
	}
	active := s.writer.active
	active.hasEntries, active.lastIndex = true, index
	grownBytes := active.publishSize(s.cache.arena)
	s.activeBytes.Store(active.getSize())
	s.appliedIndex.Store(index)
	if active.getSize() >= s.generationBytes.Load() && s.frozenCount.Load() == 0 {
		s.freezeGeneration()
	}
	s.isEntryOpen = false
	s.applyMutex.Unlock()
	s.throttleApply(grownBytes)
}

// GetAppliedIndex returns the index of the last finished entry.
func (s *Store) GetAppliedIndex() uint64 { return s.appliedIndex.Load() }

// GetDurableIndex returns the index of the last entry that survives a crash.
func (s *Store) GetDurableIndex() uint64 { return s.durableIndex.Load() }

// IsSlotUnused reports whether the slot has no keys on disk and has not been written since Open. It
// touches none of the slot's memory. An import counts once it has been ingested.
func (s *Store) IsSlotUnused(id slot.ID) bool {
	return !s.slotsOnDisk.contains(id) && s.cache.writtenSlots[id/64].Load()>>(id%64)&1 == 0
}

// Get returns a copy of the applied value of key in slot id.
func (s *Store) Get(id slot.ID, key []byte) ([]byte, bool) { return s.GetWithScheduler(nil, id, key) }

// GetWithScheduler is Get that leaves its wait for the device to scheduler, unless that is nil.
func (s *Store) GetWithScheduler(scheduler deviceread.Scheduler, id slot.ID, key []byte) ([]byte, bool) {
	var reader slotReader
	reader.lastBlock.Scheduler = scheduler
	reader.begin(s, id)
	defer reader.publishHits()
	defer reader.end()
	hash := hashKey(key)
	value, result, revision := reader.lookupCached(key, hash, math.MaxInt)
	if result == keyUnknown {
		value, result = reader.readDisk(key, hash, true, revision)
	}
	return bytes.Clone(value), result == keyPresent
}
