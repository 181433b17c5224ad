package storage

import (
	"unsafe"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/prefetch"
	"github.com/slotkv/slotkv/internal/storage/records"
)

const (
	// PrefetchGroupLength is the number of lookups whose cache misses can overlap.
	PrefetchGroupLength = 16
	// keyPrefetchBytes cover the header and the key of most records.
	keyPrefetchBytes = 80
	// replacedPrefixBytes is the part of a value that AccessReplace reads.
	replacedPrefixBytes = 56
)

// LookupHint describes a lookup that is about to happen.
type LookupHint struct {
	Slot    slot.ID
	IsWrite bool
	hash    uint64
	// groupHash is 0 if the lookup would not count as a miss of its group.
	groupHash uint64
	// recordBytes is the prefix of the record that will be accessed.
	recordBytes int
}

// Access says what a Txn does with its first key.
type Access uint8

// The accesses.
const (
	AccessRead Access = iota
	AccessUpdate
	// AccessReplace reads only a short prefix of the value.
	AccessReplace
)

// NewLookupHint describes a Txn on slot id that accesses key first.
func NewLookupHint(id slot.ID, key []byte, groupHash uint64, access Access) LookupHint {
	hint := LookupHint{Slot: id, IsWrite: access != AccessRead, hash: hashKey(key), groupHash: groupHash, recordBytes: records.MaxPrefetchBytes}
	if access == AccessReplace {
		hint.groupHash, hint.recordBytes = 0, records.HeaderBytes+len(key)+replacedPrefixBytes
	}
	return hint
}

// PrefetchSlot starts to load the state that every Txn on slot id reads.
func (o *Overlay) PrefetchSlot(id slot.ID) {
	prefetch.Value(&o.slots[id])
	prefetch.ValueForWrite(&o.store.cache.slots[id])
}

// PrefetchAdd starts to load the memory that Add writes for slot id.
func (o *Overlay) PrefetchAdd(id slot.ID) {
	state := &o.slots[id]
	if segment := state.newer.Load(); segment != nil {
		prefetch.ValueForWrite(state)
		prefetch.AddressForWrite(uintptr(unsafe.Pointer(segment)), unsafe.Offsetof(segment.writeStorage))
		prefetch.AddressForWrite(state.bufferHint.Load(), records.MaxPrefetchBytes)
		prefetch.AddressForWrite(state.writesHint.Load(), 1)
	}
}

// updateHints follows the arrays of a resident segment, which leave its inline storage when they grow.
func (s *overlaySlot) updateHints(set *writeSet) {
	s.bufferHint.Store(uintptr(unsafe.Pointer(unsafe.SliceData(set.buffer))))
	s.writesHint.Store(uintptr(unsafe.Pointer(unsafe.SliceData(set.writes))))
}

// PrefetchLookups loads into the CPU's caches what the Txns of hints will
// access. It needs no lock, and it never blocks or reads the disk.
func (o *Overlay) PrefetchLookups(hints []LookupHint) {
	for _, hint := range hints {
		prefetch.Value(&o.slots[hint.Slot])
	}
	o.store.cache.prefetchRecords(hints, nil)
	o.store.predictGroupMisses(hints)
	for _, hint := range hints {
		if hint.IsWrite {
			o.PrefetchAdd(hint.Slot)
		}
	}
}

// prefetchRecords loads what a group of lookups will read. One lookup is a chain
// of three cache misses: the slot, the bucket and the record. Each pass starts
// one link of all chains, so the group waits about as long as one lookup.
// writer is nil unless the lookups belong to apply.
func (c *cache) prefetchRecords(hints []LookupHint, writer *records.Allocator) {
	c.prefetchBuckets(hints, writer != nil)
	appendedBytes := 0
	for _, hint := range hints {
		if state := &c.slots[hint.Slot]; state.mutex.TryLock() {
			at := state.index.FindCandidate(hint.hash)
			if writer != nil {
				appendedBytes += c.prefetchWrite(state, at, hint.recordBytes, writer)
			} else if at != 0 {
				prefetch.LoadBytes(c.arena.GetRecordPrefix(at, hint.recordBytes))
			}
			state.mutex.Unlock()
		}
	}
	if appendedBytes > 0 && writer.Open != nil {
		free := writer.Open.Data[writer.Open.UsedBytes:]
		prefetch.LoadBytesForWrite(free[:min(appendedBytes, len(free))])
	}
}

// prefetchWrite loads the record at a candidate address, which may be 0, if the write will probably
// replace it in place. Otherwise it returns the bytes to load at the end of the writer's segment.
func (c *cache) prefetchWrite(state *slotCache, at records.Address, recordBytes int, writer *records.Allocator) (appendedBytes int) {
	if at != 0 && c.arena.GetSegment(at).AllocatorID == writer.ID {
		prefetch.LoadBytesForWrite(c.arena.GetRecordPrefix(at, recordBytes))
		return 0
	}
	if at != 0 {
		prefetch.LoadBytes(c.arena.GetRecordPrefix(at, keyPrefetchBytes))
	}
	if newest := state.newestLayer; newest != nil && len(newest.lastBlock) > 0 {
		prefetch.Value(&newest.lastBlock[len(newest.lastBlock)-1])
	}
	return min(recordBytes, records.MaxPrefetchBytes)
}

func (c *cache) prefetchBuckets(hints []LookupHint, isApplying bool) {
	for _, hint := range hints {
		prefetch.ValueForWrite(&c.slots[hint.Slot])
	}
	for _, hint := range hints {
		if state := &c.slots[hint.Slot]; state.mutex.TryLock() {
			state.index.PrefetchBucket(hint.hash)
			if isApplying && state.newestLayer != nil {
				prefetch.Value(state.newestLayer)
			}
			state.mutex.Unlock()
		}
	}
}
