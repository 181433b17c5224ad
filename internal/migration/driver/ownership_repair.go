package driver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// destinationQueryTimeout is shorter than the controller's call of BeginExport.
const destinationQueryTimeout = 3 * time.Second

// NeedsRepair is protocol.State.NeedsRepair for the applied state. The leader stops serving the outdated slots.
func (d *Driver) NeedsRepair(owners []api.Ownership) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.holdOutdatedSlots(owners)
	return d.state.NeedsRepair(owners, d.shard.ID())
}

// holdOutdatedSlots requires d.mutex. The hold ends with the repair or suspension of the slots, or with the leader term.
func (d *Driver) holdOutdatedSlots(owners []api.Ownership) {
	if d.leader != nil && d.leader.Context().Err() == nil {
		d.leader.HoldReads(d.state.FindOutdatedSlots(owners, d.shard.ID()).Intersect(d.state.GetOwnedSlots()))
	}
}

// ListLostHandoffs returns protocol.RepairInput.LostHandoffs.
func (d *Driver) ListLostHandoffs() (epochs []api.Epoch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for epoch, driver := range d.exports {
		if record, _ := d.state.GetExport(epoch); record.IsHandedOff() && driver.isImportLost.Load() && driver.lifetime.Err() == nil {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

// RepairOwnership commits the entry of protocol.State.PlanRepair, if there is one.
func (d *Driver) RepairOwnership(ctx context.Context, in protocol.RepairInput) (plan protocol.RepairPlan, _ error) {
	leader, err := d.getLeader()
	if err != nil {
		return plan, err
	}
	d.mutex.Lock()
	plan = d.state.PlanRepair(in)
	stopped := plan.Released.Union(plan.Suspended).Intersect(d.state.GetOwnedSlots())
	leader.HoldReads(stopped)
	d.mutex.Unlock()
	if plan.Entry == nil {
		return plan, nil
	}
	// As before a handoff, no write to these slots may follow the entry.
	err = leader.HoldWrites(ctx, stopped)
	if leader.HoldReads(stopped); err != nil {
		return plan, err
	}
	if _, err = leader.ProposeAndWait(leader.Context(), d.encodeProposal(*plan.Entry)); err == nil {
		d.config.View.ObserveRanges(plan.Entry.Owners)
	}
	return plan, err
}

// releaseRepairedSlots follows the apply of entry and publishState, and so precedes the hold of any later export. d.mutex is held.
func (d *Driver) releaseRepairedSlots(entry *protocol.Entry) {
	if d.leader == nil || d.leader.Context().Err() != nil {
		return
	}
	var repaired slot.Set
	for _, owner := range entry.Owners {
		repaired.AddRange(owner.Range)
	}
	if entry.Slots != nil {
		repaired = repaired.Union(*entry.Slots)
	}
	owners := d.config.View.Export().Slots
	d.leader.Release(repaired.Subtract(d.state.FindOutdatedSlots(owners, entry.Shard).Intersect(d.state.GetOwnedSlots())))
}

// makeRecoveryAbort ends an export that began before a forced recovery. The cursor of its destination is an index
// of the lost log, so a resumed stream would skip new entries.
func makeRecoveryAbort(spec *api.MigrationSpec) *protocol.Entry {
	outcome := protocol.Outcome{State: api.MigrationFailed, Message: "rolled back after a forced recovery of the source", DecidedAt: time.Now()}
	return &protocol.Entry{Kind: protocol.KindAbort, Epoch: spec.ID, Spec: spec, Outcome: outcome}
}

// SetMigratingSlots precedes a forced recovery. slots is the argument of protocol.State.NewSuspension.
func (d *Driver) SetMigratingSlots(slots slot.Set) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.migratingSlots = slots
}

// prepareRecoveredLeader precedes the commands and exports of d.leader. d.mutex is held.
func (d *Driver) prepareRecoveredLeader(status replica.Status) {
	d.holdOutdatedSlots(d.config.View.Export().Slots)
	d.proposeAdoptedCatalog()
	// The first leader of a generation is its only voter, and commits these entries before any promotion.
	if slices.ContainsFunc(status.Members, func(m replica.MemberStatus) bool { return m.IsVoter && m.Address != d.config.Endpoint.GetAddress() }) {
		return
	}
	suspension := d.state.NewSuspension(d.config.View.Export().Slots, d.shard.ID(), d.migratingSlots)
	if d.migratingSlots = (slot.Set{}); !suspension.Slots.IsEmpty() {
		d.leader.HoldReads(*suspension.Slots)
		d.leader.Propose(d.encodeProposal(*suspension), func(replica.Outcome, any) {})
	}
	for _, epoch := range d.state.ListExportEpochs() {
		if export, _ := d.state.GetExport(epoch); export.IsLive() {
			d.leader.Propose(d.encodeProposal(*makeRecoveryAbort(export.Spec)), func(replica.Outcome, any) {})
		}
	}
}

// hasLostExport reports whether the destination knows a migration whose BeginExport a forced recovery has lost. It
// assumes so of a destination that stays silent, so that the migration rolls back as any other would.
func (d *Driver) hasLostExport(ctx context.Context, spec *api.MigrationSpec) (bool, error) {
	if _, isRecorded := d.getMigration(spec.ID); isRecorded || !d.shard.IsLeader() || !d.shard.GetReplica().GetStatus().RepairsOwnership {
		return false, nil
	}
	owners := d.config.View.Export().Slots
	d.mutex.Lock()
	outdated := d.state.FindUnexportableSlots(owners, d.shard.ID()).Intersect(spec.Slots)
	d.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, destinationQueryTimeout)
	defer cancel()
	if !outdated.IsEmpty() {
		if err := d.discardLostExport(ctx, spec); err != nil {
			d.config.Logger.Debug("cannot check for an import without an export", "migration", spec.ID, "error", err)
		}
		return false, transport.Errorf(transport.CodeUnavailable, "another shard may have a newer copy of slots %s after the forced recovery", outdated)
	}
	migrations, err := api.ListShardMigrations.CallLeader(ctx, d.getPeerGroup(spec.Destination, spec.DestinationPeers), api.Empty{})
	if err != nil && time.Since(spec.CreatedAt) > protocol.NewDefaultLimits().StallTimeout {
		return true, nil
	} else if err != nil {
		return false, transport.Errorf(transport.CodeUnavailable, "list the migrations of shard %d: %v", spec.Destination, err)
	}
	return slices.ContainsFunc(migrations, func(migration api.Migration) bool { return migration.IsSameMigration(spec) }), nil
}

// discardLostExport rolls back the import of spec if this shard has no record of its export. The slots stay suspended
// until then, and a destination before release 0.4.0 never calls DiscardOrphanedImport.
func (d *Driver) discardLostExport(ctx context.Context, spec *api.MigrationSpec) error {
	leader, err := d.getLeader()
	if err = cmp.Or(err, d.checkShard(spec.Source)); err != nil {
		return err
	}
	migrations, err := api.ListShardMigrations.CallLeader(ctx, d.getPeerGroup(spec.Destination, spec.DestinationPeers), api.Empty{})
	if !slices.ContainsFunc(migrations, func(migration api.Migration) bool { return migration.IsSameMigration(spec) && migration.IsActive() }) {
		return err
	}
	// An export is committed before its import begins, so a leader that is confirmed now has any record of it.
	if err := leader.ConfirmAndWait(ctx); err != nil {
		return err
	} else if _, isRecorded := d.getMigration(spec.ID); isRecorded {
		return nil
	}
	destination, err := d.dialImportStream(ctx, spec)
	if err != nil {
		return err
	}
	discard := makeRecoveryAbort(spec)
	discard.Kind = protocol.KindDiscard
	if err = destination.writeEntry(discard); err == nil {
		_, err = destination.readAck()
	}
	return err
}
