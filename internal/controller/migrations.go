package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// sourcePollInterval is the silence after which the controller asks a source again. Begin and
	// Abort are idempotent, so the same call starts a migration and polls it.
	sourcePollInterval = time.Second
	sourceCallTimeout  = 5 * time.Second
)

// driver is the leader's volatile record of an active migration.
type driver struct {
	stop context.CancelFunc
	// report is the source's latest status. Its State is empty until the source has answered.
	report     api.Migration
	reportedAt time.Time
	// progressAt is the last report that showed progress, or else the start of the driver.
	progressAt time.Time
}

// driverTable is safe for concurrent use.
type driverTable struct {
	mutex   sync.Mutex
	drivers map[api.Epoch]*driver
}

func (t *driverTable) recordReport(report api.Migration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if d := t.drivers[report.ID]; d != nil {
		if hasProgressed(d.report, report) {
			d.progressAt = time.Now()
		}
		report.Progress.SlowestRequestMicros = d.report.Progress.SlowestRequestMicros
		d.report, d.reportedAt = report, time.Now()
	}
}

func (t *driverTable) get(id api.Epoch) driver {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if d := t.drivers[id]; d != nil {
		return *d
	}
	return driver{}
}

// startDrivers keeps exactly one goroutine running for each active migration.
func (l *leader) startDrivers(ctx context.Context) error {
	l.machine.read(func(state *clusterstate.State) {
		l.drivers.mutex.Lock()
		defer l.drivers.mutex.Unlock()
		for id, d := range l.drivers.drivers {
			if state.FindActiveMigration(id) == nil {
				d.stop()
				delete(l.drivers.drivers, id)
			}
		}
		for _, migration := range state.ActiveMigrations {
			if id := migration.ID; l.drivers.drivers[id] == nil {
				driverContext, stop := context.WithCancel(ctx)
				l.drivers.drivers[id] = &driver{stop: stop, progressAt: time.Now()}
				l.tasks.Go(func() { l.driveMigration(driverContext, id) })
			}
		}
	})
	return nil
}

