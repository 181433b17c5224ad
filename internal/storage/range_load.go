package storage

import (
	"bytes"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// A group is a range of keys that are often read together but in any order, as a login reads a hash
// tag. It is loaded whole once its misses have cost about as much as that. See journal/logins.md.
const (
	// loadedBytesPerMiss of a table are read sequentially in the time of a few misses.
	loadedBytesPerMiss = 48 << 10
	// The size of a group is checked at each power of two between these counts.
	minGroupMissCount = 4
	maxGroupMissCount = 32
	groupCounterCount = 4096
)

// groupCounters counts the recent misses of groups. An element is a fingerprint of 24 bits, a count of
// 8 and the number of the first counted miss. A lost update only delays a load.
type groupCounters [groupCounterCount]atomic.Uint64

// countMiss returns the misses of a group among the last windowLength, of which missNumber is the newest.
func (c *groupCounters) countMiss(groupHash uint64, missNumber, windowLength uint32) (count int) {
	const countShift, fingerprintShift = 32, 40
	counter := &c[groupHash%groupCounterCount]
	state := counter.Load()
	if state>>fingerprintShift != groupHash>>fingerprintShift || missNumber-uint32(state) > windowLength {
		state = groupHash>>fingerprintShift<<fingerprintShift | uint64(missNumber)
	}
	if count = int(uint8(state>>countShift)) + 1; count <= maxGroupMissCount {
		counter.Store(state + 1<<countShift)
	}
	return count
}

// LoadGroupIfDue follows a Get of a key of a group, and may load the group into the cache. getRange
// returns its bounds.
func (t *Txn) LoadGroupIfDue(groupHash uint64, getRange func() (lower, upper []byte)) {
	if !t.hasCachedLastRead {
		return
	}
	store := t.overlay.store
	// If evenly spread misses load their groups, the window is such that all of those fit half of the cache.
	windowLength := max(store.limits.recordCacheBytes/(4*loadedBytesPerMiss), 2*minGroupMissCount)
	count := store.groupCounters.countMiss(groupHash, uint32(store.cache.missCount.Load()), uint32(windowLength))
	if count < minGroupMissCount || count > maxGroupMissCount || bits.OnesCount(uint(count)) > 1 {
		return
	}
	start := time.Now()
	lower, upper := getRange()
	maxBytes := count * loadedBytesPerMiss
	if store.disk.estimateBytes(appendDiskKey(nil, t.slot, lower), appendDiskUpperBound(nil, t.slot, upper)) <= int64(maxBytes) {
		// The estimate is of compressed data.
		store.loadRange(t.slot, lower, upper, 2*maxBytes)
	}
	t.diskWait += time.Since(start)
}

// rangeLoad is the result of loadRange.
type rangeLoad struct {
	// next is the first key that was not read, or nil at the end of the range.
	next                   []byte
	recordCount, byteCount int64
}

// loadRange caches the stored records of slot id in [lower, upper) until those read reach maxBytes.
func (s *Store) loadRange(id slot.ID, lower, upper []byte, maxBytes int) (load rangeLoad) {
	// As in a lookup, the revision precedes the disk read, so fill drops an overtaken value.
	state := &s.cache.slots[id]
	state.lockForRead()
	revision := state.revision
	state.mutex.Unlock()
	reader, it := slotReader{store: s, slot: id}, newIterator(lower, upper)
	reader.addDisk(it)
	defer reader.end()
	defer it.Close()
	for readBytes, isValid := 0, it.First(); isValid; isValid = it.Next() {
		if readBytes >= maxBytes {
			load.next = bytes.Clone(it.key)
			break
		}
		hash, size := hashKey(it.key), computeRecordSize(len(it.key), len(it.value))
		if _, result, _ := s.cache.lookup(&reader.values, id, it.key, hash, 0); result == keyUnknown {
			s.cache.fill(id, it.key, hash, it.value, true, revision)
			load.recordCount, load.byteCount = load.recordCount+1, load.byteCount+int64(size)
		}
		readBytes += size
	}
	return load
}
