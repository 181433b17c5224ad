package staging

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/rpc/transfer"
)

// findUnverifiedTables records the tables of earlier processes. A table's receipt verifies the others.
func (a *Area) findUnverifiedTables() {
	directories, _ := os.ReadDir(a.config.Directory) // RunSweeps reports the error.
	for _, directory := range directories {
		files, _ := os.ReadDir(filepath.Join(a.config.Directory, directory.Name()))
		for _, file := range files {
			a.unverifiedTables.Store(filepath.Join(a.config.Directory, directory.Name(), file.Name()), nil)
		}
	}
}

// removeDamagedTable renames an unverified table that differs from its digest, so that it is fetched again.
func (a *Area) removeDamagedTable(id ImportID, table Table) {
	path := a.getTablePath(id, table.Name)
	if _, isUnverified := a.unverifiedTables.LoadAndDelete(path); isUnverified {
		a.setTableAsideIfDamaged(path, table.Digest)
	}
}

func (a *Area) setTableAsideIfDamaged(path string, expected transfer.Digest) {
	if err := verifyFileDigest(path, expected); err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.config.Logger.Warn("setting a damaged staged table aside", "path", path, "error", errors.Join(err, os.Rename(path, path+damagedTableSuffix)))
	}
}

func verifyFileDigest(path string, expected transfer.Digest) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hasher := xxh3.New()
	byteCount, err := io.Copy(hasher, file)
	if actual := (transfer.Digest{FileBytes: byteCount, Checksum: hasher.Sum64()}); err == nil && actual != expected {
		return fmt.Errorf("the file has digest %+v, expected %+v", actual, expected)
	}
	return err
}
