package storage

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestAbandonEndsEveryWaitForAMissingTable(t *testing.T) {
	const importedSlot, servedSlot = 1, 2
	options := Options{Directory: testDirectory, FS: vfs.NewMem(), MemoryBudgetBytes: 4 << 20}
	store, err := Open(options)
	require.NoError(t, err)
	applyEntry(store, effects.AppendPut(nil, servedSlot, []byte("durable"), nil))
	require.NoError(t, store.Flush(t.Context()))

	store.IngestTable("missing", slot.NewSet(importedSlot), slot.Range{First: importedSlot, Last: importedSlot}, make(chan struct{}))
	// The keys are too many for a snapshot to copy, and too few for backpressure.
	keyCount := int(store.limits.snapshotCopyBytes/1000) + 1
	var encodedEffects effects.Effects
	for number := range keyCount {
		encodedEffects = effects.AppendPut(encodedEffects, servedSlot, makeNumberedKey(number), make([]byte, 1000))
	}
	applyEntry(store, encodedEffects)
	incomplete, complete := store.TakeSnapshot(slot.NewFullSet()), store.TakeSnapshot(slot.NewSet(servedSlot))
	results := make(chan error)
	go func() { results <- store.WaitForTables(t.Context()) }()
	go func() { results <- store.Flush(t.Context()) }()
	go func() {
		_, err := incomplete.WriteTo(io.Discard)
		results <- err
	}()
	go store.Abandon()
	store.Get(importedSlot, []byte("key"))
	for number := range int(2 * store.limits.generationBytes / 1000) {
		applyEntry(store, effects.AppendPut(nil, servedSlot+1, makeNumberedKey(number), make([]byte, 1000))) // Backpressure would block it.
	}
	for range 3 {
		require.ErrorIs(t, <-results, ErrAbandoned)
	}
	iterator, readCount := complete.NewIterator(servedSlot, nil, nil), 0
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		readCount++
	}
	require.Equal(t, keyCount+1, readCount)
	iterator.Close()
	complete.Close()
	incomplete.Close()
	require.NoError(t, store.Close())

	require.EqualValues(t, 1, openTestStore(t, options.FS, 4<<20).GetDurableIndex(), "the entry of the missing table must be replayed")
}
