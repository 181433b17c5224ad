package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// randomTest drives a store as a leader does, and compares it with models.
type randomTest struct {
	*generator
	t           *testing.T
	fs          *crashableFS
	budgetBytes int64
	store       *Store
	overlay     *Overlay
	txn         Txn

	history        []model           // the applied state by log index
	proposed       model             // the applied state plus pending
	pending        []effects.Effects // in the overlay; pending[i] has index len(history)+i
	log            map[uint64]func() // the writes of each entry
	lastTableIndex uint64
	// deferredChecks verify and close the open Views and Snapshots.
	deferredChecks []func()
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(randomSeedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			r := &randomTest{
				generator: newGenerator(seed), t: t, fs: &crashableFS{MemFS: vfs.NewCrashableMem()},
				budgetBytes: 128 << 10 << (seed % 4 * 2), history: []model{newModel()}, log: map[uint64]func(){},
			}
			r.openStore()
			for range 2500 {
				r.runStep()
			}
			r.applyPending(len(r.pending))
			r.runDeferredChecks(len(r.deferredChecks))
			require.NoError(t, r.store.Close())
			r.openStore()
			require.EqualValues(t, len(r.history)-1, r.store.GetAppliedIndex(), "Close makes all entries durable")
			require.NoError(t, r.store.Close())
		})
	}
}

func (r *randomTest) runStep() {
	switch choice := r.IntN(1000); {
	case choice < 600:
		r.runTxn()
	case choice < 800:
		r.applyPending(r.IntN(len(r.pending) + 1))
	case choice < 900:
		r.checkGet()
	case choice < 930:
		r.store.RequestCheckpoint()
	case choice < 940:
		require.NoError(r.t, r.store.Flush(r.t.Context()))
		require.Equal(r.t, r.store.GetAppliedIndex(), r.store.GetDurableIndex())
	case choice < 955:
		r.takeSnapshot()
	case choice < 980:
		r.runDeferredChecks(r.IntN(len(r.deferredChecks) + 1))
	case choice < 986:
		r.importTables()
	case choice < 992:
		r.importSlots()
	case choice < 995:
		r.restore()
	default:
		r.crash()
	}
}

func (r *randomTest) getApplied() model { return r.history[len(r.history)-1] }

func (r *randomTest) openStore() {
	var err error
	r.store, err = Open(Options{Directory: "data/store", FS: r.fs, MemoryBudgetBytes: r.budgetBytes})
	require.NoError(r.t, err)
	require.Equal(r.t, r.store.GetAppliedIndex(), r.store.GetDurableIndex())
	// Tables go ahead of the durable index, so the state is exact only after their replay.
	for index := r.store.GetAppliedIndex() + 1; index <= r.lastTableIndex; index++ {
		r.log[index]()
		r.store.FinishEntry(index)
	}
	requireStore(r.t, r.store, r.history[r.store.GetAppliedIndex()])
	r.startLeaderTerm()
}

func (r *randomTest) startLeaderTerm() {
	r.overlay, r.pending, r.proposed = r.store.NewOverlay(), nil, r.history[r.store.GetAppliedIndex()].clone()
}

func (r *randomTest) runTxn() {
	id := r.pickSlot()
	r.overlay.Begin(&r.txn, id)
	defer r.txn.End()
	expected := maps.Clone(r.proposed[id])
	savepoint, saved := r.txn.CreateSavepoint(), maps.Clone(expected)
	mutate := func() slotModel {
		switch choice := r.IntN(40); {
		case choice < 16:
			operation := r.pickOperation(id)
			writeOperation(&r.txn, operation)
			expected.apply(operation)
		case choice == 16:
			savepoint, saved = r.txn.CreateSavepoint(), maps.Clone(expected)
		case choice == 17:
			r.txn.RollbackTo(savepoint)
			expected = maps.Clone(saved)
		case choice == 18:
			r.applyPending(min(len(r.pending), 1))
		}
		return expected
	}
	firstKey := r.pickKey()
	firstValue, _ := r.txn.Get(firstKey)
	for range r.IntN(1 + r.IntN(24)) {
		switch choice := r.IntN(100); {
		case choice == 0:
			r.freeze(expected)
		case choice < 12:
			requireRandomWalk(r.t, r.generator, &r.txn, mutate)
		default:
			requireGet(r.t, &r.txn, mutate(), r.pickKey())
		}
	}
	require.Equal(r.t, r.proposed[id][string(firstKey)], string(firstValue), "a value is valid until End")
	if effects := r.txn.GetEffects(); len(effects) > 0 && r.IntN(10) > 0 {
		require.NoError(r.t, effects.Validate())
		r.overlay.Add(&r.txn, uint64(len(r.history)+len(r.pending)))
		r.pending = append(r.pending, slices.Clone(effects))
		r.proposed[id] = expected
	}
}

