package archiver

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	maxPruneInterval   = 10 * time.Minute
	pruneRetryInterval = 15 * time.Second
	// For clockCorrectionDelay after a start, pruning does not count the downtime, which may be a step of all clocks instead.
	clockCorrectionDelay = time.Hour
	// pruningSlot selects the one leader that prunes the archive, because a slot's history spans shards.
	pruningSlot slot.ID = 0
)

// readArchive returns a refreshed reader, which the caller copies before it changes it.
func (c *coordinator) readArchive(ctx context.Context) (*changelog.Reader, error) {
	root, err := c.locations.openRoot(ctx, c.target)
	if err != nil {
		return nil, err
	}
	reader := changelog.NewReader(root)
	if previous := c.lastReader.Load(); previous != nil {
		*reader = *previous
	}
	if err := reader.Refresh(ctx); err != nil {
		return nil, err
	}
	c.lastReader.Store(reader)
	return reader, nil
}

func (c *coordinator) runPruner(ctx context.Context) {
	interval := min(c.target.Retention/4, maxPruneInterval)
	// The first run is early, so that frequent changes of leader do not postpone it forever.
	for delay := min(interval, 2*segmentInterval); clock.Sleep(ctx, delay) == nil; {
		var err error
		if c.Shard.OwnsSlot(pruningSlot) && c.Shard.GetClock().ReadPhysicalState().IsConfirmed {
			err = c.pruneArchive(ctx)
		}
		c.recordResult(ctx, taskPrune, err)
		delay = interval
		if err != nil {
			delay = min(interval, pruneRetryInterval)
		}
	}
}

func (c *coordinator) pruneArchive(ctx context.Context) error {
	reader, err := c.readArchive(ctx)
	if err != nil {
		return err
	}
	now := c.Shard.GetClock().ReadPhysicalTime()
	if uptime := time.Since(c.startedAt); c.initialTimestamp != 0 && uptime < clockCorrectionDelay {
		now = min(now, c.initialTimestamp.AddDuration(uptime))
	}
	return reader.Prune(ctx, now, c.target.Retention)
}

func (a *Archiver) serveCoverage(ctx context.Context, request api.ArchiveCoverageRequest) (coverage api.ArchiveCoverage, _ error) {
	c, err := a.getCoordinator(request.Shard)
	if err != nil {
		return coverage, err
	}
	shared, err := c.readArchive(ctx)
	if err != nil {
		return coverage, err
	}
	reader := *shared
	losses, err := reader.FindLosses(ctx, func(id api.ShardID) bool {
		_, isAudited := request.Losses[id]
		return !isAudited
	})
	for _, audited := range request.Losses {
		losses = append(losses, audited...)
	}
	if err == nil {
		err = reader.ExcludeLosses(ctx, losses)
	}
	return reader.GetCoverage(slot.NewFullSet()), err
}
