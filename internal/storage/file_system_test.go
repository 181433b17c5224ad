package storage

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/space"
)

type sizelessFS struct{ vfs.FS }

func (sizelessFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestFileSystemWithoutASizeAcceptsBulkWrites(t *testing.T) {
	store := openTestStore(t, sizelessFS{vfs.NewMem()}, 2<<20)
	require.NoError(t, store.CheckBulkWrite(space.BulkImport, 1<<30))
}

func TestDiskIsFullWhileAWriteWaitsDespiteFreeBytes(t *testing.T) {
	store, attemptCount := openTestStore(t, vfs.NewMem(), 2<<20), 0
	require.NoError(t, store.retryWhileDiskFull("write", func() error {
		if attemptCount++; attemptCount <= 2 {
			return syscall.ENOSPC
		}
		require.True(t, store.IsDiskFull())
		return nil
	}))
	require.False(t, store.IsDiskFull())
}
