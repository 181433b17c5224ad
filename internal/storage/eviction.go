package storage

import "github.com/slotkv/slotkv/internal/storage/prefetch"

// maxEvictionRatio bounds the bytes that one allocation evicts, relative to
// its size, and thus the pause of the allocating goroutine. It exceeds the
// ratio of 4 at which eviction keeps up when it spares all that it may.
const maxEvictionRatio = 6

// evict frees the oldest durable segments while the cache is over its
// capacity, in proportion to an allocation of allocatedBytes. The caller holds
// no lock of the cache.
func (c *cache) evict(allocatedBytes int) {
	for quota := maxEvictionRatio * allocatedBytes; quota > 0 && c.arena.getExcessBytes() > 0; {
		target := c.arena.takeEvictableSegment()
		if target == nil {
			return
		}
		quota -= len(target.data)
		c.unlinkRecords(target)
		c.arena.recycleSegment(target)
	}
}

// unlinkRecords removes the records of target from the indexes. Those that
// were read since they were last moved get a second chance in a new segment.
func (c *cache) unlinkRecords(target *segment) {
	sparableBytes := max(len(target.data), c.arena.segmentBytes) * 3 / 4
	var hints [PrefetchGroupLength]LookupHint
	for offset := 0; offset < target.usedBytes; {
		count := 0
		for next := offset; next < target.usedBytes && count < len(hints); count++ {
			r := record(target.data[next:])
			hints[count] = LookupHint{Slot: r.getSlot(), hash: hashKey(r.getKey()), recordBytes: r.getSize()}
			next += r.getSize()
			// The records that follow are often of the same size.
			prefetch.LoadBytes(target.data[min(next+3*r.getSize(), target.usedBytes-1):][:1])
		}
		c.prefetchBuckets(hints[:count], false)
		for _, hint := range hints[:count] {
			sparableBytes -= c.unlinkRecord(target.makeAddress(offset), hint, sparableBytes)
			offset += hint.recordBytes
		}
	}
}

func (c *cache) unlinkRecord(at address, hint LookupHint, sparableBytes int) (sparedBytes int) {
	state := &c.slots[hint.Slot]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	table := state.index.getTable(hint.hash)
	bucket := table.findBucket(hint.hash, at)
	if bucket < 0 {
		return 0
	}
	entry := &table.buckets[bucket]
	if *entry&entryIsReferenced == 0 || hint.recordBytes > sparableBytes {
		table.remove(c.arena, bucket)
		return 0
	}
	r := c.arena.getRecord(at)
	*entry &^= entryIsReferenced
	entry.setAddress(c.addReadRecord(hint.Slot, r.getKey(), r.getValue(), r.getFlags(), r.getSequence()))
	return hint.recordBytes
}
