package storage

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestLastLevelHalvesHexadecimalValues(t *testing.T) {
	const keyCount, valueBytes = 1000, 1000
	options := Options{Directory: testDirectory, FS: vfs.NewMem(), OnFatal: func(err error) { panic(err) }}
	store, err := Open(options)
	require.NoError(t, err)
	random, values := rand.NewChaCha8([32]byte{}), make([][]byte, keyCount)
	for parity := range 2 {
		for number := parity; number < keyCount; number += 2 {
			digest := make([]byte, valueBytes/2)
			_, _ = random.Read(digest) // It never fails.
			values[number] = hex.AppendEncode(nil, digest)
			applyEntry(store, effects.AppendPut(nil, 0, makeNumberedKey(number), values[number]))
		}
		require.NoError(t, store.Flush(t.Context()))
	}
	store.compactAll(t.Context(), 1<<30)
	require.Less(t, store.disk.estimateBytes(appendDiskKey(nil, 0, nil), appendDiskKey(nil, 1, nil)), int64(keyCount*valueBytes*6/10))

	require.NoError(t, store.Close())
	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	for number, expected := range values {
		actual, _ := store.Get(0, makeNumberedKey(number))
		require.Equal(t, expected, actual)
	}
}
