package storage

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// openLayeredStore returns a store whose slots 1 and 2 have tables in the last level, with random
// puts, deletes and range deletes above them in other levels and in memory.
func openLayeredStore(t *testing.T, random *rand.Rand) (*Store, model) {
	store, expected := openTestStore(t, vfs.NewMem(), 256<<10), newModel()
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%04d", number) }
	for round := range 8 {
		var encodedEffects effects.Effects
		for range 2000 / (1 + 10*round) {
			id, number := slot.ID(random.IntN(3)), random.IntN(1000)
			switch choice := random.IntN(40); {
			case round == 0 || choice > 10:
				encodedEffects = effects.AppendPut(encodedEffects, id, formatKey(number), fmt.Appendf(nil, "%x", rand.New(random).Perm(150)))
			case choice > 0:
				encodedEffects = effects.AppendDelete(encodedEffects, id, formatKey(number))
			default:
				encodedEffects = effects.AppendDeleteRange(encodedEffects, id, formatKey(number), formatKey(number+1+random.IntN(150)))
			}
		}
		require.NoError(t, store.Flush(t.Context()))
		if round == 2 {
			require.NoError(t, store.disk.database.Compact(t.Context(), appendDiskKey(nil, 0, nil), checkpointKey, false))
		}
		store.Apply(encodedEffects)
		store.FinishEntry(uint64(round + 1))
		expected.apply(encodedEffects)
	}
	return store, expected
}

func writeTestFile(t *testing.T, fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(data))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func TestBasesAndDeltasReproduceTheSlots(t *testing.T) {
	baseCount := 0
	for seed := range uint64(20) {
		source, expected := openLayeredStore(t, rand.New(rand.NewPCG(seed, 0)))
		slots, fs := slot.NewSet(1, 2), vfs.NewMem()
		snapshot, destination := source.TakeSnapshot(slots), openTestStore(t, fs, 256<<10)
		// The tables arrive only after their entry has applied.
		arrived, tables := make(chan struct{}), map[string][]byte{}
		destination.ClearSlots(slots)
		for part := range snapshot.IterateParts(slots, Cursor{}, 16<<10) {
			for index, writeTable := range []func(io.Writer) (TableSummary, error){part.WriteBase, part.WriteDelta} {
				var table bytes.Buffer
				_, err := writeTable(&table)
				require.NoError(t, err)
				if path := fmt.Sprint("table-", len(tables)); table.Len() > 0 {
					tables[path], baseCount = table.Bytes(), baseCount+1-index
					destination.IngestTable(path, slots, slot.Range{First: part.Start.Slot, Last: part.End.Slot}, arrived)
				}
			}
		}
		destination.FinishEntry(1)
		snapshot.Close()
		for path, table := range tables {
			writeTestFile(t, fs, path, table)
		}
		close(arrived)
		expected[0] = slotModel{}
		requireStore(t, destination, expected)
	}
	require.Greater(t, baseCount, 20)
}

// The two stores have equal contents in different files, as two replicas have.
func TestRangesOfTwoStoresReproduceTheSlots(t *testing.T) {
	for seed := range uint64(10) {
		first, expected := openLayeredStore(t, rand.New(rand.NewPCG(seed, 0)))
		second, _ := openLayeredStore(t, rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, second.Flush(t.Context()))
		require.NoError(t, second.disk.database.Compact(t.Context(), appendDiskKey(nil, 0, nil), checkpointKey, false))
		slots, fs := slot.NewSet(1, 2), vfs.NewMem()
		sender, secondarySender, destination := first.TakeSnapshot(slots), second.TakeSnapshot(slots), openTestStore(t, fs, 256<<10)
		destination.ClearSlots(slots)
		for number, own := range slices.Collect(sender.IterateParts(slots, Cursor{}, 16<<10)) {
			parts := []Part{own}
			if (uint64(number)+seed)%2 == 0 {
				parts = slices.Collect(secondarySender.IterateRange(slots, own.Start, own.End, 8<<10))
				require.True(t, parts[len(parts)-1].End.Equal(own.End))
			}
			for index, part := range parts {
				for layer, writeTable := range []func(io.Writer) (TableSummary, error){part.WriteBase, part.WriteDelta} {
					var table bytes.Buffer
					_, err := writeTable(&table)
					require.NoError(t, err)
					if path := fmt.Sprint(number, index, layer); table.Len() > 0 {
						writeTestFile(t, fs, path, table.Bytes())
						destination.IngestTable(path, slots, slot.Range{First: part.Start.Slot, Last: part.End.Slot}, nil)
					}
				}
			}
		}
		destination.FinishEntry(1)
		sender.Close()
		secondarySender.Close()
		expected[0] = slotModel{}
		requireStore(t, destination, expected)
	}
}

