package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// compactionHookFS calls hook before it creates the output of a compaction.
type compactionHookFS struct {
	vfs.FS
	hook func() error
}

func (fs *compactionHookFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWriteCategory {
		if err := fs.hook(); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

func TestOpenDoesNotWaitForDueCompactions(t *testing.T) {
	memory := vfs.NewMem()
	store, err := Open(Options{Directory: testDirectory, MemoryBudgetBytes: 4 << 20, FS: &compactionHookFS{memory, func() error { return errors.New("injected") }}})
	require.NoError(t, err)
	for range level0CompactionSublevels {
		putNumberedKeys(store, 1, 10, 100)
		require.NoError(t, store.Flush(t.Context()))
	}
	require.NoError(t, store.Close())

	isOpen, results := make(chan struct{}), make(chan error, 1)
	openTestStore(t, &compactionHookFS{memory, func() (err error) {
		select {
		case <-isOpen:
		case <-time.After(testTimeout):
			err = errors.New("Open waits for a compaction")
		}
		select {
		case results <- err:
		default:
		}
		return nil
	}}, 4<<20)
	close(isOpen)
	select {
	case err := <-results:
		require.NoError(t, err)
	case <-time.After(testTimeout):
		t.Fatal("the due compaction has not started after Open")
	}
}
