package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const groupAndOtherPermissions = 0o077

// formerlyReadableNames are the entries of a data directory that earlier versions created readable
// by other users.
var formerlyReadableNames = []string{storeDirectory, damagedStoreDirectory, stagingDirectory, "node.json", "map.json", "checkpoint"}

// createPrivateDirectory creates a data directory, and makes all data of this process accessible to
// its user only. An existing directory keeps its mode, because it may be a shared one or a mount point.
func createPrivateDirectory(directory string) error {
	syscall.Umask(groupAndOtherPermissions)
	if err := fsutil.CreateDirectory(vfs.Default, directory, 0o700); err != nil {
		return err
	}
	for _, name := range formerlyReadableNames {
		path := filepath.Join(directory, name)
		info, err := os.Stat(path)
		if err == nil && info.Mode()&groupAndOtherPermissions != 0 {
			err = os.Chmod(path, info.Mode()&^groupAndOtherPermissions)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("restrict the data to its owner: %w", err)
		}
	}
	return nil
}
