package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/records"
)

const (
	testDirectory = "store"
	testTimeout   = 20 * time.Second
	pollInterval  = 5 * time.Millisecond
)

func openTestStore(t *testing.T, fs vfs.FS, budgetBytes int64) *Store {
	store, err := Open(Options{Directory: testDirectory, FS: fs, MemoryBudgetBytes: budgetBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func applyEntry(store *Store, effects effects.Effects) {
	store.Apply(effects)
	store.FinishEntry(store.GetAppliedIndex() + 1)
}

func makeNumberedKey(number int) []byte {
	return binary.BigEndian.AppendUint32([]byte("k"), uint32(number))
}

// makeNumberedValue returns an incompressible value.
func makeNumberedValue(number, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8), byte(number >> 16)}).Read(value)
	return value
}

// putNumberedKeys deals keyCount keys to the first slotCount slots.
func putNumberedKeys(store *Store, slotCount, keyCount, valueBytes int) {
	for number := range keyCount {
		applyEntry(store, effects.AppendPut(nil, slot.ID(number%slotCount), makeNumberedKey(number), makeNumberedValue(number, valueBytes)))
	}
}

func TestCacheStaysWithinItsBudget(t *testing.T) {
	const budgetBytes, keyCount, valueBytes = 2 << 20, 80_000, 250
	store := openTestStore(t, vfs.NewMem(), budgetBytes)
	var peakBytes int64
	for pass := range 2 {
		for number := range keyCount {
			key, value := makeNumberedKey(number), makeNumberedValue(number, valueBytes)
			if pass == 0 {
				applyEntry(store, effects.AppendPut(nil, 0, key, value))
			} else if stored, _ := store.Get(0, key); !bytes.Equal(value, stored) {
				t.Fatalf("key %d has value %x", number, stored)
			}
			peakBytes = max(peakBytes, store.cache.arena.UsedBytes.Load())
		}
	}
	require.Less(t, peakBytes, int64(budgetBytes*8/10))
}

func TestOverwritesCoalesceInMemory(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), 1<<20)
	for number := range 20_000 {
		applyEntry(store, effects.AppendPut(nil, 0, []byte("hot"), makeNumberedValue(number, 256)))
	}
	require.Zero(t, store.GetStats().CheckpointCount)
}

func TestEvictionKeepsKeysThatAreRead(t *testing.T) {
	const keyCount = 20_000
	store := openTestStore(t, vfs.NewMem(), 1<<20)
	putNumberedKeys(store, 1, keyCount, 200)
	require.NoError(t, store.Flush(t.Context()))
	hotKey, absentKey := makeNumberedKey(0), []byte("absent")
	for number := 1; number < keyCount; number++ {
		for _, key := range [][]byte{hotKey, absentKey, makeNumberedKey(number)} {
			store.Get(0, key)
		}
	}
	require.LessOrEqual(t, store.GetStats().CacheMisses, uint64(keyCount+1), "each key is read from disk at most once")
}

func TestLargeIndexKeepsEveryKey(t *testing.T) {
	const keyCount = 4 * records.MaxUnshardedBuckets
	store := openTestStore(t, vfs.NewMem(), 64<<20)
	putNumberedKeys(store, 1, keyCount, 8)
	require.True(t, store.cache.slots[0].index.IsSharded())
	var txn Txn
	store.NewOverlay().Begin(&txn, 0)
	defer txn.End()
	it := txn.NewIterator([]byte("k"), []byte("l"))
	it.First()
	for number := range keyCount {
		value, _ := txn.Get(makeNumberedKey(number))
		require.Equal(t, makeNumberedValue(number, 8), value)
		require.Equal(t, value, it.Value())
		it.Next()
	}
	require.False(t, it.Valid())
}

