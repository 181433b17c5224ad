package storage

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/integrity"
)

func TestBlockedReadOfATableIsReportedUntilItEnds(t *testing.T) {
	t.Parallel()
	const keyCount = 5000 // The values exceed the cache.
	var isStalled atomic.Bool
	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	blockedRead := make(chan struct{}, 1)
	store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && isStalled.Load() && filepath.Dir(op.Path) == testDirectory && integrity.IsTable(op.Path) {
			select {
			case blockedRead <- struct{}{}:
			default:
			}
			<-stall.Done()
		}
		return nil
	})), 16<<20)
	putNumberedKeys(store, 1, keyCount, garbageValueBytes)
	require.NoError(t, store.Flush(t.Context()))
	isStalled.Store(true)
	var reader sync.WaitGroup
	reader.Go(func() {
		for number := range keyCount {
			store.Get(0, makeNumberedKey(number))
		}
	})
	require.Eventually(t, func() bool { return len(blockedRead) > 0 }, testTimeout, pollInterval)
	store.PollSlowRead()
	require.False(t, store.IsReadStalled())
	for range 10 {
		require.True(t, store.PollSlowRead())
	}
	require.True(t, store.IsReadStalled())
	endStall()
	reader.Wait()
	require.Eventually(t, func() bool { return !store.PollSlowRead() }, testTimeout, pollInterval)
	require.False(t, store.IsReadStalled())
}
