package faulthook

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPowerLossKeepsSyncedBytesAndAPrefixOfTheRest(t *testing.T) {
	const syncedBytes, overwriteOffset = 2000, 1000
	survivorCounts := map[int]bool{}
	for seed := range uint64(50) {
		directory := t.TempDir()
		fileSystem, path := NewUndoFS(vfs.Default, directory), filepath.Join(directory, "data")
		file, err := fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Repeat([]byte{'s'}, syncedBytes))
		require.NoError(t, err)
		require.NoError(t, file.SyncData())
		_, err = file.WriteAt(bytes.Repeat([]byte{'u'}, syncedBytes-overwriteOffset), overwriteOffset)
		require.NoError(t, err)
		_, err = file.Write(bytes.Repeat([]byte{'u'}, 3000))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.NoError(t, fileSystem.Rename(path+".new", path))

		require.NoError(t, SealJournals(directory))
		lostCount, err := LoseUnsyncedWrites(directory, rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, err)
		require.Positive(t, lostCount)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Regexp(t, `^s{1000}(u*s*)$`, string(content))
		survivorCount := bytes.Count(content, []byte{'u'})
		require.Len(t, content, max(syncedBytes, overwriteOffset+survivorCount))
		survivorCounts[survivorCount] = true
	}
	require.True(t, survivorCounts[0])
	require.Greater(t, len(survivorCounts), 3)
}

func TestSyncThroughAnotherHandleMakesWritesDurable(t *testing.T) {
	directory := t.TempDir()
	fileSystem, path := NewUndoFS(vfs.Default, directory), filepath.Join(directory, "data")
	writer, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.Write([]byte("kept"))
	require.NoError(t, err)
	reader, err := fileSystem.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, reader.Sync())

	lostCount, err := LoseUnsyncedWrites(directory, rand.New(rand.NewPCG(0, 0)))
	require.NoError(t, err)
	require.Zero(t, lostCount)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "kept", string(content))
}
