package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/hotkeys"
)

const warmTestSlot slot.ID = 1

// openColdStore returns a store with an empty cache whose keys are all on disk.
func openColdStore(t *testing.T, keyCount int, makeKey func(int) []byte, valueBytes int) *Store {
	options := Options{Directory: testDirectory, FS: vfs.NewMem(), MemoryBudgetBytes: 64 << 20, OnFatal: func(err error) { panic(err) }}
	store, err := Open(options)
	require.NoError(t, err)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for number := range keyCount {
		_, _ = random.Read(value)
		store.Apply(effects.AppendPut(nil, warmTestSlot, makeKey(number), value))
	}
	store.FinishEntry(1)
	require.NoError(t, store.Close())
	store, err = Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// runRequest runs read as one request of a client.
func runRequest(store *Store, overlay *Overlay, read func(*Txn)) {
	var txn Txn
	txn.BeginRequest(store, true)
	overlay.Begin(&txn, warmTestSlot)
	defer txn.End()
	read(&txn)
}

func requestKeys(store *Store, keys ...[]byte) {
	overlay := store.NewOverlay()
	for _, key := range keys {
		runRequest(store, overlay, func(txn *Txn) { txn.Get(key) })
	}
}

func readSummary(t *testing.T, store *Store, slots slot.Set) *hotkeys.Summary {
	summary := &hotkeys.Summary{}
	for cursor, isLast := uint(0), false; !isLast; isLast = cursor == 0 {
		var page []byte
		page, cursor = store.ReadSummaryPage(&slots, cursor)
		require.NoError(t, summary.AddPage(page))
	}
	return summary
}

func isCached(store *Store, key []byte) bool {
	_, result, _ := store.cache.lookup(&valueBuffer{}, warmTestSlot, key, hashKey(key), 0)
	return result != keyUnknown
}

func TestWarmLoadsRepeatedKeysAndSkipsSparseOnes(t *testing.T) {
	makeLongKey := func(number int) []byte { return fmt.Appendf(nil, "%08d%s", number, bytes.Repeat([]byte("x"), 100)) }
	for name, makeKey := range map[string]func(int) []byte{"short keys": makeNumberedKey, "truncated keys": makeLongKey} {
		t.Run(name, func(t *testing.T) {
			const keyCount = 4000
			leader, follower := openColdStore(t, keyCount, makeKey, 2000), openColdStore(t, keyCount, makeKey, 2000)
			var keys [][]byte
			for number := 0; number < keyCount; number += 100 {
				keys = append(keys, makeKey(number), makeKey(number+50), makeKey(number))
			}
			requestKeys(leader, keys...)
			result := follower.Warm(t.Context(), readSummary(t, leader, slot.NewFullSet()), WarmForHandoff)
			require.EqualValues(t, keyCount/100, result.RecordCount)
			for number := range keyCount {
				require.Equal(t, number%100 == 0, isCached(follower, makeKey(number)), "key %d", number)
			}
		})
	}
}

func TestWarmScansDenseRangesAndCachesOnlyCurrentValues(t *testing.T) {
	const keyCount, sampleCount, sampleDistance = 3000, warmStepLength, 10
	leader, follower := openColdStore(t, keyCount, makeNumberedKey, 10), openColdStore(t, keyCount, makeNumberedKey, 10)
	var keys [][]byte
	for index := range sampleCount {
		keys = append(keys, makeNumberedKey(index*sampleDistance))
	}
	requestKeys(leader, keys...)
	follower.Apply(effects.AppendPut(nil, warmTestSlot, makeNumberedKey(1), []byte("new")))
	follower.Apply(effects.AppendDeleteRange(nil, warmTestSlot, makeNumberedKey(2), makeNumberedKey(3)))
	follower.FinishEntry(2)

	follower.Warm(t.Context(), readSummary(t, leader, slot.NewFullSet()), WarmInBackground)
	for number := range keyCount {
		key := makeNumberedKey(number)
		require.Equal(t, number <= (sampleCount-1)*sampleDistance, isCached(follower, key), "key %d", number)
		expected, _ := leader.Get(warmTestSlot, key)
		if changed, isChanged := map[int]string{1: "new", 2: ""}[number]; isChanged {
			expected = []byte(changed)
		}
		value, _ := follower.Get(warmTestSlot, key)
		require.Equal(t, string(expected), string(value), "key %d", number)
	}
}

func TestWarmLoadsBusiestKeysWithinItsShareOfTheCache(t *testing.T) {
	const keyCount, valueBytes = 200, 100 << 10
	leader, follower := openColdStore(t, keyCount, makeNumberedKey, 1), openColdStore(t, keyCount, makeNumberedKey, valueBytes)
	busiest := makeNumberedKey(keyCount - 1)
	keys := [][]byte{busiest, busiest}
	for number := range 2 * keyCount {
		keys = append(keys, makeNumberedKey(number/2))
	}
	requestKeys(leader, keys...)
	result := follower.Warm(t.Context(), readSummary(t, leader, slot.NewFullSet()), WarmInBackground)
	require.InDelta(t, int64(float64(follower.limits.recordCacheBytes)*WarmInBackground.cacheShare), result.ByteCount, 1.1*valueBytes)
	require.True(t, isCached(follower, busiest))
}

func TestSummaryCountsRequestsOfItsSlots(t *testing.T) {
	store := openColdStore(t, 10, makeNumberedKey, 1)
	overlay := store.NewOverlay()
	for range 2 {
		runRequest(store, overlay, func(txn *Txn) {
			txn.Get(makeNumberedKey(1))
			txn.Get(makeNumberedKey(1))
			txn.NewIterator(makeNumberedKey(5), nil).First()
		})
	}
	var maintenance Txn
	maintenance.BeginRequest(store, false)
	overlay.Begin(&maintenance, warmTestSlot)
	maintenance.Get(makeNumberedKey(2))
	maintenance.End()

	require.ElementsMatch(t, []hotkeys.Access{
		{Key: makeNumberedKey(1), Slot: warmTestSlot, Count: 2}, {Key: makeNumberedKey(5), Slot: warmTestSlot, Count: 2, IsSeek: true},
	}, listAccesses(readSummary(t, store, slot.NewFullSet())))
	require.Empty(t, listAccesses(readSummary(t, store, slot.NewRangeSet(2, 3))))
}

func listAccesses(summary *hotkeys.Summary) []hotkeys.Access {
	return slices.Concat(summary.Partition())
}
