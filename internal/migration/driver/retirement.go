package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// IsRetired reports whether this replica has applied the retirement of its shard.
func (d *Driver) IsRetired() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.IsRetired()
}

// RetireShard commits that the shard will never hold a slot again. It is refused while it holds one.
func (d *Driver) RetireShard(ctx context.Context) error {
	if err := d.checkArchived(); err != nil {
		return err
	}
	ack, err := d.commitEntry(ctx, &protocol.Entry{Kind: protocol.KindRetire})
	if err == nil && ack.Rejection != "" {
		return transport.Errorf(api.CodeRefused, "%s", ack.Rejection)
	}
	return err
}

// ListImports returns the specifications of the live imports.
func (d *Driver) ListImports() []api.MigrationSpec {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.ListImports()
}

// DiscardImport rolls back an import that is abandoned. The controllers may never have known it, so a
// source that still exists must confirm that it has not handed off. It has no record of an export that has ended long ago.
func (d *Driver) DiscardImport(ctx context.Context, spec api.MigrationSpec) error {
	if _, hasSource := d.config.View.GetShard(spec.Source); hasSource {
		status, err := api.AbortExport.CallLeader(ctx, d.getPeerGroup(spec.Source, spec.SourcePeers), spec)
		if err != nil && !transport.HasCode(err, api.CodeRefused) {
			return err
		} else if status.IsSameMigration(&spec) && status.IsActive() {
			return fmt.Errorf("the source of migration %d is in state %s", spec.ID, status.State)
		}
	}
	return d.DiscardOrphanedImport(ctx, spec)
}

// DiscardOrphanedImport rolls back an import whose source is known not to hand off.
func (d *Driver) DiscardOrphanedImport(ctx context.Context, spec api.MigrationSpec) error {
	if err := d.checkShard(spec.Destination); err != nil {
		return err
	}
	outcome := protocol.Outcome{State: api.MigrationFailed, Message: "rolled back after the removal or forced recovery of a shard", DecidedAt: time.Now()}
	_, err := d.commitEntry(ctx, &protocol.Entry{Kind: protocol.KindDiscard, Epoch: spec.ID, Spec: &spec, Outcome: outcome})
	return err
}
