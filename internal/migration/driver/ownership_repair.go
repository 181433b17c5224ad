package driver

import (
	"context"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// FindLostChanges is protocol.State.FindLostChanges for the applied state.
func (d *Driver) FindLostChanges(owners []api.Ownership) (imported, exported slot.Set) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state.FindLostChanges(owners, d.shard.ID())
}

// RepairOwnership commits the changes that FindLostChanges finds. No other shard may hold an imported slot.
func (d *Driver) RepairOwnership(ctx context.Context, owners []api.Ownership) error {
	if !d.shard.HasClusterVersion(clusterversion.Release040) {
		return fmt.Errorf("a replica of shard %d may run a release before 0.4.0; upgrade it", d.shard.ID())
	}
	_, err := d.commitEntry(ctx, &protocol.Entry{Kind: protocol.KindRepairOwnership, Shard: d.shard.ID(), Owners: owners})
	return err
}
