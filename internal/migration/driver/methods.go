package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func (d *Driver) handleMethods() transport.Registrations {
	endpoint := d.config.Endpoint
	return transport.Registrations{
		api.BeginExport.Handle(endpoint, d.newExportHandler(protocol.KindBeginExport)),
		api.ReleaseExport.Handle(endpoint, d.newExportHandler(protocol.KindRelease)),
		api.AbortExport.Handle(endpoint, d.serveAbortExport),
		api.ListShardMigrations.Handle(endpoint, d.serveListMigrations),
		api.UpdateImportLimit.Handle(endpoint, d.serveImportLimit),
		api.MergeShardCatalog.Handle(endpoint, d.serveMergeCatalog),
		api.MeasureSpace.Handle(endpoint, d.serveMeasureSpace),
		getSpaceRefusal.Handle(endpoint, d.serveSpaceRefusal),
		sendSnapshot.Handle(endpoint, d.serveSendSnapshot),
		listStagedParts.Handle(endpoint, d.serveStagedParts),
		stageRange.Handle(endpoint, d.serveStageRange),
		getExportOutcome.Handle(endpoint, d.serveExportOutcome),
		getSnapshotLimit.Handle(endpoint, d.serveSnapshotLimit),
		endpoint.HandleStream(formatImportStreamName(d.shard.ID()), d.serveImportStream),
		endpoint.HandleStream(formatRelayStreamName(d.shard.ID()), d.serveRelayStream),
	}
}

// checkShard makes a caller with an outdated list of replicas try the next one.
func (d *Driver) checkShard(id api.ShardID) error {
	if id != d.shard.ID() {
		return transport.Errorf(transport.CodeUnavailable, "%s is a replica of shard %d, not %d", d.config.Endpoint.GetAddress(), d.shard.ID(), id)
	}
	return nil
}

// newExportHandler takes a kind of entry that may begin an export.
func (d *Driver) newExportHandler(kind protocol.Kind) func(context.Context, api.MigrationSpec) (api.Migration, error) {
	return func(ctx context.Context, spec api.MigrationSpec) (api.Migration, error) {
		if isLost, err := d.hasLostExport(ctx, &spec); err != nil {
			return api.Migration{}, err
		} else if isLost {
			return d.commitExportEntry(ctx, makeRecoveryAbort(&spec))
		}
		return d.commitExportEntry(ctx, &protocol.Entry{Kind: kind, Epoch: spec.ID, Spec: &spec})
	}
}

func (d *Driver) serveAbortExport(ctx context.Context, spec api.MigrationSpec) (api.Migration, error) {
	status, _ := d.getMigration(spec.ID)
	outcome := protocol.Outcome{State: api.MigrationCancelled, Message: "cancelled on request", DecidedAt: time.Now(), Progress: status.Progress}
	return d.commitExportEntry(ctx, &protocol.Entry{Kind: protocol.KindAbort, Epoch: spec.ID, Spec: &spec, Outcome: outcome})
}

// commitExportEntry returns the status after entry, which shows whether it won.
func (d *Driver) commitExportEntry(ctx context.Context, entry *protocol.Entry) (api.Migration, error) {
	spec := entry.Spec
	if err := d.checkShard(spec.Source); err != nil {
		return api.Migration{}, err
	}
	if version := d.shard.GetReplica().GetClusterVersion(); spec.IsPrepared() && !version.Supports(clusterversion.PreparedMigrations) {
		return api.Migration{}, fmt.Errorf("migration %d is prepared, which needs cluster version %d, and shard %d has version %d", spec.ID, clusterversion.PreparedMigrations, spec.Source, version)
	}
	if spec.ID <= api.InitialEpoch || spec.Slots.IsEmpty() || spec.Destination == spec.Source {
		return api.Migration{}, fmt.Errorf("migration %d of slots %q from shard %d to shard %d is invalid", spec.ID, spec.Slots, spec.Source, spec.Destination)
	}
	ack, err := d.commitEntry(ctx, entry)
	if err != nil {
		return api.Migration{}, err
	}
	status, isFound := d.getMigration(spec.ID)
	if !isFound {
		return status, transport.Errorf(api.CodeRefused, "shard %d has no record of migration %d: %s", spec.Source, spec.ID, ack.Rejection)
	}
	return status, nil
}

func (d *Driver) getMigration(epoch api.Epoch) (api.Migration, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status, isFound := d.state.GetMigration(epoch)
	d.addMeasurements(&status)
	return status, isFound
}

func (d *Driver) serveListMigrations(context.Context, api.Empty) ([]api.Migration, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	migrations := d.state.ListMigrations()
	for index := range migrations {
		d.addMeasurements(&migrations[index])
	}
	return migrations, nil
}

// addMeasurements replaces the replicated status of a live export by its driver's. d.mutex is held.
func (d *Driver) addMeasurements(status *api.Migration) {
	if driver := d.exports[status.ID]; driver != nil && driver.lifetime.Err() == nil && status.State == api.MigrationConnecting {
		if measured := driver.lastStatus.Load(); measured != nil {
			isReleased := status.IsReleased
			*status = *measured
			if status.IsReleased = isReleased; isReleased && status.State == api.MigrationPrepared {
				status.State = api.MigrationReplicating
			}
		}
	}
}

func (d *Driver) serveImportLimit(ctx context.Context, request api.ImportLimitRequest) (api.ImportLimit, error) {
	if err := d.checkShard(request.Shard); err != nil {
		return api.ImportLimit{}, err
	}
	d.mutex.Lock()
	limit := d.state.ImportLimit()
	d.mutex.Unlock()
	if request.KeysPerSecond == nil && request.BytesPerSecond == nil {
		_, err := d.getLeader()
		return limit, err
	}
	if request.KeysPerSecond != nil {
		limit.KeysPerSecond = *request.KeysPerSecond
	}
	if request.BytesPerSecond != nil {
		limit.BytesPerSecond = *request.BytesPerSecond
	}
	_, err := d.commitEntry(ctx, &protocol.Entry{Kind: protocol.KindSetImportLimit, Limit: limit})
	return limit, err
}
