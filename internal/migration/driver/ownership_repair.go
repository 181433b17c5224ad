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
	defer leader.Release(exported)
	if err := leader.HoldWrites(ctx, exported); err != nil {
		return err
	}
	_, err = leader.ProposeAndWait(leader.Context(), d.encodeProposal(protocol.Entry{Kind: protocol.KindRepairOwnership, Shard: d.shard.ID(), Owners: owners}))
	return err
}
