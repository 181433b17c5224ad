package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/space"
)

func TestCompactionOfGarbageLeavesSpaceThatOthersNeed(t *testing.T) {
	for name, start := range map[string]func(*Store) (stop func()){
		"the version of a streamed reply": func(store *Store) func() {
			version := store.disk.pinVersion()
			store.disk.pinTimes.Store(version, time.Now().Add(-space.MaxReclaimReaderAge))
			return version.close
		},
		"an import": func(store *Store) func() {
			store.SetImporting(true)
			return func() { store.SetImporting(false) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := newLimitedFS(1 << 30)
			store := openCompactedStore(t, fs)
			writeAllKeys(t, store, garbageValueBytes)
			stop := start(store)
			defer stop()
			fs.capacityBytes.Store(32 << 20)
			store.sampleDisk()
			require.Less(t, store.disk.policy.getActions().GarbagePressure, int64(space.MergePressure))
			require.False(t, store.compactGarbage(store.GetStats().DiskBytes, false))
			stop()
			waitForDiskBytesBelow(t, store, 14<<20)
		})
	}
}

func TestCompactionStopsOnceItsInputsStayOnTheDisk(t *testing.T) {
	t.Parallel()
	fs := newLimitedFS(48 << 20)
	store := openCompactedStore(t, fs)
	// Unlike a reader's version, this one postpones nothing by its age.
	defer store.disk.pinTransientVersion().close()
	putNumberedKeys(store, garbageSlotCount, garbageSlotCount, garbageValueBytes)
	fs.capacityBytes.Store(24 << 20)
	store.sampleDisk()
	require.NoError(t, store.Flush(t.Context()))
	spareBytes := store.MeasureSpareBytes(space.BulkRestore)
	require.False(t, store.compactGarbage(store.GetStats().DiskBytes, false))
	require.Greater(t, store.MeasureSpareBytes(space.BulkRestore), spareBytes/3)
}

func writeCompactionOutput(t *testing.T, store *Store) error {
	file, err := compactionFS{vfs.NewMem(), store.disk}.Create("output.sst", compactionWriteCategory)
	require.NoError(t, err)
	return file.Close()
}

func TestCompactionOfGarbageUsesTheReserveOnlyOnAFullDisk(t *testing.T) {
	for keepsReserve, expected := range map[bool]error{true: errCompactionPostponed, false: nil} {
		fs := newLimitedFS(1 << 30)
		store, err := Open(Options{Directory: testDirectory, FS: fs, ComputeReserveBytes: func(totalBytes int64) int64 { return totalBytes }})
		require.NoError(t, err)
		store.disk.compactionGuards.Store(&compactionGuard{store: store, keepsReserve: keepsReserve}, nil)
		require.ErrorIs(t, writeCompactionOutput(t, store), expected)
		require.NoError(t, store.Close())
	}
}

func TestReaderFailsARunningCompactionOfGarbage(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, newLimitedFS(1<<30), 16<<20)
	store.disk.compactionGuards.Store(&compactionGuard{store: store, storedBytes: 1 << 30, keepsReserve: true, maxReaderAge: space.MaxTransientReaderAge}, nil)
	require.NoError(t, writeCompactionOutput(t, store))
	defer store.disk.pinVersion().close()
	for range maxGuardFailureCount {
		require.ErrorIs(t, writeCompactionOutput(t, store), errCompactionPostponed)
	}
	require.NoError(t, writeCompactionOutput(t, store))
}

// simulateOverlappingReaders keeps the age of the oldest reader at readerAge until the test ends.
func simulateOverlappingReaders(t *testing.T, store *Store, readerAge time.Duration) {
	store.disk.pinTimes.Store(t, time.Now().Add(-readerAge))
	go func() {
		for clock.Sleep(t.Context(), pollInterval) == nil {
			store.disk.pinTimes.Store(t, time.Now().Add(-readerAge))
		}
	}()
}

func TestShortReadersDoNotPostponeTheCompactionOfDeletedKeys(t *testing.T) {
	t.Parallel()
	store := openCompactedStore(t, newLimitedFS(1<<30))
	simulateOverlappingReaders(t, store, 3*time.Second)
	require.False(t, store.compactGarbage(1<<30, true))
	require.True(t, store.compactGarbage(1<<30, false))
}

func TestCompactionOfDeletedKeysLeavesTheReserveBesideAReader(t *testing.T) {
	store, err := Open(Options{Directory: testDirectory, FS: newLimitedFS(1 << 30), ComputeReserveBytes: func(totalBytes int64) int64 { return totalBytes }})
	require.NoError(t, err)
	defer store.Close()
	simulateOverlappingReaders(t, store, 3*time.Second)
	store.disk.compactionGuards.Store(&compactionGuard{store: store, maxReaderAge: space.MaxReclaimReaderAge}, nil)
	require.ErrorIs(t, writeCompactionOutput(t, store), errCompactionPostponed)
}

