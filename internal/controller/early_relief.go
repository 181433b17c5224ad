package controller

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/controller/rebalance"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// prepareRelief follows a decision without an action. It starts the copies for a shard that has just become hot, and
// cancels those for one that no longer is.
func (r *autoRebalancer) prepareRelief(ctx context.Context, observation rebalance.Observation) (err error) {
	var prepared []api.MigrationSpec
	r.machine.read(func(state *clusterstate.State) { prepared = state.ListEarlyReliefs() })
	for _, spec := range prepared {
		if !observation.Settings.IsAutomatic || !r.trigger.IsHot(spec.Source) {
			err = errors.Join(err, r.commitIdempotent(ctx, clusterstate.RequestCancel{ID: spec.ID}))
		}
	}
	if canPrepare := r.checkPreparationVersion() == nil; !canPrepare || len(prepared) > 0 || !r.trigger.ShouldPrepare(observation) {
		return err
	}
	plan, err := r.createPlan(ctx, api.OriginEvent, api.PlanRequest{Metric: api.MetricLoad})
	if moves := r.trigger.SelectPreparedMoves(&plan); len(moves) > 0 {
		_, err = r.migrations.admitWithinSpace(ctx, api.AdmitRequest{RequestID: rand.Text(), Moves: moves, PrepareTimeout: rebalance.PrepareTimeout, IsUrgent: true})
	}
	return err
}
