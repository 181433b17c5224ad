package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// importLimitTimeout is short, because an event's plan waits for its estimate.
const importLimitTimeout = 500 * time.Millisecond

func (p *planCoordinator) estimateDuration(ctx context.Context, plan *api.Plan) (duration time.Duration) {
	importLimits := p.fetchImportLimits(ctx, plan.Moves)
	p.machine.read(func(state *clusterstate.State) {
		rates := rebalance.MeasureRates(state.FinishedMigrations, plan.IsUrgent, state.ListMachines)
		rates.ImportLimits = importLimits
		duration = rebalance.EstimateDuration(plan.Moves, rates, state.Settings, state.ListMachines)
	})
	return duration
}

// forecastPlan sets the MovedBytes of plan and, if it is running, its RemainingSeconds.
func (p *planCoordinator) forecastPlan(state *clusterstate.State, plan *api.Plan) {
	var remainingMoves []api.PlannedMove
	var slowestSeconds float64
	for _, move := range plan.Moves {
		switch report := p.migrations.drivers.get(move.Migration).report; move.State {
		case api.PlanCompleted:
			plan.MovedBytes += move.Bytes
		case api.PlanPending:
			remainingMoves = append(remainingMoves, move)
		case api.PlanRunning:
			movedBytes := int64(report.GetFraction() * float64(move.Bytes))
			plan.MovedBytes, move.Bytes = plan.MovedBytes+movedBytes, move.Bytes-movedBytes
			remainingMoves, slowestSeconds = append(remainingMoves, move), max(slowestSeconds, report.Progress.RemainingSeconds)
		}
	}
	if plan.State == api.PlanRunning {
		rates := rebalance.MeasureRates(state.FinishedMigrations, plan.IsUrgent, state.ListMachines)
		plan.RemainingSeconds = max(slowestSeconds, rebalance.EstimateDuration(remainingMoves, rates, state.Settings, state.ListMachines).Seconds())
	}
}

// measureMoves replaces the size of each move by the estimate that its migration will make. The
// planner adds up single slots, which counts a block once for every slot that it holds.
func (p *planCoordinator) measureMoves(ctx context.Context, plan *api.Plan) {
	var queries []spaceQuery
	for _, move := range plan.Moves {
		source, _ := p.getShardRecord(move.Source) // The query to a removed shard fails.
		queries = append(queries, spaceQuery{source.Leader, api.SpaceRequest{Shard: move.Source, Slots: move.Slots}})
	}
	reports := p.migrations.measureSpace(ctx, queries)
	for index, query := range queries {
		if move, report := &plan.Moves[index], reports[query]; report != nil {
			plan.TotalBytes += report.StoredBytes - move.Bytes
			move.Bytes = report.StoredBytes
		}
	}
}

// fetchImportLimits returns the limits in bytes per second of the destinations that answer.
func (p *planCoordinator) fetchImportLimits(ctx context.Context, moves []api.PlannedMove) map[api.ShardID]float64 {
	ctx, cancel := context.WithTimeout(ctx, importLimitTimeout)
	defer cancel()
	destinations, limits := map[api.ShardID]bool{}, map[api.ShardID]float64{}
	for _, move := range moves {
		destinations[move.Destination] = true
	}
	for id, limit := range concurrent.Collect(slices.Collect(maps.Keys(destinations)), maxConcurrentCalls, func(id api.ShardID) (api.ImportLimit, error) {
		return callShard(ctx, p, id, api.UpdateImportLimit, api.ImportLimitRequest{Shard: id})
	}) {
		limits[id] = float64(limit.BytesPerSecond)
	}
	return limits
}
