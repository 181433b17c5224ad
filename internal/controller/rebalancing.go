package controller

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// reactionInterval is how often the leader looks for an overload, and for a link that a move has freed.
	reactionInterval = 200 * time.Millisecond
	// moveStartupTime is how long before the end of a snapshot the next move starts, so that the link is never idle.
	moveStartupTime = 500 * time.Millisecond
	// minReliefCount migrations may relieve overloaded shards during an outage.
	minReliefCount = 4
)

// getLiveConditions returns functions that are valid while the caller may read state.
func (p *planCoordinator) getLiveConditions(state *clusterstate.State, now time.Time) clusterstate.LiveConditions {
	return clusterstate.LiveConditions{
		IsDelayed: func(plan *api.Plan, id api.ShardID) bool { return !plan.IsUrgent && p.isMoveDelayed(plan, id, now) },
		HasLeader: func(id api.ShardID) bool { return p.heartbeats.getLeaderReport(state.Shards[id], now) != nil },
		IsOverloaded: func(id api.ShardID) bool {
			if state.Shards[id] == nil {
				return false
			}
			report := p.heartbeats.getLeaderReport(state.Shards[id], now)
			return report != nil && report.Load.IsOverloaded()
		},
		HasCurrentCopy: p.migrations.hasCurrentCopy,
		IsCopying: func(id api.Epoch) bool {
			report := p.migrations.drivers.get(id).report
			isAlmostDone := report.Progress.RemainingSeconds > 0 && report.Progress.RemainingSeconds < moveStartupTime.Seconds()
			return report.State == "" || report.State == api.MigrationConnecting || report.State == api.MigrationSnapshotting && !isAlmostDone
		},
	}
}

func (p *planCoordinator) startMoves(ctx context.Context) error {
	now := time.Now()
	var command clusterstate.StartMoves
	p.machine.read(func(state *clusterstate.State) {
		tracker := p.outages.getTracker()
		isRelief, maxCount := p.isRelieving(state, now), tracker.GetMigrationLimit(now)
		if isRelief {
			maxCount = max(maxCount, minReliefCount)
		}
		if limit := maxCount - p.migrations.countRunningMigrations(state); limit > 0 {
			command = state.SelectMoves(now, p.getLiveConditions(state, now))
			command.Indexes = command.Indexes[:min(len(command.Indexes), limit)]
		}
		// Once a mass failure is known, only the tracker decides, which an operator can override.
		if len(command.Indexes) > 0 && !isRelief && !tracker.IsMassFailure && p.suspectsMassFailure(state, now) {
			command.Indexes = nil
		}
	})
	if len(command.Indexes) == 0 {
		return nil
	}
	command.RequiresDestination = true
	return p.commitIdempotent(ctx, command)
}

// isRelieving reports whether an urgent plan has a move left whose source is overloaded. Such a plan does not wait for the end of an outage.
func (p *planCoordinator) isRelieving(state *clusterstate.State, now time.Time) bool {
	plan, isOverloaded := state.GetActivePlan(), p.getLiveConditions(state, now).IsOverloaded
	return plan != nil && plan.IsUrgent && slices.ContainsFunc(plan.Moves, func(move api.PlannedMove) bool {
		return move.State.IsActive() && isOverloaded(move.Source)
	})
}

// autoRebalancer carries out the decisions of a rebalance.Trigger.
type autoRebalancer struct {
	*planCoordinator
	trigger rebalance.Trigger
	// hasFillingDisk is as of disksCheckedAt.
	hasFillingDisk bool
	disksCheckedAt time.Time
}

func (r *autoRebalancer) runOnce(ctx context.Context) error {
	observation := r.observeCluster(time.Now())
	observation.IsOutage = r.outages.getTracker().IsPaused()
	defer func() { r.imbalanceExplanation.Store(new(r.trigger.ExplainImbalance(observation))) }()
	var origin api.PlanOrigin
	var request api.PlanRequest
	switch r.trigger.Decide(observation) {
	case rebalance.ActionNone:
		return r.prepareRelief(ctx, observation)
	case rebalance.ActionCancel:
		return r.cancelOwnPlan(ctx, observation, "the window has closed, the plan has stalled, its destinations are overloaded, or the automatic mode is off")
	case rebalance.ActionPlanEvent:
		origin, request.Metric = api.OriginEvent, api.MetricLoad
	case rebalance.ActionPlanDisk:
		origin, request.Metric = api.OriginDisk, api.MetricBytes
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
	defer r.migrations.wakeDrivers()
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

func (r *autoRebalancer) observeLoads(state *clusterstate.State, observation *rebalance.Observation) {
	var ids, overloadedIDs []api.ShardID
	var rates []api.Rates
	for _, shard := range state.Shards {
		if report := r.heartbeats.getLeaderReport(shard, observation.Now); report != nil && !shard.IsDraining {
			ids, rates = append(ids, shard.ID), append(rates, r.heartbeats.sumShardLoad(shard, report, observation.Now).Rates)
			if report.Load.IsOverloaded() {
				overloadedIDs = append(overloadedIDs, shard.ID)
			}
		}
	}
	for index, load := range api.ListComparableLoads(rates) {
		observation.Loads[ids[index]] = load
	}
	for _, id := range overloadedIDs {
		observation.OverloadedLoad = max(observation.OverloadedLoad, observation.Loads[id])
	}
}

func (r *autoRebalancer) observeCluster(now time.Time) rebalance.Observation {
	observation := rebalance.Observation{Now: now, Loads: map[api.ShardID]float64{}}
	r.machine.read(func(state *clusterstate.State) {
		observation.Settings = state.Settings
		for _, plan := range state.Plans {
			summary := *plan
			summary.Moves = nil
			observation.Plans = append(observation.Plans, &summary)
		}
		r.observeLoads(state, &observation)
		if state.Settings.IsAutomatic && now.Sub(r.disksCheckedAt) >= api.FollowerHeartbeatInterval {
			r.disksCheckedAt, r.hasFillingDisk = now, hasFillingDisk(r.measureDisks(state, now))
		}
		observation.HasFillingDisk = r.hasFillingDisk
		observation.PlanProgressAt = r.findLastProgress(state.GetActivePlan())
		if plan, conditions := state.GetActivePlan(), r.getLiveConditions(state, now); plan != nil && plan.IsUrgent {
			observation.IsPlanBlocked = !slices.ContainsFunc(plan.Moves, func(move api.PlannedMove) bool {
				return move.State == api.PlanRunning || move.State == api.PlanPending && !conditions.IsOverloaded(move.Destination)
			})
		}
	})
	return observation
}

// findLastProgress returns the last progress of a running migration of plan, which may be nil.
func (p *planCoordinator) findLastProgress(plan *api.Plan) (last time.Time) {
	if plan == nil {
		return last
	}
	for index := range plan.Moves {
		if move := &plan.Moves[index]; move.State == api.PlanRunning {
			if progressAt := p.migrations.drivers.get(move.Migration).progressAt; progressAt.After(last) {
				last = progressAt
			}
		}
	}
	return last
}
