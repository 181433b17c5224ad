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
