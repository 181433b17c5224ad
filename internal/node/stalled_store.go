package node

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/server"
	"github.com/slotkv/slotkv/internal/shard"
)

const stallCheckInterval = time.Second

// reportStalledStore calls clients.SetStoreStalled until ctx ends. A leader's new requests would read the store too.
func reportStalledStore(ctx context.Context, clients *server.Server, getShard func() *shard.Shard) {
	for clock.Sleep(ctx, clock.AlignPeriod(stallCheckInterval)) == nil {
		hosted := getShard()
		clients.SetStoreStalled(hosted != nil && hosted.Store().IsReadStalled() && !hosted.IsLeader())
	}
}
