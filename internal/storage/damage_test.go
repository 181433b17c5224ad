package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage/pointread"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

const footerBytes = 53

func flipBitAt(t *testing.T, fs vfs.FS, path string, offset int64, bitIndex int) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	var data [1]byte
	_, err = file.ReadAt(data[:], offset)
	require.NoError(t, err)
	data[0] ^= 1 << bitIndex
	_, err = file.WriteAt(data[:], offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func cloneStore(t *testing.T, source vfs.FS) vfs.FS {
	cloned := vfs.NewMem()
	_, err := vfs.Clone(source, cloned, testDirectory, testDirectory)
	require.NoError(t, err)
	return cloned
}

// The footer has no checksum, and some of its bytes are padding.
func TestFlippedBitInAFooterIsHarmlessOrReported(t *testing.T) {
	intact := createClosedStore(t)
	path, size := findLargestFile(t, intact, ".sst")
	detectedCount := 0
	for bit := range int64(8 * footerBytes) {
		fs := cloneStore(t, intact)
		flipBitAt(t, fs, path, size-1-bit/8, int(bit%8))
		// Background work must not report it, because OnFatal cannot end the test's process.
		d, err := openDisk(Options{Directory: testDirectory, FS: fs}.applyDefaults(), divideMemoryBudget(1<<20))
		require.NoError(t, err)
		value, _, err := d.pointReader.GetValue(d.database, new(pointread.LastBlock), new(valueBuffer), appendDiskKey(nil, 0, makeNumberedKey(500)))
		if err == nil {
			require.Equal(t, makeNumberedValue(500, 100), value, "bit %d", bit)
		} else {
			require.ErrorIs(t, d.describeError("read", err), ErrCorruption, "bit %d", bit)
			detectedCount++
		}
		require.NoError(t, d.release())
	}
	require.Greater(t, detectedCount, 8*12)
}

func TestUnreadableTableIsCorruption(t *testing.T) {
	intact := createClosedStore(t)
	path, _ := findLargestFile(t, intact, ".sst")
	var isFailing atomic.Bool
	var reported error
	store, err := Open(Options{Directory: testDirectory, OnFatal: func(err error) { reported = err }, FS: errorfs.Wrap(intact, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && operation.Path == path && operation.Offset == 0 {
			return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
		}
		return nil
	}))})
	require.NoError(t, err)
	isFailing.Store(true)
	require.ErrorIs(t, store.disk.scrubTables(t.Context(), 0), ErrCorruption)
	require.Panics(t, func() { store.Get(0, makeNumberedKey(0)) })
	require.ErrorIs(t, reported, ErrCorruption)
	reported = nil
	require.Panics(t, func() { store.loadRange(0, nil, nil, 1) })
	require.ErrorIs(t, reported, ErrCorruption)
}

// It runs on the operating system's file system, which may have direct I/O.
func TestScrubberFindsDamageInEveryPartOfATable(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(Options{Directory: directory})
	require.NoError(t, err)
	defer store.Close()
	putNumberedKeys(store, 1, 1000, 1000)
	require.NoError(t, store.Flush(t.Context()))
	paths, err := store.disk.listTablePaths()
	require.NoError(t, err)
	info, err := vfs.Default.Stat(paths[0])
	require.NoError(t, err)
	require.Greater(t, info.Size(), int64(2*scrubReadBytes))

	const readInterval = 5 * time.Millisecond
	startedAt := time.Now()
	require.NoError(t, store.disk.scrubTables(t.Context(), readInterval))
	require.Greater(t, time.Since(startedAt), time.Duration(info.Size()/scrubReadBytes)*readInterval)
	for _, distance := range []int64{1, 12, footerBytes + 10, 500, 2000, 4000, info.Size() / 2, info.Size()} {
		flipBitAt(t, vfs.Default, paths[0], info.Size()-distance, 0)
		require.ErrorIs(t, store.disk.scrubTables(t.Context(), 0), ErrCorruption, "%d bytes before the end", distance)
		flipBitAt(t, vfs.Default, paths[0], info.Size()-distance, 0)
	}
}

