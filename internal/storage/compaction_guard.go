package storage

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const (
	// guardMarginDivisor sets the share of the reserve that a compaction of garbage leaves free on top of it.
	guardMarginDivisor = 16
	// maxGuardFailureCount lets Pebble's own compactions complete. Their outputs cannot be told from those of the guarded one.
	maxGuardFailureCount = 3
)

var errCompactionPostponed = errors.New("the compaction of garbage is postponed")

// compactionGuard fails a running compaction of garbage, which deletes its outputs. Pebble cannot cancel one.
type compactionGuard struct {
	store       *Store
	storedBytes int64
	// keepsReserve fails the compaction before it makes the disk full.
	keepsReserve bool
	maxReaderAge time.Duration
	failureCount atomic.Int32
	// readerWaitNanoseconds is the time spent in waitForTransientReaders, including the earlier steps.
	readerWaitNanoseconds atomic.Int64
}

func (g *compactionGuard) isSpaceNeeded() bool {
	d := g.store.disk
	// A reader would delay the return of a borrowed reserve.
	keepsReserve := g.keepsReserve || d.measureConditions().HasReaderOpenedBefore(time.Now().Add(-space.MaxTransientReaderAge))
	return keepsReserve && d.measureSpareBytes(space.BulkRestore) < d.reserveBytes.Load()/guardMarginDivisor ||
		g.store.isCompactionPostponed(g.storedBytes, g.maxReaderAge)
}

// waitForTransientReaders waits until each open reader has closed, or is older than space.MaxTransientReaderAge. It returns
// at once after that much waiting in total, or overlapping readers would delay every table.
func (g *compactionGuard) waitForTransientReaders() {
	if time.Duration(g.readerWaitNanoseconds.Load()) >= space.MaxTransientReaderAge {
		return
	}
	d, start := g.store.disk, time.Now()
	for d.measureConditions().HasReaderOpenedBefore(start) && time.Since(start) <= space.MaxTransientReaderAge && !d.measureUsage().HasSpaceForRewrite(g.storedBytes) {
		if clock.Sleep(d.closing, inputReleasePollInterval) != nil {
			return
		}
		g.readerWaitNanoseconds.Add(int64(inputReleasePollInterval))
	}
}

// checkCompactionGuards precedes each step of a compaction, and follows each of its tables.
func (d *disk) checkCompactionGuards(isTableComplete bool) error {
	for key := range d.compactionGuards.Range {
		guard := key.(*compactionGuard)
		if isTableComplete {
			guard.waitForTransientReaders()
		}
		if guard.isSpaceNeeded() && guard.failureCount.Add(1) <= maxGuardFailureCount {
			return errCompactionPostponed
		}
	}
	return nil
}
