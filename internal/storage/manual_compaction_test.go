package storage

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestCancelledManualCompactionDoesNotPanic(t *testing.T) {
	var startedCount atomic.Int32
	isCancelled := make(chan struct{})
	store := openTestStore(t, &compactionHookFS{vfs.NewMem(), func() error {
		if startedCount.Add(1) > 2 {
			return nil
		}
		<-isCancelled
		return errors.New("injected")
	}}, 16<<20)
	// Each slot gets two tables of its own.
	const valueBytes = 100 << 10
	slots := []slot.ID{0, 2, 4}
	for _, id := range slices.Repeat(slots, 2) {
		applyEntry(store, effects.AppendPut(nil, id, makeNumberedKey(0), makeNumberedValue(0, valueBytes)))
		require.NoError(t, store.Flush(t.Context()))
	}

	failCompactions := sync.OnceFunc(func() { close(isCancelled) })
	defer failCompactions()
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	// Two compactions run, and the third waits for a grant.
	for _, id := range slots {
		callers.Go(func() { store.compactPart(ctx, getDiskSpan(slot.Range{First: id, Last: id})) })
	}
	require.Eventually(t, func() bool {
		isWaiting, _ := store.disk.database.GetWaitingCompaction()
		return isWaiting && startedCount.Load() == 2
	}, testTimeout, pollInterval)
	cancel()
	callers.Wait()
	grant := store.disk.pebbleOptions.Experimental.CompactionScheduler.(*gatedScheduler).CompactionScheduler.(pebble.CompactionGrantHandle)
	require.True(t, store.disk.database.Schedule(grant))
	failCompactions()
	require.Eventually(t, func() bool {
		store.CompactDeletedData(t.Context())
		return store.GetStats().DiskBytes < 4*valueBytes
	}, 3*testTimeout, 10*pollInterval)
}

func TestSlotsThatSeveralCheckpointsHaveEmptiedAreFreedWithoutACompaction(t *testing.T) {
	const slotCount, valueBytes = 32, 100 << 10
	store := openTestStore(t, vfs.NewMem(), 4<<20)
	store.disk.pebbleOptions.Experimental.CompactionScheduler.(*gatedScheduler).isEnabled.Store(false)
	putNumberedKeys(store, slotCount, slotCount, valueBytes)
	applyEntry(store, effects.AppendPut(nil, slotCount, []byte("kept"), []byte("value")))
	require.NoError(t, store.Flush(t.Context()))
	for firstSlot := range slot.ID(2) {
		for id := firstSlot; id < slotCount; id += 2 {
			applyEntry(store, effects.AppendDeleteRange(nil, id, nil, nil))
		}
		require.NoError(t, store.Flush(t.Context()))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var caller sync.WaitGroup
	defer caller.Wait()
	defer cancel()
	caller.Go(func() { store.CompactDeletedData(ctx) })
	require.Eventually(t, func() bool { return store.GetStats().DiskBytes < slotCount*valueBytes/2 }, testTimeout, pollInterval)
	value, _ := store.Get(slotCount, []byte("kept"))
	require.Equal(t, "value", string(value))
}

func (s *Store) compactAll(ctx context.Context, storedBytes int64) {
	for part := range s.splitForCompaction(storedBytes) {
		s.compactPart(ctx, part)
	}
}

// smallCompactionsFS has no space for an output of a compaction above 8 KiB.
type smallCompactionsFS struct {
	vfs.FS
	failureCount atomic.Int32
}

type smallOutputFile struct {
	vfs.File
	fs        *smallCompactionsFS
	byteCount int
}

func (fs *smallCompactionsFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err == nil && category == compactionWriteCategory {
		file = &smallOutputFile{File: file, fs: fs}
	}
	return file, err
}

func (f *smallOutputFile) Write(data []byte) (int, error) {
	if f.byteCount += len(data); f.byteCount > 8<<10 {
		f.fs.failureCount.Add(1)
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func TestCompactionOfDeletedDataEndsWhileAnotherKeepsFailing(t *testing.T) {
	t.Parallel()
	fs := &smallCompactionsFS{FS: vfs.NewMem()}
	store := openTestStore(t, fs, 4<<20)
	// Pebble avoids the tables of a failed compaction for 30 s, so it takes many due compactions to exclude a manual one.
	const slotCount = 64
	for number := range slotCount * (level0CompactionSublevels/2 + 2) {
		applyEntry(store, effects.AppendPut(nil, slot.ID(number%slotCount), makeNumberedKey(0), makeNumberedValue(number, 16<<10)))
		require.NoError(t, store.Flush(t.Context()))
	}
	require.Eventually(t, func() bool { return fs.failureCount.Load() > 2 }, testTimeout, pollInterval)
	applyEntry(store, effects.AppendDeleteRange(nil, 1, nil, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	store.CompactDeletedData(ctx)
	require.NoError(t, ctx.Err())
}
