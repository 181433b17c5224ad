package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/node/logtail"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/lsm"
)

const (
	// maxBatchBytes bounds the changes that are staged beyond the cut, unless one log entry has more.
	maxBatchBytes = 16 << 20
	// readAheadRounds of the tail wait while a batch is copied, and then share the next one.
	readAheadRounds = 8

	catalogInterval = 5 * time.Second
	// reportInterval is how long a follower makes no progress before it reports the cause, and again.
	reportInterval = 5 * time.Second
)

var errSealed = errors.New("the standby is being promoted")

// follower copies the primary's log. It has no state of its own, so several may run at once.
type follower struct {
	standby, primary *cluster
	state            api.StandbyState
	// unapplied slots may have staged changes up to the cut.
	unapplied slot.Set
	onDelay   func(error)
}

func newFollower(ctx context.Context, standby, primary *admin.Client, onDelay func(error)) (f *follower, err error) {
	f = &follower{unapplied: slot.NewFullSet(), onDelay: onDelay}
	f.standby, f.state, err = connectStandby(ctx, standby)
	if err != nil {
		return nil, err
	}
	f.primary, err = connectCluster(ctx, primary)
	switch {
	case err != nil:
		return nil, fmt.Errorf("connect to the primary: %w", err)
	case f.primary.getID() != f.state.PrimaryClusterID:
		return nil, fmt.Errorf("--primary is cluster %s, but the standby is a copy of cluster %s", f.primary.getID(), f.state.PrimaryClusterID)
	case f.state.Cut == 0:
		return nil, errors.New("a switch has not finished demoting this cluster; repeat it, or promote this cluster to cancel it")
	}
	return f, f.standby.probeForLoss(ctx, f.state)
}

// Follow copies the changes of primary until ctx ends or the standby is promoted. onDelay receives the failures that it retries.
func Follow(ctx context.Context, standby, primary *admin.Client, onDelay func(error)) error {
	f, err := newFollower(ctx, standby, primary, onDelay)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	initial := f.state
	go func() {
		for ok := true; ok; ok = clock.Sleep(ctx, catalogInterval) == nil {
			// A recovered shard may get no step. The next advance of the cut reads the recorded loss.
			f.standby.requestRefresh(ctx)
			_ = f.standby.probeForLoss(ctx, initial)
			if err := f.standby.applyCatalog(ctx, initial.ID); err != nil && ctx.Err() == nil {
				onDelay(fmt.Errorf("copy the settings: %w", err))
			}
		}
	}()
	err = f.followUntil(ctx, func() bool { return false })
	if errors.Is(err, errRefused) {
		if state, readErr := f.standby.readState(ctx); readErr == nil && (state.IsSealed || state.ID == 0) {
			return nil
		}
	} else if errors.Is(err, errSealed) {
		return nil
	}
	return err
}

// batch holds all changes up to through that follow the previous batch.
type batch struct {
	changes []changelog.Change
	through hlc.Timestamp
	err     error
}

// followUntil checks isDone after each advance of the cut.
func (f *follower) followUntil(ctx context.Context, isDone func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rounds := make(chan batch, readAheadRounds)
	go f.sendRounds(ctx, logtail.New(f.primary, slot.NewFullSet(), f.state.Cut, true), rounds)
	for !isDone() {
		var next batch
		select {
		case next = <-rounds:
		case <-time.After(reportInterval):
			next.through = f.state.Cut // It applies the last batch, and notices a promotion.
		case <-ctx.Done():
			return ctx.Err()
		}
		for len(rounds) > 0 && next.err == nil {
			later := <-rounds
			next = batch{append(next.changes, later.changes...), later.through, later.err}
		}
		if err := f.copyBatches(ctx, next); err != nil {
			return err
		} else if next.err != nil {
			return fmt.Errorf("the standby stays at %s; promote it, or create it again with --replace: %w", f.state.Cut, next.err)
		}
	}
	return nil
}

// sendRounds ends with the round that has a gap.
func (f *follower) sendRounds(ctx context.Context, tail *logtail.Tail, rounds chan<- batch) {
	for reportedAt := time.Now(); ctx.Err() == nil; {
		previous := tail.GetThrough()
		changes, err := tail.ReadChanges(ctx)
		round := batch{changes: changes, through: tail.GetThrough()}
		if logtail.IsGap(err) || admin.IsPermissionDenied(err) {
			round.err = err
		}
		if round.through > previous || round.err != nil {
			select {
			case rounds <- round:
			case <-ctx.Done():
			}
			reportedAt = time.Now()
		}
		if round.err != nil {
			return
		} else if err != nil && clock.Sleep(ctx, retryInterval) == nil && time.Since(reportedAt) > reportInterval {
			f.onDelay(fmt.Errorf("read the primary's changes after %s: %w", round.through, err))
			reportedAt = time.Now()
		}
	}
}

// copyBatches divides whole at timestamps, and repeats each part until the standby accepts or refuses it.
func (f *follower) copyBatches(ctx context.Context, whole batch) error {
	for isLast := false; !isLast; {
		var part batch
		part, whole = splitBatch(whole)
		for isLast = len(whole.changes) == 0; ; {
			err := f.copyBatch(ctx, part)
			if err == nil {
				break
			} else if errors.Is(err, errRefused) || errors.Is(err, errSealed) || errors.Is(err, ErrLostData) || ctx.Err() != nil {
				return err
			}
			f.onDelay(err)
		}
	}
	return nil
}

func splitBatch(whole batch) (first, rest batch) {
	byteCount, entryStart := 0, 0
	for i, change := range whole.changes {
		if change.Timestamp > whole.changes[entryStart].Timestamp {
			entryStart = i
		}
		if byteCount += len(change.Effects); byteCount > maxBatchBytes && entryStart > 0 {
			return batch{changes: whole.changes[:entryStart], through: change.Timestamp - 1}, batch{changes: whole.changes[entryStart:], through: whole.through}
		}
	}
	return whole, batch{}
}

// copyBatch applies the previous batch and stages this one, and only then advances the cut.
func (f *follower) copyBatch(ctx context.Context, next batch) (err error) {
	var changed slot.Set
	var revisions catalog.Catalog
	for _, change := range next.changes {
		switch change.Slot {
		case lsm.ScriptSlot:
			f.unapplied = slot.NewFullSet() // Only then does every slot's owner have the script, whatever moves.
		case lsm.MetadataSlot:
			if revisions, err = changelog.MergeCatalog(revisions, change); err != nil {
				return fmt.Errorf("the follower %w: %w", errRefused, err)
			}
		default:
			changed.Add(change.Slot)
		}
	}
	if err := f.standby.runStep(ctx, api.StandbyStepCopy, f.state, changed.Union(f.unapplied), next.changes); err != nil {
		return err
	}
	advanced := f.state
	advanced.Cut = max(advanced.Cut, next.through)
	stored, err := f.standby.storeState(ctx, advanced, revisions)
	if err != nil {
		return err
	} else if stored.IsSealed {
		return errSealed
	} else if stored.HasLostData {
		return ErrLostData
	}
	f.state, f.unapplied = advanced, changed
	return nil
}
