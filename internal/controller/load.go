package controller

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	loadCallTimeout    = 3 * time.Second
	maxConcurrentCalls = 64
	// followerLoadTimeout keeps a silent follower from delaying the relief of a hot shard.
	followerLoadTimeout = 300 * time.Millisecond
)

// getLoad asks every shard for its slots. Heartbeats carry only totals, so the cost of
// per-slot figures is paid when someone needs them.
func (p *planCoordinator) getLoad(ctx context.Context, request api.LoadRequest) (api.LoadReport, error) {
	var ids []api.ShardID
	busyFollowers := map[api.ShardID]map[string]api.Rates{}
	merged := api.LoadReport{Slots: []api.SlotLoad{}, Keys: []api.KeyLoad{}}
	p.machine.read(func(state *clusterstate.State) {
		for _, shard := range state.ListShards() {
			if request.Timeout > 0 && p.heartbeats.getLeaderReport(shard, time.Now()) == nil {
				merged.UnreachableShards = append(merged.UnreachableShards, shard.ID)
			} else {
				ids, busyFollowers[shard.ID] = append(ids, shard.ID), maps.Collect(p.heartbeats.listFollowerLoads(shard, time.Now()))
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
		return p.fetchShardLoad(ctx, id, slices.Sorted(maps.Keys(busyFollowers[id])), request.Limit)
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

// fetchShardLoad adds up the reports of a shard's leader and of those followers that answer.
func (p *planCoordinator) fetchShardLoad(ctx context.Context, id api.ShardID, followers []string, limit int) (api.LoadReport, error) {
	if len(followers) > 0 {
		limit = 0 // The busiest slots of the leader need not be those of the shard.
	}
	report, err := callShard(ctx, p, id, api.GetShardLoad, api.LoadRequest{Limit: limit})
	if err != nil || len(followers) == 0 {
		return report, err
	}
	ctx, cancel := context.WithTimeout(ctx, followerLoadTimeout)
	defer cancel()
	for _, followerReport := range concurrent.Collect(followers, len(followers), func(address string) (api.LoadReport, error) {
		return api.GetFollowerLoad.Call(ctx, p.config.Endpoint, address, api.Empty{})
	}) {
		report.AddFollower(*followerReport)
	}
	return report, nil
}

// listFollowerLoads yields the peer address and the rates of each follower of shard that answers reads.
func (t *heartbeatTable) listFollowerLoads(shard *clusterstate.Shard, now time.Time) iter.Seq2[string, api.Rates] {
	return func(yield func(string, api.Rates) bool) {
		for _, address := range shard.Replicas {
			if address == shard.Leader {
				continue
			}
			heartbeat := t.get(address)
			report := heartbeat.Replica
			hasReads := report != nil && report.Shard == shard.ID && report.FollowerLoad.OperationsPerSecond > 0
			if hasReads && now.Sub(heartbeat.receivedAt) <= nodeTimeout && !yield(address, report.FollowerLoad) {
				return
			}
		}
	}
}

// sumShardLoad returns the load of all replicas of shard, whose leader has sent report.
func (t *heartbeatTable) sumShardLoad(shard *clusterstate.Shard, report *api.LeaderReport, now time.Time) api.ShardLoad {
	load := report.Load
	for _, rates := range t.listFollowerLoads(shard, now) {
		load.Add(rates, 1)
	}
	return load
}
