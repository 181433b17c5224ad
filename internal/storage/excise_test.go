package storage

import (
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestExciseStopsAtABlockThatItCannotRead(t *testing.T) {
	const keyCount = 1000
	var entries []effects.Effects
	for number := range 3 * keyCount {
		entries = append(entries, effects.AppendPut(nil, slot.ID(number/keyCount), makeNumberedKey(number), makeNumberedValue(number, 100)))
	}
	for name, readError := range map[string]error{"read error": &fs.PathError{Op: "read", Err: syscall.EIO}, "short read": io.EOF, "flipped bits": nil} {
		t.Run(name, func(t *testing.T) {
			isReadError := readError != nil
			files := createReplica(t, entries)
			path, size := findLargestFile(t, files, ".sst")
			dataBytes := size * 3 / 4
			var isFailing atomic.Bool
			result := make(chan error, 1)
			// The store stays open, like that of a process that has exited.
			store, err := Open(Options{Directory: testDirectory, OnFatal: func(err error) { result <- err; select {} }, FS: failReads(readError, files, path, dataBytes, &isFailing)})
			require.NoError(t, err)
			isFailing.Store(isReadError)
			for offset := int64(0); offset < dataBytes && !isReadError; offset += 256 {
				flipBitAt(t, files, path, offset, 0)
			}
			go func() {
				_, err := store.disk.tryExcise(slot.NewSet(1))
				result <- err
			}()
			require.ErrorIs(t, <-result, ErrCorruption)
		})
	}
}

func failReads(readError error, files vfs.FS, path string, endOffset int64, isFailing *atomic.Bool) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && operation.Path == path && operation.Offset < endOffset {
			return readError
		}
		return nil
	}))
}

func TestExciseDeclinesScatteredSlots(t *testing.T) {
	store, err := Open(Options{Directory: testDirectory, FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	var slots slot.Set
	for index := range slot.ID(maxExcisedRangeCount + 1) {
		slots.Add(2 * index)
		isExcised, err := store.disk.tryExcise(slots)
		require.NoError(t, err)
		require.Equal(t, index < maxExcisedRangeCount, isExcised)
	}
}
