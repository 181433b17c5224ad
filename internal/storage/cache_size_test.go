package storage

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestShrinkCacheLimitsCleanAndDirtyRecordsUntilItIsUndone(t *testing.T) {
	const keyCount, valueBytes = 20_000, 250
	store := openTestStore(t, vfs.NewMem(), 2<<20)
	fullBytes := store.limits.recordCacheBytes
	putNumberedKeys(store, 1, keyCount, valueBytes)
	require.NoError(t, store.Flush(t.Context()))
	require.Greater(t, store.GetStats().CacheBytes, fullBytes*9/10)

	require.Equal(t, fullBytes/2, store.ShrinkCache(math.MaxInt64))
	require.LessOrEqual(t, store.GetStats().CacheBytes, fullBytes-fullBytes/2)
	putNumberedKeys(store, 1, keyCount/4, valueBytes)
	for number := range keyCount {
		applyEntry(store, effects.AppendPut(nil, 0, makeNumberedKey(number), makeNumberedValue(number, valueBytes)))
		require.Less(t, store.cache.arena.UsedBytes.Load(), fullBytes*6/10)
	}

	require.Zero(t, store.ShrinkCache(0))
	for number := range keyCount {
		value, _ := store.Get(0, makeNumberedKey(number))
		require.Equal(t, makeNumberedValue(number, valueBytes), value)
	}
	require.Greater(t, store.GetStats().CacheBytes, fullBytes*9/10)
}
