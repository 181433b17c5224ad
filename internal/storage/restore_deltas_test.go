package storage

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// receiveParts returns the argument of RestoreTables that stores the parts of snapshot on fs.
func receiveParts(t *testing.T, snapshot *Snapshot, fs vfs.FS) func(string) (ReceivedTables, error) {
	return func(directory string) (ReceivedTables, error) {
		remainder := new(bytes.Buffer)
		received := ReceivedTables{Slots: snapshot.ListStoredSlots(), Remainder: remainder}
		storeTable := func(paths *[]string, writeTable func(io.Writer) (TableSummary, error)) {
			var table bytes.Buffer
			_, err := writeTable(&table)
			require.NoError(t, err)
			if path := fs.PathJoin(directory, fmt.Sprint(len(received.BasePaths)+len(received.DeltaPaths))); table.Len() > 0 {
				writeTestFile(t, fs, path, table.Bytes())
				*paths = append(*paths, path)
			}
		}
		for part := range snapshot.IterateParts(snapshot.slots, Cursor{}, 128<<10) {
			storeTable(&received.BasePaths, part.WriteBase)
			storeTable(&received.DeltaPaths, part.WriteDelta)
		}
		_, err := snapshot.WriteSlots(remainder, slot.Set{})
		return received, err
	}
}

func takeLayeredSnapshot(t *testing.T) (*Snapshot, model) {
	source, contents := openLayeredStore(t, rand.New(rand.NewPCG(1, 0)))
	snapshot := source.TakeSnapshot(slot.NewFullSet())
	t.Cleanup(snapshot.Close)
	return snapshot, contents
}

func TestCrashDuringARestoreLeavesTheOldOrTheNewState(t *testing.T) {
	snapshot, restored := takeLayeredSnapshot(t)
	index := snapshot.GetIndex()
	memory, crashes := vfs.NewCrashableMem(), make(chan *vfs.MemFS, 1000)
	store := openTestStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, deltaDirectoryPrefix) && operation.Kind != errorfs.OpFileReadAt {
			crashes <- memory.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})), 256<<10)
	old, effects := newModel(), effects.AppendPut(nil, 255, []byte("key"), []byte("value"))
	old.apply(effects)
	store.Apply(effects)
	store.FinishEntry(1)
	require.NoError(t, store.Flush(t.Context()))
	for len(crashes) > 0 {
		<-crashes
	}
	require.NoError(t, store.RestoreTables(index, receiveParts(t, snapshot, store.disk.options.FS)))
	requireStore(t, store, restored)

	expected, counts := map[uint64]model{1: old, index: restored}, map[uint64]int{}
	for len(crashes) > 0 {
		fs := <-crashes
		recovered := openTestStore(t, fs, 256<<10)
		counts[recovered.GetDurableIndex()]++
		requireStore(t, recovered, expected[recovered.GetDurableIndex()])
		names, err := fs.List(recovered.disk.options.Directory)
		require.NoError(t, err)
		require.NotContains(t, strings.Join(names, " "), deltaDirectoryPrefix)
	}
	require.Len(t, counts, 2)
}

func TestDamagedStreamIsRefused(t *testing.T) {
	snapshot, _ := takeLayeredSnapshot(t)
	stream, index := new(bytes.Buffer), snapshot.GetIndex()
	_, err := snapshot.WriteTo(stream)
	require.NoError(t, err)
	store := openTestStore(t, vfs.NewMem(), 256<<10)
	for _, offset := range []int{0, 8, 12, 16, stream.Len() / 2, stream.Len() - 1} {
		damaged := bytes.Clone(stream.Bytes())
		damaged[offset] ^= 1
		require.ErrorIs(t, store.Restore(index, bytes.NewReader(damaged)), effects.ErrCorruptStream, "offset %d", offset)
	}
	requireStore(t, store, newModel())
}
