package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// checkUndoIsReadable reads all that an undo to the present would load, because an audit finds no damaged file.
// It sets checkedUndoTime.
func (r *restorer) checkUndoIsReadable(ctx context.Context, checkUndo undoChecker) error {
	undoTime := r.chooseUndoTime()
	if undoTime.IsZero() {
		return nil
	} else if r.ResumedID != 0 {
		undoTime = decodeStartTime(r.ResumedID, undoTime)
	}
	if err := r.waitForUndoTime(ctx, undoTime); err != nil {
		return r.abandonUndo(ctx, err, lateArchiveAdvice)
	} else if err := checkUndo(ctx, r.makeUndoOptions(undoTime)); err != nil {
		return r.abandonUndo(ctx, err, "if a file is damaged or missing, take a new base with 'slotkv archive stop' and 'slotkv archive start'")
	}
	r.checkedUndoTime = undoTime
	return nil
}

const lateArchiveAdvice = "see 'slotkv archive status'"

// abandonUndo returns nil if the restore may continue without an undo, and otherwise its refusal.
func (r *restorer) abandonUndo(ctx context.Context, cause error, advice string) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if r.AllowsInexactTime || r.ResumedID != 0 {
		r.isPresentUnarchived = true
		return nil
	}
	return fmt.Errorf("the restore could not be undone: %w; %s, or use --allow-inexact-time to restore without an undo", cause, advice)
}

// undoChecker reads the selection of a restore with the result of makeUndoOptions, and fails where its undo would.
type undoChecker func(context.Context, Options) error

// makeUndoOptions writes no reservation, because that of r covers all later times.
func (r *restorer) makeUndoOptions(undoTime time.Time) Options {
	options := r.Options
	options.ToTime, options.AllowsInexactTime, options.IsDryRun, options.IsMarkerOptional, options.ResumedID = &undoTime, false, true, true, 0
	options.OnProgress = func(progress Progress) {
		progress.Phase += " undo"
		r.OnProgress(progress)
	}
	return options
}

func (r *restorer) checkUndoOfSlots(ctx context.Context, options Options) error {
	undo, err := newRestorer(ctx, r.client, options)
	if err != nil {
		return err
	}
	return undo.readWithIntactBases(ctx, func() error {
		_, err := undo.checkSelection(ctx)
		return err
	})
}

// checkUndoOfTags also fails for a tag that has grown beyond the size that a restore can write.
func (t *tagsRestorer) checkUndoOfTags(ctx context.Context, options Options) error {
	var tagKeys [][]byte
	for _, tag := range t.tags {
		tagKeys = append(tagKeys, tag.key)
	}
	_, err := restoreTagList(ctx, t.client, &tagsRestorer{isUndoCheck: true}, tagKeys, options)
	return err
}

// waitForUndoTime returns once the archive covers r.Slots at undoTime. No later gap can then include that time.
func (r *restorer) waitForUndoTime(ctx context.Context, undoTime time.Time) error {
	owners := slices.DeleteFunc(slices.Clone(r.status.Load().Shards), func(shard api.ShardStatus) bool { return !shard.Slots.Overlaps(r.Slots) })
	concurrent.Map(owners, maxConcurrentCalls, func(shard api.ShardStatus) error {
		// After a failure, the next regular segment has undoTime.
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
		return r.abandonUndo(ctx, err, lateArchiveAdvice)
	}
	r.undoTime = undoTime
	return nil
}
