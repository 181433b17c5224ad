package fsutil

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheLastNameFreesTheBlocks(t *testing.T) {
	directory, expected := t.TempDir(), bytes.Repeat([]byte("data"), stepBytes)
	first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
	require.NoError(t, os.WriteFile(first, expected, 0o600))
	require.NoError(t, os.Link(first, second))

	require.NoError(t, RemoveGradually(t.Context(), vfs.Default, first))
	require.NoFileExists(t, first)
	actual, err := os.ReadFile(second)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the other name's contents changed")

	reader, err := os.Open(second)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, RemoveGradually(t.Context(), vfs.Default, second))
	require.NoFileExists(t, second)
	info, err := reader.Stat()
	require.NoError(t, err)
	require.EqualValues(t, stepBytes, info.Size())

	require.ErrorIs(t, RemoveGradually(t.Context(), vfs.Default, second), os.ErrNotExist)
}
