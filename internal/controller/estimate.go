package controller

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// importLimitTimeout is short, because an event's plan waits for its estimate.
const importLimitTimeout = 500 * time.Millisecond

func (l *leader) estimateDuration(ctx context.Context, moves []api.PlannedMove) (duration time.Duration) {
	importLimits := l.fetchImportLimits(ctx, moves)
	l.machine.read(func(state *clusterstate.State) {
		rates := rebalance.MeasureRates(state.FinishedMigrations, state.ListMachines)
		rates.ImportLimits = importLimits
		duration = rebalance.EstimateDuration(moves, rates, state.Settings, state.ListMachines)
	})
	return duration
}

// measureMoves replaces the size of each move by the estimate that its migration will make. The
// planner adds up single slots, which counts a block once for every slot that it holds.
func (l *leader) measureMoves(ctx context.Context, plan *api.Plan) {
	ctx, cancel := context.WithTimeout(ctx, spaceCallTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for index := range plan.Moves {
		move := &plan.Moves[index]
		calls.Go(func() error {
			source, err := l.getShardRecord(move.Source)
			if err != nil {
				return err
			}
			report, err := api.MeasureSpace.Call(ctx, l.config.Endpoint, source.Leader, api.SpaceRequest{Shard: move.Source, Slots: move.Slots})
			if err == nil {
				move.Bytes = report.StoredBytes
			}
			return err
		})
	}
	_ = calls.Wait() // A failed call leaves the planner's sum.
	plan.TotalBytes = 0
	for index := range plan.Moves {
		plan.TotalBytes += plan.Moves[index].Bytes
	}
}

// fetchImportLimits returns the limits in bytes per second of the destinations that answer.
func (l *leader) fetchImportLimits(ctx context.Context, moves []api.PlannedMove) map[api.ShardID]float64 {
	ctx, cancel := context.WithTimeout(ctx, importLimitTimeout)
	defer cancel()
	destinations, limits := map[api.ShardID]bool{}, map[api.ShardID]float64{}
	for _, move := range moves {
		destinations[move.Destination] = true
	}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for id := range destinations {
		calls.Go(func() error {
			shard, err := l.connectShard(id)
			if err != nil {
				return err
			}
			limit, err := api.UpdateImportLimit.CallLeader(ctx, shard, api.ImportLimitRequest{Shard: id})
			mutex.Lock()
			defer mutex.Unlock()
			limits[id] = float64(limit.BytesPerSecond)
			return err
		})
	}
	_ = calls.Wait() // A failed call leaves its shard without a limit.
	return limits
}
