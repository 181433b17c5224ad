package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/pointread"
)

// hitBatchLength spares most lookups a write to a counter that all cores share.
const hitBatchLength = 32

// slotReader reads the applied state of one slot for a Txn.
//
// Its iterators merge the layers that existed when the first was opened with
// a disk state that may be newer. The two differ only in keys that the Overlay
// hides or that other Txns write.
type slotReader struct {
	store *Store
	slot  slot.ID

	values           valueBuffer
	lastBlock        pointread.LastBlock
	diskKey          []byte
	hitCount         uint64
	areLayersHeld    bool
	layers           []capturedLayer // oldest first
	idleDiskIterator *pebble.Iterator
	// absentKeys holds, by hash, the keys that Txn.LoadKeys did not find. They are usually about
	// to be written, so the cache does not get them.
	absentKeys map[uint64][]byte
}

func (r *slotReader) begin(store *Store, id slot.ID) { r.store, r.slot = store, id }

// lookupCached may return only the first maxBytes of the value. For keyUnknown, the caller passes
// revision to readDisk.
func (r *slotReader) lookupCached(key []byte, hash uint64, maxBytes int) (value []byte, result lookupResult, revision uint64) {
	if r.absentKeys != nil {
		if absent, isListed := r.absentKeys[hash]; isListed && bytes.Equal(absent, key) {
			return nil, keyAbsent, 0
		}
	}
	value, result, revision = r.store.cache.lookup(&r.values, r.slot, key, hash, maxBytes)
	if result == keyUnknown {
		if r.store.slotsOnDisk.contains(r.slot) {
			return nil, keyUnknown, revision
		}
		result = keyAbsent
	}
	r.hitCount++
	return value, result, 0
}

func (r *slotReader) readDisk(key []byte, hash uint64, shouldCache bool, revision uint64) ([]byte, lookupResult) {
	r.store.cache.missCount.Add(1)
	r.diskKey = appendDiskKey(r.diskKey[:0], r.slot, key)
	value, isFound := r.store.disk.getValue(&r.lastBlock, &r.values, r.diskKey)
	result := keyAbsent
	if isFound {
		result = keyPresent
	}
	if shouldCache {
		r.store.cache.fill(r.slot, key, hash, value, isFound, revision)
	}
	return value, result
}

// captureLayers sets r.layers, once for each Txn.
func (r *slotReader) captureLayers() {
	if state := &r.store.cache.slots[r.slot]; !r.areLayersHeld {
		r.areLayersHeld = true
		state.lockForRead()
		for _, dirty := range state.layers {
			r.layers = append(r.layers, dirty.capture())
		}
		state.mutex.Unlock()
	}
}

// countUnorderedRecords returns the number of dirty records that an iterator with filter would sort.
func (r *slotReader) countUnorderedRecords(filter keyFilter) (count int64) {
	r.captureLayers()
	for i := range r.layers {
		count += r.layers[i].countUnorderedRecords(filter)
	}
	return count
}

// addMemory adds the layers of the slot to it.
func (r *slotReader) addMemory(it *Iterator) {
	state := &r.store.cache.slots[r.slot]
	r.captureLayers()
	for i := len(r.layers) - 1; i >= 0; i-- {
		var c *layerCursor
		if i < len(it.layerCursors) {
			c = &it.layerCursors[i]
		} else {
			c = &layerCursor{}
		}
		c.arena, c.slotMutex, c.captured = r.store.cache.arena, &state.mutex, &r.layers[i]
		c.filter = chooseKeyFilter(it.lower, it.upper)
		it.addInput(c)
	}
}

// addDisk follows addMemory, so that it sees every layer that is detached.
func (r *slotReader) addDisk(it *Iterator) {
	if r.store.slotsOnDisk.contains(r.slot) {
		it.addDisk(r.store.disk, r, r.slot)
		it.disk.isCurrent, it.disk.scheduler = true, r.lastBlock.Scheduler
	}
}

func (r *slotReader) acquireIterator() *pebble.Iterator {
	if idle := r.idleDiskIterator; idle != nil {
		r.idleDiskIterator = nil
		return idle
	}
	return r.store.disk.newIterator()
}

// releaseIterator keeps one iterator, whose open tables make the next seek cheaper.
func (r *slotReader) releaseIterator(iterator *pebble.Iterator) {
	if r.idleDiskIterator != nil {
		r.store.disk.check("close iterator", r.idleDiskIterator.Close())
	}
	r.idleDiskIterator = iterator
}

func (r *slotReader) end() {
	c := r.store.cache
	r.releaseIterator(nil)
	if r.areLayersHeld {
		for _, captured := range r.layers {
			captured.layer.generation.release(c.arena)
		}
		clear(r.layers)
		r.layers, r.areLayersHeld = r.layers[:0], false
	}
	if r.hitCount >= hitBatchLength {
		r.publishHits()
	}
	r.values.reset()
	r.lastBlock.Release()
	r.absentKeys = nil
	if cap(r.diskKey) > maxRetainedBufferBytes {
		r.diskKey = nil
	}
}

func (r *slotReader) publishHits() {
	r.store.cache.hitCount.Add(r.hitCount)
	r.hitCount = 0
}
