package storage

import (
	"bytes"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/records"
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

const groupCountShift, groupFingerprintShift = 32, 40

func (c *groupCounters) setCount(groupHash uint64, count int, firstMissNumber uint32) {
	c[groupHash%groupCounterCount].Store(groupHash>>groupFingerprintShift<<groupFingerprintShift | uint64(count)<<groupCountShift | uint64(firstMissNumber))
}

// countMiss returns the misses of a group among the last windowLength, of which missNumber is the newest.
func (c *groupCounters) countMiss(groupHash uint64, missNumber, windowLength uint32) (count int) {
	state := c[groupHash%groupCounterCount].Load()
	count, firstMissNumber := int(uint8(state>>groupCountShift))+1, uint32(state)
	if (state^groupHash)>>groupFingerprintShift != 0 || missNumber-firstMissNumber > windowLength {
		count, firstMissNumber = 1, missNumber
	}
	if count <= maxGroupMissCount {
		c.setCount(groupHash, count, firstMissNumber)
	}
	return count
}

// predictGroupMisses counts the misses of a pipeline on one group in advance. On a busy node each real
// one ends the connection's turn, so they would be too far apart.
func (s *Store) predictGroupMisses(hints []LookupHint) {
	if len(hints) < PrefetchGroupLength || hints[0].groupHash == 0 || hints[0].groupHash != hints[len(hints)-1].groupHash {
		return
	}
	state, uncached := &s.cache.slots[hints[0].Slot], make([]uint64, 0, PrefetchGroupLength)
	if !state.mutex.TryLock() {
		return
	}
	for _, hint := range hints {
		if hint.groupHash == hints[0].groupHash && state.index.FindCandidate(hint.hash) == 0 && !slices.Contains(uncached, hint.hash) {
			uncached = append(uncached, hint.hash)
		}
	}
	state.mutex.Unlock()
	if len(uncached) >= PrefetchGroupLength*3/4 {
		s.groupCounters.setCount(hints[0].groupHash, PrefetchGroupLength-1, uint32(s.cache.missCount.Load()))
	}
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
	// disk.estimateBytes would also release replaced tables, which takes too long for a command.
	storedBytes, err := store.disk.pointReader.EstimateBytes(store.disk.database, appendDiskKey(nil, t.slot, lower), appendDiskUpperBound(nil, t.slot, upper))
	store.disk.checkTableRead("estimate size", err)
	if maxBytes := count * loadedBytesPerMiss; storedBytes <= int64(maxBytes) {
		// The estimate is of compressed data.
		store.loadRange(t.slot, lower, upper, 2*maxBytes)
	}
	t.addDiskWait(time.Since(start))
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
		hash, size := hashKey(it.key), records.ComputeSize(len(it.key), len(it.value))
		if _, result, _ := s.cache.lookup(&reader.values, id, it.key, hash, 0); result == keyUnknown {
			s.cache.fill(id, it.key, hash, it.value, true, revision)
			load.recordCount, load.byteCount = load.recordCount+1, load.byteCount+int64(size)
		}
		readBytes += size
	}
	return load
}