func (r *randomTest) freeze(contents slotModel) {
	lower, upper := r.pickBounds()
	view, expected := r.txn.Freeze(lower, upper), contents.restrict(lower, upper)
	r.deferredChecks = append(r.deferredChecks, func() {
		for range 4 {
			requireGet(r.t, view, expected, r.pickKey())
			requireRandomWalk(r.t, r.generator, view, func() slotModel { return expected })
		}
		view.Close()
	})
}

func (r *randomTest) applyPending(count int) {
	for _, effects := range r.pending[:count] {
		next := r.getApplied().clone()
		next.apply(effects)
		r.applyEntry(next, func() { r.store.Apply(effects) })
	}
	r.pending = r.pending[count:]
}

func (r *randomTest) applyEntry(state model, write func()) {
	index := uint64(len(r.history))
	r.log[index] = write
	write()
	r.history = append(r.history, state)
	r.store.FinishEntry(index)
	r.overlay.Release(index)
}

func (r *randomTest) pickSlots() (slots slot.Set) {
	for _, id := range modelSlots {
		if id < slot.Count && r.IntN(2) == 0 {
			slots.Add(id)
		}
	}
	return slots
}

// importSlots clears slots and applies effects that bypass the overlay.
func (r *randomTest) importSlots() {
	r.applyPending(len(r.pending))
	slots, effects, next := r.pickSlots(), r.pickEffects(r.IntN(100)), r.getApplied().clone()
	for id := range slots.All() {
		next[id] = slotModel{}
	}
	next.apply(effects)
	r.applyEntry(next, func() {
		r.store.ClearSlots(slots)
		r.store.Apply(effects)
	})
	r.proposed = next.clone()
}

// openSource returns a snapshot of an unrelated store.
func (r *randomTest) openSource() (snapshot *Snapshot, state model, closeSource func()) {
	source, err := Open(Options{Directory: "source", FS: vfs.NewMem(), MemoryBudgetBytes: int64(r.IntN(2)) * 32 << 10})
	require.NoError(r.t, err)
	state = newModel()
	for index := range uint64(2 + r.IntN(4)) {
		require.NoError(r.t, source.Flush(r.t.Context()))
		if r.IntN(3) == 0 {
			// This leaves tables in the last level, which can be bases.
			first := r.pickSlot()
			require.NoError(r.t, source.disk.database.Compact(r.t.Context(), appendDiskKey(nil, first, nil), checkpointKey, false))
		}
		if r.IntN(6) == 0 {
			// This leaves virtual tables, whose files still hold the slot.
			id := modelSlots[r.IntN(3)]
			require.NoError(r.t, source.disk.database.Excise(r.t.Context(), getDiskSpan(slot.Range{First: id, Last: id})))
			source.ClearSlots(slot.NewSet(id))
			state[id] = slotModel{}
		}
		effects := r.pickEffects(r.IntN(200))
		source.Apply(effects)
		source.FinishEntry(index + 1)
		state.apply(effects)
	}
	snapshot = source.TakeSnapshot(slot.NewFullSet())
	return snapshot, state, func() {
		snapshot.Close()
		require.NoError(r.t, source.Close())
	}
}

// importTables copies slots of another store in parts, each by a table or by effects.
func (r *randomTest) importTables() {
	r.applyPending(len(r.pending))
	source, sourceState, closeSource := r.openSource()
	defer closeSource()
	slots, next := r.pickSlots(), r.getApplied().clone()
	for id := range slots.All() {
		next[id] = slotModel{}
	}
	r.applyEntry(next, func() { r.store.ClearSlots(slots) })
	for part := range source.IterateParts(slots, Cursor{}, int64(500+r.IntN(4000))) {
		start, end := part.Start, part.End
		var encodedEffects effects.Effects
		for id := range slots.All() {
			for key, value := range sourceState[id] {
				if diskKey := appendDiskKey(nil, id, []byte(key)); bytes.Compare(diskKey, appendDiskKey(nil, start.Slot, start.Key)) >= 0 &&
					bytes.Compare(diskKey, appendDiskKey(nil, end.Slot, end.Key)) < 0 {
					encodedEffects = effects.AppendPut(encodedEffects, id, []byte(key), []byte(value))
				}
			}
		}
		var base, delta bytes.Buffer
		_, err := part.WriteBase(&base)
		require.NoError(r.t, err)
		summary, err := part.WriteDelta(&delta)
		require.NoError(r.t, err)
		if base.Len() == 0 {
			require.Len(r.t, slices.Collect(encodedEffects.IterateOperations()), int(summary.KeyCount))
		}
		next = next.clone()
		next.apply(encodedEffects)
		if base.Len()+delta.Len() == 0 || r.IntN(4) == 0 {
			r.applyEntry(next, func() { r.store.Apply(encodedEffects) })
		} else {
			r.lastTableIndex = uint64(len(r.history))
			var paths []string
			for _, table := range [][]byte{base.Bytes(), delta.Bytes()} {
				if len(table) > 0 {
					paths = append(paths, r.stageTable(table))
				}
			}
			r.applyEntry(next, func() {
				for _, path := range paths {
					r.store.IngestTable(path, slots, slot.Range{First: part.Start.Slot, Last: part.End.Slot}, nil)
				}
			})
		}
		r.proposed = next.clone()
		switch r.IntN(6) {
		case 0:
			r.store.RequestCheckpoint()
		case 1:
			r.takeSnapshot()
		case 2:
			r.checkGet()
		}
	}
	for id := range slots.All() {
		require.Equal(r.t, sourceState[id], next[id], "the parts cover slot %d", id)
	}
}

