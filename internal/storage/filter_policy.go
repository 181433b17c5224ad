package storage

import "github.com/cockroachdb/pebble/v2"

const filterBitsPerKey = 10

// The bloom filters of the last level, which DB.Get ignores, end most lookups of
// new keys. But a table's filter is one block of up to megabytes, so a lookup
// that must read it from the file costs more than one without a filter. They are
// used only while all filters fit in half of the block cache.

func (d *disk) getPointReadOptions() pebble.IterOptions {
	return pebble.IterOptions{UseL6Filters: !d.areFiltersTooLarge.Load()}
}

func (d *disk) measureFilters(limits memoryLimits) {
	levels, err := d.database.SSTables()
	if err != nil {
		return // A compaction has just removed a table; the next round measures again.
	}
	var keyCount uint64
	for _, tables := range levels {
		for _, table := range tables {
			keyCount += table.TableStats.NumEntries
		}
	}
	d.areFiltersTooLarge.Store(int64(keyCount*filterBitsPerKey/8) > limits.blockCacheBytes/2)
}
