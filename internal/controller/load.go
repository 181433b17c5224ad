package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	var mutex sync.Mutex
	var calls errgroup.Group
	timeout := request.Timeout
	if timeout <= 0 { // With request.Timeout, no call may queue behind shards that do not answer.
		timeout = loadCallTimeout
		calls.SetLimit(maxConcurrentCalls)
	}
	for _, id := range ids {
		calls.Go(func() error {
			report, err := l.getShardLoad(ctx, id, api.LoadRequest{Limit: request.Limit}, timeout)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				merged.UnreachableShards = append(merged.UnreachableShards, id)
			}
			merged.Slots, merged.Keys = append(merged.Slots, report.Slots...), append(merged.Keys, report.Keys...)
			return ctx.Err()
		})
	}
	err := calls.Wait()
	slices.Sort(merged.UnreachableShards)
	merged.KeepBusiest(request.Limit)
	return merged, err
}

func (l *leader) getShardLoad(ctx context.Context, id api.ShardID, request api.LoadRequest, timeout time.Duration) (api.LoadReport, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	shard, err := l.connectShard(id)
	if err != nil {
		return api.LoadReport{}, err
	}
	return api.GetShardLoad.CallLeader(ctx, shard, request)
}
