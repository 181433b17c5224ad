package storage

import (
	"github.com/slotkv/slotkv/internal/storage/prefetch"
	"github.com/slotkv/slotkv/internal/storage/records"
)

// maxEvictionRatio bounds the bytes that one allocation evicts, relative to
// its size, and thus the pause of the allocating goroutine. It exceeds the
// ratio of 4 at which eviction keeps up when it spares all that it may.
const maxEvictionRatio = 6

// evict frees the oldest durable segments while the cache is over its
// capacity, in proportion to an allocation of allocatedBytes. The caller holds
// no lock of the cache.
func (c *cache) evict(allocatedBytes int) {
	for quota := maxEvictionRatio * allocatedBytes; quota > 0 && c.arena.GetExcessBytes() > 0; {
		target := c.arena.TakeEvictableSegment()
		if target == nil {
			return
		}
		quota -= len(target.Data)
		c.unlinkRecords(target)
		c.arena.RecycleSegment(target)
	}
}

// unlinkRecords removes the records of target from the indexes. Those that
// were read since they were last moved get a second chance in a new segment.
func (c *cache) unlinkRecords(target *records.Segment) {
	sparableBytes := max(len(target.Data), c.arena.SegmentBytes) * 3 / 4
	var hints [PrefetchGroupLength]LookupHint
	for offset := 0; offset < target.UsedBytes; {
		count := 0
		for next := offset; next < target.UsedBytes && count < len(hints); count++ {
			r := records.Record(target.Data[next:])
			hints[count] = LookupHint{Slot: r.GetSlot(), hash: hashKey(r.GetKey()), recordBytes: r.GetSize()}
			next += r.GetSize()
			// The records that follow are often of the same size.
			prefetch.LoadBytes(target.Data[min(next+3*r.GetSize(), target.UsedBytes-1):][:1])
		}
		c.prefetchBuckets(hints[:count], false)
		for _, hint := range hints[:count] {
			sparableBytes -= c.unlinkRecord(target.MakeAddress(offset), hint, sparableBytes)
			offset += hint.recordBytes
		}
	}
}

func (c *cache) unlinkRecord(at records.Address, hint LookupHint, sparableBytes int) (sparedBytes int) {
	state := &c.slots[hint.Slot]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	entry := state.index.EvictRecord(c.arena, hint.hash, at, hint.recordBytes <= sparableBytes)
	if entry == nil {
		return 0
	}
	r := c.arena.GetRecord(at)
	entry.SetAddress(c.addReadRecord(hint.Slot, r.GetKey(), r.GetValue(), r.GetFlags(), r.GetSequence()))
	return hint.recordBytes
}
