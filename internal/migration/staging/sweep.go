package staging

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
	// MaxStagedDuration is how long the tables of an ended import wait for the log to be truncated
	// anyway. Forcing that costs a checkpoint, and frees only the tables that the store has replaced:
	// the others are hard links to its files.
	MaxStagedDuration = 30 * time.Second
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

// RunSweeps deletes the tables of each ended import once the log has discarded its entries.
// Until then this replica may replay them, or send them to a peer that must fetch their tables.
func (a *Area) RunSweeps() {
	endedImports := map[string]endedImport{}
	for previousIndex := uint64(0); clock.Sleep(a.lifetime, sweepInterval) == nil; {
		directories, err := os.ReadDir(a.config.Directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			a.config.Logger.Warn("cannot list the staged tables", "error", err)
		}
		appliedIndex := a.config.Shard.Store().GetAppliedIndex()
		for _, directory := range directories {
			a.sweepImportDirectory(directory.Name(), endedImports, appliedIndex == previousIndex)
		}
		a.limitRetainedTables(endedImports)
		previousIndex = appliedIndex
		if len(directories) == 0 {
			select {
			case <-a.sweepSignal:
			case <-a.lifetime.Done():
			}
		}
	}
}

func (a *Area) sweepImportDirectory(name string, endedImports map[string]endedImport, isIdle bool) {
	var id ImportID
	if _, err := fmt.Sscanf(name, importDirectoryFormat, &id.Epoch, &id.FirstSlot); err != nil || id.FirstSlot >= slot.Count {
		return
	}
	if !a.config.HasImportEnded(id) {
		return
	}
	log, store := a.config.Shard.GetReplica(), a.config.Shard.Store()
	ended, isKnown := endedImports[name]
	if !isKnown {
		ended = endedImport{store.GetAppliedIndex(), time.Now()}
		endedImports[name] = ended
	}
	if log.GetStatus().FirstIndex > ended.lastIndex {
		if !a.config.IsSpaceLow() && a.mayPeerFetchTables(ended) {
			return
		}
		delete(endedImports, name)
		a.stagedBytes.Delete(id.Epoch)
		if err := a.removeImportDirectory(filepath.Join(a.config.Directory, name)); err != nil {
			a.config.Logger.Warn("cannot delete staged tables", "error", err)
		}
	} else if isIdle || a.config.IsSpaceLow() {
		log.DiscardLog(ended.lastIndex)
	} else if time.Since(ended.foundAt) >= MaxStagedDuration {
		log.DiscardLog(store.GetAppliedIndex()) // One checkpoint serves the younger imports too.
	}
}

// limitRetainedTables stops retaining the log for inactive followers once the tables that only the staging
// directory holds exceed maxUnsharedBytes, or the size of the snapshot that would replace them.
func (a *Area) limitRetainedTables(endedImports map[string]endedImport) {
	var unsharedBytes int64
	var lastIndex uint64
	for name, ended := range endedImports {
		if time.Since(ended.foundAt) >= MaxStagedDuration || a.config.IsSpaceLow() {
			unsharedBytes += measureUnsharedBytes(filepath.Join(a.config.Directory, name))
			lastIndex = max(lastIndex, ended.lastIndex)
		}
	}
	if unsharedBytes > 0 && (a.config.IsSpaceLow() || unsharedBytes > min(maxUnsharedBytes, a.config.Shard.Store().EstimateBytes(slot.NewFullSet()))) {
		a.config.Shard.GetReplica().StopRetainingForInactiveFollowers(lastIndex)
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
func (a *Area) mayPeerFetchTables(ended endedImport) bool {
	if resentAt := a.resentAt.Load(); resentAt != nil && time.Since(*resentAt) < fetchTimeout {
		return true
	}
	return time.Since(ended.foundAt) < maxRetainedDuration && slices.ContainsFunc(a.config.ListPeers(), func(address string) bool {
		ctx, cancel := context.WithTimeout(a.lifetime, sweepInterval)
		defer cancel()
		peer, err := api.GetMemberHealth.Call(ctx, a.config.Endpoint, address, api.HealthRequest{})
		// A peer without a store receives a snapshot.
		return err == nil && peer.AppliedIndex > 0 && (peer.AppliedIndex < ended.lastIndex || peer.DataFault != "")
	})
}

func (a *Area) removeImportDirectory(path string) error {
	files, err := os.ReadDir(path)
	for _, file := range files {
		if !a.config.Shard.Store().IsDiskFull() {
			err = errors.Join(err, fsutil.RemoveGradually(a.lifetime, vfs.Default, filepath.Join(path, file.Name())))
		}
	}
	return errors.Join(err, os.RemoveAll(path))
}
