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
	// wakeSignal makes it look at its migration before the next tick.
	wakeSignal chan struct{}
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

// migrationCoordinator admits migrations, and drives each to its end.
type migrationCoordinator struct {
	*term
	drivers *driverTable
	// admissionMutex makes each check of disk space count the migrations admitted before it.
	admissionMutex sync.Mutex
}

// startDrivers keeps exactly one goroutine running for each active migration.
func (m *migrationCoordinator) startDrivers(ctx context.Context) error {
	m.machine.read(func(state *clusterstate.State) {
		m.drivers.mutex.Lock()
		defer m.drivers.mutex.Unlock()
		for id, d := range m.drivers.drivers {
			if state.FindActiveMigration(id) == nil {
				d.stop()
				delete(m.drivers.drivers, id)
			}
		}
		for _, migration := range state.ActiveMigrations {
			if id := migration.ID; m.drivers.drivers[id] == nil {
				driverContext, stop := context.WithCancel(ctx)
				m.drivers.drivers[id] = &driver{stop: stop, wakeSignal: make(chan struct{}, 1), progressAt: time.Now()}
				m.tasks.Go(func() { m.driveMigration(driverContext, id) })
			}
		}
	})
	return nil
}

// driveMigration never gives up: only the source may end a migration.
func (m *migrationCoordinator) driveMigration(ctx context.Context, id api.Epoch) {
	m.waitForSourceReport(ctx, id)
	ticker := time.NewTicker(sourcePollInterval / 4)
	defer ticker.Stop()
	for ctx.Err() == nil {
		migration, isActive := m.getActiveMigration(id)
		if !isActive {
			return
		}
		d := m.drivers.get(id)
		if migration.IsCancelRequested || migration.IsReleaseRequested && !d.report.IsReleased || time.Since(d.reportedAt) > sourcePollInterval {
			if err := m.callSource(ctx, migration); err != nil && ctx.Err() == nil {
				m.config.Logger.Warn("cannot reach the source of a migration", "migration", id, "source", migration.Source, "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-d.wakeSignal:
		}
	}
}

// waitForSourceReport lets the heartbeats of a new term name the source's leader, which may have failed with the former controller.
func (m *migrationCoordinator) waitForSourceReport(ctx context.Context, id api.Epoch) {
	migration, _ := m.getActiveMigration(id)
	for time.Since(m.startedAt) < reportingPeriod && ctx.Err() == nil {
		source, err := m.getShardRecord(migration.Source)
		if err != nil || m.heartbeats.hasLiveSession(source.Leader, time.Now()) {
			return
		}
		time.Sleep(reportPollInterval)
	}
}

func (m *migrationCoordinator) getActiveMigration(id api.Epoch) (migration clusterstate.Migration, isActive bool) {
	m.machine.read(func(state *clusterstate.State) {
		if active := state.FindActiveMigration(id); active != nil {
			migration, isActive = *active, true
		}
	})
	return migration, isActive
}

// callSource asks the source to begin, to release or to abort, and records its answer.
func (m *migrationCoordinator) callSource(ctx context.Context, migration clusterstate.Migration) error {
	ctx, cancel := context.WithTimeout(ctx, sourceCallTimeout)
	defer cancel()
	method := api.BeginExport
	if migration.IsCancelRequested {
		method = api.AbortExport
	} else if migration.IsReleaseRequested {
		method = api.ReleaseExport
	}
	report, err := callShard(ctx, m, migration.Source, method, migration.MigrationSpec)
	if transport.HasCode(err, api.CodeRefused) {
		// The source has seen a later migration of the slots, so only a state that was behind has admitted this one.
		m.requestRebuildOnce(err.Error(), migration.SourcePeers[0])
		report = api.Migration{MigrationSpec: migration.MigrationSpec, State: api.MigrationFailed, Message: err.Error()}
		err = m.staleness.Load().newError()
	}
	if err == nil {
		_, err = m.receiveMigrationReport(ctx, report)
	}
	return err
}

func (m *migrationCoordinator) receiveMigrationReport(ctx context.Context, report api.Migration) (api.Empty, error) {
	if isOtherMigration, err := m.checkReportedMigration(report); isOtherMigration {
		return api.Empty{}, err
	}
	if !report.State.IsTerminal() {
		m.drivers.recordReport(report)
		return api.Empty{}, nil
	}
	// A source leader that took over late has measured nothing.
	reported := m.drivers.get(report.ID).report.Progress
	progress := cmp.Or(report.Progress, reported)
	progress.SlowestRequestMicros = reported.SlowestRequestMicros
	return api.Empty{}, m.commitIdempotent(ctx, clusterstate.FinishMigration{ID: report.ID, State: report.State, Message: report.Message, Progress: progress})
}

func (m *migrationCoordinator) admitMigrations(ctx context.Context, request api.AdmitRequest) ([]api.Migration, error) {
	if err := m.checkPrepareTimeout(request.PrepareTimeout); err != nil {
		return nil, err
	}
	createdIDs, err := m.commit(ctx, request.RequestID, clusterstate.Admit(request))
	if err != nil {
		return nil, err
	}
	var selector api.ListMigrationsRequest
	for _, id := range createdIDs {
		selector.IDs = append(selector.IDs, api.Epoch(id))
	}
	migrations, err := readState(m, m.selectMigrations(selector))
	slices.Reverse(migrations)
	return migrations, err
}

func (m *migrationCoordinator) listMigrations(ctx context.Context, selector api.ListMigrationsRequest) ([]api.Migration, error) {
	query := m.selectMigrations(selector)
	if selector.WaitTimeout > 0 {
		changed := m.machine.feed.getChanged()
		if migrations, _ := readState(m, query); slices.ContainsFunc(migrations, api.Migration.IsActive) {
			select {
			case <-changed:
			case <-time.After(selector.WaitTimeout):
			case <-ctx.Done():
			}
		}
	}
	return queryState(ctx, m, query)
}

// selectMigrations returns a query for the selected migrations, newest first.
func (m *migrationCoordinator) selectMigrations(selector api.ListMigrationsRequest) func(*clusterstate.State) ([]api.Migration, error) {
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
				status := m.drivers.get(active.ID).report
				if status.State == "" {
					status.State, status.UpdatedAt = api.MigrationConnecting, active.CreatedAt
				}
				if status.MigrationSpec = active.MigrationSpec; active.IsReleaseRequested && status.State == api.MigrationPrepared {
					status.State = api.MigrationReplicating
				}
				migrations = append(migrations, status)
			}
		}
		slices.SortFunc(migrations, func(a, b api.Migration) int { return cmp.Compare(b.ID, a.ID) })
		return migrations, nil
	}
}

// cancelMigration commits the request first, so that it outlives this call and this leader.
func (m *migrationCoordinator) cancelMigration(ctx context.Context, request api.CancelRequest) (api.Migration, error) {
	if err := m.commitIdempotent(ctx, clusterstate.RequestCancel(request)); err != nil {
		return api.Migration{}, err
	}
	var sourceErr error
	if migration, isActive := m.getActiveMigration(request.ID); isActive {
		sourceErr = m.callSource(ctx, migration)
	}
	migrations, err := m.listMigrations(ctx, api.ListMigrationsRequest{IDs: []api.Epoch{request.ID}})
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
