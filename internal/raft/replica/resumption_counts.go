package replica

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const resumptionCountsFile, resumptionCountsFormat = "resumptions.json", 1

// resumptionCountTable holds the highest resumption count of each other member, by member ID.
type resumptionCountTable struct {
	writeMutex sync.Mutex
	// counts is durable. It is replaced, never modified.
	counts atomic.Pointer[map[uint64]uint64]
}

func (t *resumptionCountTable) getCount(memberID uint64) uint64 { return (*t.counts.Load())[memberID] }

// loadResumptionCounts continues without a damaged file, because each connection of a peer repeats its count.
func (r *Replica) loadResumptionCounts() {
	counts := map[uint64]uint64{}
	err := fsutil.ReadStateFile(filepath.Join(r.config.Directory, resumptionCountsFile), resumptionCountsFormat, &counts)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Error("recovering the resumption counts from the peers", "error", err)
	}
	r.resumptionCounts.counts.Store(&counts)
}

// storeResumptionCount waits for the disk only if count is above the stored one.
func (r *Replica) storeResumptionCount(memberID, count uint64) error {
	table := &r.resumptionCounts
	if count <= table.getCount(memberID) {
		return nil
	}
	table.writeMutex.Lock()
	defer table.writeMutex.Unlock()
	if count <= table.getCount(memberID) || r.lifetime.Err() != nil {
		return r.lifetime.Err()
	}
	updated := maps.Clone(*table.counts.Load())
	updated[memberID] = count
	if err := fsutil.WriteStateFile(filepath.Join(r.config.Directory, resumptionCountsFile), resumptionCountsFormat, updated); err != nil {
		return err
	}
	table.counts.Store(&updated)
	return nil
}
