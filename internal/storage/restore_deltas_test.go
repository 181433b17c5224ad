package storage

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func encodeLayeredSnapshot(t *testing.T) (stream *bytes.Buffer, index uint64, contents model) {
	source, contents := openLayeredStore(t, rand.New(rand.NewPCG(1, 0)))
	snapshot, stream := source.TakeSnapshot(slot.NewFullSet()), new(bytes.Buffer)
	defer snapshot.Close()
	_, err := snapshot.WriteTo(stream)
	require.NoError(t, err)
	return stream, snapshot.GetIndex(), contents
}

func TestCrashDuringARestoreLeavesTheOldOrTheNewState(t *testing.T) {
	stream, index, restored := encodeLayeredSnapshot(t)
	memory, crashes := vfs.NewCrashableMem(), make(chan *vfs.MemFS, 1000)
	store := openTestStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, deltaDirectoryPrefix) && operation.Kind != errorfs.OpFileReadAt {
			crashes <- memory.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})), 256<<10)
	old, effects := newModel(), AppendPut(nil, 255, []byte("key"), []byte("value"))
	old.apply(effects)
	store.Apply(effects)
	store.FinishEntry(1)
	require.NoError(t, store.Flush(t.Context()))
	for len(crashes) > 0 {
		<-crashes
	}
	require.NoError(t, store.Restore(index, stream))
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

func TestDamagedTableStreamIsRefused(t *testing.T) {
	stream, index, _ := encodeLayeredSnapshot(t)
	store := openTestStore(t, vfs.NewMem(), 256<<10)
	for _, offset := range []int{0, 4, 5, 8, 9, 13, stream.Len() / 2, stream.Len() - 1} {
		damaged := bytes.Clone(stream.Bytes())
		damaged[offset] ^= 1
		require.ErrorIs(t, store.Restore(index, bytes.NewReader(damaged)), ErrCorruptStream, "offset %d", offset)
	}
	requireStore(t, store, newModel())
}
