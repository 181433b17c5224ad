package storage

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

// requireAlignedTables fails if a table spans a boundary.
func requireAlignedTables(t *testing.T, store *Store) (lastFileNumber uint64) {
	levels, err := store.disk.database.SSTables()
	require.NoError(t, err)
	for _, tables := range levels {
		for _, table := range tables {
			lastFileNumber = max(lastFileNumber, uint64(table.FileNum))
			if _, limit, _ := store.disk.findCompactionBoundary(table.Smallest.UserKey); limit != nil {
				require.Negative(t, bytes.Compare(table.Largest.UserKey, limit), "table %d", table.FileNum)
			}
		}
	}
	return lastFileNumber
}

func TestCheckpointsAndCompactionsShareTableBoundaries(t *testing.T) {
	store, random := openTestStore(t, vfs.NewMem(), 8<<20), rand.New(rand.NewPCG(1, 2))
	writeCheckpoint := func(firstNumber, numberCount int) {
		for range store.limits.generationBytes * 3 / 4 / 1000 {
			number := firstNumber + random.IntN(numberCount)
			applyEntry(store, effects.AppendPut(nil, 0, makeNumberedKey(number), makeNumberedValue(number, 900)))
		}
		require.NoError(t, store.Flush(t.Context()))
	}
	writeCheckpoint(0, 100_000)
	boundaries := store.disk.getTableBoundaries()
	require.GreaterOrEqual(t, len(boundaries), tablesPerCheckpoint/2)
	writeCheckpoint(0, 100_000)
	writeCheckpoint(0, 100_000)
	require.Equal(t, boundaries, store.disk.getTableBoundaries())
	lastFileNumber := requireAlignedTables(t, store)
	store.compactAll(t.Context(), 1<<30)
	require.Greater(t, requireAlignedTables(t, store), lastFileNumber)

	writeCheckpoint(200_000, 100_000)
	writeCheckpoint(200_000, 100_000)
	require.Positive(t, bytes.Compare(store.disk.getTableBoundaries()[0].Key, makeNumberedKey(200_000)), "the boundaries follow the writes")
}