func TestSmallBaseDoesNotMakeAnOversizedPart(t *testing.T) {
	const targetBytes, keyCount, valueBytes = 64 << 10, 2000, 1000
	store, random, value := openTestStore(t, vfs.NewMem(), 64<<20), rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for _, step := range []int{100, 1} {
		for number := 0; number < keyCount; number += step {
			_, _ = random.Read(value) // It never fails.
			applyEntry(store, effects.AppendPut(nil, 1, makeNumberedKey(number), value))
		}
		require.NoError(t, store.Flush(t.Context()))
	}
	snapshot := store.TakeSnapshot(slot.NewSet(1))
	defer snapshot.Close()
	for part := range snapshot.IterateParts(slot.NewSet(1), Cursor{}, targetBytes) {
		summary, err := part.WriteDelta(io.Discard)
		require.NoError(t, err)
		require.Less(t, summary.ByteCount, int64((maxDeltaFactor+1)*targetBytes))
	}
}

// openCountingFS counts the files that are open for reading.
type openCountingFS struct {
	vfs.FS
	openCount *atomic.Int64
}

type countedFile struct {
	vfs.File
	openCount *atomic.Int64
}

func (fs openCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	fs.openCount.Add(1)
	return countedFile{file, fs.openCount}, nil
}

func (f countedFile) Close() error {
	f.openCount.Add(-1)
	return f.File.Close()
}

type writerFunc func([]byte)

func (f writerFunc) Write(data []byte) (int, error) {
	f(data)
	return len(data), nil
}

func TestDeltaOpensDisjointTablesOneAtATime(t *testing.T) {
	const tableCount = 100
	fs := openCountingFS{vfs.NewMem(), new(atomic.Int64)}
	store := openTestStore(t, fs, 64<<20)
	for number := range uint64(tableCount) {
		store.Apply(effects.AppendPut(nil, 1, fmt.Appendf(nil, "%03d", number), make([]byte, 20_000)))
		store.FinishEntry(number + 1)
		require.NoError(t, store.Flush(t.Context()))
	}
	snapshot := store.TakeSnapshot(slot.NewSet(1))
	defer snapshot.Close()
	parts := slices.Collect(snapshot.IterateParts(slot.NewSet(1), Cursor{}, 1<<30))
	require.GreaterOrEqual(t, len(snapshot.tables), tableCount)
	initialCount := fs.openCount.Load()
	summary, err := parts[0].WriteDelta(writerFunc(func([]byte) {
		// Pebble's own cache of open files may grow in the background.
		require.Less(t, fs.openCount.Load()-initialCount, int64(tableCount/2))
	}))
	require.NoError(t, err)
	require.EqualValues(t, tableCount, summary.KeyCount)
}

func TestDamagedBaseIsNotSent(t *testing.T) {
	fs, failures := vfs.NewMem(), make(chan error, 1)
	store, err := Open(Options{Directory: "store", FS: fs, OnFatal: func(err error) { failures <- err }})
	require.NoError(t, err)
	defer store.Close()
	putNumberedKeys(store, 1, 2000, 1000)
	require.NoError(t, store.Flush(t.Context()))
	snapshot := store.TakeSnapshot(slot.NewFullSet())
	defer snapshot.Close()
	part := slices.Collect(snapshot.IterateParts(slot.NewFullSet(), Cursor{}, 1<<20))[0]
	var intact bytes.Buffer
	summary, err := part.WriteBase(&intact)
	require.NoError(t, err)
	require.EqualValues(t, 2000, summary.KeyCount)

	damaged, sent := intact.Bytes(), bytes.Buffer{}
	damaged[len(damaged)/2] ^= 1
	writeTestFile(t, fs, fmt.Sprintf("store/%s.sst", part.base.BackingSSTNum), damaged)
	require.Panics(t, func() { _, _ = part.WriteBase(&sent) })
	require.ErrorIs(t, <-failures, ErrCorruption)
	require.LessOrEqual(t, sent.Len(), len(damaged)/2)
}