func (r *randomTest) stageTable(table []byte) (path string) {
	path = fmt.Sprintf("table-%d", r.Uint64())
	file, err := r.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(r.t, err)
	_, err = file.Write(table)
	require.NoError(r.t, errors.Join(err, file.Sync(), file.Close()))
	directory, err := r.fs.OpenDir("")
	require.NoError(r.t, err)
	require.NoError(r.t, errors.Join(directory.Sync(), directory.Close()))
	return path
}

func (r *randomTest) checkGet() {
	id, key := r.pickSlot(), r.pickKey()
	value, isFound := r.store.Get(id, key)
	expected, isExpected := r.getApplied()[id][string(key)]
	require.Equal(r.t, isExpected, isFound)
	require.Equal(r.t, expected, string(value))
}

func (r *randomTest) takeSnapshot() {
	slots, expected := r.pickSlots(), r.getApplied()
	snapshot := r.store.TakeSnapshot(slots)
	require.EqualValues(r.t, len(r.history)-1, snapshot.GetIndex())
	r.deferredChecks = append(r.deferredChecks, func() {
		defer snapshot.Close()
		requireSnapshot(r.t, snapshot, expected)
		copied := newModel()
		var chunk effects.Effects
		for cursor, isDone := (Cursor{}), false; !isDone; {
			chunk, cursor, isDone = snapshot.ReadChunk(chunk[:0], slots, cursor, r.IntN(2000))
			require.NoError(r.t, chunk.Validate())
			copied.apply(chunk)
		}
		for _, id := range modelSlots {
			if id < slot.Count && slots.Contains(id) {
				require.Equal(r.t, expected[id], copied[id])
			} else {
				require.Empty(r.t, copied[id])
			}
		}
	})
}

func (r *randomTest) runDeferredChecks(count int) {
	for _, check := range r.deferredChecks[:count] {
		check()
	}
	r.deferredChecks = r.deferredChecks[count:]
}

// restore installs the snapshot of an unrelated store, after a truncated copy
// of it has been refused.
func (r *randomTest) restore() {
	source, state, closeSource := r.openSource()
	var stream bytes.Buffer
	_, err := source.WriteTo(&stream)
	require.NoError(r.t, err)
	defer closeSource()

	index := uint64(len(r.history))
	require.Error(r.t, r.store.Restore(index, bytes.NewReader(stream.Bytes()[:r.IntN(stream.Len())])))
	requireStore(r.t, r.store, r.getApplied())
	if r.IntN(4) == 0 {
		require.NoError(r.t, r.store.Restore(index, &stream))
	} else {
		require.NoError(r.t, r.store.RestoreTables(index, receiveParts(r.t, source, r.store.disk.options.FS)))
	}
	require.Equal(r.t, index, r.store.GetDurableIndex())
	r.history = append(r.history, state)
	r.startLeaderTerm()
}

// crash loses unsynced writes, possibly in the middle of a checkpoint.
func (r *randomTest) crash() {
	r.runDeferredChecks(len(r.deferredChecks))
	durableIndex := r.store.GetDurableIndex()
	r.fs = r.fs.cloneAfterCrash(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.IntN(3), RNG: r.Rand})
	require.NoError(r.t, r.store.Close())
	r.openStore()
	require.GreaterOrEqual(r.t, r.store.GetAppliedIndex(), durableIndex)
	r.history = r.history[:r.store.GetAppliedIndex()+1]
}

// crashableFS excludes Link from CrashClone. MemFS.Link takes the read lock of
// the clone twice, so a concurrent CrashClone deadlocks.
type crashableFS struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func (f *crashableFS) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.MemFS.Link(oldName, newName)
}

func (f *crashableFS) cloneAfterCrash(config vfs.CrashCloneCfg) *crashableFS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &crashableFS{MemFS: f.CrashClone(config)}
}
