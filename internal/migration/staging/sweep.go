package staging

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	sweepInterval = time.Second
	// MaxStagedDuration is how long the tables of an ended import wait for the log to be truncated
	// anyway. Forcing that costs a checkpoint, and frees only the tables that the store has replaced:
	// the others are hard links to its files.
	MaxStagedDuration = 30 * time.Second
	// maxRetainedDuration is how long they wait for a peer that fetches them from another replica.
	maxRetainedDuration = 10 * time.Minute
	// maxUnsharedBytes bounds the space that ended imports take before the log is truncated for them.
	maxUnsharedBytes = 1 << 30
	healthTimeout    = 2 * time.Second
	// endFileName is the file in the directory of an ended import that holds a checksum and its importEnd.
	endFileName   = "end"
	checksumBytes = 8
)

// importEnd is when a sweep first found that an import had ended. It is stored, so that a restart postpones no deletion.
type importEnd struct {
	// LastIndex follows all entries of the import.
	LastIndex uint64    `json:"last_index"`
	FoundAt   time.Time `json:"found_at"`
}

// endedImport is an import whose tables are still staged.
type endedImport struct {
	ImportID
	importEnd
	path string
	// unsharedBytes is the space that deleting path frees.
	unsharedBytes int64
}

// RunSweeps deletes the tables of each ended import once the log has discarded its entries.
// Until then this replica may replay them, or send them to a peer that must fetch their tables.
func (a *Area) RunSweeps() {
	var endedImports []endedImport
	for previousIndex := uint64(0); clock.Sleep(a.lifetime, sweepInterval) == nil; {
		directories, err := os.ReadDir(a.config.Directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			a.config.Logger.Warn("cannot list the staged tables", "error", err)
		}
		appliedIndex := a.config.Shard.Store().GetAppliedIndex()
		endedImports = a.listEndedImports(directories, endedImports)
		a.endedImports.Store(new(endedImports))
		a.requestTruncation(endedImports, appliedIndex == previousIndex)
		a.limitRetainedTables(endedImports)
		a.removeDiscardedImports(endedImports)
		previousIndex = appliedIndex
		if len(directories) == 0 {
			select {
			case <-a.sweepSignal:
			case <-a.lifetime.Done():
			}
		}
	}
}

// CountTableBytesAfter returns the space of the ended imports that a log which starts after index keeps from being freed.
func (a *Area) CountTableBytesAfter(index uint64) (byteCount int64) {
	if endedImports := a.endedImports.Load(); endedImports != nil {
		for _, ended := range *endedImports {
			if ended.LastIndex > index {
				byteCount += ended.unsharedBytes
			}
		}
	}
	return byteCount
}

// listEndedImports keeps the importEnd of those in previous, because a full disk may not have stored it.
func (a *Area) listEndedImports(directories []fs.DirEntry, previous []endedImport) (endedImports []endedImport) {
	for _, directory := range directories {
		ended := endedImport{path: filepath.Join(a.config.Directory, directory.Name())}
		_, err := fmt.Sscanf(directory.Name(), importDirectoryFormat, &ended.Epoch, &ended.FirstSlot)
		if err != nil || ended.FirstSlot >= slot.Count || !a.config.HasImportEnded(ended.ImportID) {
			continue
		}
		if index := slices.IndexFunc(previous, func(known endedImport) bool { return known.ImportID == ended.ImportID }); index >= 0 {
			ended.importEnd = previous[index].importEnd
		} else {
			ended.importEnd = loadOrStoreEnd(ended.path, importEnd{a.config.Shard.Store().GetAppliedIndex(), time.Now()})
		}
		ended.unsharedBytes = measureUnsharedBytes(ended.path)
		endedImports = append(endedImports, ended)
	}
	return endedImports
}

// loadOrStoreEnd returns the importEnd in directory, unless it is missing, damaged or later than current.
func loadOrStoreEnd(directory string, current importEnd) (stored importEnd) {
	path := filepath.Join(directory, endFileName)
	if data, err := os.ReadFile(path); err == nil && len(data) > checksumBytes && binary.BigEndian.Uint64(data) == xxh3.Hash(data[checksumBytes:]) &&
		json.Unmarshal(data[checksumBytes:], &stored) == nil && stored.LastIndex <= current.LastIndex && !stored.FoundAt.After(current.FoundAt) {
		return stored
	}
	data, _ := json.Marshal(current)
	// Losing the file only postpones the deletion.
	_ = os.WriteFile(path, append(binary.BigEndian.AppendUint64(nil, xxh3.Hash(data)), data...), 0o640)
	return current
}

// requestTruncation discards the log entries of endedImports if that is cheap, or if their tables are old or take too much space.
func (a *Area) requestTruncation(endedImports []endedImport, isIdle bool) {
	log := a.config.Shard.GetReplica()
	firstIndex := log.GetStatus().FirstIndex
	var unsharedBytes int64
	var lastIndex uint64
	isOverdue := false
	for _, ended := range endedImports {
		if ended.LastIndex >= firstIndex {
			unsharedBytes, lastIndex = unsharedBytes+ended.unsharedBytes, max(lastIndex, ended.LastIndex)
			isOverdue = isOverdue || time.Since(ended.FoundAt) >= MaxStagedDuration
		}
	}
	if lastIndex > 0 && (isIdle || isOverdue || a.config.IsSpaceLow() || a.exceedsSpaceLimit(unsharedBytes, maxUnsharedBytes)) {
		log.DiscardLog(lastIndex)
	}
}

