package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestIteratorKeepsItsPositionWhileItWaitsForALargeEntry(t *testing.T) {
	store, largeValue := openTestStore(t, vfs.NewMem(), 16<<20), bytes.Repeat([]byte("b"), minLargeEntryBytes)
	for _, value := range [][]byte{[]byte("a"), largeValue, []byte("c")} {
		applyEntry(store, effects.AppendPut(nil, 1, value[:1], value))
	}
	require.NoError(t, store.Flush(t.Context()))
	var txn Txn
	store.NewOverlay().Begin(&txn, 1)
	defer txn.End()
	view, shares := txn.Freeze(nil, nil), store.views.largeEntries
	defer view.Close()
	for expected, moves := range map[string][2]func(*Iterator) bool{
		"abc": {(*Iterator).First, (*Iterator).Next},
		"cba": {(*Iterator).Last, (*Iterator).Prev},
	} {
		require.True(t, shares.TryAcquire(store.views.largeEntryBytes))
		go func() {
			// TryAcquire fails while there is a waiter.
			assert.Eventually(t, func() bool { return !shares.TryAcquire(0) }, testTimeout, pollInterval)
			shares.Release(store.views.largeEntryBytes)
		}()
		var lastBytes []byte
		view.ReadPart(func() {
			it := view.NewIterator(nil, nil)
			defer it.Close()
			for isValid := moves[0](it); isValid; isValid = moves[1](it) {
				lastBytes = append(lastBytes, it.Value()[len(it.Value())-1])
			}
		}, func(int) {})
		require.Equal(t, expected, string(lastBytes))
	}
}
