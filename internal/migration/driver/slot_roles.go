package driver

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// GetSlotRoles returns the slots whose keys the shard may store, as of its applied index.
func (d *Driver) GetSlotRoles() api.SlotRoles {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	roles := api.SlotRoles{Owned: d.state.GetOwnedSlots(), Importing: d.state.GetImportingSlots()}
	for _, epoch := range d.state.ListExportEpochs() {
		if record, _ := d.state.GetExport(epoch); record.IsHandedOff() {
			roles.HandedOff = roles.HandedOff.Union(record.Spec.Slots)
		}
	}
	return roles
}

// FindExportedSlots implements shard.OwnershipMachine.
func (d *Driver) FindExportedSlots(since time.Time) (exported slot.Set) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if forgotten := d.state.GetForgottenMoves(); forgotten.LastDecidedAt.After(since) {
		exported = forgotten.Slots.Subtract(d.state.GetOwnedSlots())
	}
	for _, status := range d.state.ListMigrations() {
		isHandedOff := status.State == api.MigrationHandedOff || status.State == api.MigrationSucceeded
		if isHandedOff && status.UpdatedAt.After(since) && status.Source == d.shard.ID() {
			exported = exported.Union(status.Slots)
		}
	}
	return exported
}
