package storage

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/records"
)

// maxDurableTombstones bounds the range deletes that a slot remembers only to
// invalidate clean records. Beyond it, all older clean records are invalid.
const maxDurableTombstones = 32

// cache holds every record that is not durable yet, and recently used durable
// ones. Lock order: slotCache.mutex, readMutex, arena.mutex. No lock is held
// during I/O.
type cache struct {
	arena *records.Arena
	slots [SlotLimit]slotCache
	// writtenSlots has a bit for each slot that has ever had a layer.
	writtenSlots [slotBitmapWords]atomic.Uint64

	readMutex     sync.Mutex
	readAllocator records.Allocator // for records read from disk or spared by eviction

	hitCount, missCount atomic.Uint64
}

// slotCache is the cached part of one slot.
type slotCache struct {
	mutex sync.Mutex
	index records.Index
	// layers lists the writes that are not durable yet, oldest first. The index
	// holds all their keys.
	layers []*layer
	// newestLayer saves apply a cache miss. It is nil or the last of layers.
	newestLayer *layer

	// A range delete does not visit the records that it covers. A record is
	// deleted if one of tombstones hides it, and invalid before minSequence.
	tombstones      effects.TombstoneSet
	minSequence     uint64
	minReadSequence uint64 // minSequence for the records in read segments
	readSequence    uint64 // the sequence number of a record that is read from disk now
	pendingImport   *tableImport
	// revision changes with each event after which a value that was read from
	// disk may be outdated although the index has no record of its key.
	revision uint64
}

func (s *slotCache) isValid(r records.Record) bool {
	return r.GetSequence() >= s.minSequence && (r.GetFlags()&records.FlagRead == 0 || r.GetSequence() >= s.minReadSequence)
}

// lookup copies up to maxBytes of the value of key to values. For keyUnknown, the
// caller reads the disk and passes the result and the revision to fill.
func (c *cache) lookup(values *valueBuffer, id slot.ID, key []byte, hash uint64, maxBytes int) (_ []byte, _ lookupResult, revision uint64) {
	state := &c.slots[id]
	state.lockForRead()
	value, result, revision := c.lookupLocked(state, values, key, hash, maxBytes)
	state.mutex.Unlock()
	return value, result, revision
}

func (c *cache) lookupLocked(state *slotCache, values *valueBuffer, key []byte, hash uint64, maxBytes int) (_ []byte, _ lookupResult, revision uint64) {
	if entry, found := state.index.Find(c.arena, key, hash); entry != nil && state.isValid(found) {
		entry.MarkReferenced()
		if !found.IsLive(state.tombstones) {
			return nil, keyAbsent, 0
		}
		value := found.GetValue()
		return values.CopyValue(value[:min(len(value), maxBytes)]), keyPresent, 0
	}
	for _, dirty := range state.layers {
		if _, isCovered := dirty.tombstones.FindCovering(key); isCovered {
			return nil, keyAbsent, 0
		}
	}
	return nil, keyUnknown, state.revision
}

// fill caches the result of a disk read, unless a write may have overtaken it.
func (c *cache) fill(id slot.ID, key []byte, hash uint64, value []byte, isFound bool, revision uint64) {
	size := records.ComputeSize(len(key), len(value))
	if int64(size) > c.arena.CapacityBytes.Load()/16 {
		return
	}
	if c.evict(size); c.arena.GetExcessBytes() > 0 {
		return
	}
	flags := uint8(records.FlagAbsent)
	if isFound {
		flags = 0
	}
	state := &c.slots[id]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	entry, found := state.index.Find(c.arena, key, hash)
	if state.revision != revision || entry != nil && state.isValid(found) {
		return
	}
	state.setAddress(c.arena, entry, hash, c.addReadRecord(id, key, value, flags, state.readSequence))
}

// addReadRecord stores a durable record. The caller holds the slot's mutex
// until the index refers to it, which eviction relies on.
func (c *cache) addReadRecord(id slot.ID, key, value []byte, flags uint8, sequence uint64) records.Address {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	at, added := c.readAllocator.AllocateRecord(c.arena, records.ComputeSize(len(key), len(value)))
	added.Initialize(id, key)
	added.SetValue(value, flags|records.FlagRead, sequence)
	if sealed := c.readAllocator.Sealed; len(sealed) > 0 {
		c.arena.MarkEvictable(sealed...)
		c.readAllocator.Sealed = sealed[:0]
	}
	return at
}

func (s *slotCache) setAddress(a *records.Arena, entry *records.IndexEntry, hash uint64, at records.Address) {
	if entry != nil {
		entry.SetAddress(at)
	} else {
		s.index.Insert(a, hash, at)
	}
}

// cacheWriter applies operations to the active generation. Store.applyMutex
// guards it.
type cacheWriter struct {
	cache  *cache
	active *generation
	// sequence orders records and range deletes. It is stored in each record.
	sequence uint64
	// mutableSequence is the first sequence number whose records no checkpoint or Snapshot
	// reads, so that they may be overwritten in place.
	mutableSequence uint64
}

