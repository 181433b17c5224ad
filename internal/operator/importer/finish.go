package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
)

// minObservationDuration without a write distinguishes a paused source from one with few writes.
const minObservationDuration = 3 * time.Second

var errPartlyReleased = errors.New("an interrupted command has opened some slots to clients; " +
	"'slotkv import release' without --dir opens the others as they are, and a complete copy needs FLUSHALL on every shard and a new import")

// finisher runs the steps of protocol.Finish on a fixed set of followers.
type finisher struct {
	*liveImport
	followers []*follower
	// comparisonStart is the start of the first StepCompare, from which any write of the source is an error.
	comparisonStart time.Time
}

// finish returns nil once it has released every slot. It starts again whenever it finds that the source has moved slots.
func (l *liveImport) finish(ctx context.Context) error {
	for {
		f, err := l.loadFinisher(ctx)
		if err == nil {
			err = f.followUntilCompared(ctx)
		}
		switch {
		case err == nil:
			return l.openSlots(ctx, f.followers, protocol.EventCompared)
		case !errors.Is(err, errResharded):
			return err
		case !l.releasedSlots.IsEmpty():
			return fmt.Errorf("%w, but %w", err, errPartlyReleased)
		}
		shards, err := l.source.listVerifiedShards(ctx)
		for index := 0; index < len(f.followers) && err == nil; index++ {
			err = l.shrinkAssignment(ctx, f.followers[index], convertShards(shards))
		}
		if err != nil {
			return err
		}
	}
}

// loadFinisher also returns the followers with errResharded.
func (l *liveImport) loadFinisher(ctx context.Context) (*finisher, error) {
	f := &finisher{liveImport: l}
	shards, err := l.source.listVerifiedShards(ctx)
	if err != nil {
		return nil, err
	}
	plan, err := l.assignSlots(ctx, convertShards(shards))
	if err != nil {
		return nil, err
	} else if f.followers, err = l.loadFollowers(&plan); err != nil {
		return nil, err
	} else if !plan.ListUnassignedSlots().IsEmpty() {
		return f, errResharded
	}
	return f, f.selectShards(ctx, convertShards(shards))
}

// selectShards fails with errResharded unless each follower has the data of the owner of its slots.
func (f *finisher) selectShards(ctx context.Context, shards []protocol.SourceShard) error {
	for _, follower := range f.followers {
		if isCurrent, err := follower.selectShard(ctx, shards); err != nil || !isCurrent {
			return cmp.Or(err, errResharded)
		}
	}
	return nil
}

// followUntilCompared returns nil once the destination equals the source. All followers have then stopped.
func (f *finisher) followUntilCompared(ctx context.Context) error {
	errCompared := errors.New("both sides match")
	group, ctx := errgroup.WithContext(ctx)
	for _, follower := range f.followers {
		group.Go(func() error { return f.runFollower(ctx, follower) })
	}
	group.Go(func() error {
		return repeatPeriodically(ctx, func() error {
			if shards, err := f.source.listShards(ctx); err == nil { // The known primaries stay while the source has no complete map.
				return f.selectShards(ctx, convertShards(shards))
			}
			return nil
		})
	})
	group.Go(func() error {
		machine := protocol.Finish{Repairs: f.Repairs}
		for step := protocol.StepCatchUp; step != protocol.StepRelease; {
			result, err := f.runStep(ctx, step)
			if err == nil {
				step, err = machine.Advance(result)
			}
			if err != nil {
				return err
			}
		}
		return errCompared
	})
	if err := group.Wait(); !errors.Is(err, errCompared) {
		return err
	}
	return nil
}

func (f *finisher) runOnFollowers(ctx context.Context, run func(context.Context, *follower) error) error {
	return runConcurrently(ctx, f.followers, len(f.followers), run)
}

func (f *finisher) runStep(ctx context.Context, step protocol.Step) (result protocol.Result, err error) {
	switch step {
	case protocol.StepCatchUp:
		err = f.runOnFollowers(ctx, func(ctx context.Context, f *follower) error {
			_, err := f.waitForZeroLag(ctx)
			f.runLocked(func() { f.checksDeletions = true }) // The deletions of the backlog need no check.
			return err
		})
	case protocol.StepObserveSource:
		result.WriteCount, err = f.observeSource(ctx)
	case protocol.StepCompare:
		f.comparisonStart = cmp.Or(f.comparisonStart, time.Now())
		err = f.runOnFollowers(ctx, func(ctx context.Context, f *follower) error { return f.compareFinally(ctx) })
		for _, follower := range f.followers {
			result.DifferenceCount += len(follower.differingKeys)
		}
		if err != nil {
			// A write or a moved slot explains most failures.
			if _, observeErr := f.observeSource(ctx); observeErr != nil {
				err = observeErr
			}
		}
	case protocol.StepRepair:
		err = f.runOnFollowers(ctx, func(ctx context.Context, f *follower) error { return f.repairKeys(ctx) })
	case protocol.StepPrepareRelease:
		if err = f.reporter.checkSkipped(); err == nil {
			err = f.runOnFollowers(ctx, func(ctx context.Context, f *follower) error { return f.copyReadCounts(ctx) })
		}
		if err == nil {
			err = f.installLibraries(ctx, f.followers)
		}
		if err == nil {
			err = f.scripts.reportGaps(ctx, f.followers)
		}
		if err == nil {
			err = clock.Sleep(ctx, minObservationDuration-time.Since(f.comparisonStart))
		}
	}
	return result, err
}

// observeSource returns the sum of the followers' write counts, once each has applied all that its primary had at the call.
// It fails if a node or slot that is not followed may have keys.
func (f *finisher) observeSource(ctx context.Context) (int64, error) {
	shards, err := f.source.listVerifiedShards(ctx)
	if err != nil {
		return 0, err
	} else if err := f.selectShards(ctx, convertShards(shards)); err != nil {
		return 0, err
	}
	var writeCount atomic.Int64
	err = f.runOnFollowers(ctx, func(ctx context.Context, follower *follower) error {
		count, err := follower.waitForZeroLag(ctx)
		writeCount.Add(count)
		return err
	})
	if err == nil {
		err = f.selectShards(ctx, convertShards(shards)) // The stream may have replaced slots.
	}
	if err == nil {
		err = f.runOnFollowers(ctx, func(ctx context.Context, f *follower) error { return f.requireNoStrandedKeys(ctx) })
	}
	return writeCount.Load(), err
}

// compareFinally sets differingKeys and readCountKeys, and reports the differences. The source must be paused.
func (f *follower) compareFinally(ctx context.Context) error {
	if err := f.ensureScanned(ctx); err != nil {
		return err
	}
	differences, err := f.runRound(ctx, true)
	f.differingKeys, f.readCountKeys = nil, nil
	for _, difference := range differences {
		switch {
		case difference.Kind == protocol.DifferentReadCount:
			f.readCountKeys = append(f.readCountKeys, difference.Key)
		case difference.Kind == protocol.UnsupportedData:
			f.reporter.reportSkipped(difference.Key, difference.Reason)
		case !f.uncopyableKeys[string(difference.Key)]:
			f.differingKeys = append(f.differingKeys, difference.Key)
			f.reporter.reportFinding(Finding{Key: string(difference.Key), Reason: difference.Reason})
		}
	}
	return cmp.Or(err, f.saveComparison())
}
