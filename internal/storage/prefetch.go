package storage

import (
	"github.com/slotkv/slotkv/internal/prefetch"
	"github.com/slotkv/slotkv/internal/slot"
)

const (
	// PrefetchGroupLength is the number of lookups whose cache misses can overlap.
	PrefetchGroupLength = 16
	// maxPrefetchBytes of a record are prefetched; the hardware follows from there.
	maxPrefetchBytes = 384
)

// LookupHint describes a lookup that is about to happen.
type LookupHint struct {
	Slot    slot.ID
	IsWrite bool
	hash    uint64
	// recordBytes is the prefix of the record that will be accessed.
	recordBytes int
}

// NewLookupHint describes a Txn on slot id that reads key first.
func NewLookupHint(id slot.ID, key []byte, isWrite bool) LookupHint {
	return LookupHint{Slot: id, IsWrite: isWrite, hash: hashKey(key), recordBytes: maxPrefetchBytes}
}

// PrefetchSlot starts to load the state that every Txn on slot id reads.
func (o *Overlay) PrefetchSlot(id slot.ID) {
	prefetch.Value(&o.slots[id])
	prefetch.ValueForWrite(&o.store.cache.slots[id])
}

// PrefetchAdd starts to load the memory that Add writes for slot id.
func (o *Overlay) PrefetchAdd(id slot.ID) {
	if pending := o.slots[id].pending.Load(); pending != nil {
		prefetch.ValueForWrite(pending)
		prefetch.ValueForWrite(&o.slots[id])
	}
}

// PrefetchLookups loads into the CPU's caches what the Txns of hints will
// access. It needs no slot lock, and it never blocks or reads the disk.
func (o *Overlay) PrefetchLookups(hints []LookupHint) {
	for _, hint := range hints {
		prefetch.Value(&o.slots[hint.Slot])
	}
	o.store.cache.prefetchRecords(hints, false)
	for _, hint := range hints {
		if hint.IsWrite {
			o.PrefetchAdd(hint.Slot)
		}
	}
}

// prefetchRecords loads what a group of lookups will read. One lookup is a chain
// of three cache misses: the slot, the bucket and the record. Each pass starts
// one link of all chains, so the group waits about as long as one lookup.
func (c *cache) prefetchRecords(hints []LookupHint, isApplying bool) {
	c.prefetchBuckets(hints, isApplying)
	for _, hint := range hints {
		if state := &c.slots[hint.Slot]; state.mutex.TryLock() {
			if at := state.index.findCandidate(hint.hash); at != 0 && isApplying {
				prefetch.LoadBytesForWrite(c.arena.getRecordPrefix(at, hint.recordBytes))
			} else if at != 0 {
				prefetch.LoadBytes(c.arena.getRecordPrefix(at, hint.recordBytes))
			}
			if newest := state.newestLayer; isApplying && newest != nil && len(newest.lastBlock) > 0 {
				prefetch.Value(&newest.lastBlock[len(newest.lastBlock)-1])
			}
			state.mutex.Unlock()
		}
	}
}

func (c *cache) prefetchBuckets(hints []LookupHint, isApplying bool) {
	for _, hint := range hints {
		prefetch.ValueForWrite(&c.slots[hint.Slot])
	}
	for _, hint := range hints {
		if state := &c.slots[hint.Slot]; state.mutex.TryLock() {
			if table := state.index.getTable(hint.hash); table.count > 0 {
				prefetch.Value(&table.buckets[table.getHomeBucket(hint.hash)])
			}
			if isApplying && state.newestLayer != nil {
				prefetch.Value(state.newestLayer)
			}
			state.mutex.Unlock()
		}
	}
}

func (a *arena) getRecordPrefix(at address, size int) []byte {
	r := a.getRecord(at)
	return r[:min(size, maxPrefetchBytes, len(r))]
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
