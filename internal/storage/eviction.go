package storage

// maxEvictionRatio bounds the bytes that one allocation evicts, relative to
// its size, and thus the pause of the allocating goroutine. It exceeds the
// ratio of 4 at which eviction keeps up when it spares all that it may.
const maxEvictionRatio = 6

// evict frees the oldest durable segments while the cache is over its
// capacity, in proportion to an allocation of allocatedBytes. The caller holds
// no lock of the cache.
func (c *cache) evict(allocatedBytes int) {
	for quota := maxEvictionRatio * allocatedBytes; quota > 0 && c.arena.getExcessBytes() > 0; {
		victim := c.arena.takeVictim()
		if victim == nil {
			return
		}
		quota -= len(victim.data)
		c.unlinkRecords(victim)
		c.arena.recycleSegment(victim)
	}
}

// unlinkRecords removes the records of victim from the indexes. Those that
// were read since they were last moved get a second chance in a new segment.
func (c *cache) unlinkRecords(victim *segment) {
	sparableBytes := max(len(victim.data), c.arena.segmentBytes) * 3 / 4
	for offset := 0; offset < victim.usedBytes; {
		evicted := record(victim.data[offset:])
		hash := hashKey(evicted.getKey())
		state := &c.slots[evicted.getSlot()]
		state.mutex.Lock()
		table := state.index.getTable(hash)
		if bucket := table.findBucket(hash, victim.makeAddress(offset)); bucket >= 0 {
			if entry := &table.buckets[bucket]; *entry&entryIsReferenced != 0 && evicted.getSize() <= sparableBytes {
				sparableBytes -= evicted.getSize()
				*entry &^= entryIsReferenced
				entry.setAddress(c.addReadRecord(evicted.getSlot(), evicted.getKey(), evicted.getValue(), evicted.getFlags(), evicted.getEpoch()))
			} else {
				table.remove(c.arena, bucket)
			}
		}
		state.mutex.Unlock()
		offset += evicted.getSize()
	}
}
