package pointread

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// cachedBlock is an index partition, a filter or a rangeDeletePage, which may be in memory. A hit takes no lock and
// rarely writes, and the garbage collector frees an evicted block after its last reader.
type cachedBlock struct {
	handle       block.Handle
	data         atomic.Pointer[[]byte]
	isReferenced atomic.Bool
}

// getData returns nil if the block is not in memory.
func (b *cachedBlock) getData() []byte {
	data := b.data.Load()
	if data == nil {
		return nil
	}
	if !b.isReferenced.Load() {
		b.isReferenced.Store(true)
	}
	return *data
}

// metadataCache evicts the oldest block that was not read since its last turn.
type metadataCache struct {
	capacityBytes int64
	// usedBytes includes pinnedBytes, the memory of open tables.
	usedBytes, pinnedBytes atomic.Int64

	mutex sync.Mutex
	queue []*cachedBlock
	// extraBytes extend capacityBytes for evictable blocks.
	extraBytes int64
}

func (c *metadataCache) insert(b *cachedBlock, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !b.data.CompareAndSwap(nil, &data) {
		return
	}
	c.usedBytes.Add(int64(cap(data)))
	c.queue = append(c.queue, b)
	c.evictExcess()
}

// SetExtraCacheBytes lets the cache exceed Options.CacheBytes by byteCount.
func (r *Reader) SetExtraCacheBytes(byteCount int64) {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.cache.extraBytes = byteCount
	r.cache.evictExcess()
}

func (c *metadataCache) evictExcess() {
	for sparableCount := len(c.queue); c.usedBytes.Load() > c.capacityBytes+c.extraBytes && len(c.queue) > 0; sparableCount-- {
		oldest := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		if oldest.isReferenced.Swap(false) && sparableCount > 0 {
			c.queue = append(c.queue, oldest)
		} else {
			c.dropData(oldest)
		}
	}
}

func (c *metadataCache) dropData(b *cachedBlock) {
	if data := b.data.Swap(nil); data != nil {
		c.usedBytes.Add(-int64(cap(*data)))
	}
}

// removeDropped forgets the blocks whose data has been dropped.
func (c *metadataCache) removeDropped() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = slices.DeleteFunc(c.queue, func(b *cachedBlock) bool { return b.data.Load() == nil })
}

// tryPin reserves byteCount bytes until unpin, unless half of the cache would be pinned.
func (c *metadataCache) tryPin(byteCount int64) bool {
	if c.pinnedBytes.Add(byteCount) > c.capacityBytes/2 {
		c.pinnedBytes.Add(-byteCount)
		return false
	}
	c.usedBytes.Add(byteCount)
	return true
}

func (c *metadataCache) unpin(byteCount int64) {
	c.pinnedBytes.Add(-byteCount)
	c.usedBytes.Add(-byteCount)
}
