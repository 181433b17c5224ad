package controller

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// startMoves starts the moves of the active plan whose shards have a leader.
func (l *leader) startMoves(ctx context.Context) error {
	now := time.Now()
	var command clusterstate.StartMoves
	l.machine.read(func(state *clusterstate.State) {
		command = state.SelectMoves(now, func(id api.ShardID) bool { return l.heartbeats.getLeaderReport(state.Shards[id], now) != nil })
	})
	if len(command.Indexes) == 0 {
		return nil
	}
	return l.commitIdempotent(ctx, command)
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
