package driver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	sweepInterval = 2 * time.Second
	// maxStagedDuration is how long the tables of an ended import wait for the log to be truncated
	// anyway. Forcing that costs a checkpoint, and frees only the tables that the store has replaced:
	// the others are hard links to its files.
	maxStagedDuration = 30 * time.Second
	// maxRetainedDuration is how long they wait for a peer that fetches them from another replica.
	maxRetainedDuration = 10 * time.Minute
	// maxUnsharedBytes bounds the space that ended imports take for a follower that is down.
	maxUnsharedBytes = 1 << 30
)

// endedImport is an import whose tables are still staged.
type endedImport struct {
	// lastIndex follows all of its entries.
	lastIndex uint64
	foundAt   time.Time
}

// runStagingSweeps deletes the tables of each ended import once the log has discarded its entries.
// Until then this replica may replay them, or send them to a peer that must fetch their tables.
func (d *Driver) runStagingSweeps() {
	endedImports := map[string]endedImport{}
	for previousIndex := uint64(0); clock.Sleep(d.lifetime, sweepInterval) == nil; {
		directories, err := os.ReadDir(d.config.Directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.config.Logger.Warn("cannot list the staged tables", "error", err)
		}
		appliedIndex := d.shard.Store().GetAppliedIndex()
		for _, directory := range directories {
			d.sweepImportDirectory(directory.Name(), endedImports, appliedIndex == previousIndex)
		}
		d.limitRetainedTables(endedImports)
		previousIndex = appliedIndex
		if len(directories) == 0 {
			select {
			case <-d.sweepSignal:
			case <-d.lifetime.Done():
			}
		}
	}
}

func (d *Driver) sweepImportDirectory(name string, endedImports map[string]endedImport, isIdle bool) {
	var id importID
	if _, err := fmt.Sscanf(name, importDirectoryFormat, &id.Epoch, &id.FirstSlot); err != nil || id.FirstSlot >= slot.Count {
		return
	}
	if !d.hasImportEnded(id) {
		return
	}
	log, store := d.shard.GetReplica(), d.shard.Store()
	ended, isKnown := endedImports[name]
	if !isKnown {
		ended = endedImport{store.GetAppliedIndex(), time.Now()}
		endedImports[name] = ended
	}
	if log.GetStatus().FirstIndex > ended.lastIndex {
		if !d.isSpaceLow() && d.mayPeerFetchTables(ended) {
			return
		}
		delete(endedImports, name)
		d.stagedBytes.Delete(id.Epoch)
		if err := d.removeImportDirectory(filepath.Join(d.config.Directory, name)); err != nil {
			d.config.Logger.Warn("cannot delete staged tables", "error", err)
		}
	} else if isIdle || d.isSpaceLow() {
		log.DiscardLog(ended.lastIndex)
	} else if time.Since(ended.foundAt) >= maxStagedDuration {
		log.DiscardLog(store.GetAppliedIndex()) // One checkpoint serves the younger imports too.
	}
}

// limitRetainedTables stops retaining the log for inactive followers once the tables that only the staging
// directory holds exceed maxUnsharedBytes, or the size of the snapshot that would replace them.
func (d *Driver) limitRetainedTables(endedImports map[string]endedImport) {
	var unsharedBytes int64
	var lastIndex uint64
	for name, ended := range endedImports {
		if time.Since(ended.foundAt) >= maxStagedDuration || d.isSpaceLow() {
			unsharedBytes += measureUnsharedBytes(filepath.Join(d.config.Directory, name))
			lastIndex = max(lastIndex, ended.lastIndex)
		}
	}
	if unsharedBytes > 0 && (d.isSpaceLow() || unsharedBytes > min(maxUnsharedBytes, d.shard.Store().EstimateBytes(slot.NewFullSet()))) {
		d.shard.GetReplica().StopRetainingForInactiveFollowers(lastIndex)
	}
}

// measureUnsharedBytes returns the size of the files in directory that have no other hard link.
func measureUnsharedBytes(directory string) (byteCount int64) {
	files, _ := os.ReadDir(directory) // The next sweep measures again.
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus && status.Nlink == 1 {
				byteCount += info.Size()
			}
		}
	}
	return byteCount
}

// mayPeerFetchTables reports whether a running peer may still need tables of ended. It fetches them from the
// leader, but without them the loss of that leader would cost it a snapshot of the whole store.
func (d *Driver) mayPeerFetchTables(ended endedImport) bool {
	if resentAt := d.resentAt.Load(); resentAt != nil && time.Since(*resentAt) < fetchTimeout {
		return true
	}
	return time.Since(ended.foundAt) < maxRetainedDuration && slices.ContainsFunc(d.listPeers(), func(address string) bool {
		ctx, cancel := context.WithTimeout(d.lifetime, sweepInterval)
		defer cancel()
		peer, err := api.GetMemberHealth.Call(ctx, d.config.Endpoint, address, api.HealthRequest{})
		// A peer without a store receives a snapshot.
		return err == nil && peer.AppliedIndex > 0 && (peer.AppliedIndex < ended.lastIndex || peer.DataFault != "")
	})
}

func (d *Driver) removeImportDirectory(path string) error {
	files, err := os.ReadDir(path)
	for _, file := range files {
		if !d.shard.Store().IsDiskFull() {
			err = errors.Join(err, fsutil.RemoveGradually(d.lifetime, vfs.Default, filepath.Join(path, file.Name())))
		}
	}
	return errors.Join(err, os.RemoveAll(path))
}
