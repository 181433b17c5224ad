package storage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const garbageSlotCount, garbageKeyCount, garbageValueBytes = 100, 2000, 4000

func writeAllKeys(t *testing.T, store *Store, valueBytes int) {
	putNumberedKeys(store, garbageSlotCount, garbageKeyCount, valueBytes)
	require.NoError(t, store.Flush(t.Context()))
}

// openCompactedStore returns a store of 8 MB, all of it in the last level.
func openCompactedStore(t *testing.T, fs *limitedFS) *Store {
	store := openTestStore(t, fs, 16<<20)
	writeAllKeys(t, store, garbageValueBytes)
	store.CompactDeletedData(t.Context())
	waitForDiskBytesBelow(t, store, 9<<20)
	return store
}

func waitForDiskBytesBelow(t *testing.T, store *Store, maxBytes int64) {
	require.Eventually(t, func() bool { return store.GetStats().DiskBytes < maxBytes }, 3*testTimeout, pollInterval)
}

func TestOverwrittenValuesAreFreedBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	store := openCompactedStore(t, newLimitedFS(40<<20))
	writeAllKeys(t, store, garbageValueBytes)
	waitForDiskBytesBelow(t, store, 14<<20)
}

func TestFullStoreFreesValuesThatSmallOnesHaveReplaced(t *testing.T) {
	t.Parallel()
	fs := newLimitedFS(1 << 30)
	store := openCompactedStore(t, fs)
	writeAllKeys(t, store, 1)
	// The simulated ballast takes no space, so the disk must be full with it too.
	fs.capacityBytes.Store(store.GetStats().DiskBytes + 1<<20)
	store.disk.ballast.ReleaseCheckpoint()
	waitForDiskBytesBelow(t, store, 1<<20)
}

func TestSnapshotPostponesTheCompactionOfGarbageThatItKeeps(t *testing.T) {
	t.Parallel()
	fs := newLimitedFS(1 << 30)
	store := openCompactedStore(t, fs)
	writeAllKeys(t, store, garbageValueBytes)
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	time.Sleep(space.MaxTransientReaderAge)
	fs.capacityBytes.Store(32 << 20)
	store.sampleDisk()
	require.Less(t, store.disk.policy.getActions().GarbagePressure, int64(space.MergePressure))
	snapshot.Close()
	waitForDiskBytesBelow(t, store, 9<<20)
}

func TestSmallCheckpointsDoNotJoinLevel0IntoOneCompaction(t *testing.T) {
	t.Parallel()
	fs := newLimitedFS(1 << 30)
	store := openCompactedStore(t, fs)
	random := rand.New(rand.NewPCG(1, 1))
	for _, capacityBytes := range []int64{30 << 20, 27 << 20, 24 << 20} {
		fs.capacityBytes.Store(capacityBytes)
		require.Eventually(t, func() bool { return store.disk.reserveBytes.Load() == capacityBytes/3 }, testTimeout, pollInterval)
		for range garbageKeyCount / 20 {
			number := random.IntN(garbageKeyCount)
			applyEntry(store, effects.AppendDelete(nil, slot.ID(number%garbageSlotCount), makeNumberedKey(number)))
		}
		require.NoError(t, store.Flush(t.Context()))
	}
	spans := store.disk.listLevel0Spans()
	require.NotEmpty(t, spans)
	for _, span := range spans {
		require.Less(t, store.disk.estimateBytes(span.Start, span.End), int64(3<<20))
	}
}

func TestGarbagePressureDelaysCheckpointsGradually(t *testing.T) {
	var d disk
	for pressure, expected := range map[int64]time.Duration{space.SlowdownPressure: 0, 75: maxPacingDelay / 4, 100: maxPacingDelay, 400: maxPacingDelay} {
		d.policy.actions.GarbagePressure = pressure
		require.Equal(t, expected, d.computeGarbageDelay(), "pressure %d", pressure)
	}
}

func TestOverwritesBesideAnImportAreCompacted(t *testing.T) {
	t.Parallel()
	store := openCompactedStore(t, newLimitedFS(40<<20))
	store.SetImporting(true)
	store.sampleDisk()
	writeAllKeys(t, store, garbageValueBytes)
	waitForDiskBytesBelow(t, store, 14<<20)
}

func TestViewsAreLimitedOnlyWhileTheyKeepNeededSpace(t *testing.T) {
	t.Parallel()
	fs := newLimitedFS(1 << 30)
	store := openCompactedStore(t, fs)
	isLimited := func() bool {
		_, isLimited := store.GetMaxViewAge()
		return isLimited
	}
	version := store.disk.pinVersion()
	defer version.close()
	writeAllKeys(t, store, garbageValueBytes)
	store.sampleDisk()
	require.False(t, isLimited())
	store.disk.pinTimes.Store(version, time.Now().Add(-space.MaxReclaimReaderAge))
	fs.capacityBytes.Store(32 << 20)
	require.Eventually(t, isLimited, 3*testTimeout, pollInterval)
	version.close()
	require.Eventually(t, func() bool { return !isLimited() }, 3*testTimeout, pollInterval)
}

func TestViewsAreNotLimitedByTablesThatPredateThem(t *testing.T) {
	t.Parallel()
	fs := newLimitedFS(1 << 30)
	store := openCompactedStore(t, fs)
	writeAllKeys(t, store, garbageValueBytes)
	require.Eventually(t, func() bool { return !store.disk.measureConditions().HasReaderOpenedBefore(time.Now()) }, testTimeout, pollInterval)
	store.sampleDisk()
	store.disk.pinTimes.Store(t, time.Now().Add(-space.MaxReclaimReaderAge))
	fs.capacityBytes.Store(32 << 20)
	store.sampleDisk()
	_, isLimited := store.GetMaxViewAge()
	require.False(t, isLimited)
}
