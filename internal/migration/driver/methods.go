package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func (m *Mover) handleMethods() transport.Registrations {
	endpoint := m.config.Endpoint
	return transport.Registrations{
		api.BeginExport.Handle(endpoint, m.serveBeginExport),
		api.AbortExport.Handle(endpoint, m.serveAbortExport),
		api.ListShardMigrations.Handle(endpoint, m.serveListMigrations),
		api.UpdateImportLimit.Handle(endpoint, m.serveImportLimit),
		api.MeasureSpace.Handle(endpoint, m.serveMeasureSpace),
		getSpaceRefusal.Handle(endpoint, m.serveSpaceRefusal),
		sendSnapshot.Handle(endpoint, m.serveSendSnapshot),
		stageRange.Handle(endpoint, m.serveStageRange),
		getExportOutcome.Handle(endpoint, m.serveExportOutcome),
		transfer.RequestRate.Handle(endpoint, m.serveRequestRate),
		resendTable.Handle(endpoint, m.serveResendTable),
		endpoint.HandleStream(formatImportStreamName(m.shard.ID()), m.serveImportStream),
		endpoint.HandleStream(formatRelayStreamName(m.shard.ID()), m.serveRelayStream),
	}
}

// checkShard makes a caller with an outdated list of replicas try the next one.
func (m *Mover) checkShard(id api.ShardID) error {
	if id != m.shard.ID() {
		return transport.Errorf(transport.CodeUnavailable, "%s is a replica of shard %d, not %d", m.config.Endpoint.GetAddress(), m.shard.ID(), id)
	}
	return nil
}

func (m *Mover) serveBeginExport(ctx context.Context, spec api.MigrationSpec) (api.Migration, error) {
	return m.commitExportEntry(ctx, &protocol.Entry{Kind: protocol.KindBeginExport, Epoch: spec.ID, Spec: &spec})
}

func (m *Mover) serveAbortExport(ctx context.Context, spec api.MigrationSpec) (api.Migration, error) {
	status, _ := m.getMigration(spec.ID)
	outcome := protocol.Outcome{State: api.MigrationCancelled, Message: "cancelled on request", DecidedAt: time.Now(), Progress: status.Progress}
	return m.commitExportEntry(ctx, &protocol.Entry{Kind: protocol.KindAbort, Epoch: spec.ID, Spec: &spec, Outcome: outcome})
}

// commitExportEntry returns the status after entry, which shows whether it won.
func (m *Mover) commitExportEntry(ctx context.Context, entry *protocol.Entry) (api.Migration, error) {
	spec := entry.Spec
	if err := m.checkShard(spec.Source); err != nil {
		return api.Migration{}, err
	}
	if spec.ID <= api.InitialEpoch || spec.Slots.IsEmpty() || spec.Destination == spec.Source {
		return api.Migration{}, fmt.Errorf("migration %d of slots %q from shard %d to shard %d is invalid", spec.ID, spec.Slots, spec.Source, spec.Destination)
	}
	ack, err := m.commitEntry(ctx, entry)
	if err != nil {
		return api.Migration{}, err
	}
	status, isFound := m.getMigration(spec.ID)
	if !isFound {
		return status, fmt.Errorf("shard %d has no record of migration %d: %s", spec.Source, spec.ID, ack.Rejection)
	}
	return status, nil
}

func (m *Mover) getMigration(epoch api.Epoch) (api.Migration, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status, isFound := m.state.GetMigration(epoch)
	m.addMeasurements(&status)
	return status, isFound
}

func (m *Mover) serveListMigrations(context.Context, api.Empty) ([]api.Migration, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	migrations := m.state.ListMigrations()
	for index := range migrations {
		m.addMeasurements(&migrations[index])
	}
	return migrations, nil
}

// addMeasurements replaces the replicated status of a live export by its driver's. m.mutex is held.
func (m *Mover) addMeasurements(status *api.Migration) {
	if driver := m.exports[status.ID]; driver != nil && driver.lifetime.Err() == nil && status.State == api.MigrationConnecting {
		if measured := driver.lastStatus.Load(); measured != nil {
			*status = *measured
		}
	}
}

func (m *Mover) serveImportLimit(ctx context.Context, request api.ImportLimitRequest) (api.ImportLimit, error) {
	if err := m.checkShard(request.Shard); err != nil {
		return api.ImportLimit{}, err
	}
	m.mutex.Lock()
	limit := m.state.ImportLimit()
	m.mutex.Unlock()
	if request.KeysPerSecond == nil && request.BytesPerSecond == nil {
		_, err := m.getLeader()
		return limit, err
	}
	if request.KeysPerSecond != nil {
		limit.KeysPerSecond = *request.KeysPerSecond
	}
	if request.BytesPerSecond != nil {
		limit.BytesPerSecond = *request.BytesPerSecond
	}
	_, err := m.commitEntry(ctx, &protocol.Entry{Kind: protocol.KindSetImportLimit, Limit: limit})
	return limit, err
}
