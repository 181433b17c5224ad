// Package warmup fills the caches of a migration's destination, which fetches the source's summary of its
// recent reads and loads what it names.
//
// Warmth is only a cache. Every failure here costs latency alone, and every wait has a limit.
package warmup

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
)

const pageTimeout = time.Second

type pageRequest struct {
	Shard  api.ShardID `json:"shard"`
	Slots  slot.Set    `json:"slots"`
	Cursor uint        `json:"cursor"`
}

type summaryPage struct {
	Data       []byte `json:"data"`
	NextCursor uint   `json:"next_cursor"`
}

// GetAttachment implements transport.AttachmentHolder.
func (p *summaryPage) GetAttachment() *[]byte { return &p.Data }

// readSummaryPage is served by a shard's leader.
const readSummaryPage = transport.Method[pageRequest, summaryPage]("warmup.summary")

// ServeSummary lets destinations read the summary of an open shard.
func ServeSummary(local *shard.Shard, endpoint *transport.Endpoint) transport.Registration {
	return readSummaryPage.Handle(endpoint, func(_ context.Context, request pageRequest) (page summaryPage, _ error) {
		if request.Shard != local.ID() {
			return page, transport.Errorf(transport.CodeUnavailable, "%s is a replica of shard %d, not %d", endpoint.GetAddress(), local.ID(), request.Shard)
		}
		if !local.IsLeader() {
			address, _ := local.GetReplica().GetLeader()
			return page, transport.NewNotLeaderError(address)
		}
		page.Data, page.NextCursor = local.Store().ReadSummaryPage(&request.Slots, request.Cursor)
		return page, nil
	})
}

// fetchSummary returns the pages that arrived, also with an error. Each is a random part of the whole.
func fetchSummary(ctx context.Context, source *transport.Group, request pageRequest) (*storage.AccessSummary, error) {
	summary := &storage.AccessSummary{}
	for {
		attempt, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := readSummaryPage.CallLeader(attempt, source, request)
		cancel()
		if err == nil {
			err = summary.AddPage(page.Data)
		}
		if err != nil || page.NextCursor <= request.Cursor {
			return summary, err
		}
		request.Cursor = page.NextCursor
	}
}
