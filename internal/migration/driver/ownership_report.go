package driver

import "github.com/slotkv/slotkv/internal/rpc/api"

// GetHighestEpoch returns the ID of the newest migration in the shard's applied state.
func (d *Driver) GetHighestEpoch() api.Epoch {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.GetHighestEpoch()
}

// BuildOwnershipReport describes the slots and migrations in the shard's applied state.
func (d *Driver) BuildOwnershipReport() api.OwnershipReport {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.BuildOwnershipReport(d.shard.ID())
}