func TestForgottenRangeDeletesStillHideCachedKeys(t *testing.T) {
	const keyCount = 8 * maxDurableTombstones
	store := openTestStore(t, vfs.NewMem(), 64<<20)
	putNumberedKeys(store, 1, keyCount, 8)
	for number := 0; number < keyCount; number += 2 {
		applyEntry(store, effects.AppendDeleteRange(nil, 0, makeNumberedKey(number), makeNumberedKey(number+1)))
	}
	require.NoError(t, store.Flush(t.Context()))
	require.Empty(t, store.cache.slots[0].tombstones)
	for number := range 2 * keyCount {
		_, isFound := store.Get(0, makeNumberedKey(number%keyCount))
		require.Equal(t, number%2 == 1, isFound, "key %d", number%keyCount)
	}
}

func TestSpaceOfClearedSlotsIsReclaimed(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), 2<<20)
	putNumberedKeys(store, 256, 8000, 1000)
	require.NoError(t, store.Flush(t.Context()))
	var cleared slot.Set
	for id := range slot.ID(256) {
		if id%8 != 0 {
			cleared.Add(id)
		}
	}
	store.ClearSlots(cleared)
	store.FinishEntry(store.GetAppliedIndex() + 1)
	require.Zero(t, store.EstimateBytes(cleared))
	require.Eventually(t, func() bool {
		store.reclaimSpace()
		return store.GetStats().DiskBytes < 3<<20
	}, testTimeout, 10*pollInterval)
}

func TestSpaceOfDeletedKeysIsReclaimedWithoutFurtherWrites(t *testing.T) {
	const keyCount = 8000
	// At this budget the deletes fill no generation, and the data is less than one table.
	store := openTestStore(t, vfs.NewMem(), 256<<20)
	putNumberedKeys(store, 1, keyCount, 1000)
	require.NoError(t, store.Flush(t.Context()))
	loadedBytes := store.GetStats().DiskBytes
	for number := range keyCount {
		if number%100 != 0 {
			applyEntry(store, effects.AppendDelete(nil, 0, makeNumberedKey(number)))
		}
	}
	// The second round finds the end of the deletes. Only the next few compact, so they must not precede the checkpoint.
	store.reclaimSpace()
	store.reclaimSpace()
	require.Eventually(t, func() bool {
		return store.GetStats().DiskBytes < loadedBytes/4 || store.disk.database.Metrics().Table.Garbage.PointDeletionsBytesEstimate > 0
	}, testTimeout, pollInterval)
	require.Eventually(t, func() bool {
		store.reclaimSpace()
		return store.GetStats().DiskBytes < loadedBytes/4
	}, testTimeout, 10*pollInterval)
}

func TestFullStoreWritesACheckpointForAFewDeletes(t *testing.T) {
	const keyCount = minMassDeleteCount / 2
	store := openTestStore(t, newLimitedFS(19<<20), 2<<20) // The deletes fill no generation.
	putNumberedKeys(store, 1, keyCount, 34_000)
	require.NoError(t, store.Flush(t.Context()))
	require.Eventually(t, store.IsDiskFull, testTimeout, pollInterval)
	for number := range keyCount {
		applyEntry(store, effects.AppendDelete(nil, 0, makeNumberedKey(number)))
	}
	require.Eventually(t, func() bool {
		store.reclaimSpace()
		return !store.IsDiskFull()
	}, testTimeout, 10*pollInterval)
}

func TestPartsDivideOneSlot(t *testing.T) {
	const keyCount, valueBytes, bytesPerPart = 8000, 1000, 1 << 20
	// At this budget the checkpoint is small, and so is one table.
	store := openTestStore(t, vfs.NewMem(), 256<<20)
	putNumberedKeys(store, 1, keyCount, valueBytes)
	require.NoError(t, store.Flush(t.Context()))
	slots := slot.NewFullSet()
	snapshot := store.TakeSnapshot(slots)
	defer snapshot.Close()
	var totalCount int64
	<-snapshot.ready
	// A table that starts before the cursor cannot be a base.
	for part := range snapshot.IterateParts(slots, decodeDiskCursor(append(slices.Clone(snapshot.tables[0].Smallest.UserKey), 0)), bytesPerPart) {
		var table bytes.Buffer
		summary, err := part.WriteDelta(&table)
		require.NoError(t, err)
		require.InDelta(t, bytesPerPart*3/4, table.Len(), bytesPerPart*0.6)
		totalCount += summary.KeyCount
	}
	require.EqualValues(t, keyCount-1, totalCount)
}