func TestScrubberIgnoresATableThatIsDeletedMeanwhile(t *testing.T) {
	var store *Store
	var deletedPath atomic.Pointer[string]
	store = openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Only the scrubber reads a table from its start.
		if path := deletedPath.Load(); path != nil && operation.Path == *path && operation.Kind == errorfs.OpFileReadAt && operation.Offset == 0 {
			deletedPath.Store(nil)
			_, err := store.disk.tryExcise(slot.NewFullSet())
			return errors.Join(err, io.EOF)
		}
		return nil
	})), 2<<20)
	putNumberedKeys(store, 1, 100, 1000)
	require.NoError(t, store.Flush(t.Context()))
	paths, err := store.disk.listTablePaths()
	require.NoError(t, err)
	deletedPath.Store(&paths[0])
	require.NoError(t, store.disk.scrubTables(t.Context(), 0))
	require.Nil(t, deletedPath.Load())
}

// createReplica returns a closed store that has applied entries.
func createReplica(t *testing.T, entries []effects.Effects) vfs.FS {
	fs := vfs.NewMem()
	store, err := Open(Options{Directory: testDirectory, FS: fs})
	require.NoError(t, err)
	for _, effects := range entries {
		applyEntry(store, effects)
	}
	require.NoError(t, store.Close())
	return fs
}

func openDamagedStore(t *testing.T, fs vfs.FS) *DamagedStore {
	store, err := OpenDamaged(Options{Directory: testDirectory, FS: fs})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestSalvagedStateIsExactAfterTheReplay(t *testing.T) {
	const keyCount, ownIndex, peerIndex = 2000, 2500, 3000
	random, expected := rand.New(rand.NewPCG(1, 0)), newModel()
	var entries []effects.Effects
	for index := range peerIndex {
		encodedEffects := effects.AppendPut(nil, slot.ID(index%2), makeNumberedKey(index), makeNumberedValue(index, 1000))
		if number := random.IntN(keyCount); index >= keyCount && index%2 == 0 {
			encodedEffects = effects.AppendDelete(nil, slot.ID(number%2), makeNumberedKey(number))
		} else if index >= keyCount {
			encodedEffects = effects.AppendPut(nil, slot.ID(number%2), makeNumberedKey(number), makeNumberedValue(index, 1000))
		}
		entries = append(entries, encodedEffects)
		expected.apply(encodedEffects)
	}
	flipBitAtFraction := func(divisor int64) func(vfs.FS) {
		return func(fs vfs.FS) {
			path, size := findLargestFile(t, fs, ".sst")
			flipBit(t, fs, path, size/divisor)
		}
	}
	peerFS := createReplica(t, entries)
	flipBitAtFraction(2)(peerFS)
	peer := openDamagedStore(t, peerFS)
	readPeer := func(start, end Cursor, minIndex, maxIndex uint64) (Chunk, error) {
		require.True(t, minIndex <= peerIndex && peerIndex <= maxIndex)
		return peer.ReadChunk(start, end)
	}

	ownFS := createReplica(t, entries[:ownIndex])
	flipBitAtFraction(5)(ownFS)
	var stream bytes.Buffer
	require.NoError(t, openDamagedStore(t, ownFS).WriteSalvaged(&stream, readPeer, peerIndex, ownIndex))
	fs := vfs.NewMem()
	store, err := Open(Options{Directory: testDirectory, FS: fs})
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.Restore(ownIndex, &stream), store.Close()))
	store = openTestStore(t, fs, 2<<20)
	for _, encodedEffects := range entries[ownIndex:] {
		require.False(t, store.IsExact())
		applyEntry(store, encodedEffects)
	}
	require.True(t, store.IsExact())
	requireStore(t, store, expected)
	_, hasExactIndex := store.Get(MetadataSlot, exactIndexKey)
	require.False(t, hasExactIndex)

	// A range that no replica can read is never skipped.
	ownFS = createReplica(t, entries[:ownIndex])
	path, _ := findLargestFile(t, ownFS, ".sst")
	require.NoError(t, ownFS.Remove(path))
	require.ErrorIs(t, openDamagedStore(t, ownFS).WriteSalvaged(io.Discard, readPeer, peerIndex, ownIndex), ErrCorruption)
}

