// Package storagetest provides in-memory stores for the tests of other packages.
package storagetest

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// NewStore returns an empty store on an in-memory file system, which is closed
// when the test ends.
func NewStore(t testing.TB) *storage.Store {
	t.Helper()
	store, err := storage.Open(storage.Options{Directory: "store", FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// Begin returns a new Txn on slot id that reads the applied state of store.
// It allocates an Overlay, so benchmarks should keep their own.
func Begin(store *storage.Store, id slot.ID) *storage.Txn {
	txn := &storage.Txn{}
	store.NewOverlay().Begin(txn, id)
	return txn
}

// Commit applies the effects of txn as the next entry and ends txn.
func Commit(store *storage.Store, txn *storage.Txn) {
	Apply(store, txn.GetEffects())
	txn.End()
}

// Apply applies effects as the next entry.
func Apply(store *storage.Store, effects effects.Effects) {
	store.Apply(effects)
	store.FinishEntry(store.GetAppliedIndex() + 1)
}

// Flush writes all applied entries of store to its file system.
func Flush(t testing.TB, store *storage.Store) {
	t.Helper()
	require.NoError(t, store.Flush(context.Background()))
}
