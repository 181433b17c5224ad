package rebalance

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// While an event has not lasted eventDelay, the automatic mode already copies the first moves of its relief, as prepared
// migrations. The event's plan adopts and releases them. A burst thus costs a copy, but moves no slot.
const (
	// prepareDelay lets the averages show which slots are hot.
	prepareDelay = 2 * time.Second
	// prepareInterval bounds the copies that recurring bursts waste.
	prepareInterval = time.Minute
	// PrepareTimeout ends the migrations of a controller that has lost track of them.
	PrepareTimeout       = 2 * unsteadyEventDelay
	maxPreparedMoveCount = 4
)

// ShouldPrepare follows a Decide that has returned ActionNone. It reports whether to prepare SelectPreparedMoves of an event plan.
func (t *Trigger) ShouldPrepare(o Observation) bool {
	if !o.Settings.IsAutomatic || o.IsOutage || !t.rejectedAt.IsZero() || o.Now.Sub(t.preparedAt) < prepareInterval {
		return false
	}
	if count := len(o.Plans); count > 0 && (o.Plans[count-1].State.IsActive() || o.measureAge(o.Plans[count-1].UpdatedAt) < computeCooldown(o)) {
		return false
	}
	for _, period := range t.hotShards {
		if o.Now.Sub(period.steadyAt) >= prepareDelay {
			t.preparedAt = o.Now
			return true
		}
	}
	return false
}

// IsHot reports whether the last Decide has found shard above the threshold.
func (t *Trigger) IsHot(shard api.ShardID) bool {
	_, isHot := t.hotShards[shard]
	return isHot
}

// SelectPreparedMoves returns the first moves of an event plan that share no shard, or none if the plan gains too little.
func (t *Trigger) SelectPreparedMoves(plan *api.Plan) (moves []api.Move) {
	var shards []api.ShardID
	for _, move := range plan.Moves {
		if plan.Before.Imbalance-plan.After.Imbalance >= minGain && len(moves) < maxPreparedMoveCount && t.IsHot(move.Source) &&
			!slices.Contains(shards, move.Source) && !slices.Contains(shards, move.Destination) {
			moves, shards = append(moves, api.Move{Slots: move.Slots, Destination: move.Destination}), append(shards, move.Source, move.Destination)
		}
	}
	return moves
}

// CreatePlanAfter is CreatePlan for a cluster in which prepared will have moved first. Those start the plan, as running moves.
func CreatePlanAfter(cluster *Cluster, options Options, prepared []api.MigrationSpec) api.Plan {
	if len(prepared) == 0 {
		return CreatePlan(cluster, options)
	}
	imbalance := ComputeImbalance(cluster.SumLoads())
	var moves []api.PlannedMove
	var totalBytes int64
	for _, spec := range prepared {
		move := api.PlannedMove{Slots: spec.Slots, Source: spec.Source, Destination: spec.Destination, State: api.PlanRunning, Migration: spec.ID, AttemptCount: 1}
		for id := range spec.Slots.All() {
			cluster.Slots[id].Shard, move.Bytes = spec.Destination, move.Bytes+cluster.Slots[id].Bytes
		}
		moves, totalBytes = append(moves, move), totalBytes+move.Bytes
	}
	plan := CreatePlan(cluster, options)
	plan.Moves, plan.TotalBytes, plan.Before.Imbalance = append(moves, plan.Moves...), plan.TotalBytes+totalBytes, imbalance
	return plan
}
