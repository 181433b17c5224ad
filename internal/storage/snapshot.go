package storage

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/records"
)

// Snapshot is the immutable state of some slots and both pseudo-slots at one
// log index. It is safe for concurrent use.
//
// Its contents are prepared in the background, and reads wait for them. A
// small set of dirty records is copied. A large one is written by a checkpoint.
type Snapshot struct {
	store       *Store
	index       uint64
	slots       slot.Set
	isVerified  bool
	copiedBytes atomic.Int64

	ready  chan struct{} // closed once memory, disk and tables are set
	memory map[slot.ID]*sortedRun
	disk   *diskVersion
	tables []storedTable // those of disk
	// slotsOnDisk includes every slot that has keys in disk but not in memory.
	slotsOnDisk *slotBitmap

	mutex    sync.Mutex
	isClosed bool
}

// TakeSnapshot returns the state of slots at the applied index, without waiting for
// I/O. The apply goroutine may call it only between entries, or before the
// first write of an entry.
func (s *Store) TakeSnapshot(slots slot.Set) *Snapshot {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	snapshot := &Snapshot{store: s, index: s.GetAppliedIndex(), slots: slots, isVerified: s.IsVerified(), ready: make(chan struct{})}
	s.mutex.Lock()
	isCopied := snapshot.startCopy(append(slices.Clone(s.frozen), s.writer.active), s.limits.snapshotCopyBytes-s.snapshotBytes.Load())
	s.mutex.Unlock()
	if !isCopied {
		s.freezeGeneration()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if newest := s.awaitFrozen(); newest != nil {
			newest.snapshots = append(newest.snapshots, snapshot)
		} else {
			snapshot.setDiskContents()
		}
	}
	return snapshot
}

// startCopy starts to copy the records of the snapshot's slots in generations, and reports false
// if they exceed availableBytes or a table is pending. The caller holds applyMutex and Store.mutex.
func (s *Snapshot) startCopy(generations []*generation, availableBytes int64) bool {
	store := s.store
	if slices.ContainsFunc(store.imports, func(pending *tableImport) bool { return pending.slots.Overlaps(s.slots) }) {
		return false
	}
	var selected []*layer
	var copiedBytes int64
	for _, g := range generations {
		for _, dirty := range g.layers {
			if !s.contains(dirty.slot) {
				continue
			}
			if copiedBytes += dirty.recordBytes + layerOverheadBytes; copiedBytes > availableBytes {
				return false
			}
			selected = append(selected, dirty)
		}
	}
	s.copiedBytes.Store(copiedBytes)
	store.reserveSnapshotBytes(copiedBytes)
	store.writer.protectRecords()
	captured := make([]capturedLayer, len(selected))
	for i, dirty := range selected {
		captured[i] = dirty.capture()
	}
	// A running checkpoint changes only keys that the captured layers hide.
	disk, tables := store.disk.pinTables()
	s.slotsOnDisk = store.slotsOnDisk.Load()
	go func() { s.setContents(copyLayers(store.cache.arena, captured), disk, tables) }()
	return true
}

func (s *Store) reserveSnapshotBytes(bytes int64) {
	s.snapshotBytes.Add(bytes)
	s.cache.arena.UsedBytes.Add(bytes)
}

// copyLayers merges immutable layers, given oldest first, and releases them.
func copyLayers(a *records.Arena, layers []capturedLayer) map[slot.ID]*sortedRun {
	runs := make(map[slot.ID]*sortedRun)
	var sorted []sortedRecord
	for _, captured := range layers {
		run := &sortedRun{buffer: make([]byte, 0, captured.recordBytes), tombstones: captured.tombstones}
		sorted = captured.sortRecords(a, sorted, 0, anyKey)
		for _, newest := range sorted {
			r := a.GetRecord(newest.address)
			run.appendPoint(r.GetKey(), r.GetValue(), r.IsLive(captured.tombstones))
		}
		captured.layer.generation.release(a)
		if older := runs[captured.layer.slot]; older != nil {
			it := newIterator(nil, nil)
			it.addInput(&sortedRunCursor{run: run})
			it.addInput(&sortedRunCursor{run: older})
			run = copyInputs(it)
		}
		runs[captured.layer.slot] = run
	}
	return runs
}

// setDiskContents completes a snapshot whose whole state is on disk.
func (s *Snapshot) setDiskContents() {
	disk, tables := s.store.disk.pinTables()
	s.slotsOnDisk = s.store.slotsOnDisk.Load()
	s.setContents(nil, disk, tables)
}

func (s *Snapshot) setContents(memory map[slot.ID]*sortedRun, disk *diskVersion, tables []storedTable) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.memory, s.disk, s.tables = memory, disk, tables
	if s.isClosed {
		disk.close()
	}
	close(s.ready)
}

// WaitUntilReadable waits for the contents. After an error, a read may block forever.
func (s *Snapshot) WaitUntilReadable(ctx context.Context) error {
	return s.store.waitForWrite(ctx, s.ready)
}

// GetIndex returns the log index of the snapshot.
func (s *Snapshot) GetIndex() uint64 { return s.index }

// NewIterator returns an iterator over [lower, upper) of slot id, which is one
// of the snapshot's slots or a pseudo-slot. It may wait for a checkpoint. The
// caller closes the iterator.
func (s *Snapshot) NewIterator(id slot.ID, lower, upper []byte) *Iterator {
	<-s.ready
	return s.disk.newIterator(id, lower, upper, s.memory[id])
}

// Close releases the snapshot without blocking. It is idempotent. No read may
// follow it or run concurrently.
func (s *Snapshot) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	s.isClosed, s.memory = true, nil
	s.store.reserveSnapshotBytes(-s.copiedBytes.Load())
	if s.disk != nil {
		s.disk.close()
	}
}
