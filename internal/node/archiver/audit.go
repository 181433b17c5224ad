package archiver

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxAuditInterval keeps the listings of a week's log below the number of the shard's writes.
const maxAuditInterval = 30 * time.Minute

// auditResult is what the location says of a timeline.
type auditResult struct {
	timeline hlc.Timestamp
	// brokenSlots need a file that another program has deleted.
	brokenSlots slot.Set
}

func (c *coordinator) runAudits(ctx context.Context) {
	interval := min(c.target.BaseInterval/4, maxAuditInterval)
	for delay := min(interval, 2*segmentInterval); clock.Sleep(ctx, delay) == nil; delay = interval {
		_, _ = c.auditFiles(ctx) // The segments report an outage.
	}
}

// auditFiles returns the shard's missing files, and makes the coordinator start a timeline if the present needs one of them.
func (c *coordinator) auditFiles(ctx context.Context) ([]api.ArchiveLoss, error) {
	before := c.Driver.GetArchiveState().Progress
	root, err := c.locations.openRoot(ctx, c.target)
	if err != nil {
		return nil, err
	}
	isOwnShard := func(id api.ShardID) bool { return id == c.Shard.ID() }
	reader := changelog.NewReader(root)
	if err := reader.RefreshShards(ctx, isOwnShard); err != nil {
		return nil, err
	}
	losses, err := reader.FindLosses(ctx, isOwnShard)
	if err == nil {
		err = reader.ExcludeLosses(ctx, losses)
	}
	if err == nil {
		_, err = c.locations.openRoot(ctx, c.target) // A directory that was unmounted during the listing looks empty.
	}
	// After a renewal or a change of ownership, pruning may have deleted the bases that were listed.
	after := c.Driver.GetArchiveState().Progress
	if err != nil || before.RunID != c.target.RunID || after.Span != before.Span || after.RenewedAt != before.RenewedAt {
		return losses, err
	}
	result := &auditResult{timeline: before.Span.Timeline}
	if before.Timestamp > before.Span.Start { // The first segment adds the span to the archive.
		result.brokenSlots = reader.FindBrokenSlots(&before, losses)
	}
	c.audit.Store(result)
	return losses, nil
}

// getAuditResult returns the zero value unless the last audit was of the timeline of progress.
func (c *coordinator) getAuditResult(progress *api.ArchiveProgress) auditResult {
	if result := c.audit.Load(); result != nil && result.timeline == progress.Span.Timeline {
		return *result
	}
	return auditResult{}
}

func (a *Archiver) serveAudit(ctx context.Context, id api.ShardID) ([]api.ArchiveLoss, error) {
	c, err := a.getCoordinator(id)
	if err != nil {
		return nil, err
	}
	return c.auditFiles(ctx)
}
