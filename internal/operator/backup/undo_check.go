package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// checkUndoIsReadable reads all that an undo to the present would load, because an audit finds no damaged file.
// It sets checkedUndoTime.
func (r *restorer) checkUndoIsReadable(ctx context.Context) error {
	undoTime := r.chooseUndoTime()
	if undoTime.IsZero() {
		return nil
	} else if r.ResumedID != 0 {
		undoTime = decodeStartTime(r.ResumedID, undoTime)
	}
	if err := r.waitForUndoTime(ctx, undoTime); err != nil {
		return r.abandonUndo(err, lateArchiveAdvice)
	} else if err := r.readUndo(ctx, undoTime); err != nil {
		return r.abandonUndo(err, "after damage, take a new base with 'slotkv archive stop' and 'slotkv archive start'")
	}
	r.checkedUndoTime = undoTime
	return nil
}

const lateArchiveAdvice = "see 'slotkv archive status'"

// abandonUndo returns nil if the restore may continue without an undo, and otherwise its refusal.
func (r *restorer) abandonUndo(cause error, advice string) error {
	if r.AllowsInexactTime || r.ResumedID != 0 {
		r.isPresentUnarchived = true
		return nil
	}
	return fmt.Errorf("the restore could not be undone: %w; %s, or use --allow-inexact-time to restore without an undo", cause, advice)
}

// readUndo writes no reservation, because that of r covers all later times.
func (r *restorer) readUndo(ctx context.Context, undoTime time.Time) error {
	options := r.Options
	options.ToTime, options.AllowsInexactTime, options.IsDryRun, options.IsMarkerOptional = &undoTime, false, true, true
	undo, err := newRestorer(ctx, r.client, options)
	if err != nil {
		return err
	}
	return undo.readWithIntactBases(ctx, func() error {
		return undo.visitParts(ctx, "checking undo", undo.Slots, func(ctx context.Context, part Part, slots slot.Set, onProgress func(int)) error {
			_, err := undo.checkPart(ctx, part, slots, onProgress)
			return err
		})
	})
}

// waitForUndoTime returns once the archive covers r.Slots at undoTime. No later gap can then include that time.
func (r *restorer) waitForUndoTime(ctx context.Context, undoTime time.Time) error {
	owners := slices.DeleteFunc(slices.Clone(r.status.Load().Shards), func(shard api.ShardStatus) bool { return !shard.Slots.Overlaps(r.Slots) })
	concurrent.Map(owners, maxConcurrentCalls, func(shard api.ShardStatus) error {
		// After a failure, as on release 0.5.0, the next regular segment has undoTime.
		_, _, err := admin.CallShardLeader(ctx, r.client, shard, api.FlushArchive, api.FlushArchiveRequest{Shard: shard.ID, Through: hlc.ConvertTime(undoTime)})
		return err
	})
	containsUndoTime := func(times api.TimeRange) bool { return !undoTime.Before(times.First) && !undoTime.After(times.Last) }
	for deadline := time.Now().Add(maxArchivingDelay); ; {
		isLate := time.Now().After(deadline)
		if err := r.undoReader.Refresh(ctx); err != nil {
			return err
		} else if slices.ContainsFunc(r.undoReader.GetCoverage(r.Slots).Restorable, containsUndoTime) {
			return nil
		} else if isLate {
			return fmt.Errorf("the archive lacks the undo time %s after %s", hlc.ConvertTime(undoTime), maxArchivingDelay)
		} else if err := clock.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

// secureUndoTime follows the fences. It sets undoTime once the archive has it.
func (r *restorer) secureUndoTime(ctx context.Context) error {
	if err := r.checkUndoIsExact(); err != nil {
		return err
	}
	undoTime := r.chooseUndoTime()
	if undoTime.IsZero() {
		return nil
	} else if err := r.waitForUndoTime(ctx, undoTime); err != nil {
		return r.abandonUndo(err, lateArchiveAdvice)
	}
	r.undoTime = undoTime
	return nil
}
