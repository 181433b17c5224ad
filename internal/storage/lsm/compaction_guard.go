package lsm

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
	// MaxGuardFailureCount lets Pebble's own compactions complete. Their outputs cannot be told from those of the guarded one.
	MaxGuardFailureCount     = 3
	InputReleasePollInterval = 20 * time.Millisecond
)

var ErrCompactionPostponed = errors.New("the compaction of garbage is postponed")

// CompactionGuard fails a running compaction of garbage, which deletes its outputs. Pebble cannot cancel one.
type CompactionGuard struct {
	Disk *Disk
	// IsPostponed reports whether the store has a reason of its own.
	IsPostponed func() bool
	StoredBytes int64
	// KeepsReserve fails the compaction before it makes the disk full.
	KeepsReserve bool
	FailureCount atomic.Int32
	// ReaderWaitNanoseconds is the time spent in waitForTransientReaders, including the earlier steps.
	ReaderWaitNanoseconds atomic.Int64
}

func (g *CompactionGuard) isSpaceNeeded() bool {
	d := g.Disk
	// A reader would delay the return of a borrowed reserve.
	keepsReserve := g.KeepsReserve || d.MeasureConditions().HasReaderOpenedBefore(time.Now().Add(-space.MaxTransientReaderAge))
	return keepsReserve && d.MeasureSpareBytes(space.BulkRestore) < d.ReserveBytes.Load()/guardMarginDivisor ||
		g.IsPostponed()
}

// waitForTransientReaders waits until each open reader has closed, or is older than space.MaxTransientReaderAge. It returns
// at once after that much waiting in total, or overlapping readers would delay every table.
func (g *CompactionGuard) waitForTransientReaders() {
	if time.Duration(g.ReaderWaitNanoseconds.Load()) >= space.MaxTransientReaderAge {
		return
	}
	d, start := g.Disk, time.Now()
	for d.MeasureConditions().HasReaderOpenedBefore(start) && time.Since(start) <= space.MaxTransientReaderAge && !d.MeasureUsage().HasSpaceForRewrite(g.StoredBytes) {
		if clock.Sleep(d.Closing, InputReleasePollInterval) != nil {
			return
		}
		g.ReaderWaitNanoseconds.Add(int64(InputReleasePollInterval))
	}
}

// checkCompactionGuards precedes each step of a compaction, and follows each of its tables.
func (d *Disk) checkCompactionGuards(isTableComplete bool) error {
	for key := range d.CompactionGuards.Range {
		guard := key.(*CompactionGuard)
		if isTableComplete {
			guard.waitForTransientReaders()
		}
		if guard.isSpaceNeeded() && guard.FailureCount.Add(1) <= MaxGuardFailureCount {
			return ErrCompactionPostponed
		}
	}
	return nil
}
