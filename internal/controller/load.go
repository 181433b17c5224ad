package controller

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	loadCallTimeout    = 3 * time.Second
	maxConcurrentCalls = 64
)

// getLoad asks every shard's leader for its slots. Heartbeats carry only totals, so the cost of
// per-slot figures is paid when someone needs them.
func (l *leader) getLoad(ctx context.Context, request api.LoadRequest) (api.LoadReport, error) {
	var ids []api.ShardID
	merged := api.LoadReport{Slots: []api.SlotLoad{}, Keys: []api.KeyLoad{}}
	l.machine.read(func(state *clusterstate.State) {
		for _, shard := range state.ListShards() {
			if request.Timeout > 0 && l.heartbeats.getLeaderReport(shard, time.Now()) == nil {
				merged.UnreachableShards = append(merged.UnreachableShards, shard.ID)
			} else {
				ids = append(ids, shard.ID)
			}
		}
	})
	// With request.Timeout, no call may queue behind shards that do not answer.
	timeout, callLimit := request.Timeout, len(ids)
	if timeout <= 0 {
		timeout, callLimit = loadCallTimeout, maxConcurrentCalls
	}
	reports := concurrent.Collect(ids, callLimit, func(id api.ShardID) (api.LoadReport, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return callShard(ctx, l, id, api.GetShardLoad, api.LoadRequest{Limit: request.Limit})
	})
	for _, id := range ids {
		if report := reports[id]; report != nil {
			merged.Slots, merged.Keys = append(merged.Slots, report.Slots...), append(merged.Keys, report.Keys...)
		} else {
			merged.UnreachableShards = append(merged.UnreachableShards, id)
		}
	}
	slices.Sort(merged.UnreachableShards)
	merged.KeepBusiest(request.Limit)
	return merged, ctx.Err()
}
