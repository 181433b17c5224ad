package storage

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableTableCausesNoBusyLoopDuringOpen(t *testing.T) {
	options := Options{Directory: testDirectory, FS: vfs.NewMem(), MemoryBudgetBytes: 2 << 20, Logger: slog.New(slog.DiscardHandler)}
	store, err := Open(options)
	require.NoError(t, err)
	putNumberedKeys(store, 1, 10, 10)
	require.NoError(t, store.Close())

	var failureCount atomic.Int64
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, ".sst") {
			return nil
		}
		failureCount.Add(1)
		return syscall.EIO
	}))
	startedAt := time.Now()
	d, err := openDisk(options.applyDefaults(), divideMemoryBudget(options.MemoryBudgetBytes))
	require.NoError(t, err)
	const retryCount = 10
	require.Eventually(t, func() bool { return failureCount.Load() > retryCount }, time.Minute, time.Millisecond)
	require.NoError(t, d.release())
	require.LessOrEqual(t, failureCount.Load(), 1+int64(time.Since(startedAt)/openRetryDelay))
}