// driveMigration never gives up: only the source may end a migration.
func (l *leader) driveMigration(ctx context.Context, id api.Epoch) {
	ticker := time.NewTicker(sourcePollInterval / 4)
	defer ticker.Stop()
	for ctx.Err() == nil {
		migration, isActive := l.getActiveMigration(id)
		if !isActive {
			return
		}
		if migration.IsCancelRequested || time.Since(l.drivers.get(id).reportedAt) > sourcePollInterval {
			if err := l.callSource(ctx, migration); err != nil && ctx.Err() == nil {
				l.config.Logger.Warn("cannot reach the source of a migration", "migration", id, "source", migration.Source, "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

func (l *leader) getActiveMigration(id api.Epoch) (migration clusterstate.Migration, isActive bool) {
	l.machine.read(func(state *clusterstate.State) {
		if active := state.FindActiveMigration(id); active != nil {
			migration, isActive = *active, true
		}
	})
	return migration, isActive
}

// callSource asks the source to begin or to abort, and records its answer.
func (l *leader) callSource(ctx context.Context, migration clusterstate.Migration) error {
	ctx, cancel := context.WithTimeout(ctx, sourceCallTimeout)
	defer cancel()
	method := api.BeginExport
	if migration.IsCancelRequested {
		method = api.AbortExport
	}
	report, err := callShard(ctx, l, migration.Source, method, migration.MigrationSpec)
	if transport.HasCode(err, api.CodeRefused) {
		// The source has seen a later migration of the slots, so only a state that was behind has admitted this one.
		l.requestRebuildOnce(err.Error(), migration.SourcePeers[0])
		report = api.Migration{MigrationSpec: migration.MigrationSpec, State: api.MigrationFailed, Message: err.Error()}
		err = l.staleness.Load().newError()
	}
	if err == nil {
		_, err = l.receiveMigrationReport(ctx, report)
	}
	return err
}

func (l *leader) receiveMigrationReport(ctx context.Context, report api.Migration) (api.Empty, error) {
	if isOtherMigration, err := l.checkReportedMigration(report); isOtherMigration {
		return api.Empty{}, err
	}
	if !report.State.IsTerminal() {
		l.drivers.recordReport(report)
		return api.Empty{}, nil
	}
	// A source leader that took over late has measured nothing.
	reported := l.drivers.get(report.ID).report.Progress
	progress := cmp.Or(report.Progress, reported)
	progress.SlowestRequestMicros = reported.SlowestRequestMicros
	return api.Empty{}, l.commitIdempotent(ctx, clusterstate.FinishMigration{ID: report.ID, State: report.State, Message: report.Message, Progress: progress})
}

func (l *leader) admitMigrations(ctx context.Context, request api.AdmitRequest) ([]api.Migration, error) {
	createdIDs, err := l.commit(ctx, request.RequestID, clusterstate.Admit(request))
	if err != nil {
		return nil, err
	}
	var selector api.ListMigrationsRequest
	for _, id := range createdIDs {
		selector.IDs = append(selector.IDs, api.Epoch(id))
	}
	migrations, err := readState(l, l.selectMigrations(selector))
	slices.Reverse(migrations)
	return migrations, err
}

func (l *leader) listMigrations(ctx context.Context, selector api.ListMigrationsRequest) ([]api.Migration, error) {
	query := l.selectMigrations(selector)
	if selector.WaitTimeout > 0 {
		changed := l.machine.feed.getChanged()
		if migrations, _ := readState(l, query); slices.ContainsFunc(migrations, api.Migration.IsActive) {
			select {
			case <-changed:
			case <-time.After(selector.WaitTimeout):
			case <-ctx.Done():
			}
		}
	}
	return queryState(ctx, l, query)
}

// selectMigrations returns a query for the selected migrations, newest first.
func (l *leader) selectMigrations(selector api.ListMigrationsRequest) func(*clusterstate.State) ([]api.Migration, error) {
	ids := slices.Sorted(slices.Values(selector.IDs))
	isSelected := func(spec *api.MigrationSpec) bool {
		_, isListed := slices.BinarySearch(ids, spec.ID)
		return (len(ids) == 0 || isListed) &&
			(selector.Shard == nil || *selector.Shard == spec.Source || *selector.Shard == spec.Destination)
	}
	return func(state *clusterstate.State) ([]api.Migration, error) {
		migrations := []api.Migration{}
		for index := range state.FinishedMigrations {
			if finished := &state.FinishedMigrations[index]; isSelected(&finished.MigrationSpec) {
				migrations = append(migrations, *finished)
			}
		}
		for _, active := range state.ActiveMigrations {
			if isSelected(&active.MigrationSpec) {
				status := l.drivers.get(active.ID).report
				if status.State == "" {
					status.State, status.UpdatedAt = api.MigrationConnecting, active.CreatedAt
				}
				status.MigrationSpec = active.MigrationSpec
				migrations = append(migrations, status)
			}
		}
		slices.SortFunc(migrations, func(a, b api.Migration) int { return cmp.Compare(b.ID, a.ID) })
		return migrations, nil
	}
}

// cancelMigration commits the request first, so that it outlives this call and this leader.
func (l *leader) cancelMigration(ctx context.Context, request api.CancelRequest) (api.Migration, error) {
	if err := l.commitIdempotent(ctx, clusterstate.RequestCancel(request)); err != nil {
		return api.Migration{}, err
	}
	var sourceErr error
	if migration, isActive := l.getActiveMigration(request.ID); isActive {
		sourceErr = l.callSource(ctx, migration)
	}
	migrations, err := l.listMigrations(ctx, api.ListMigrationsRequest{IDs: []api.Epoch{request.ID}})
	if err != nil {
		return api.Migration{}, err
	}
	if len(migrations) == 0 {
		return api.Migration{}, clusterstate.Refusef("migration %d does not exist", request.ID)
	}
	switch migration := migrations[0]; {
	case migration.State == api.MigrationCancelled || migration.State == api.MigrationFailed:
		return migration, nil
	case migration.State == api.MigrationSucceeded || migration.State == api.MigrationHandedOff:
		return migration, clusterstate.Refusef("migration %d cannot be cancelled: its slots have been handed off", request.ID)
	case sourceErr != nil:
		return migration, fmt.Errorf("the cancel of migration %d is pending, and its outcome is unknown: %s", request.ID, sourceErr.Error())
	default:
		return migration, fmt.Errorf("the cancel of migration %d is pending: the source is in state %s", request.ID, migration.State)
	}
}
