package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestLoadKeysSparesLookupsAndKeepsNewerWrites(t *testing.T) {
	const keyCount = 1000
	options := Options{Directory: testDirectory, FS: vfs.NewMem(), MemoryBudgetBytes: 64 << 20, OnFatal: func(err error) { panic(err) }}
	store, err := Open(options)
	require.NoError(t, err)
	keys, expected := make([][]byte, keyCount), map[int]string{}
	for number := range keys {
		if keys[number] = makeNumberedKey(number); number%2 == 0 {
			store.Apply(effects.AppendPut(nil, 1, keys[number], []byte("disk")))
			expected[number] = "disk"
		}
	}
	store.FinishEntry(1)
	require.NoError(t, store.Flush(t.Context()))
	require.NoError(t, store.Close())
	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	store.Apply(effects.AppendPut(nil, 1, keys[1], []byte("applied")))
	store.Apply(effects.AppendDeleteRange(nil, 1, keys[2], keys[3]))
	store.FinishEntry(2)

	var txn Txn
	overlay := store.NewOverlay()
	overlay.Begin(&txn, 1)
	txn.Put(keys[3], []byte("proposed"))
	overlay.Add(&txn, 3)
	overlay.Begin(&txn, 1)
	defer txn.End()
	txn.LoadKeys(keys)
	txn.Put(keys[5], []byte("own"))
	expected[1], expected[2], expected[3], expected[5] = "applied", "", "proposed", "own"

	missCount := store.GetStats().CacheMisses
	for number, key := range keys {
		value, isFound := txn.Get(key)
		require.Equal(t, expected[number], string(value), "key %d", number)
		require.Equal(t, expected[number] != "", isFound, "key %d", number)
	}
	require.Equal(t, missCount, store.GetStats().CacheMisses)
}
