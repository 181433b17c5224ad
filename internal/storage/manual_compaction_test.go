package storage

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCancelledManualCompactionDoesNotPanic(t *testing.T) {
	var startedCount atomic.Int32
	isCancelled := make(chan struct{})
	store := openTestStore(t, &compactionHookFS{vfs.NewMem(), func() error {
		// A compaction that fails leaves Pebble's choice of the next one in place.
		if startedCount.Add(1) > 2 {
			return nil
		}
		<-isCancelled
		return errors.New("injected")
	}}, 64<<20)
	writeAllKeys(t, store, garbageValueBytes)
	writeAllKeys(t, store, garbageValueBytes)

	ctx, cancel := context.WithCancel(t.Context())
	var caller sync.WaitGroup
	caller.Go(func() { store.CompactDeletedData(ctx) })
	require.Eventually(t, func() bool { return startedCount.Load() > 0 }, testTimeout, pollInterval)
	cancel()
	caller.Wait()
	close(isCancelled)
	require.Eventually(t, func() bool {
		store.CompactDeletedData(t.Context())
		return store.GetStats().DiskBytes < 9<<20
	}, 3*testTimeout, 10*pollInterval)
}
