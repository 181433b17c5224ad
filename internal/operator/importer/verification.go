package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
)

// This file runs the protocol.Comparison of a follower; compare.go compares single keys.

const (
	// roundPause lets the writes to a busy key share one comparison.
	roundPause      = 200 * time.Millisecond
	maxPendingBytes = 256 << 20
	// noRetainedOffset is follower.retainedOffset without a checkpoint.
	noRetainedOffset = math.MaxInt64
)

var errComparisonReset = errors.New("more keys differ than the importer can hold, or the source has run SWAPDB")

// compareContinuously compares every key once, and each again after it is written, until ctx ends.
func (f *follower) compareContinuously(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	repeat := func(maxFailurePause time.Duration, failure *error, run func(context.Context) error) error {
		for pause := roundPause; ; {
			err := run(ctx)
			if pause = min(2*pause, maxFailurePause); err == nil {
				pause = roundPause
			}
			if f.runLocked(func() { *failure = err }); clock.Sleep(ctx, pause) != nil {
				return ctx.Err()
			}
		}
	}
	group.Go(func() error { return repeat(time.Minute, &f.scanFailure, f.ensureScanned) })
	group.Go(func() error {
		return repeat(time.Second, &f.roundFailure, func(ctx context.Context) error {
			if f.getComparisonPhase() == protocol.Unscanned {
				return f.saveComparison()
			}
			_, err := f.runRound(ctx, false)
			return cmp.Or(err, f.saveComparison())
		})
	})
	return group.Wait()
}

func (f *follower) getComparisonPhase() (phase protocol.ComparisonPhase) {
	f.runLocked(func() { phase = f.comparison.GetPhase() })
	return phase
}

// runComparer waits for zero lag and calls compare. It fails if the primary was replaced meanwhile, because a cursor
// is valid only on the process that has returned it.
func (f *follower) runComparer(ctx context.Context, compare func(c *comparer, primary string) error) error {
	if _, err := f.waitForZeroLag(ctx); err != nil {
		return err
	}
	primary, replicationID := f.getPrimary(), f.getState().ReplicationID
	checkPrimary := func() error {
		info, err := f.source.readInfo(ctx, primary, "replication")
		if err == nil && (info["role"] != "master" || info["master_replid"] != replicationID) {
			err = fmt.Errorf("source %s was replaced during the comparison", primary)
		}
		return err
	}
	if err := checkPrimary(); err != nil {
		return err
	}
	c := &comparer{source: f.newSourceRouter(primary, f.slots), destination: f.router, lacksFieldExpiry: &f.lacksFieldExpiry}
	return cmp.Or(compare(c, primary), checkPrimary())
}

func (f *follower) newSourceRouter(primary string, slots slot.Set) *bulkRouter {
	return newBulkRouter(&f.source.Pool, []*admin.Shard{{Primary: primary, Slots: slots}}, f.reporter.StallTimeout)
}

// listComparedSlots omits the released ones, because clients may have written to them.
func (f *follower) listComparedSlots() slot.Set { return f.slots.Subtract(f.releasedSlots) }

// ensureScanned compares every key of both sides, unless that has been done. The rounds resolve what differs.
func (f *follower) ensureScanned(ctx context.Context) error {
	if f.getComparisonPhase() == protocol.Scanned {
		return nil
	}
	var scanID int
	err := f.runComparer(ctx, func(c *comparer, primary string) error {
		f.runLocked(func() { scanID, f.fraction = f.comparison.StartScan(&f.state), 0 })
		comparePage := func(ctx context.Context, keys [][]byte) (err error) {
			scopes := make([]protocol.Scope, len(keys))
			for index, key := range keys {
				scopes[index] = protocol.Scope{Key: key, IsWhole: true}
			}
			differences, compareErr := c.compareScopes(ctx, scopes)
			f.runLocked(func() {
				if compareErr != nil {
					f.comparison.RecordWrites(scopes...) // A round repeats them, and reports the error if it recurs.
				}
				if !f.comparison.RecordScanResults(scanID, differences) {
					err = errComparisonReset
				}
			})
			return cmp.Or(ctx.Err(), err)
		}
		return c.scanKeys(ctx, primary, f.listComparedSlots(), comparePage, func(keyCount int, fraction float64) {
			f.reporter.addKeys(int64(keyCount))
			f.runLocked(func() { f.fraction = fraction })
		})
	})
	if err == nil {
		f.runLocked(func() { f.comparison.EndScan(scanID) })
	}
	return err
}

