package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"testing"

	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/integrity"
)

// tableRetainingFS deletes no table of Pebble. Every earlier state of the MANIFEST then finds its files,
// as when the process stops before it has deleted them.
type tableRetainingFS struct{ vfs.FS }

func (fs tableRetainingFS) Remove(name string) error {
	if integrity.IsTable(name) && fs.PathDir(name) == testDirectory {
		return nil
	}
	return fs.FS.Remove(name)
}

// iterateManifestPrefixes yields a copy of fs for each record of its MANIFEST, which is cut after that record.
func iterateManifestPrefixes(t *testing.T, fs vfs.FS) iter.Seq[vfs.FS] {
	path, content := readTestManifest(t, fs)
	return func(yield func(vfs.FS) bool) {
		for records := pebblerecord.NewReader(bytes.NewReader(content), 0); ; {
			next, err := records.Next()
			if errors.Is(err, io.EOF) {
				return
			}
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, next)
			require.NoError(t, err)
			cloned := vfs.NewMem()
			_, err = vfs.Clone(fs, cloned, "", "")
			require.NoError(t, err)
			writeTestFile(t, cloned, path, content[:records.Offset()])
			if !yield(cloned) {
				return
			}
		}
	}
}

// The state before a restore may belong to another history, so it is as wrong as a part of the snapshot.
func TestLostManifestSuffixNeverUndoesARestore(t *testing.T) {
	snapshot, restored := takeLayeredSnapshot(t)
	fs := tableRetainingFS{vfs.NewMem()}
	store, err := Open(Options{Directory: testDirectory, FS: fs})
	require.NoError(t, err)
	applyEntry(store, effects.AppendPut(nil, 255, []byte("key"), []byte("value")))
	require.NoError(t, store.Flush(t.Context()))
	for range 2 {
		require.NoError(t, store.RestoreTables(snapshot.GetIndex(), receiveParts(t, snapshot, fs)))
	}
	applyEntry(store, nil)
	require.NoError(t, store.Close())

	var detectedCount, harmlessCount int
	for damagedFS := range iterateManifestPrefixes(t, fs) {
		recovered, err := Open(Options{Directory: testDirectory, FS: damagedFS})
		if err != nil {
			require.ErrorIs(t, err, ErrCorruption)
			detectedCount++
			continue
		}
		require.GreaterOrEqual(t, recovered.GetDurableIndex(), snapshot.GetIndex())
		requireStore(t, recovered, restored)
		require.NoError(t, recovered.Close())
		harmlessCount++
	}
	require.GreaterOrEqual(t, detectedCount, 4)
	require.GreaterOrEqual(t, harmlessCount, 2)
}

func TestReplayRepairsALostManifestSuffixAfterAnImport(t *testing.T) {
	snapshot, expected := takeLayeredSnapshot(t)
	fs, slots := tableRetainingFS{vfs.NewMem()}, slot.NewSet(1, 2)
	expected[0] = slotModel{}
	entries := []func(*Store){
		func(store *Store) { store.Apply(effects.AppendPut(nil, 1, []byte("previous owner"), []byte("value"))) },
		func(store *Store) { store.ClearSlots(slots) },
	}
	for part := range snapshot.IterateParts(slots, Cursor{}, 128<<10) {
		for _, writeTable := range []func(io.Writer) (TableSummary, error){part.WriteBase, part.WriteDelta} {
			var table bytes.Buffer
			_, err := writeTable(&table)
			require.NoError(t, err)
			if path := fmt.Sprint("table-", len(entries)); table.Len() > 0 {
				writeTestFile(t, fs, path, table.Bytes())
				entries = append(entries, func(store *Store) {
					store.IngestTable(path, slots, slot.Range{First: part.Start.Slot, Last: part.End.Slot}, nil)
				})
			}
		}
	}
	replayEntries := func(fs vfs.FS) {
		store, err := Open(Options{Directory: testDirectory, FS: fs})
		require.NoError(t, err)
		for index := store.GetAppliedIndex(); index < uint64(len(entries)); index++ {
			entries[index](store)
			if store.FinishEntry(index + 1); index%3 == 0 {
				require.NoError(t, store.Flush(t.Context()))
			}
		}
		requireStore(t, store, expected)
		require.NoError(t, store.Close())
	}
	replayEntries(fs)
	prefixCount := 0
	for damagedFS := range iterateManifestPrefixes(t, fs) {
		replayEntries(damagedFS)
		prefixCount++
	}
	require.Greater(t, prefixCount, len(entries))
}

func TestStoreOfAnEarlierReleaseIsUnverifiedUntilARestore(t *testing.T) {
	snapshot, _ := takeLayeredSnapshot(t)
	options := Options{Directory: testDirectory, FS: vfs.NewMem()}
	openStore := func(isVerified bool) *Store {
		store, err := Open(options)
		require.NoError(t, err)
		require.Equal(t, isVerified, store.IsVerified())
		return store
	}
	store := openStore(true)
	applyEntry(store, nil)
	require.NoError(t, errors.Join(store.Close(), openStore(true).Close()))
	require.NoError(t, options.FS.Remove(options.FS.PathJoin(testDirectory, verifiedFileName)))
	store = openStore(false)
	require.NoError(t, errors.Join(store.RestoreTables(snapshot.GetIndex(), receiveParts(t, snapshot, options.FS)), store.Close()))

	store = openStore(true)
	require.NoError(t, errors.Join(store.MarkDiverged(), store.Close()))
	_, err := Open(options)
	require.ErrorIs(t, err, ErrCorruption)
	_, err = OpenDamaged(options)
	require.ErrorIs(t, err, ErrCorruption)
}
