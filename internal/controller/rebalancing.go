package controller

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// planExecutor starts the moves of the active plan.
type planExecutor struct {
	*leader
	backoff    rebalance.Backoff
	observedAt time.Time
}

func (e *planExecutor) startMoves(ctx context.Context) error {
	now := time.Now()
	var command clusterstate.StartMoves
	e.machine.read(func(state *clusterstate.State) {
		if now.Sub(e.observedAt) > api.HeartbeatInterval*9/10 {
			e.observeLatencies(state, now)
		}
		command = state.SelectMoves(now, func(id api.ShardID) bool {
			// In an event, latency rises because of the load that the plan relieves. Transfers pace themselves in any case.
			isYielding := state.GetActivePlan().Origin == api.OriginWindow && e.backoff.IsCongested(id)
			return !isYielding && e.heartbeats.getLeaderReport(state.Shards[id], now) != nil
		})
	})
	if len(command.Indexes) == 0 {
		return nil
	}
	return e.commitIdempotent(ctx, command)
}

func (e *planExecutor) observeLatencies(state *clusterstate.State, now time.Time) {
	e.observedAt = now
	migratingShards := state.ListMigratingShards()
	for id, shard := range state.Shards {
		if report := e.heartbeats.getLeaderReport(shard, now); report != nil {
			e.backoff.Observe(id, report.Load.LatencyMicros, migratingShards[id])
		}
	}
}

// autoRebalancer carries out the decisions of a rebalance.Trigger.
type autoRebalancer struct {
	*leader
	trigger rebalance.Trigger
}

func (r *autoRebalancer) runOnce(ctx context.Context) error {
	observation := r.observeCluster(time.Now())
	defer func() { r.imbalanceExplanation.Store(new(r.trigger.ExplainImbalance(observation))) }()
	var origin api.PlanOrigin
	var request api.PlanRequest
	switch r.trigger.Decide(observation) {
	case rebalance.ActionNone:
		return nil
	case rebalance.ActionCancel:
		return r.cancelOwnPlan(ctx, observation, "the window has closed, the plan has stalled, or the automatic mode is off")
	case rebalance.ActionPlanEvent:
		origin, request.Metric = api.OriginEvent, api.MetricLoad
	case rebalance.ActionPlanWindow:
		origin, request.Metric = api.OriginWindow, observation.Settings.WindowMetric
	}
	plan, err := r.createPlan(ctx, origin, request)
	if err != nil || !r.trigger.Review(observation, &plan) {
		return err
	}
	if err := r.cancelOwnPlan(ctx, observation, "replaced by an event plan"); err != nil {
		return err
	}
	return r.commitIdempotent(ctx, clusterstate.StartPlan{Plan: plan})
}

// cancelOwnPlan cancels the plan that was active at the observation, which the trigger has found
// to be an automatic one.
func (r *autoRebalancer) cancelOwnPlan(ctx context.Context, observation rebalance.Observation, reason string) error {
	for _, plan := range observation.Plans {
		if plan.State.IsActive() {
			return r.commitIdempotent(ctx, clusterstate.SetPlanState{ID: plan.ID, State: api.PlanCancelled, Message: reason})
		}
	}
	return nil
}

func (r *autoRebalancer) observeCluster(now time.Time) rebalance.Observation {
	observation := rebalance.Observation{Now: now}
	r.machine.read(func(state *clusterstate.State) {
		observation.Settings = state.Settings
		for _, plan := range state.Plans {
			summary := *plan
			summary.Moves = nil
			observation.Plans = append(observation.Plans, &summary)
		}
		for _, shard := range state.Shards {
			if report := r.heartbeats.getLeaderReport(shard, now); report != nil && !shard.IsDraining {
				observation.Loads = append(observation.Loads, report.Load.OperationsPerSecond)
			}
		}
	})
	return observation
}
