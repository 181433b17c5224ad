package storage

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// limitedFS is a disk of capacityBytes that holds only the store.
type limitedFS struct {
	vfs.FS
	capacityBytes atomic.Int64
	refusalCount  atomic.Int64
}

func (f *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	var usedBytes int64
	for _, directory := range []string{testDirectory, f.PathJoin(testDirectory, scratchDirectory)} {
		names, _ := f.List(directory)
		for _, name := range names {
			if info, err := f.Stat(f.PathJoin(directory, name)); err == nil {
				usedBytes += info.Size()
			}
		}
	}
	capacityBytes := f.capacityBytes.Load()
	return vfs.DiskUsage{TotalBytes: uint64(capacityBytes), AvailBytes: uint64(max(capacityBytes-usedBytes, 0))}, nil
}

func (f *limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if usage, _ := f.GetDiskUsage(name); usage.AvailBytes == 0 {
		f.refusalCount.Add(1)
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func newLimitedFS(capacityBytes int64) *limitedFS {
	fs := &limitedFS{FS: vfs.NewMem()}
	fs.capacityBytes.Store(capacityBytes)
	return fs
}

func TestFullStoreFreesTheSpaceOfDeletedKeys(t *testing.T) {
	const keyCount, keysPerSlot, valueBytes = 4000, 200, 4000
	for name, isFullDuringDeletes := range map[string]bool{"deleted while full": true, "deleted shortly before": false} {
		t.Run(name, func(t *testing.T) {
			fs := newLimitedFS(24 << 20)
			store := openTestStore(t, fs, 2<<20)
			for number := range keyCount {
				applyEntry(store, effects.AppendPut(nil, slot.ID(number/keysPerSlot), makeNumberedKey(number), makeNumberedValue(number, valueBytes)))
			}
			require.NoError(t, store.Flush(t.Context()))
			fillDisk := func() {
				fs.capacityBytes.Store(19 << 20)
				store.sampleDisk()
			}
			if isFullDuringDeletes {
				fillDisk()
				require.True(t, store.IsDiskFull())
			}
			for number := 0; number < keyCount; number += 2 {
				applyEntry(store, effects.AppendDelete(nil, slot.ID(number/keysPerSlot), makeNumberedKey(number)))
			}
			require.NoError(t, store.Flush(t.Context()))
			fillDisk()
			for deadline, isFull := time.Now().Add(testTimeout), true; isFull; time.Sleep(10 * pollInterval) {
				start := time.Now()
				if store.reclaimSpace(); isRaceDetectorEnabled {
					// The instrumented compaction needs seconds of CPU time.
					deadline = deadline.Add(time.Since(start))
				}
				store.sampleDisk()
				isFull = store.IsDiskFull()
				require.Positive(t, time.Until(deadline), "the space was not freed within testTimeout")
			}
			value, _ := store.Get(0, makeNumberedKey(1))
			require.Equal(t, makeNumberedValue(1, valueBytes), value)
		})
	}
}

func TestCheckpointWaitsForDiskSpace(t *testing.T) {
	fs := newLimitedFS(1 << 30)
	store := openTestStore(t, fs, 2<<20)
	fs.capacityBytes.Store(0)
	putNumberedKeys(store, 1, 10, 100)
	store.RequestCheckpoint()
	require.Eventually(t, func() bool { return fs.refusalCount.Load() > 0 }, testTimeout, pollInterval)
	require.Zero(t, store.GetDurableIndex())
	snapshot := store.TakeSnapshot(slot.NewSet(0))
	require.Len(t, readSlot(snapshot, 0), 10, "an export needs no disk space")
	snapshot.Close()

	fs.capacityBytes.Store(1 << 30)
	require.NoError(t, store.Flush(t.Context()))
	require.EqualValues(t, 10, store.GetDurableIndex())
}

// createClosedStore returns a file system with a store of 1000 numbered keys.
func createClosedStore(t *testing.T) vfs.FS {
	fs := vfs.NewMem()
	store, err := Open(Options{Directory: testDirectory, FS: fs})
	require.NoError(t, err)
	putNumberedKeys(store, 1, 1000, 100)
	require.NoError(t, store.Close())
	return fs
}

// findLargestFile returns the largest file of the store whose name contains pattern.
func findLargestFile(t *testing.T, fs vfs.FS, pattern string) (path string, size int64) {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		info, err := fs.Stat(fs.PathJoin(testDirectory, name))
		require.NoError(t, err)
		if strings.Contains(name, pattern) && info.Size() > size {
			path, size = fs.PathJoin(testDirectory, name), info.Size()
		}
	}
	return path, size
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int64) { flipBitAt(t, fs, path, offset, 2) }

func TestFlippedBitInTableIsFatal(t *testing.T) {
	fs := createClosedStore(t)
	path, _ := findLargestFile(t, fs, ".sst")
	flipBit(t, fs, path, 100)
	var reported error
	store, err := Open(Options{Directory: testDirectory, FS: fs, OnFatal: func(err error) { reported = err }})
	require.NoError(t, err)
	require.Panics(t, func() { store.Get(0, makeNumberedKey(0)) })
	require.ErrorIs(t, reported, ErrCorruption)
}

func TestOpenReportsMissingTableAsCorruption(t *testing.T) {
	fs := createClosedStore(t)
	path, _ := findLargestFile(t, fs, ".sst")
	require.NoError(t, fs.Remove(path))
	_, err := Open(Options{Directory: testDirectory, FS: fs})
	require.ErrorIs(t, err, ErrCorruption)
}

// A damaged last record of the manifest looks like a torn write. The store is
// then at an earlier checkpoint, which the replica detects by its index.
func TestFlippedBitInManifestNeverYieldsPartialState(t *testing.T) {
	_, size := findLargestFile(t, createClosedStore(t), "MANIFEST-")
	for offset := int64(0); offset < size; offset += 5 {
		fs := createClosedStore(t)
		path, size := findLargestFile(t, fs, "MANIFEST-")
		flipBit(t, fs, path, offset%size)
		store, err := Open(Options{Directory: testDirectory, FS: fs})
		if err != nil {
			require.ErrorIs(t, err, ErrCorruption, "offset %d", offset)
			continue
		}
		snapshot := store.TakeSnapshot(slot.NewSet(0))
		require.Len(t, readSlot(snapshot, 0), int(store.GetAppliedIndex()), "offset %d", offset)
		snapshot.Close()
		require.NoError(t, store.Close())
	}
}

func TestOpenRefusesNewerFormatAndLockedDirectory(t *testing.T) {
	fs := createClosedStore(t)
	store, err := Open(Options{Directory: testDirectory, FS: fs})
	require.NoError(t, err)
	_, err = Open(Options{Directory: testDirectory, FS: fs})
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrCorruption)

	encoded := (&checkpointRecord{}).encode()
	encoded[0] = FormatVersion + 1
	require.NoError(t, store.disk.database.Set(checkpointKey, encoded, pebble.NoSync))
	require.NoError(t, errors.Join(store.disk.database.Flush(), store.Close()))
	_, err = Open(Options{Directory: testDirectory, FS: fs})
	require.ErrorContains(t, err, "format version 2; this binary supports 1")
	require.NotErrorIs(t, err, ErrCorruption)
}
