package node

import (
	"errors"
	"io/fs"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// previousReleaseFile, in the data directory, holds the result of hasRunRelease020.
	previousReleaseFile   = "previous-release.json"
	previousReleaseFormat = 1
)

// hasRunRelease020 reports whether release 0.2.0 or 0.3.0 has opened the store. It precedes openStore, which
// leaves the same evidence as they do.
func (h *shardHost) hasRunRelease020() (hasRun bool) {
	path := h.getPath(previousReleaseFile)
	err := fsutil.ReadStateFile(path, previousReleaseFormat, &hasRun)
	if errors.Is(err, fs.ErrNotExist) {
		hasRun = storage.HasBallast(h.getPath(storeDirectory))
		err = fsutil.WriteStateFile(path, previousReleaseFormat, hasRun)
	}
	if err != nil {
		// A full disk must not keep the node from starting.
		h.config.Logger.Warn("the previous release is not recorded", "error", err)
	}
	return hasRun
}
