package storage

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

func hasFileWith(t *testing.T, files vfs.FS, text []byte) bool {
	names, err := files.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if file, err := files.Open(files.PathJoin(testDirectory, name)); err == nil {
			content, _ := io.ReadAll(file) // A subdirectory has no content.
			if require.NoError(t, file.Close()); bytes.Contains(content, text) {
				return true
			}
		}
	}
	return false
}

func TestErasureRemovesOverwrittenAndExcisedValues(t *testing.T) {
	files := vfs.NewMem()
	store, err := Open(lsm.Options{Directory: testDirectory, FS: files})
	require.NoError(t, err)
	var values [4][]byte
	for id := range values {
		values[id] = make([]byte, 64)
		_, _ = rand.Read(values[id]) // It never fails.
		applyEntry(store, effects.AppendPut(nil, slot.ID(id), []byte("key"), values[id]))
	}
	require.NoError(t, store.EraseDeletedData(t.Context()))
	applyEntry(store, effects.AppendPut(nil, 0, []byte("key"), []byte("new")))
	_, err = store.disk.TryExcise(slot.NewSet(2))
	require.NoError(t, err)
	require.True(t, hasFileWith(t, files, values[0]) && hasFileWith(t, files, values[2]))

	require.NoError(t, store.EraseDeletedData(t.Context()))
	require.NoError(t, store.Close())
	for id, isKept := range []bool{false, true, false, true} {
		require.Equal(t, isKept, hasFileWith(t, files, values[id]), "slot %d", id)
	}
}