// runRound compares the pending scopes once, and returns those that differ.
func (f *follower) runRound(ctx context.Context, isFinal bool) (differences []protocol.Difference, _ error) {
	startedAt := time.Now()
	var round protocol.Round
	err := f.runComparer(ctx, func(c *comparer, _ string) (err error) {
		var slots slot.Set
		var isMovingSlots bool
		if f.runLocked(func() { slots, isMovingSlots = f.listComparedSlots(), f.isMovingSlots }); isMovingSlots && !isFinal {
			return errors.New("the source is moving slots")
		}
		f.runLocked(func() { round = f.comparison.StartRound(isFinal) })
		f.reportConfirmed(ctx, round.Confirmed)
		scopes := slices.DeleteFunc(slices.Clone(round.Scopes), func(scope protocol.Scope) bool { return !slots.Contains(slot.HashKey(scope.Key)) })
		if f.reporter.addKeys(int64(len(scopes))); isFinal {
			err = f.deleteRepairKeys(ctx, scopes)
		}
		if err == nil {
			differences, err = c.compareConcurrently(ctx, scopes)
		}
		return err
	})
	f.runLocked(func() {
		if err != nil {
			f.comparison.AbortRound(round)
			return
		}
		if f.comparison.EndRound(round, differences); time.Since(startedAt) < maxReadyRoundDuration {
			f.lastRoundStartedAt = startedAt
		}
		if isFinal && f.comparison.GetPhase() != protocol.Scanned {
			err = fmt.Errorf("%w; --restart takes new snapshots", errComparisonReset)
		}
	})
	return differences, err
}

// reportConfirmed omits the slots that the source has started to move since the last poll, because their keys are on two shards.
func (f *follower) reportConfirmed(ctx context.Context, differences []protocol.Difference) {
	slots := f.slots.Subtract(f.getState().LostSlots)
	if len(differences) > 0 && f.isSourceCluster {
		self, _, err := f.source.readClusterNodes(ctx, f.getPrimary())
		if slots = slots.Intersect(self.slots); err != nil {
			return
		}
	}
	for _, difference := range differences {
		if difference.Kind != protocol.DifferentReadCount && slots.Contains(slot.HashKey(difference.Key)) {
			f.reporter.reportFinding(Finding{Key: string(difference.Key), Reason: difference.Reason + "; --finish will fail without --repair or --skip-unsupported"})
		}
	}
}

// saveComparison lets the next holder of the assignment continue without a scan. It is not called concurrently.
func (f *follower) saveComparison() (err error) {
	var checkpoint *protocol.Checkpoint
	var previousOffset int64
	f.runLocked(func() {
		if checkpoint, previousOffset = f.comparison.MakeCheckpoint(&f.state), f.retainedOffset; checkpoint != nil {
			f.retainedOffset = min(f.retainedOffset, checkpoint.Offset)
		}
	})
	offset := int64(noRetainedOffset)
	switch path := f.pathPrefix + checkpointSuffix; {
	case checkpoint == nil && previousOffset == offset:
		return nil
	case checkpoint != nil && f.checkFreeSpace() == nil && fsutil.WriteStateFile(path, stateFormatVersion, checkpoint) == nil:
		offset = checkpoint.Offset
	default: // A full directory needs the space of the spool that a checkpoint retains.
		err = errors.Join(os.RemoveAll(path), fsutil.SyncDirectory(filepath.Dir(path)))
	}
	if err == nil {
		f.runLocked(func() { f.retainedOffset = offset })
	}
	return err
}

// restoreComparison reads the checkpoint, and records the writes that were applied after it. It precedes run.
func (f *follower) restoreComparison(discardsCheckpoint bool) error {
	path := f.pathPrefix + checkpointSuffix
	var checkpoint protocol.Checkpoint
	err := fsutil.ReadStateFile(path, stateFormatVersion, &checkpoint)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || discardsCheckpoint || !f.comparison.Restore(&checkpoint, &f.state) {
		return errors.Join(os.Remove(path), fsutil.SyncDirectory(filepath.Dir(path)))
	}
	f.retainedOffset = checkpoint.Offset
	spool, err := os.Open(f.pathPrefix + spoolSuffix)
	if err != nil {
		return err
	}
	defer spool.Close()
	reader := newSpoolReader(spool, f.state.SnapshotOffset, checkpoint.Offset)
	for err == nil && reader.getReadOffset() < f.state.AppliedOffset {
		var written writtenScopes
		err = reader.readCommands(f.state.AppliedOffset, func(args [][]byte, _ int64) error { written.addCommand(args); return nil })
		written.recordInto(&f.comparison)
	}
	return err
}
