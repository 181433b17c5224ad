package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/slot"
)

var appliedIndexKey = appendDiskKey(nil, 0xFFF0, nil)

// Store is the applied state of one replica. Apply, ClearSlots, FinishEntry
// and Restore are for the apply goroutine only; the rest is safe for
// concurrent use. Each log entry is one Pebble batch.
type Store struct {
	disk         *disk
	batch        *pebble.Batch
	keyBuffer    []byte
	commitMutex  sync.Mutex // makes a commit and appliedIndex atomic for Snapshot
	appliedIndex atomic.Uint64
	durableIndex atomic.Uint64
	isFlushing   atomic.Bool
	flushes      sync.WaitGroup
}

// Stats is a sample of the Store's gauges and counters.
type Stats struct {
	AppliedIndex, DurableIndex uint64
	DirtyBytes, CacheBytes     int64
	DiskBytes                  int64
	CacheHits, CacheMisses     uint64
}

// Open opens or creates the store in options.Directory.
func Open(options Options) (*Store, error) {
	d, err := openDisk(options.withDefaults())
	if err != nil {
		return nil, err
	}
	s := &Store{disk: d, batch: d.database.NewBatch()}
	if value, isFound := d.appendValue(nil, appliedIndexKey); isFound {
		s.appliedIndex.Store(binary.LittleEndian.Uint64(value))
		s.durableIndex.Store(s.appliedIndex.Load())
	}
	return s, nil
}

// Close makes all finished entries durable and closes the store. No Txn may be
// open. Open Views and Snapshots keep the files open until they are closed.
func (s *Store) Close() error {
	s.flushes.Wait()
	return errors.Join(s.Flush(context.Background()), s.disk.release())
}

// Apply adds well-formed effects to the current entry. They are visible at the
// latest after FinishEntry.
func (s *Store) Apply(effects Effects) {
	for operation := range effects.Operations() {
		s.keyBuffer = appendDiskKey(s.keyBuffer[:0], operation.Slot, operation.Key)
		var err error
		switch operation.Kind {
		case OperationPut:
			err = s.batch.Set(s.keyBuffer, operation.Value, nil)
		case OperationDelete:
			err = s.batch.Delete(s.keyBuffer, nil)
		case OperationDeleteRange:
			err = s.batch.DeleteRange(s.keyBuffer, appendDiskUpperBound(nil, operation.Slot, operation.Value), nil)
		}
		s.disk.check("apply", err)
	}
}

// ClearSlots deletes all keys of slots, as part of the current entry.
func (s *Store) ClearSlots(slots slot.Set) {
	for _, r := range slots.Ranges() {
		s.disk.check("clear slots", s.batch.DeleteRange(appendDiskKey(nil, r.First, nil), appendDiskKey(nil, r.Last+1, nil), nil))
	}
}

// FinishEntry ends the entry at index. It blocks while the disk is behind.
func (s *Store) FinishEntry(index uint64) {
	s.disk.check("apply", s.batch.Set(appliedIndexKey, binary.LittleEndian.AppendUint64(nil, index), nil))
	s.commitMutex.Lock()
	s.disk.check("commit", s.batch.Commit(pebble.NoSync))
	s.appliedIndex.Store(index)
	s.commitMutex.Unlock()
	s.batch = s.disk.database.NewBatch()
}

// AppliedIndex returns the index of the last finished entry.
func (s *Store) AppliedIndex() uint64 { return s.appliedIndex.Load() }

// DurableIndex returns the index of the last entry that survives a crash.
func (s *Store) DurableIndex() uint64 { return s.durableIndex.Load() }

// RequestCheckpoint starts to advance DurableIndex, without blocking.
func (s *Store) RequestCheckpoint() {
	if s.isFlushing.CompareAndSwap(false, true) {
		s.flushes.Go(func() {
			s.disk.check("flush", s.Flush(context.Background()))
			s.isFlushing.Store(false)
		})
	}
}

