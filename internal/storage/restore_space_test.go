package storage

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/space"
)

func TestRestoreStopsBeforeTheDiskIsExhausted(t *testing.T) {
	source := openTestStore(t, vfs.NewMem(), 2<<20)
	putNumberedKeys(source, 1, 8000, 1000)
	snapshot := source.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	var stream bytes.Buffer
	_, err := snapshot.WriteTo(&stream)
	require.NoError(t, err)

	fs := newLimitedFS(3 << 20)
	store := openTestStore(t, fs, 2<<20)
	require.ErrorIs(t, store.Restore(snapshot.GetIndex(), bytes.NewReader(stream.Bytes())), ErrNoSpace)
	require.Zero(t, fs.refusalCount.Load())
	require.True(t, store.IsDiskFull())

	retry := bytes.NewReader(stream.Bytes())
	err = store.Restore(snapshot.GetIndex(), retry)
	require.ErrorIs(t, err, ErrNoSpace)
	require.NotErrorIs(t, err, ErrOldStateTooLarge, "giving up an empty store gains nothing")
	require.Equal(t, stream.Len(), retry.Len(), "a retry must not repeat the transfer")

	fs.capacityBytes.Store(1 << 30)
	require.NoError(t, store.Restore(snapshot.GetIndex(), retry))
	require.Nil(t, store.getRecentRestoreRefusal())
	// The other cause of IsDiskFull is a periodic sample, which may predate the new capacity.
	require.Eventually(t, func() bool { return !store.IsDiskFull() }, restoreRetryInterval/2, time.Millisecond)
}

func TestRestoreIsRetriedOnceAnotherWriterHasFreedItsSpace(t *testing.T) {
	const capacityBytes = 1 << 30
	fs := newLimitedFS(capacityBytes)
	store := openTestStore(t, fs, 2<<20)
	require.ErrorIs(t, store.guardRestoreSpace(func() error {
		fs.capacityBytes.Store(1 << 20)
		return store.CheckBulkWrite(space.BulkRepair, 2<<20)
	}), ErrNoSpace)
	require.ErrorIs(t, store.guardRestoreSpace(func() error { return nil }), ErrNoSpace)
	fs.capacityBytes.Store(capacityBytes)
	require.NoError(t, store.guardRestoreSpace(func() error { return nil }))
}
