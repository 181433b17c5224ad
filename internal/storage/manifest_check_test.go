package storage

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/integrity"
)

// The store has no restore marker, like one that release 0.2.0 has restored.
func TestFlippedBitInTheManifestIsReportedAndSalvaged(t *testing.T) {
	options := Options{Directory: testDirectory, FS: createClosedStore(t)}
	path, manifest := readTestManifest(t, options.FS)
	require.NotEmpty(t, manifest)
	for offset := range manifest {
		damaged := slices.Clone(manifest)
		damaged[offset] ^= 1 << (offset % 8)
		writeTestFile(t, options.FS, path, damaged)
		_, err := Open(options)
		require.ErrorIs(t, err, ErrCorruption, "offset %d", offset)
		store, err := OpenDamaged(options)
		require.NoError(t, err, "offset %d", offset)
		require.EqualValues(t, 1000, store.GetIndex(), "offset %d", offset)
		require.NoError(t, store.Close())
	}
}

func TestOverwrittenEndOfTheManifestIsReportedAndATornOneIsNot(t *testing.T) {
	options := Options{Directory: testDirectory, FS: createClosedStore(t)}
	path, manifest := readTestManifest(t, options.FS)
	for length := range manifest {
		writeTestFile(t, options.FS, path, slices.Clone(manifest[:length]))
		require.NoError(t, integrity.CheckManifest(options.getLocation()), "length %d", length)
	}
	writeTestFile(t, options.FS, path, slices.Concat(manifest, make([]byte, 100)))
	require.NoError(t, integrity.CheckManifest(options.getLocation()))
	writeTestFile(t, options.FS, path, slices.Concat(manifest[:len(manifest)-6], []byte("damage")))
	_, err := Open(options)
	require.ErrorIs(t, err, ErrCorruption)
}

func readTestManifest(t *testing.T, fs vfs.FS) (path string, content []byte) {
	path, _ = findLargestFile(t, fs, "MANIFEST-")
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err = io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return path, content
}
