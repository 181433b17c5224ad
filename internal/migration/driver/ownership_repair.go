package driver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// FindLostChanges is protocol.State.FindLostChanges for the applied state. The leader stops serving the exported slots.
func (d *Driver) FindLostChanges(owners []api.Ownership) (imported, exported slot.Set) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.holdLostExports(owners)
}

// holdLostExports requires d.mutex. The hold ends with the loss of the slots, or with the leader term.
func (d *Driver) holdLostExports(owners []api.Ownership) (imported, exported slot.Set) {
	imported, exported = d.state.FindLostChanges(owners, d.shard.ID())
	if d.leader != nil && d.leader.Context().Err() == nil {
		d.leader.HoldReads(exported.Intersect(d.state.GetOwnedSlots()))
	}
	return imported, exported
}

// RepairOwnership commits the changes that FindLostChanges finds. The other shards must have confirmed them.
func (d *Driver) RepairOwnership(ctx context.Context, owners []api.Ownership) error {
	if !d.shard.HasClusterVersion(clusterversion.Release040) {
		return fmt.Errorf("a replica of shard %d may run a release before 0.4.0; upgrade it", d.shard.ID())
	}
	leader, err := d.getLeader()
	if err != nil {
		return err
	}
	// As before a handoff, no write to these slots may follow the entry.
	_, exported := d.FindLostChanges(owners)
	exported = exported.Intersect(d.shard.GetOwnedSlots())
	err = leader.HoldWrites(ctx, exported)
	if leader.HoldReads(exported); err != nil {
		return err
	}
	_, err = leader.ProposeAndWait(leader.Context(), d.encodeProposal(protocol.Entry{Kind: protocol.KindRepairOwnership, Shard: d.shard.ID(), Owners: owners}))
	return err
}

// ReclaimSlots keeps the exported slots of FindLostChanges, which no other shard holds, at an epoch above that of the map.
func (d *Driver) ReclaimSlots(ctx context.Context, slots slot.Set, epoch api.Epoch) error {
	var owners []api.Ownership
	for _, slotRange := range slots.ListRanges() {
		owners = append(owners, api.Ownership{Range: slotRange, Shard: d.shard.ID(), Epoch: epoch})
	}
	leader, err := d.getLeader()
	if err == nil {
		err = d.RepairOwnership(ctx, owners)
	}
	if err == nil {
		d.config.View.ObserveRanges(owners)
		leader.Release(slots)
	}
	return err
}

// makeRecoveryAbort ends an export that began before a forced recovery. The cursor of its destination is an index
// of the lost log, so a resumed stream would skip new entries.
func makeRecoveryAbort(spec *api.MigrationSpec) *protocol.Entry {
	outcome := protocol.Outcome{State: api.MigrationFailed, Message: "rolled back after a forced recovery of the source", DecidedAt: time.Now()}
	return &protocol.Entry{Kind: protocol.KindAbort, Epoch: spec.ID, Spec: spec, Outcome: outcome}
}

// prepareRecoveredLeader precedes the commands and exports of d.leader. d.mutex is held.
func (d *Driver) prepareRecoveredLeader(status replica.Status) {
	d.holdLostExports(d.config.View.Export().Slots)
	// The first leader of a generation is its only voter, and commits these entries before any promotion.
	if slices.ContainsFunc(status.Members, func(m replica.MemberStatus) bool { return m.IsVoter && m.Address != d.config.Endpoint.GetAddress() }) {
		return
	}
	for _, epoch := range d.state.ListExportEpochs() {
		if export, _ := d.state.GetExport(epoch); export.IsLive() {
			d.leader.Propose(d.encodeProposal(*makeRecoveryAbort(export.Spec)), func(replica.Outcome, any) {})
		}
	}
}

// hasLostExport reports whether the destination knows a migration whose BeginExport a forced recovery has lost.
func (d *Driver) hasLostExport(ctx context.Context, spec *api.MigrationSpec) (bool, error) {
	if _, isRecorded := d.getMigration(spec.ID); isRecorded || !d.shard.IsLeader() || !d.shard.GetReplica().GetStatus().IsRecovered {
		return false, nil
	}
	migrations, err := api.ListShardMigrations.CallLeader(ctx, d.getPeerGroup(spec.Destination, spec.DestinationPeers), api.Empty{})
	if err != nil {
		return false, transport.Errorf(transport.CodeUnavailable, "list the migrations of shard %d: %v", spec.Destination, err)
	}
	return slices.ContainsFunc(migrations, func(migration api.Migration) bool { return migration.IsSameMigration(spec) }), nil
}
