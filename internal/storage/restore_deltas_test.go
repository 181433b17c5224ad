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

func TestCrashDuringARestoreLeavesTheOldOrTheNewState(t *testing.T) {
	source, restored := openLayeredStore(t, rand.New(rand.NewPCG(1, 0)))
	snapshot := source.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	var stream bytes.Buffer
	_, err := snapshot.WriteTo(&stream)
	require.NoError(t, err)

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
	require.NoError(t, store.Restore(snapshot.GetIndex(), &stream))
	requireStore(t, store, restored)

	expected, counts := map[uint64]model{1: old, snapshot.GetIndex(): restored}, map[uint64]int{}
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
	source, _ := openLayeredStore(t, rand.New(rand.NewPCG(1, 0)))
	snapshot := source.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	var stream bytes.Buffer
	_, err := snapshot.WriteTo(&stream)
	require.NoError(t, err)
	store := openTestStore(t, vfs.NewMem(), 256<<10)
	for _, offset := range []int{0, 4, 5, 8, 9, 13, stream.Len() / 2, stream.Len() - 1} {
		damaged := bytes.Clone(stream.Bytes())
		damaged[offset] ^= 1
		require.ErrorIs(t, store.Restore(snapshot.GetIndex(), bytes.NewReader(damaged)), ErrCorruptStream, "offset %d", offset)
	}
	requireStore(t, store, newModel())
}
