package storage

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/deviceread"
)

// Stats is a sample of the Store's gauges and counters.
type Stats struct {
	AppliedIndex, DurableIndex uint64
	// DirtyBytes is the memory of the writes that no checkpoint has written.
	DirtyBytes int64
	// CacheBytes is the memory of the record cache, DirtyBytes included.
	CacheBytes      int64
	BlockCacheBytes int64
	// MetadataCacheBytes is the memory of the indexes and filters that lookups use.
	MetadataCacheBytes int64
	DiskBytes          int64
	// BlockReads counts the blocks that lookups have read from tables.
	BlockReads uint64
	// LookupFallbacks counts the lookups that took Pebble's slower path.
	LookupFallbacks uint64
	// DeviceReads describes the reads of tables that missed the page cache.
	DeviceReads deviceread.Stats
	// CacheHits and CacheMisses count the lookups without and with a Pebble read.
	// Each Txn adds its hits in batches.
	CacheHits, CacheMisses uint64
	CheckpointCount        uint64
	// IngestedBytes and CompactedBytes count the table bytes written since Open.
	IngestedBytes, CompactedBytes uint64
	Level0Sublevels               int
	// ThrottledTime is the total delay of FinishEntry.
	ThrottledTime time.Duration
}

// GetStats returns the current gauges and counters.
func (s *Store) GetStats() Stats {
	metrics := s.disk.database.Metrics()
	pointReads := s.disk.pointReader.GetStats()
	stats := Stats{
		MetadataCacheBytes: pointReads.CacheBytes,
		BlockReads:         pointReads.BlockReads,
		LookupFallbacks:    pointReads.Fallbacks,
		DeviceReads:        s.disk.device.GetStats(),
		AppliedIndex:       s.GetAppliedIndex(),
		DurableIndex:       s.GetDurableIndex(),
		DirtyBytes:         s.getDirtyBytes(),
		CacheBytes:         s.cache.arena.UsedBytes.Load(),
		BlockCacheBytes:    metrics.BlockCache.Size,
		DiskBytes:          int64(metrics.DiskSpaceUsage()),
		CacheHits:          s.cache.hitCount.Load(),
		CacheMisses:        s.cache.missCount.Load(),
		CheckpointCount:    s.checkpointCount.Load(),
		Level0Sublevels:    int(metrics.Levels[0].Sublevels),
		ThrottledTime:      time.Duration(s.throttledNanoseconds.Load()),
	}
	for _, level := range metrics.Levels {
		stats.IngestedBytes += level.TableBytesIngested
		stats.CompactedBytes += level.TableBytesCompacted
	}
	return stats
}

// EstimateBytes returns the approximate size of slots: compressed for the part
// on disk, and with overwritten values until compaction drops them. It may
// read from disk.
func (s *Store) EstimateBytes(slots slot.Set) (total int64) {
	var stored slot.Set
	for id := range slots.All() {
		dirtyBytes, isCleared := s.cache.measureLayers(id)
		total += dirtyBytes
		if !isCleared && s.slotsOnDisk.contains(id) {
			stored.Add(id)
		}
	}
	return total + s.disk.estimateSlotBytes(stored)
}

// measureLayers returns the size of the dirty records of a slot, and whether a
// dirty range delete hides all that the disk holds of it.
func (c *cache) measureLayers(id slot.ID) (dirtyBytes int64, isCleared bool) {
	state := &c.slots[id]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for _, dirty := range state.layers {
		if dirty.tombstones.CoversSlot() {
			dirtyBytes, isCleared = 0, true
		}
		dirtyBytes += dirty.recordBytes
	}
	return dirtyBytes, isCleared
}

// PollSlowRead is deviceread.ReadTracker.PollSlowRead for the tables.
func (s *Store) PollSlowRead() (hasSlowRead bool) { return s.disk.device.PollSlowRead() }

// IsReadStalled is deviceread.ReadTracker.IsReadStalled for the tables.
func (s *Store) IsReadStalled() bool { return s.disk.device.IsReadStalled() }