// Flush waits until all entries finished before the call are durable.
func (s *Store) Flush(ctx context.Context) error {
	index := s.AppliedIndex()
	flushed, err := s.disk.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return ctx.Err()
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.durableIndex.Store(max(index, s.durableIndex.Load()))
	return nil
}

// Get returns a copy of the applied value of key in slot id.
func (s *Store) Get(id slot.ID, key []byte) ([]byte, bool) {
	return s.disk.appendValue(nil, appendDiskKey(nil, id, key))
}

// EstimateBytes returns the approximate size of slots.
func (s *Store) EstimateBytes(slots slot.Set) (total int64) {
	for _, r := range slots.Ranges() {
		size, err := s.disk.database.EstimateDiskUsage(appendDiskKey(nil, r.First, nil), appendDiskKey(nil, r.Last+1, nil))
		s.disk.check("estimate size", err)
		total += int64(size)
	}
	return total
}

// Stats returns the current gauges and counters.
func (s *Store) Stats() Stats {
	metrics := s.disk.database.Metrics()
	return Stats{
		AppliedIndex: s.AppliedIndex(), DurableIndex: s.DurableIndex(),
		DirtyBytes: int64(metrics.MemTable.Size), CacheBytes: metrics.BlockCache.Size,
		DiskBytes: int64(metrics.DiskSpaceUsage()),
		CacheHits: uint64(metrics.BlockCache.Hits), CacheMisses: uint64(metrics.BlockCache.Misses),
	}
}

// Restore replaces all contents, atomically and durably, by the stream that
// Snapshot.WriteTo wrote at index. An error leaves the store unchanged.
func (s *Store) Restore(index uint64, reader io.Reader) error {
	s.ClearSlots(slot.NewFullSet())
	s.Apply(AppendDeleteRange(AppendDeleteRange(nil, ScriptSlot, nil, nil), MetadataSlot, nil, nil))
	for stream := NewChunkReader(reader); ; {
		effects, err := stream.ReadChunk()
		if errors.Is(err, io.EOF) {
			s.FinishEntry(index)
			return s.Flush(context.Background())
		} else if err != nil {
			s.batch.Reset()
			return fmt.Errorf("restore snapshot at index %d: %w", index, err)
		}
		s.Apply(effects)
	}
}

// Snapshot is the immutable state of some slots and both pseudo-slots at one
// log index. It is safe for concurrent use.
type Snapshot struct {
	index uint64
	slots slot.Set
	disk  *diskVersion
}

// Snapshot returns the state of slots at AppliedIndex. The apply goroutine may
// call it only between entries, or before the first write of an entry.
func (s *Store) Snapshot(slots slot.Set) *Snapshot {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return &Snapshot{index: s.AppliedIndex(), slots: slots, disk: s.disk.pinVersion()}
}

// Index returns the log index of the snapshot.
func (s *Snapshot) Index() uint64 { return s.index }

// NewIterator returns an iterator over [lower, upper) of slot id. The caller
// closes it.
func (s *Snapshot) NewIterator(id slot.ID, lower, upper []byte) *Iterator {
	return s.disk.newIterator(nil, id, lower, upper)
}

// Close releases the snapshot. It is idempotent.
func (s *Snapshot) Close() { s.disk.close() }

// slotReader reads the applied state of one slot for a Txn.
type slotReader struct {
	store *Store
	slot  slot.ID
}

func (r *slotReader) begin(store *Store, id slot.ID)          { r.store, r.slot = store, id }
func (r *slotReader) end()                                    {}
func (r *slotReader) get(key []byte, _ uint64) ([]byte, bool) { return r.store.Get(r.slot, key) }
func (r *slotReader) addMemory(*Iterator)                     {}
func (r *slotReader) addDisk(it *Iterator)                    { it.addDisk(r.store.disk, r, r.slot) }
func (r *slotReader) acquireIterator() *pebble.Iterator       { return r.store.disk.newIterator() }
func (r *slotReader) releaseIterator(iterator *pebble.Iterator) {
	r.store.disk.check("close iterator", iterator.Close())
}