// TestConcurrentTransfersConserveTheTotal runs transactions, apply, checkpoints,
// eviction and snapshots on different goroutines. The writers of a slot have disjoint accounts.
func TestConcurrentTransfersConserveTheTotal(t *testing.T) {
	const slotCount, writersPerSlot, accountCount, transferCount, paddingBytes = 4, 3, 100, 3000, 300
	store := openTestStore(t, vfs.NewMem(), 256<<10)
	overlay := store.NewOverlay()
	decode := func(value []byte) int64 {
		balance, _ := binary.Varint(value)
		return balance
	}
	sumBalances := func(it *Iterator) (total int64) {
		defer it.Close()
		for it.First(); it.Valid(); it.Next() {
			total += decode(it.Value())
		}
		return total
	}
	var logMutex sync.Mutex
	var sequence uint64
	log := make(chan effects.Effects, 32)
	var failure atomic.Value
	var leaders sync.WaitGroup
	for writer := range slotCount * writersPerSlot {
		id, firstAccount := slot.ID(writer%slotCount), writer*accountCount
		lower, upper := makeNumberedKey(firstAccount), makeNumberedKey(firstAccount+accountCount)
		leaders.Go(func() {
			var txn Txn
			var balances [accountCount]int64
			for i := range transferCount {
				overlay.Begin(&txn, id)
				if i%500 == 499 {
					txn.DeleteRange(lower, upper)
					clear(balances[:])
				}
				for _, amount := range []int64{int64(i), -int64(i)} {
					account := rand.IntN(accountCount)
					if value, _ := txn.Get(makeNumberedKey(firstAccount + account)); decode(value) != balances[account] {
						failure.Store(fmt.Sprintf("account %d has %d, expected %d", account, decode(value), balances[account]))
					}
					balances[account] += amount
					txn.Put(makeNumberedKey(firstAccount+account), append(binary.AppendVarint(nil, balances[account]), make([]byte, rand.IntN(paddingBytes))...))
				}
				if i%20 == 0 && sumBalances(txn.NewIterator(lower, upper)) != 0 {
					failure.Store("an iterator saw a partial transfer")
				}
				logMutex.Lock()
				sequence++
				overlay.Add(&txn, sequence)
				log <- bytes.Clone(txn.GetEffects())
				logMutex.Unlock()
				txn.End()
			}
		})
	}
	leaders.Go(func() {
		for i := range 100 {
			id := slot.ID(i % slotCount)
			snapshot := store.TakeSnapshot(slot.NewSet(id))
			if sumBalances(snapshot.NewIterator(id, nil, nil)) != 0 {
				failure.Store("a snapshot saw a partial transfer")
			}
			snapshot.Close()
			store.Get(id, makeNumberedKey(i))
		}
	})
	go func() { leaders.Wait(); close(log) }()
	for effects := range log {
		applyEntry(store, effects)
		overlay.Release(store.GetAppliedIndex())
	}
	require.Nil(t, failure.Load())
}

// The checkpointer waits for the open entry, whose end then freezes a generation.
func TestRestoreDoesNotDeadlockWithARequestedCheckpoint(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), 256<<10)
	for range 50 {
		store.Apply(effects.AppendPut(nil, 0, []byte("key"), make([]byte, store.limits.generationBytes)))
		store.RequestCheckpoint()
		require.Eventually(t, func() bool { return !store.isCheckpointRequested.Load() }, testTimeout, time.Millisecond)
		store.writer.active.hasEntries, store.isEntryOpen = true, false
		store.freezeGeneration()
		store.applyMutex.Unlock()
		assert.NoError(t, store.lockWithoutPendingWrites())
		store.applyMutex.Unlock()
		require.NoError(t, store.Restore(1, bytes.NewReader(encodeStream(t))))
		_, isFound := store.Get(0, []byte("key"))
		require.False(t, isFound)
	}
}
