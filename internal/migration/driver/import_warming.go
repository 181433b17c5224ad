package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard/warmup"
)

// earlyRoundInterval bounds the summaries that the source's leader produces during a snapshot.
const earlyRoundInterval = 500 * time.Millisecond

// repeatedRoundInterval keeps the cache warm while an import awaits its release, which then waits for no round.
const repeatedRoundInterval = 15 * time.Second

// importWarming loads what the source's clients read into the caches of the destination's leader, once
// for each import stream. The stream goes on meanwhile, and during the last round its acknowledgements
// postpone the hold.
type importWarming struct {
	// These belong to the goroutine that receives.
	loader              *warmup.Import
	earlyRoundAt        time.Time
	lastRoundAt         time.Time
	hasLastRoundStarted bool

	// roundMutex is held while a round uses loader.
	roundMutex         sync.Mutex
	isLastRoundRunning atomic.Bool
}

// findImport also creates the loader.
func (w *importWarming) findImport(d *Driver, epoch api.Epoch) (record protocol.Import, isImporting bool) {
	d.mutex.Lock()
	record, isImporting = d.state.GetImport(epoch)
	d.mutex.Unlock()
	if isImporting && w.loader == nil {
		w.loader = &warmup.Import{Store: d.shard.Store(), Source: d.getPeerGroup(record.Spec.Source, record.Spec.SourcePeers), Spec: record.Spec}
		w.earlyRoundAt = time.Now().Add(earlyRoundInterval)
	}
	return record, isImporting
}

// startEarlyRound follows each probe of the source.
func (w *importWarming) startEarlyRound(ctx context.Context, d *Driver, epoch api.Epoch) {
	record, isImporting := w.findImport(d, epoch)
	if !isImporting || record.Progress.IsSnapshotComplete || time.Now().Before(w.earlyRoundAt) {
		return
	}
	w.earlyRoundAt = time.Now().Add(earlyRoundInterval)
	d.startTask(func() {
		if w.roundMutex.TryLock() {
			defer w.roundMutex.Unlock()
			w.loader.LoadCompletedSlots(ctx, decodeCursorSlot(record.Progress.KeyCursor))
		}
	})
}

// startLastRound requires that the snapshot of import epoch is readable.
func (w *importWarming) startLastRound(ctx context.Context, d *Driver, epoch api.Epoch) {
	if w.hasLastRoundStarted {
		return
	}
	if _, w.hasLastRoundStarted = w.findImport(d, epoch); !w.hasLastRoundStarted {
		return
	}
	w.lastRoundAt = time.Now()
	w.isLastRoundRunning.Store(true)
	d.startTask(func() {
		defer w.isLastRoundRunning.Store(false)
		start := time.Now()
		w.roundMutex.Lock()
		defer w.roundMutex.Unlock()
		result, err := w.loader.LoadRemainingSlots(ctx)
		d.config.Logger.Info("warmed the imported slots", "migration", epoch, "records", result.RecordCount, "bytes", result.ByteCount,
			"duration", time.Since(start), "error", err)
	})
}

// repeatLastRound postpones no hold.
func (w *importWarming) repeatLastRound(ctx context.Context, d *Driver) {
	if !w.hasLastRoundStarted || time.Since(w.lastRoundAt) < repeatedRoundInterval {
		return
	}
	w.lastRoundAt = time.Now()
	d.startTask(func() {
		if w.roundMutex.TryLock() {
			defer w.roundMutex.Unlock()
			_, _ = w.loader.LoadRemainingSlots(ctx) // The next round repeats a failed one.
		}
	})
}
