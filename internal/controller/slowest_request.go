package controller

import (
	"context"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// receiveSlowestRequests keeps the figure of an active migration with its driver. That of a finished one is
// committed as a repeated FinishMigration, which earlier versions of the controller ignore.
func (m *migrationCoordinator) receiveSlowestRequests(ctx context.Context, requests []api.SlowestRequest) ([]api.SlowestRequest, error) {
	for index, request := range requests {
		micros := request.Duration.Microseconds()
		var update *clusterstate.FinishMigration
		m.machine.read(func(state *clusterstate.State) {
			requests[index].IsStored = state.FindActiveMigration(request.ID) == nil
			if finished := state.FindFinishedMigration(request.ID); finished != nil && finished.Progress.SlowestRequestMicros < micros {
				update = &clusterstate.FinishMigration{ID: request.ID, State: finished.State, Progress: api.MigrationProgress{SlowestRequestMicros: micros}}
			}
		})
		m.drivers.recordSlowestRequest(request.ID, micros)
		if update != nil {
			if err := m.commitIdempotent(ctx, *update); err != nil {
				return nil, err
			}
		}
	}
	return requests, nil
}

func (t *driverTable) recordSlowestRequest(id api.Epoch, micros int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if d := t.drivers[id]; d != nil {
		d.report.Progress.SlowestRequestMicros = max(d.report.Progress.SlowestRequestMicros, micros)
	}
}
