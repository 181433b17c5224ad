package storage

import (
	"fmt"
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

func TestIndexesTakeMemoryFromRecordsUntilOthersNeedIt(t *testing.T) {
	// Adjacent keys share a long prefix, and distant ones none, so each block has a long index entry.
	const keyCount, keysPerPrefix = 4000, 16
	makeKey := func(number int) []byte { return fmt.Appendf(nil, "%06d%0300d", number/keysPerPrefix, number) }
	store, err := Open(Options{Directory: testDirectory, FS: vfs.NewMem(), MemoryBudgetBytes: 4 << 20})
	require.NoError(t, err)
	defer store.Close()
	for number := range keyCount {
		applyEntry(store, effects.AppendPut(nil, 1, makeKey(number), make([]byte, dataBlockBytes)))
	}
	store.CompactDeletedData(t.Context())
	requireWithinBudget := func(reductionBytes int64) {
		store.reduction.mutex.Lock()
		defer store.reduction.mutex.Unlock()
		require.LessOrEqual(t, store.cache.arena.CapacityBytes.Load()+store.GetStats().MetadataCacheBytes+reductionBytes,
			store.limits.recordCacheBytes+store.limits.metadataCacheBytes)
	}
	for number := range keyCount {
		if store.Get(1, makeKey(number)); number%100 == 0 {
			store.balanceCaches()
			requireWithinBudget(0)
		}
	}
	require.Greater(t, store.GetStats().MetadataCacheBytes, store.limits.metadataCacheBytes*3/2)
	requireWithinBudget(store.ShrinkCache(store.limits.recordCacheBytes))
	require.LessOrEqual(t, store.GetStats().MetadataCacheBytes, store.limits.metadataCacheBytes)
}
