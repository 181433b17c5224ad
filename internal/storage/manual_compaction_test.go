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

func TestCompactionOfDeletedDataEndsWhileAnotherKeepsFailing(t *testing.T) {
	t.Parallel()
	var failureCount atomic.Int32
	store := openTestStore(t, &compactionHookFS{vfs.NewMem(), func() error {
		failureCount.Add(1)
		return syscall.ENOSPC
	}}, 4<<20)
	for range level0CompactionSublevels + 2 {
		putNumberedKeys(store, 4, 16, 1<<10)
		require.NoError(t, store.Flush(t.Context()))
	}
	require.Eventually(t, func() bool { return failureCount.Load() > 1 }, testTimeout, pollInterval)
	applyEntry(store, effects.AppendDeleteRange(nil, 1, nil, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	store.CompactDeletedData(ctx)
	require.NoError(t, ctx.Err())
}
