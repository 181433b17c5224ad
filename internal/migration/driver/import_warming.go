package driver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard/warmup"
)

// importWarming loads what the source's clients read into the caches of the destination's leader, once
// for each import stream. The stream goes on meanwhile, and its acknowledgements postpone the hold.
type importWarming struct {
	// hasStarted belongs to the goroutine that receives.
	hasStarted bool
	isRunning  atomic.Bool
}

// start requires that the snapshot of import epoch is readable.
func (w *importWarming) start(ctx context.Context, m *Mover, epoch api.Epoch) {
	if w.hasStarted {
		return
	}
	m.mutex.Lock()
	record, isImporting := m.state.GetImport(epoch)
	m.mutex.Unlock()
	if !isImporting {
		return
	}
	w.hasStarted = true
	w.isRunning.Store(true)
	m.startTask(func() {
		defer w.isRunning.Store(false)
		start := time.Now()
		result, err := warmup.LoadImport(ctx, m.shard.Store(), m.getPeerGroup(record.Spec.Source, record.Spec.SourcePeers), record.Spec)
		m.config.Logger.Info("warmed the imported slots", "migration", epoch, "records", result.RecordCount, "bytes", result.ByteCount,
			"duration", time.Since(start), "error", err)
	})
}