func TestCompactionDoesNotWaitForReadersAfterEveryTable(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, newLimitedFS(1<<30), 16<<20)
	defer store.disk.pinVersion().close()
	guard := &compactionGuard{store: store, storedBytes: 1 << 30, maxReaderAge: time.Hour}
	store.disk.compactionGuards.Store(guard, nil)
	for range 10 {
		require.NoError(t, writeCompactionOutput(t, store))
	}
	require.Positive(t, guard.readerWaitNanoseconds.Load())
	require.Less(t, time.Duration(guard.readerWaitNanoseconds.Load()), 3*space.MaxTransientReaderAge)
}

func TestFailedCompactionsKeepAllValues(t *testing.T) {
	// The small table fails at its end, the large ones at a step.
	for _, valueBytes := range []int{20, garbageValueBytes} {
		store := openTestStore(t, newLimitedFS(1<<30), 16<<20)
		writeAllKeys(t, store, 10)
		writeAllKeys(t, store, valueBytes)
		store.SetImporting(true)
		guard := &compactionGuard{store: store, storedBytes: 1 << 30}
		store.disk.compactionGuards.Store(guard, nil)
		for range maxGuardFailureCount + 1 {
			store.CompactDeletedData(t.Context())
			snapshot := store.TakeSnapshot(slot.NewFullSet())
			for number := range garbageKeyCount {
				it := snapshot.NewIterator(slot.ID(number%garbageSlotCount), makeNumberedKey(number), nil)
				require.True(t, it.First())
				require.Equal(t, makeNumberedValue(number, valueBytes), it.Value())
				it.Close()
			}
			snapshot.Close()
		}
		require.Greater(t, guard.failureCount.Load(), int32(maxGuardFailureCount))
	}
}

func TestReaderPostponesTheCompactionOfAFullDiskOnlyBriefly(t *testing.T) {
	t.Parallel()
	fs := newLimitedFS(1 << 30)
	store := openCompactedStore(t, fs)
	defer store.disk.pinVersion().close()
	time.Sleep(space.MaxTransientReaderAge)
	storedBytes, start := store.GetStats().DiskBytes, time.Now()
	fs.capacityBytes.Store(storedBytes + 1<<20)
	require.Eventually(t, func() bool {
		store.disk.ballast.ReleaseCheckpoint() // The simulated ballast takes no space.
		return !store.isCompactionPostponed(storedBytes, space.MaxTransientReaderAge)
	}, space.MaxTransientFullDuration+3*testTimeout, pollInterval)
	require.Greater(t, time.Since(start), space.MaxTransientFullDuration)
}

func TestHardLinkedTablesPostponeCompaction(t *testing.T) {
	t.Parallel()
	directory, linkPath := t.TempDir(), filepath.Join(t.TempDir(), "staged.sst")
	store, err := Open(Options{Directory: directory})
	require.NoError(t, err)
	defer store.Close()
	// The file is sparse.
	tablePath := filepath.Join(directory, "imported.sst")
	require.NoError(t, os.WriteFile(tablePath, nil, 0o600))
	storedBytes := store.MeasureSpareBytes(space.BulkRestore)
	require.NoError(t, os.Truncate(tablePath, storedBytes))
	require.NoError(t, os.Link(tablePath, linkPath))
	store.measureLinkedTables()
	require.True(t, store.isCompactionPostponed(space.UnlimitedBytes/2, space.MaxReclaimReaderAge))
	require.NoError(t, os.Remove(linkPath))
	require.Eventually(t, func() bool { return !store.isCompactionPostponed(space.UnlimitedBytes/2, space.MaxReclaimReaderAge) }, 3*testTimeout, pollInterval)
}

func TestCheckpointOfEarlierWritesStartsNoCompactionBesideAnImport(t *testing.T) {
	t.Parallel()
	fs := newLimitedFS(1 << 30)
	store := openCompactedStore(t, fs)
	store.sampleDisk()
	putNumberedKeys(store, garbageSlotCount, int(store.limits.generationBytes*3/4/garbageValueBytes), garbageValueBytes)
	store.SetImporting(true)
	store.sampleDisk()
	require.NoError(t, store.Flush(t.Context()))
	// The import has used its spare space.
	fs.capacityBytes.Store(store.GetStats().DiskBytes + 1<<20)
	store.sampleDisk()
	require.True(t, store.disk.policy.getState().IsSpaceKeptForImport())
}
