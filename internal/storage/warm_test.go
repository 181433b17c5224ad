package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestWarmSlotsCachesOnlyCurrentValues(t *testing.T) {
	const keyCount = 3000
	options := Options{Directory: testDirectory, FS: vfs.NewMem(), MemoryBudgetBytes: 64 << 20, OnFatal: func(err error) { panic(err) }}
	store, err := Open(options)
	require.NoError(t, err)
	for number := range keyCount {
		store.Apply(AppendPut(nil, 1, makeNumberedKey(number), []byte("old")))
	}
	store.FinishEntry(1)
	require.NoError(t, store.Flush(t.Context()))
	require.NoError(t, store.Close())
	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	store.Apply(AppendPut(nil, 1, makeNumberedKey(0), []byte("new")))
	store.Apply(AppendDeleteRange(nil, 1, makeNumberedKey(1), makeNumberedKey(2)))
	store.FinishEntry(2)

	store.WarmSlots(t.Context(), []slot.ID{0, 1})
	missCount := store.GetStats().CacheMisses
	for number := range keyCount {
		expected, isChanged := map[int]string{0: "new", 1: ""}[number]
		if !isChanged {
			expected = "old"
		}
		value, _ := store.Get(1, makeNumberedKey(number))
		require.Equal(t, expected, string(value), "key %d", number)
	}
	require.Equal(t, missCount, store.GetStats().CacheMisses)
}
