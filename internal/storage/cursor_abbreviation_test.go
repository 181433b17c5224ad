package storage_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestAbbreviatedCursorSkipsNoKey(t *testing.T) {
	makeCursor := func(suffix byte) storage.Cursor {
		return storage.Cursor{Key: append(bytes.Repeat([]byte("k"), 10_000), suffix)}
	}
	store := storagetest.NewStore(t)
	txn := storagetest.Begin(store, 0)
	txn.Put(makeCursor(1).Key, nil)
	txn.Put(makeCursor(3).Key, nil)
	storagetest.Commit(store, txn)
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()

	require.Less(t, len(makeCursor(3).Abbreviate().Key), 5000)
	require.True(t, snapshot.ResolveCursor(makeCursor(3).Abbreviate()).Equal(makeCursor(3)))
	// The key of another snapshot resolves to a position before it.
	require.Negative(t, bytes.Compare(snapshot.ResolveCursor(makeCursor(2).Abbreviate()).Key, makeCursor(2).Key))
}
