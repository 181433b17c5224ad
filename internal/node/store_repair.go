package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"

	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// rebuildMarker, a file in the data directory, makes the next start rebuild the replica.
	rebuildMarker = "REBUILD"
	// damagedStoreDirectory keeps the last store that was given up, for the operator to delete.
	damagedStoreDirectory = storeDirectory + ".damaged"
)

// openStore sets a damaged store aside and opens an empty one, which the replica fills from its peers.
func (h *shardHost) openStore(logger *slog.Logger) (*storage.Store, error) {
	options := storage.Options{
		Directory:           h.getPath(storeDirectory),
		MemoryBudgetBytes:   computeStoreBytes(h.memoryBytes),
		ComputeReserveBytes: replica.Config{DiskReserveBytes: h.diskReserveBytes}.ComputeDiskReserve,
		OnRestoreRefused:    h.removeDamagedReplica,
		Logger:              logger,
		OnFatal:             h.exitOnFault,
	}
	reason, err := os.ReadFile(h.getPath(rebuildMarker))
	if errors.Is(err, fs.ErrNotExist) {
		store, err := storage.Open(options)
		if !errors.Is(err, storage.ErrCorruption) {
			return store, err
		}
		reason = []byte(err.Error())
	} else if err != nil {
		return nil, err
	}
	logger.Error("setting the store aside; the replica will be rebuilt from its peers",
		"reason", string(reason), "moved_to", h.getPath(damagedStoreDirectory))
	if err := h.setReplicaAside(); err != nil {
		return nil, err
	}
	return storage.Open(options)
}

// setReplicaAside can be repeated after a crash at any point. The log goes too: replaying it from
// the start could need staged files that no longer exist.
func (h *shardHost) setReplicaAside() error {
	if err := replica.SetAside(h.getPath(logDirectory)); err != nil {
		return err
	}
	if _, err := os.Stat(h.getPath(storeDirectory)); err == nil {
		if err := os.RemoveAll(h.getPath(damagedStoreDirectory)); err != nil {
			return err
		}
		if err := os.Rename(h.getPath(storeDirectory), h.getPath(damagedStoreDirectory)); err != nil {
			return err
		}
	}
	// Staged tables are hard links that would keep the space of the old store.
	if err := os.RemoveAll(h.getPath(stagingDirectory)); err != nil {
		return err
	}
	return os.RemoveAll(h.getPath(rebuildMarker))
}

// removeDamagedReplica makes room for a leader's snapshot, which supersedes the copy that was set aside.
func (h *shardHost) removeDamagedReplica() {
	if _, err := os.Stat(h.getPath(damagedStoreDirectory)); err == nil {
		h.config.Logger.Warn("deleting the store that was set aside, because the snapshot needs its space", "path", h.getPath(damagedStoreDirectory))
	}
	if err := errors.Join(os.RemoveAll(h.getPath(damagedStoreDirectory)), replica.RemoveDamagedLog(h.getPath(logDirectory))); err != nil {
		h.config.Logger.Warn("cannot delete the replica that was set aside", "error", err)
	}
}

// exitOnFault records the faults that need a rebuild, which opening the store again would not find.
func (h *shardHost) exitOnFault(err error) {
	if errors.Is(err, storage.ErrCorruption) || errors.Is(err, storage.ErrOldStateTooLarge) {
		h.exitForRebuild(err)
	}
	h.process.exitOnFault(err)
}

func (h *shardHost) exitForRebuild(err error) {
	h.process.exitOnFault(errors.Join(err, renameio.WriteFile(h.getPath(rebuildMarker), []byte(err.Error()), 0o600)))
}
