package replica

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	logCacheBytes   = 32 << 20
	maxSegmentBytes = 32 << 20
)

func getDamagedDirectory(directory string) string { return filepath.Clean(directory) + ".damaged" }

// openLog opens a log that continues the state machine, setting aside one that does not.
func (r *Replica) openLog() (stored core.StoredState, err error) {
	options := raftlog.Options{
		Directory: r.config.Directory, FS: r.config.FS, Logger: r.logger, Owner: r.config.Endpoint.GetIdentity(),
		DecodeGroupID:    core.DecodeGroupID,
		CacheBytes:       logCacheBytes,
		MaxSegmentBytes:  min(max(r.config.CheckpointBytes/32, 16<<10), maxSegmentBytes),
		MaxRecycledBytes: r.config.CheckpointBytes,
	}
	damagedDirectory := getDamagedDirectory(r.config.Directory)
	// A read error may be temporary, and may hit all replicas. So the log stays while the group could need it.
	if r.log, err = raftlog.Open(options); (fsutil.IsUnreadable(err) || errors.Is(err, raftlog.ErrMixedSegments)) && r.hasOtherLeader() {
		r.logger.Error("the Raft log is unreadable; the replica will be rebuilt from its peers", "error", err, "moved_to", damagedDirectory)
		if err = setAside(r.config.FS, r.config.Directory); err == nil {
			r.log, err = raftlog.Open(options)
		}
	}
	if err != nil {
		return stored, err
	}
	stored, err = core.LoadStoredState(r.log, r.config.StateMachine, r.config.Group, r.config.NeedsSnapshot)
	if err = cmp.Or(stored.CheckAddress(r.config.Endpoint.GetAddress()), err); errors.Is(err, core.ErrLogDiscontinuous) {
		r.logger.Error("the replica will be rebuilt from its peers", "error", err, "moved_to", damagedDirectory)
		if err := errors.Join(r.log.Close(), setAside(r.config.FS, r.config.Directory)); err != nil {
			return stored, err
		}
		return r.openLog()
	}
	if err != nil {
		return stored, errors.Join(err, r.log.Close())
	}
	_, statErr := r.config.FS.Stat(damagedDirectory)
	stored.HasHistory = stored.HasHistory || statErr == nil
	return stored, nil
}

// hasOtherLeader reports whether the group has a quorum without this replica, which has not started.
func (r *Replica) hasOtherLeader() bool {
	return slices.ContainsFunc(r.config.Peers, func(address string) bool {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		peer, err := getProbeMethod(r.config.Group).Call(ctx, r.config.Endpoint, address, core.ProbeRequest{})
		return err == nil && peer.IsLeader
	})
}

// setAside moves the log of a closed replica, if there is one, next to its directory, replacing
// the one moved before. The replica then rejoins by snapshot, and never creates a new group.
func setAside(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := fileSystem.RemoveAll(getDamagedDirectory(directory)); err != nil {
		return err
	}
	return fileSystem.Rename(directory, getDamagedDirectory(directory))
}
