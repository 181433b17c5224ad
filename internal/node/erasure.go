package node

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// DefaultErasurePeriod makes a replica rewrite its store about twice a week.
	DefaultErasurePeriod = 7 * 24 * time.Hour
	minErasurePeriod     = 10 * time.Second

	erasureFileName   = "erasure.json"
	erasureFileFormat = 1
	// The log keeps its entries for lagging followers during 1/erasureGraceDivisor of the period.
	erasureGraceDivisor = 16
	erasureRetryDivisor = 1000
	// A leader deletes the event records of its slots erasureEventDivisor times in a period, because the pass of any replica may be next.
	erasureEventDivisor = 64
)

// erasureRecord is the content of the file erasureFileName.
type erasureRecord struct {
	// ErasedThrough is the start of the last complete pass, or the time at which the file was created.
	ErasedThrough time.Time `json:"erased_through"`
}

// eraser removes deleted and overwritten values from the files of a replica.
type eraser struct {
	shard  *shard.Shard
	path   string
	period time.Duration
	logger *slog.Logger

	record atomic.Pointer[erasureRecord]
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func (h *shardHost) startEraser(s *shard.Shard, logger *slog.Logger) *eraser {
	e := &eraser{shard: s, path: h.getPath(erasureFileName), period: h.erasurePeriod, logger: logger}
	var record erasureRecord
	if err := fsutil.ReadStateFile(e.path, erasureFileFormat, &record); err != nil || record.ErasedThrough.After(time.Now()) {
		e.saveRecord(time.Now())
	} else {
		e.record.Store(&record)
	}
	var ctx context.Context
	ctx, e.cancel = context.WithCancel(context.Background())
	e.tasks.Go(func() { e.runPasses(ctx) })
	e.tasks.Go(func() {
		for clock.Sleep(ctx, max(e.period/erasureEventDivisor, time.Second)) == nil {
			s.DeleteEventRecords(ctx)
		}
	})
	return e
}

func (e *eraser) close() {
	e.cancel()
	e.tasks.Wait()
}

func (e *eraser) saveRecord(erasedThrough time.Time) {
	record := &erasureRecord{erasedThrough}
	e.record.Store(record)
	if err := fsutil.WriteStateFile(e.path, erasureFileFormat, record); err != nil {
		e.logger.Warn("cannot store the time of the last erasure", "error", err)
	}
}

// runPasses starts each pass at a random time, so that the replicas of a machine or a shard rarely compact together.
func (e *eraser) runPasses(ctx context.Context) {
	for {
		delay := time.Until(e.record.Load().ErasedThrough.Add(e.period/2 + rand.N(e.period/4)))
		if clock.Sleep(ctx, max(delay, rand.N(e.period/erasureGraceDivisor))) != nil {
			return
		}
		start := time.Now()
		if e.runPass(ctx) != nil {
			return
		}
		e.saveRecord(start)
		e.logger.Info("erased deleted values from the log and the store", "deleted_before", start, "duration", time.Since(start).Round(time.Second))
	}
}

// runPass fails only when ctx ends.
func (e *eraser) runPass(ctx context.Context) error {
	if err := e.shard.GetReplica().EraseLog(ctx, e.period/erasureGraceDivisor); err != nil {
		return err
	}
	for {
		err := e.shard.Store().EraseDeletedData(ctx)
		if err == nil {
			return nil
		}
		e.logger.Debug("the erasure of deleted values will be repeated", "error", err)
		if err := clock.Sleep(ctx, max(e.period/erasureRetryDivisor, time.Second)); err != nil {
			return err
		}
	}
}

func (e *eraser) listWarnings() []string {
	if time.Since(e.record.Load().ErasedThrough) <= e.period {
		return nil
	}
	return []string{fmt.Sprintf("values that were deleted over %v ago may still be on the disk; downtime, a full disk or a long import delays their erasure", e.period)}
}
