package fsutil

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadReturnsTheWrittenValueOrAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	var value map[string]int
	require.ErrorIs(t, ReadStateFile(path, 1, &value), fs.ErrNotExist)
	require.NoError(t, WriteStateFile(path, 1, map[string]int{"a<b": 7}))
	require.NoError(t, ReadStateFile(path, 1, &value))
	require.Equal(t, map[string]int{"a<b": 7}, value)
	require.ErrorContains(t, ReadStateFile(path, 2, &value), "has format 1")

	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for index := range original {
		damaged := slices.Clone(original)
		damaged[index] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o644))
		require.ErrorIs(t, ReadStateFile(path, 1, &value), ErrCorruptStateFile, "byte %d", index)
	}
}
