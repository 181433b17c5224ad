package replica

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const resumptionCountsFile, resumptionCountsFormat = "resumptions.json", 1

const countWriteTimeout, countRetryInterval = 2 * time.Second, 100 * time.Millisecond

// resumptionCountTable holds the highest resumption count of each member, by member ID.
type resumptionCountTable struct {
	writeMutex sync.Mutex
	// mutex guards waitEnded and the replacement of counts, and is never held during I/O.
	mutex sync.Mutex
	// waitEnded belongs to the write of the latest counts.
	waitEnded <-chan struct{}
	// counts is replaced, never modified.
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

// storeResumptionCount enforces count at once. It waits until the write has succeeded or failed, or for
// countWriteTimeout, because rebooted peers need the answer of a replica whose disk is full or stalled.
func (r *Replica) storeResumptionCount(memberID, count uint64) {
	table := &r.resumptionCounts
	table.mutex.Lock()
	if count > table.getCount(memberID) {
		updated := maps.Clone(*table.counts.Load())
		updated[memberID] = count
		table.counts.Store(&updated)
		wait, endWait := context.WithTimeout(r.lifetime, countWriteTimeout)
		table.waitEnded = wait.Done()
		go r.persistResumptionCounts(&updated, endWait)
	}
	waitEnded := table.waitEnded
	table.mutex.Unlock()
	if count != 0 && waitEnded != nil {
		<-waitEnded
	}
}

// adoptResumptionCounts stores the counts that a peer or a registry has reported.
func (r *Replica) adoptResumptionCounts(counts map[uint64]uint64) {
	for _, memberID := range slices.Sorted(maps.Keys(counts)) {
		if counts[memberID] > r.resumptionCounts.getCount(memberID) {
			r.storeResumptionCount(memberID, counts[memberID])
			r.runStep(func() { r.node.DisconnectMember(memberID) })
		}
	}
}

// persistResumptionCounts retries until counts is durable or replaced. It calls endWait after the first attempt.
func (r *Replica) persistResumptionCounts(counts *map[uint64]uint64, endWait func()) {
	err := r.writeResumptionCounts()
	if endWait(); err != nil && r.lifetime.Err() == nil {
		r.logger.Warn("cannot store the resumption count of a peer; retrying", "error", err)
	}
	for err != nil && clock.Sleep(r.lifetime, countRetryInterval) == nil && r.resumptionCounts.counts.Load() == counts {
		err = r.writeResumptionCounts()
	}
}

func (r *Replica) writeResumptionCounts() error {
	table := &r.resumptionCounts
	table.writeMutex.Lock()
	defer table.writeMutex.Unlock()
	if err := r.lifetime.Err(); err != nil {
		return err
	}
	return fsutil.WriteStateFile(filepath.Join(r.config.Directory, resumptionCountsFile), resumptionCountsFormat, *table.counts.Load())
}
