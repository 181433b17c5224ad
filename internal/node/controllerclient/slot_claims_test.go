package controllerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestEqualEpochConfirmsAnOwnerOnlyWithItsCompletedImport(t *testing.T) {
	own, other := api.Ownership{Shard: 0, Epoch: 3}, api.Ownership{Shard: 1, Epoch: 3}
	owners, ownSlots := new(topology.SlotTable), new(topology.SlotTable)
	owners.Merge(other)
	ownSlots.Merge(own)
	for state, expected := range map[api.MigrationState]bool{api.MigrationFailed: false, api.MigrationSucceeded: true} {
		migration := api.Migration{MigrationSpec: api.MigrationSpec{ID: 3, Slots: slot.NewSet(0), Destination: 1}, State: state}
		var claims slotClaims
		claims.addReport(&api.OwnershipReport{Slots: []api.Ownership{other}, Migrations: []api.Migration{migration}}, owners, ownSlots, 0)
		require.Equal(t, expected, claims.confirmed.Contains(0), state)
	}
}
