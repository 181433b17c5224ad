package storage

import (
	"bytes"
	"slices"
	"testing"

	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/stretchr/testify/require"
)

// The store has no restore marker, like one that release 0.2.0 has restored.
func TestFlippedBitInTheManifestIsReportedAndSalvaged(t *testing.T) {
	options := Options{Directory: testDirectory, FS: createClosedStore(t)}
	path, manifest := readManifest(options)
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
	path, manifest := readManifest(options)
	for length := range manifest {
		writeTestFile(t, options.FS, path, slices.Clone(manifest[:length]))
		require.NoError(t, checkManifest(options), "length %d", length)
	}
	writeTestFile(t, options.FS, path, slices.Concat(manifest, make([]byte, 100)))
	require.NoError(t, checkManifest(options))
	writeTestFile(t, options.FS, path, slices.Concat(manifest[:len(manifest)-6], []byte("damage")))
	_, err := Open(options)
	require.ErrorIs(t, err, ErrCorruption)
}

func TestChunksOfPebblesWriterAreValid(t *testing.T) {
	for paddingBytes := range 2 * manifestChunkHeaderBytes {
		var manifest bytes.Buffer
		writer := pebblerecord.NewWriter(&manifest)
		for _, length := range []int{manifestBlockBytes - manifestChunkHeaderBytes - paddingBytes, 3 * manifestBlockBytes, 1} {
			_, err := writer.WriteRecord(bytes.Repeat([]byte{1}, length))
			require.NoError(t, err)
		}
		require.NoError(t, writer.Close())
		require.Equal(t, -1, findInvalidChunk(manifest.Bytes()))
	}
}
