package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

func TestIsolatedReadAbortsOnlyIfItsKeysMayHaveChanged(t *testing.T) {
	const id, prefix, nextPrefix = slot.ID(3), "m00000001", "m00000002"
	key := []byte(prefix + "a")
	reads := map[string]func(*Txn){
		"get":             func(txn *Txn) { txn.Get(key) },
		"narrow iterator": func(txn *Txn) { txn.NewIterator([]byte(prefix), []byte(nextPrefix)).First() },
		"wide iterator":   func(txn *Txn) { txn.NewIterator(nil, nil).First() },
		"view":            func(txn *Txn) { txn.Freeze([]byte(prefix), []byte(nextPrefix)).Close() },
	}
	apply := func(operation effects.Operation) func(*Store) {
		return func(s *Store) {
			var builder effects.Builder
			builder.Append(operation)
			s.Apply(builder.Effects)
		}
	}
	for name, change := range map[string]struct {
		run                       func(*Store)
		abortsAll, abortsOnlyWide bool
	}{
		"other slot":          {run: apply(effects.Operation{Slot: id + 1, Kind: effects.OperationPut, Key: key})},
		"other prefix":        {run: apply(effects.Operation{Slot: id, Kind: effects.OperationPut, Key: []byte(nextPrefix + "a")}), abortsOnlyWide: true},
		"put":                 {run: apply(effects.Operation{Slot: id, Kind: effects.OperationPut, Key: key}), abortsAll: true},
		"delete":              {run: apply(effects.Operation{Slot: id, Kind: effects.OperationDelete, Key: key}), abortsAll: true},
		"narrow range delete": {run: apply(effects.Operation{Slot: id, Kind: effects.OperationDeleteRange, Key: []byte(prefix), Value: []byte(nextPrefix)}), abortsAll: true},
		"wide range delete":   {run: apply(effects.Operation{Slot: id, Kind: effects.OperationDeleteRange, Key: []byte("a"), Value: []byte("z")}), abortsAll: true},
		"cleared slot":        {run: func(s *Store) { s.ClearSlots(slot.NewSet(id)) }, abortsAll: true},
		"restore":             {run: func(s *Store) { s.SuspendIsolatedReads()() }, abortsAll: true},
	} {
		t.Run(name, func(t *testing.T) {
			store, err := Open(Options{Directory: t.TempDir()})
			require.NoError(t, err)
			defer store.Close()
			apply(effects.Operation{Slot: id, Kind: effects.OperationPut, Key: key})(store)
			store.FinishEntry(1)
			for readName, read := range reads {
				var txn Txn
				store.BeginIsolated(&txn, id)
				require.NoError(t, txn.Run(func() error { read(&txn); return nil }), readName)
				change.run(store)
				store.FinishEntry(store.GetAppliedIndex() + 1)
				err := txn.Run(func() error { read(&txn); return nil })
				require.Equal(t, change.abortsAll || change.abortsOnlyWide && readName == "wide iterator", err != nil, readName)
				txn.End()
			}
		})
	}
}

func TestIsolatedReadThatBeginsDuringARestoreAborts(t *testing.T) {
	store, err := Open(Options{Directory: t.TempDir()})
	require.NoError(t, err)
	defer store.Close()
	var txn Txn
	defer txn.End()
	defer store.SuspendIsolatedReads()()
	store.BeginIsolated(&txn, 0)
	require.ErrorIs(t, txn.Run(func() error { txn.Get([]byte("key")); return nil }), ErrAborted)
}
