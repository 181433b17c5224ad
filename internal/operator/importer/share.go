package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
)

const (
	shareInterval = 50 * time.Millisecond
	// settleDuration is how long a slot map must be unchanged before moved slots are assigned, so that a
	// rebalancing costs one snapshot instead of one for each slot.
	settleDuration = 2 * time.Second
)

// sourceMap is the latest slot map of the source.
type sourceMap struct {
	shards []protocol.SourceShard
	// isSettled is set if no slot is moving. It is evaluated only while share.needsSettledMap is set.
	isSettled bool
}

// heldFollower runs under the lock of its assignment.
type heldFollower struct {
	*follower
	lock   *flock.Flock
	cancel context.CancelFunc
	group  sync.WaitGroup
}

// share runs the followers of one of the importers that share a directory.
type share struct {
	*liveImport
	latestMap       atomic.Pointer[sourceMap]
	needsSettledMap atomic.Bool
	held            []*heldFollower
	// fail ends the session.
	fail context.CancelCauseFunc
}

// followShare returns errHandover, or an error that needs the operator. All followers have then stopped.
func (l *liveImport) followShare(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s := &share{liveImport: l, fail: fail}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.pollSourceMap(groupContext) })
	group.Go(func() (err error) {
		for err == nil {
			if err = s.adjustFollowers(groupContext); err == nil {
				err = clock.Sleep(groupContext, shareInterval)
			}
		}
		return err
	})
	err := group.Wait()
	for _, f := range s.held {
		f.group.Wait()
		_ = f.lock.Close()
	}
	return cmp.Or(context.Cause(ctx), err)
}

// pollSourceMap keeps the known primaries while the source has no complete map.
func (s *share) pollSourceMap(ctx context.Context) error {
	var changedAt time.Time
	return repeatPeriodically(ctx, func() error {
		shards, err := s.source.listShards(ctx)
		if err != nil {
			return nil
		}
		next, last := &sourceMap{shards: convertShards(shards)}, s.latestMap.Load()
		if last != nil && !slices.EqualFunc(last.shards, next.shards, func(a, b protocol.SourceShard) bool { return a.Slots == b.Slots }) {
			changedAt = time.Now()
		}
		if (last == nil || s.needsSettledMap.Load()) && time.Since(changedAt) >= settleDuration {
			err := s.source.checkSlotOwnership(ctx, shards)
			if next.isSettled = err == nil; err != nil && ctx.Err() == nil {
				s.reporter.reportProgress(Progress{Source: "source", Phase: fmt.Sprintf("waiting to copy moved slots (%v)", err), LagBytes: -1})
			}
		}
		s.latestMap.Store(next)
		return nil
	})
}

func (s *share) adjustFollowers(ctx context.Context) error {
	latest := s.latestMap.Load()
	if isRequested, err := s.directory.isLocked(lockHandover); err != nil || isRequested {
		return cmp.Or(err, errHandover)
	} else if latest == nil {
		return nil
	}
	hasMovedSlots := false
	for _, f := range slices.Clone(s.held) {
		if isCurrent, err := f.selectShard(ctx, latest.shards); err != nil {
			return err
		} else if hasMovedSlots = hasMovedSlots || !isCurrent; !isCurrent && latest.isSettled {
			if err := s.stopFollower(f, func() error { return s.shrinkAssignment(ctx, f.follower, latest.shards) }); err != nil {
				return err
			}
		}
	}
	plan, err := s.directory.readPlan()
	hasUnassignedSlots := !plan.ListUnassignedSlots().IsEmpty()
	if s.needsSettledMap.Store(hasMovedSlots || hasUnassignedSlots); err == nil && hasUnassignedSlots && latest.isSettled {
		plan, err = s.assignSlots(ctx, latest.shards)
	}
	if err != nil {
		return err
	}
	importerCount, err := s.directory.countImporters()
	if err != nil {
		return err
	}
	limit := plan.ComputeShare(importerCount)
	// A snapshot in transit would be lost.
	if index := slices.IndexFunc(s.held, func(f *heldFollower) bool { return f.getState().Phase != protocol.Receiving }); index >= 0 && len(s.held) > limit {
		return s.stopFollower(s.held[index], func() error { return nil })
	}
	for index := 0; index < len(plan.Assignments) && len(s.held) < limit && err == nil; index++ {
		err = s.tryStartFollower(ctx, plan.Assignments[index].ID, latest.shards)
	}
	return err
}

// stopFollower calls beforeUnlock when f has stopped.
func (s *share) stopFollower(f *heldFollower, beforeUnlock func() error) error {
	f.cancel()
	f.group.Wait()
	s.held = slices.DeleteFunc(s.held, func(other *heldFollower) bool { return other == f })
	s.reporter.reportProgress(Progress{Source: f.getName(), Phase: "handed over", LagBytes: -1})
	return errors.Join(beforeUnlock(), f.lock.Close())
}

// tryStartFollower does nothing if an importer holds the assignment.
func (s *share) tryStartFollower(ctx context.Context, assignmentID int, shards []protocol.SourceShard) error {
	if slices.ContainsFunc(s.held, func(f *heldFollower) bool { return f.assignmentID == assignmentID }) {
		return nil
	}
	f := &heldFollower{lock: s.directory.newLock(lockAssignment + strconv.Itoa(assignmentID))}
	if isAcquired, err := f.lock.TryLock(); !isAcquired {
		return err
	}
	// The previous holder may have changed the assignment.
	plan, err := s.directory.readPlan()
	assignment := plan.FindAssignment(assignmentID)
	if err == nil && assignment != nil {
		if f.follower, err = s.loadFollower(&plan, assignment); err == nil {
			_, err = f.selectShard(ctx, shards)
		}
	}
	if err != nil || assignment == nil {
		return errors.Join(err, f.lock.Close())
	}
	ctx, f.cancel = context.WithCancel(ctx)
	s.held = append(s.held, f)
	f.group.Go(func() {
		if err := s.runFollower(ctx, f.follower); ctx.Err() == nil {
			s.fail(err)
		}
	})
	return nil
}

// runFollower replicates and monitors the shard of f until ctx ends or an error needs the operator.
func (l *liveImport) runFollower(ctx context.Context, f *follower) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.run(ctx) })
	group.Go(func() error { return l.scripts.collect(ctx, f) })
	group.Go(func() error { return repeatPeriodically(ctx, func() error { return f.recordMovedSlots(ctx) }) })
	group.Go(func() error { return repeatPeriodically(ctx, func() error { return f.pollLag(ctx) }) })
	group.Go(func() error { return repeatPeriodically(ctx, func() error { f.refreshLinkConflict(ctx); return nil }) })
	if !l.Finishes {
		group.Go(func() error { return f.compareContinuously(ctx) })
	}
	return group.Wait()
}