// protectRecords makes all existing records immutable.
func (w *cacheWriter) protectRecords() {
	w.sequence++
	w.mutableSequence = w.sequence
}

// applyOperations applies up to PrefetchGroupLength operations.
func (w *cacheWriter) applyOperations(operations []effects.Operation) {
	var hints [PrefetchGroupLength]LookupHint
	for i, operation := range operations {
		hints[i] = LookupHint{Slot: operation.Slot, hash: hashKey(operation.Key), recordBytes: records.ComputeSize(len(operation.Key), len(operation.Value))}
	}
	if len(operations) > 1 {
		w.cache.prefetchRecords(hints[:len(operations)], &w.active.allocator)
	}
	for i, operation := range operations {
		w.applyOperation(operation, hints[i].hash)
	}
}

func (w *cacheWriter) applyOperation(operation effects.Operation, hash uint64) {
	state := &w.cache.slots[operation.Slot]
	allocatedBytes := w.active.allocator.AllocatedBytes
	state.mutex.Lock()
	if operation.Kind == effects.OperationDeleteRange {
		w.deleteRange(state, operation.Slot, bytes.Clone(operation.Key), bytes.Clone(operation.Value))
	} else {
		w.writeRecord(state, operation, hash)
	}
	state.mutex.Unlock()
	if grownBytes := w.active.allocator.AllocatedBytes - allocatedBytes; grownBytes > 0 {
		w.cache.evict(int(grownBytes))
	}
}

func (w *cacheWriter) writeRecord(state *slotCache, operation effects.Operation, hash uint64) {
	flags := uint8(0)
	if operation.Kind == effects.OperationDelete {
		flags = records.FlagAbsent
	}
	a := w.cache.arena
	size := records.ComputeSize(len(operation.Key), len(operation.Value))
	entry, previous := state.index.Find(a, operation.Key, hash)
	if entry != nil && previous.GetSequence() >= w.mutableSequence && previous.GetFlags()&records.FlagRead == 0 {
		if size <= previous.GetSize() {
			previous.SetValue(operation.Value, flags, w.sequence)
			return
		}
		// A value that grew once is likely to grow again.
		size = records.ComputeSize(len(operation.Key), len(operation.Value)*5/4)
	}
	at, added := w.active.allocator.AllocateRecord(a, size)
	added.Initialize(operation.Slot, operation.Key)
	added.SetValue(operation.Value, flags, w.sequence)
	state.setAddress(a, entry, hash, at)
	w.getActiveLayer(state, operation.Slot).addRecord(at, operation.Key, size)
}

func (w *cacheWriter) deleteRange(state *slotCache, id slot.ID, lower, upper []byte) {
	w.sequence++
	state.readSequence = w.sequence
	if len(lower) > 0 || len(upper) > 0 {
		state.tombstones = state.tombstones.Insert(lower, upper, w.sequence)
		state.revision++
	} else {
		state.dropRecords(w.cache.arena)
		if active := w.findActiveLayer(state); active != nil {
			state.newestLayer = w.active.replaceLayer(active)
			state.layers[len(state.layers)-1] = state.newestLayer
		}
	}
	w.getActiveLayer(state, id).addTombstone(lower, upper, w.sequence)
}

func (w *cacheWriter) findActiveLayer(state *slotCache) *layer {
	if newest := state.newestLayer; newest != nil && newest.generation == w.active {
		return newest
	}
	return nil
}

func (w *cacheWriter) getActiveLayer(state *slotCache, id slot.ID) *layer {
	active := w.findActiveLayer(state)
	if active == nil {
		active = w.active.addLayer(id)
		w.cache.writtenSlots[id/64].Or(1 << (id % 64))
		state.layers, state.newestLayer = append(state.layers, active), active
	}
	return active
}

// dropRecords unlinks all records of the slot. Eviction frees their memory.
func (s *slotCache) dropRecords(a *records.Arena) {
	s.index.Clear(a)
	s.tombstones = nil
	s.revision++
}

// detachLayer removes the oldest layer of a slot, which is now on disk.
func (c *cache) detachLayer(durable *layer) {
	state := &c.slots[durable.slot]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.layers = slices.Delete(state.layers, 0, 1); len(state.layers) == 0 {
		state.newestLayer = nil
	}
	state.revision++
	if len(state.tombstones) > maxDurableTombstones {
		for _, span := range durable.tombstones {
			state.minSequence = max(state.minSequence, span.Sequence)
		}
		state.tombstones = slices.Clone(slices.DeleteFunc(state.tombstones, func(span effects.Tombstone) bool {
			return span.Sequence <= state.minSequence
		}))
	}
}

// reset drops all records and layers.
func (c *cache) reset() {
	for id := range c.slots {
		state := &c.slots[id]
		state.mutex.Lock()
		state.dropRecords(c.arena)
		state.layers, state.newestLayer = nil, nil
		state.mutex.Unlock()
	}
}
