package pointread

import (
	"sync"
	"sync/atomic"
)

const (
	// maxCachedBlockBytes bounds the array of one entry of a blockCache.
	maxCachedBlockBytes = 32 << 10
	// minStoredBlockBytes is small enough that consecutive blocks rarely share an entry.
	minStoredBlockBytes = 2 << 10
	// regionBytes of a table hold about one hash tag or one large value.
	regionBytes = 256 << 10
	// recentRegionCount reads take some milliseconds on a busy node, as a login does.
	recentRegionCount = 256
	hashMultiplier    = 0x9e3779b97f4a7c15
)

// blockID names a block for the lifetime of the database. No table has the number 0.
type blockID struct{ fileNumber, offset uint64 }

// blockCache keeps the decoded data blocks of the regions that several recent lookups have read. The
// keys of a hash tag are adjacent but are requested in any order, so each block would otherwise be
// decoded once for each of its keys. An isolated lookup leaves the cache unchanged.
type blockCache struct {
	entries       []blockCacheEntry // direct-mapped
	recentRegions [recentRegionCount]atomic.Uint64
}

type blockCacheEntry struct {
	mutex    sync.Mutex
	id       blockID
	contents []byte
}

func newBlockCache(capacityBytes int64) *blockCache {
	return &blockCache{entries: make([]blockCacheEntry, max(capacityBytes/maxCachedBlockBytes, 1))}
}

func (c *blockCache) getEntry(id blockID) *blockCacheEntry {
	return &c.entries[(id.fileNumber*hashMultiplier>>32+id.offset/minStoredBlockBytes)%uint64(len(c.entries))]
}

// visitBlock calls visit, which must not block, if the block is cached.
func (c *blockCache) visitBlock(id blockID, visit func(contents []byte)) (isCached bool) {
	entry := c.getEntry(id)
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.id == id {
		visit(entry.contents)
	}
	return entry.id == id
}

// offerBlock takes contents if its region was read recently. It returns an array that the caller may reuse.
func (c *blockCache) offerBlock(id blockID, contents []byte) (unused []byte) {
	region := (id.fileNumber<<32 + id.offset/regionBytes) * hashMultiplier
	if c.recentRegions[region>>32%recentRegionCount].Swap(region) != region || cap(contents) > maxCachedBlockBytes {
		return contents
	}
	entry := c.getEntry(id)
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	unused, entry.contents, entry.id = entry.contents, contents, id
	return unused
}