// limitRetainedTables stops retaining the log for inactive followers once old tables take more space than a snapshot, or space is low.
func (a *Area) limitRetainedTables(endedImports []endedImport) {
	var unsharedBytes int64
	var lastIndex uint64
	for _, ended := range endedImports {
		if time.Since(ended.FoundAt) >= MaxStagedDuration || a.config.IsSpaceLow() {
			unsharedBytes, lastIndex = unsharedBytes+ended.unsharedBytes, max(lastIndex, ended.LastIndex)
		}
	}
	if a.exceedsSpaceLimit(unsharedBytes, math.MaxInt64) {
		a.config.Shard.GetReplica().StopRetainingForInactiveFollowers(lastIndex)
	}
}

// exceedsSpaceLimit reports whether unsharedBytes exceeds maxBytes or the size of the store. Low space allows none.
func (a *Area) exceedsSpaceLimit(unsharedBytes, maxBytes int64) bool {
	return unsharedBytes > 0 && (a.config.IsSpaceLow() || unsharedBytes > min(maxBytes, a.config.Shard.Store().EstimateBytes(slot.NewFullSet())))
}

// removeDiscardedImports deletes the directories of the endedImports that no replica needs. A gradual removal is slower
// than an import, so one more runs at once for each maxUnsharedBytes that is left to free.
func (a *Area) removeDiscardedImports(endedImports []endedImport) {
	firstIndex := a.config.Shard.GetReplica().GetStatus().FirstIndex
	getPeers := sync.OnceValue(a.queryPeerHealth)
	var removable []endedImport
	var tablePaths []string
	var unsharedBytes int64
	for _, ended := range endedImports {
		if ended.LastIndex < firstIndex && (a.config.IsSpaceLow() || !a.mayPeerFetchTables(ended, getPeers)) {
			removable, unsharedBytes = append(removable, ended), unsharedBytes+ended.unsharedBytes
			tablePaths = append(tablePaths, listTableFiles(ended.path)...)
		}
	}
	err := errors.Join(concurrent.Map(tablePaths, 1+int(unsharedBytes/maxUnsharedBytes), func(path string) error {
		if a.config.Shard.Store().IsDiskFull() {
			return nil
		}
		return fsutil.RemovePaced(a.lifetime, vfs.Default, path, a.config.Regulator.WaitForDisk)
	})...)
	for _, ended := range removable {
		a.stagedBytes.Delete(ended.Epoch)
		a.resentAt.Delete(ended.ImportID)
		err = errors.Join(err, os.RemoveAll(ended.path))
	}
	if err != nil {
		a.config.Logger.Warn("cannot delete staged tables", "error", err)
	}
}

// listTableFiles returns the paths of all files in directory but endFileName.
func listTableFiles(directory string) (paths []string) {
	files, _ := os.ReadDir(directory) // The next sweep lists them again.
	for _, file := range files {
		if file.Name() != endFileName {
			paths = append(paths, filepath.Join(directory, file.Name()))
		}
	}
	return paths
}

// measureUnsharedBytes returns the size of the tables in directory that have no other hard link.
func measureUnsharedBytes(directory string) (byteCount int64) {
	for _, path := range listTableFiles(directory) {
		if info, err := os.Lstat(path); err == nil {
			if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus && status.Nlink == 1 {
				byteCount += info.Size()
			}
		}
	}
	return byteCount
}

// mayPeerFetchTables reports whether a running peer may still need tables of ended. It fetches them from the
// leader, but without them the loss of that leader would cost it a snapshot of the whole store.
func (a *Area) mayPeerFetchTables(ended endedImport, getPeers func() []api.MemberHealth) bool {
	// A peer fetches in the order of its log, so the resend of an import's table also announces the later imports.
	for id, resentAt := range a.resentAt.Range {
		if id.(ImportID).Epoch <= ended.Epoch && time.Since(resentAt.(time.Time)) < fetchTimeout {
			return true
		}
	}
	// The recipient of a snapshot reports no applied index before the installation.
	if a.config.Shard.GetReplica().IsSendingSnapshotBefore(ended.LastIndex) {
		return true
	}
	return time.Since(ended.FoundAt) < maxRetainedDuration && slices.ContainsFunc(getPeers(), func(peer api.MemberHealth) bool {
		// A peer without a store receives a snapshot.
		return peer.AppliedIndex > 0 && (peer.AppliedIndex < ended.LastIndex || peer.DataFault != "")
	})
}

// queryPeerHealth returns the zero value for a peer that does not answer.
func (a *Area) queryPeerHealth() []api.MemberHealth {
	ctx, cancel := context.WithTimeout(a.lifetime, healthTimeout)
	defer cancel()
	return concurrent.Map(a.config.ListPeers(), -1, func(address string) api.MemberHealth {
		peer, _ := api.GetMemberHealth.Call(ctx, a.config.Endpoint, address, api.HealthRequest{})
		return peer
	})
}