func TestSalvageTakesDamagedMetadataFromALaterStore(t *testing.T) {
	var entries []effects.Effects
	for number := range 300 {
		entries = append(entries, effects.AppendPut(nil, MetadataSlot, makeNumberedKey(number), makeNumberedValue(number, 1000)))
	}
	ownFS, ownIndex := createReplica(t, entries), uint64(len(entries))
	path, size := findLargestFile(t, ownFS, ".sst")
	flipBit(t, ownFS, path, size/5)
	own, peer := openDamagedStore(t, ownFS), openDamagedStore(t, createReplica(t, append(entries, effects.AppendPut(nil, 0, []byte("key"), nil))))
	readPeer := func(start, end Cursor, _, maxIndex uint64) (Chunk, error) {
		if peer.GetIndex() > maxIndex {
			return Chunk{}, io.EOF
		}
		return peer.ReadChunk(start, end)
	}
	require.ErrorIs(t, own.WriteSalvaged(io.Discard, readPeer, ownIndex+1, ownIndex), ErrCorruption)
	require.NoError(t, own.WriteSalvaged(io.Discard, readPeer, ownIndex+1, ownIndex+1))
}

func TestFlippedBitInTheCheckpointRecordIsSalvaged(t *testing.T) {
	options := Options{Directory: testDirectory, FS: createClosedStore(t)}
	store, err := Open(options)
	require.NoError(t, err)
	putNumberedKeys(store, 1, 10, 50) // The first checkpoint's record stays in its own table.
	require.NoError(t, store.Close())
	intact, err := OpenDamaged(options)
	require.NoError(t, err)
	expected, readErr := intact.ReadChunk(Cursor{}, Cursor{Slot: SlotLimit})
	levels, err := intact.database.SSTables()
	require.NoError(t, errors.Join(readErr, err, intact.Close()))
	require.EqualValues(t, 1010, expected.Index)
	table := levels[0][len(levels[0])-1]
	require.Equal(t, checkpointKey, table.Smallest.UserKey)
	path := options.FS.PathJoin(testDirectory, fmt.Sprintf("%s.sst", table.FileNum))

	for offset := int64(0); offset < int64(table.Size)-footerBytes; offset += 29 {
		flipBitAt(t, options.FS, path, offset, int(offset%8))
		damaged, err := OpenDamaged(options)
		require.NoError(t, err, "offset %d", offset)
		actual, err := damaged.ReadChunk(Cursor{}, Cursor{Slot: SlotLimit})
		require.NoError(t, errors.Join(err, damaged.Close()))
		require.Equal(t, expected, actual, "offset %d", offset)
		flipBitAt(t, options.FS, path, offset, int(offset%8))
	}

	// The MANIFEST replaces a record that cannot be corrected, and the earlier record must not.
	for _, damageTable := range []func(){
		func() { flipBit(t, options.FS, path, 20); flipBit(t, options.FS, path, 21) },
		func() { flipBit(t, options.FS, path, int64(table.Size)-1) },
	} {
		damageTable()
		damaged, err := OpenDamaged(options)
		require.NoError(t, err)
		actual, err := damaged.ReadChunk(Cursor{}, Cursor{Slot: SlotLimit})
		require.NoError(t, errors.Join(err, damaged.Close()))
		require.Equal(t, expected, actual)
	}
}

func TestCheckpointRecordOfAnEarlierReleaseIsSalvagedOnlyFromItsTable(t *testing.T) {
	options := Options{Directory: testDirectory, FS: createClosedStore(t)}
	store, err := Open(options)
	require.NoError(t, err)
	writer := &tableWriter{disk: store.disk}
	require.True(t, writer.openTable())
	record := checkpointRecord{index: store.GetDurableIndex() + 1, slotsOnDisk: *store.slotsOnDisk.Load()}
	require.NoError(t, writer.table.Set(checkpointKey, record.encode()))
	writer.closeTable()
	require.NoError(t, store.disk.database.Ingest(t.Context(), writer.paths))
	levels, err := store.disk.database.SSTables()
	require.NoError(t, errors.Join(err, store.Close()))
	path := options.FS.PathJoin(testDirectory, fmt.Sprintf("%s.sst", levels[0][len(levels[0])-1].FileNum))

	flipBit(t, options.FS, path, 20)
	damaged, err := OpenDamaged(options)
	require.NoError(t, err)
	require.Equal(t, record.index, damaged.GetIndex())
	require.NoError(t, damaged.Close())

	// Neither the earlier record nor its index in the MANIFEST may replace it.
	flipBit(t, options.FS, path, 21)
	_, err = OpenDamaged(options)
	require.ErrorIs(t, err, ErrCorruption)
}
