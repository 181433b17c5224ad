package driver

import "github.com/slotkv/slotkv/internal/rpc/api"

// GetSlotRoles returns the slots whose keys the shard may store, as of its applied index.
func (m *Mover) GetSlotRoles() api.SlotRoles {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roles := api.SlotRoles{Owned: m.state.GetOwnedSlots(), Importing: m.state.GetImportingSlots()}
	for _, epoch := range m.state.ListExportEpochs() {
		if record, _ := m.state.GetExport(epoch); record.IsHandedOff() {
			roles.HandedOff = roles.HandedOff.Union(record.Spec.Slots)
		}
	}
	return roles
}
