package storage

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLastLevelFiltersAreUsedOnlyWhileTheyFit(t *testing.T) {
	const keyCount = 8000
	store, err := Open(Options{Directory: "store", FS: vfs.NewMem()})
	require.NoError(t, err)
	defer store.Close()
	var effects Effects
	for index := range uint64(keyCount) {
		effects = AppendPut(effects, 0, binary.BigEndian.AppendUint64(nil, index), nil)
	}
	store.Apply(effects)
	store.FinishEntry(1)
	require.NoError(t, store.Flush(t.Context()))

	// Pebble loads the statistics of an ingested table in the background.
	require.Eventually(t, func() bool {
		store.disk.measureFilters(memoryLimits{blockCacheBytes: 2 * keyCount})
		return !store.disk.getPointReadOptions().UseL6Filters
	}, time.Minute, time.Millisecond)
	store.disk.measureFilters(memoryLimits{blockCacheBytes: 3 * keyCount})
	require.True(t, store.disk.getPointReadOptions().UseL6Filters)
}
