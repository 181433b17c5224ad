package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxAuditInterval keeps the listings of a day's log below a tenth of the shard's writes.
const maxAuditInterval = 30 * time.Minute

// segmentLoss is the result of an audit that has missed a segment.
type segmentLoss struct {
	timeline hlc.Timestamp
	cause    error
}

// runAudits looks for segments of the open span that another program has deleted.
func (c *coordinator) runAudits(ctx context.Context) {
	interval := min(c.target.BaseInterval/4, maxAuditInterval)
	for delay := min(interval, 2*segmentInterval); clock.Sleep(ctx, delay) == nil; delay = interval {
		p := c.Driver.GetArchiveState().Progress
		root, err := c.locations.openRoot(ctx, c.target)
		if err == nil && p.RunID == c.target.RunID && !p.Span.Slots.IsEmpty() {
			err = changelog.CheckSegments(ctx, root, api.LogRange{Span: p.Span.SpanID, After: max(p.Span.Start, p.RenewedAt), Through: p.SegmentEnd})
		}
		if !errors.Is(err, changelog.ErrIncomplete) {
			continue // The segments report an outage.
		}
		// A directory that was unmounted during the listing looks empty.
		if _, openErr := c.locations.openRoot(ctx, c.target); openErr == nil {
			c.loss.Store(&segmentLoss{p.Span.Timeline, err})
		}
	}
}
