package fsutil

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type linklessFS struct{ vfs.FS }

func (linklessFS) Link(string, string) error { return syscall.EPERM }

func TestFileSystemWithoutHardLinksIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.ErrorContains(t, CheckHardLinks(linklessFS{vfs.Default}, directory), "must support hard links")
	require.NoError(t, CheckHardLinks(vfs.Default, directory))
	names, err := vfs.Default.List(directory)
	require.NoError(t, err)
	require.Empty(t, names)
}
