package fsutil

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory is MkdirAll that syncs the parent of each new directory, so that a power loss removes none.
func CreateDirectory(fileSystem vfs.FS, path string, mode fs.FileMode) error {
	parentPath := filepath.Dir(filepath.Clean(path))
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parentPath == path {
		return fileSystem.MkdirAll(path, mode)
	}
	if err := CreateDirectory(fileSystem, parentPath, mode); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, mode); err != nil {
		return err
	}
	parent, err := fileSystem.OpenDir(parentPath)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
