package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// checkPreparationVersion precedes each command that prepares or releases a migration.
func (t *term) checkPreparationVersion() error {
	if version := t.replica.GetClusterVersion(); !version.Supports(clusterversion.PreparedMigrations) {
		return clusterstate.Refusef("prepared migrations need cluster version %d, and the cluster has version %d", clusterversion.PreparedMigrations, version)
	}
	return nil
}

// checkPrepareTimeout accepts 0, which prepares nothing.
func (t *term) checkPrepareTimeout(timeout time.Duration) error {
	if timeout == 0 {
		return nil
	} else if timeout < 0 || timeout > api.MaxPrepareTimeout {
		return clusterstate.Refusef("the timeout of a prepared migration is %v, expected a positive one of at most %v", timeout, api.MaxPrepareTimeout)
	}
	return t.checkPreparationVersion()
}

// releaseMigrations commits the request first, so that it outlives this call and this leader.
func (m *migrationCoordinator) releaseMigrations(ctx context.Context, request api.MigrationReleaseRequest) ([]api.Migration, error) {
	if len(request.IDs) == 0 {
		return nil, clusterstate.Refusef("the request names no migration")
	} else if err := m.checkPreparationVersion(); err != nil {
		return nil, err
	}
	if err := m.commitIdempotent(ctx, clusterstate.RequestRelease(request)); err != nil {
		return nil, err
	}
	m.wakeDrivers()
	return m.listMigrations(ctx, api.ListMigrationsRequest{IDs: request.IDs})
}

func (p *planCoordinator) releasePlan(ctx context.Context, selector api.PlanSelector) (api.Plan, error) {
	if err := p.checkPreparationVersion(); err != nil {
		return api.Plan{}, err
	}
	ids, err := p.commit(ctx, "", clusterstate.ReleasePlan(selector))
	if err != nil {
		return api.Plan{}, err
	}
	p.migrations.wakeDrivers()
	return p.getPlan(ctx, api.PlanSelector{ID: ids[0]})
}

func (m *migrationCoordinator) wakeDrivers() {
	m.drivers.mutex.Lock()
	defer m.drivers.mutex.Unlock()
	for _, d := range m.drivers.drivers {
		concurrent.Signal(d.wakeSignal)
	}
}

// cancelPreparedMigrations rolls back those that involve one of shards, so that they keep no shard from being drained.
func (m *migrationCoordinator) cancelPreparedMigrations(ctx context.Context, shards []api.ShardID) error {
	var ids []api.Epoch
	m.machine.read(func(state *clusterstate.State) {
		for _, migration := range state.ActiveMigrations {
			// An active plan refuses the drain anyway.
			if state.GetActivePlan() == nil && migration.IsAwaitingRelease() && (slices.Contains(shards, migration.Source) || slices.Contains(shards, migration.Destination)) {
				ids = append(ids, migration.ID)
			}
		}
	})
	return errors.Join(concurrent.Map(ids, -1, func(id api.Epoch) error {
		_, err := m.cancelMigration(ctx, api.CancelRequest{ID: id})
		return err
	})...)
}

func (m *migrationCoordinator) hasCurrentCopy(id api.Epoch) bool {
	return m.drivers.get(id).report.State == api.MigrationPrepared
}

// countRunningMigrations omits those that only wait for their release.
func (m *migrationCoordinator) countRunningMigrations(state *clusterstate.State) (count int) {
	for _, migration := range state.ActiveMigrations {
		if !migration.IsAwaitingRelease() || !m.hasCurrentCopy(migration.ID) {
			count++
		}
	}
	return count
}

// isPlanPrepared returns api.Plan.IsPrepared.
func (p *planCoordinator) isPlanPrepared(state *clusterstate.State, plan *api.Plan) bool {
	if plan.State != api.PlanRunning || plan.PreparedUntil.IsZero() {
		return false
	}
	// Only the limit of a shard's migrations keeps a move from starting before the release.
	migrationCounts := map[api.ShardID]int{}
	for _, migration := range state.ActiveMigrations {
		migrationCounts[migration.Source]++
		migrationCounts[migration.Destination]++
	}
	return !slices.ContainsFunc(plan.Moves, func(move api.PlannedMove) bool {
		return move.State == api.PlanRunning && !p.migrations.hasCurrentCopy(move.Migration) ||
			move.State == api.PlanPending && max(migrationCounts[move.Source], migrationCounts[move.Destination]) < clusterstate.MaxShardMigrationCount
	})
}
