package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/server"
	"github.com/slotkv/slotkv/internal/shard"
)

const streamCheckInterval = time.Second

// closeSlowStreams ends the streamed replies that keep needed disk space, until ctx ends.
func closeSlowStreams(ctx context.Context, clients *server.Server, getShard func() *shard.Shard, logger *slog.Logger) {
	for clock.Sleep(ctx, clock.AlignPeriod(streamCheckInterval)) == nil {
		hosted := getShard()
		if hosted == nil {
			continue
		}
		if maxAge, isLimited := hosted.Store().GetMaxViewAge(); isLimited {
			if clientCount := clients.CloseStreamsOlderThan(maxAge); clientCount > 0 {
				logger.Warn("disconnected clients whose streamed replies kept overwritten data on an almost full disk", "client_count", clientCount, "max_age", maxAge)
			}
		}
	}
}
