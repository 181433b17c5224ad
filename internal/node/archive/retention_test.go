package archive

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/objectstore"
)

// fullRoot has no free blocks, and so accepts only empty files.
type fullRoot struct{ objectstore.Root }

func (r fullRoot) Put(ctx context.Context, name string, data []byte) error {
	if len(data) > 0 {
		return syscall.ENOSPC
	}
	return r.Root.Put(ctx, name, data)
}

func TestBackupIsDeletedFromAFullDisk(t *testing.T) {
	for name, expire := range map[string]func(context.Context, objectstore.Root) error{"complete": Expire, "incomplete": ExpireIncomplete} {
		directory := t.TempDir()
		root, err := objectstore.Open(objectstore.Location{Path: directory})
		require.NoError(t, err)
		require.NoError(t, root.Put(t.Context(), IDName, []byte("id")))
		require.NoError(t, expire(t.Context(), fullRoot{root}), name)
		inventory, err := ReadInventory(t.Context(), root, directory)
		require.NoError(t, err)
		require.True(t, inventory.IsExpired, name)
		require.NoError(t, DeleteExpired(t.Context(), fullRoot{root}), name)
		require.NoDirExists(t, directory, name)
	}
}
