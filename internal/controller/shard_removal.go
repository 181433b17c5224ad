package controller

import (
	"cmp"
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// removalArchiveTimeout lets a shard that has just been drained write its last segment.
	removalArchiveTimeout      = 3 * time.Second
	removalArchivePollInterval = 100 * time.Millisecond
)

func (p *replicaPlacer) removeShard(ctx context.Context, request api.ShardRequest) (api.Empty, error) {
	if err := cmp.Or(p.waitUntilShardIsArchived(ctx, request.Shard), ctx.Err()); err != nil {
		return api.Empty{}, err
	}
	return api.Empty{}, p.commitIdempotent(ctx, clusterstate.RemoveShard(request))
}

// waitUntilShardIsArchived refuses the removal of a drained shard whose log the archive needs, because its nodes would
// count as spares that may be stopped. A shard without a leader can archive nothing, so it passes.
func (p *replicaPlacer) waitUntilShardIsArchived(ctx context.Context, id api.ShardID) error {
	ctx, cancel := context.WithTimeout(ctx, removalArchiveTimeout)
	defer cancel()
	needsCheck, _ := readState(p, func(state *clusterstate.State) (bool, error) {
		return state.Shards[id] != nil && state.Slots.GroupByShard()[id] == nil && catalog.Archive.DecodeValue(state.Catalog).RunID != "", nil
	})
	var refusal error
	for needsCheck {
		status, err := callShard(ctx, p, id, api.GetArchiveStatus, id)
		if err != nil {
			return refusal
		} else if !status.HasUnarchivedSpans {
			break
		}
		refusal = transport.Errorf(api.CodeRefused,
			"only shard %d has the last changes of its former slots, which the archive lacks; see 'slotkv archive status', or give them up with 'slotkv archive stop'", id)
		if clock.Sleep(ctx, removalArchivePollInterval) != nil {
			return refusal
		}
	}
	return nil
}
