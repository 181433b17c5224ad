package commandtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage"
)

// NewDiskExecutor is NewExecutor with a store whose files take no heap.
func NewDiskExecutor(t testing.TB) *Executor {
	e := NewExecutor(t)
	e.Directory = t.TempDir()
	e.openStore(t)
	t.Cleanup(func() { require.NoError(t, e.Store.Close()) })
	return e
}

// ReopenStore empties the caches of a result of NewDiskExecutor.
func (e *Executor) ReopenStore(t testing.TB) {
	require.NoError(t, e.Store.Close())
	e.openStore(t)
}

func (e *Executor) openStore(t testing.TB) {
	store, err := storage.Open(storage.Options{Directory: e.Directory})
	require.NoError(t, err)
	e.Store, e.overlay = store, store.NewOverlay()
}
