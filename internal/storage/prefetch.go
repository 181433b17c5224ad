package storage

import (
	"unsafe"

	"github.com/slotkv/slotkv/internal/slot"
)

const (
	// prefetchGroupLength is the number of lookups whose cache misses overlap.
	prefetchGroupLength = 16
	// maxPrefetchBytes of a record are prefetched; the hardware follows from there.
	maxPrefetchBytes = 512
)

func prefetchValue[T any](pointer *T) {
	prefetchMemory(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
}

func (a *arena) prefetchRecord(at address, size int) {
	prefetchMemory(unsafe.Pointer(&a.getRecord(at)[0]), uintptr(min(size, maxPrefetchBytes)))
}

// lookupHint describes a lookup that is about to happen.
type lookupHint struct {
	hash        uint64
	slot        slot.ID
	recordBytes int
}

// prefetchRecords loads what a group of lookups will read. One lookup is a chain
// of three cache misses: the slot, the bucket and the record. Each pass starts
// one link of all chains, so the group waits about as long as one lookup.
func (c *cache) prefetchRecords(hints []lookupHint) {
	for _, hint := range hints {
		prefetchValue(&c.slots[hint.slot])
	}
	for _, hint := range hints {
		state := &c.slots[hint.slot]
		state.mutex.Lock()
		if table := state.index.getTable(hint.hash); table.count > 0 {
			prefetchValue(&table.buckets[table.getHomeBucket(hint.hash)])
		}
		state.mutex.Unlock()
	}
	for _, hint := range hints {
		state := &c.slots[hint.slot]
		state.mutex.Lock()
		if at := state.index.findCandidate(hint.hash); at != 0 {
			c.arena.prefetchRecord(at, hint.recordBytes)
		}
		state.mutex.Unlock()
	}
}

// findCandidate returns the first record with the hash bits of hash, or 0.
func (x *hashIndex) findCandidate(hash uint64) address {
	if t := x.getTable(hash); t.count > 0 {
		for i := t.getHomeBucket(hash); t.buckets[i] != 0; i = t.getNextBucket(i) {
			if (t.buckets[i]^indexEntry(hash))&entryHashMask == 0 {
				return t.buckets[i].getAddress()
			}
		}
	}
	return 0
}
