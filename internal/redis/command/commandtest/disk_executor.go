package commandtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/storage"
)

// NewDiskExecutor is NewExecutor with a store whose files take no heap.
func NewDiskExecutor(t testing.TB) *Executor {
	store, err := storage.Open(storage.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	e := NewExecutor(t)
	e.Store, e.overlay = store, store.NewOverlay()
	return e
}
