package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestEqualEpochConfirmsAnOwnerOnlyWithItsCompletedImport(t *testing.T) {
	own, other := NewState(newMemoryStore()), []api.Ownership{{Shard: 1, Epoch: 3}}
	own.Apply(1, &Entry{Kind: KindRepairOwnership, Owners: []api.Ownership{{Shard: 0, Epoch: 3}}})
	for state, expected := range map[api.MigrationState]bool{api.MigrationFailed: false, api.MigrationSucceeded: true} {
		migration := api.Migration{MigrationSpec: api.MigrationSpec{ID: 3, Slots: slot.NewSet(0), Destination: 1}, State: state}
		plan := own.PlanRepair(RepairInput{Owners: other, Reports: map[api.ShardID]*api.OwnershipReport{1: {Slots: other, Migrations: []api.Migration{migration}}}})
		require.Equal(t, expected, plan.Released.Contains(0), state)
	}
}

// The destination has taken the slot empty after its own forced recovery, and may have served it.
func TestOwnedCopyIsNewerThanTheHandedOffOneOfItsEpoch(t *testing.T) {
	destination := NewState(newMemoryStore())
	destination.Apply(1, &Entry{Kind: KindRepairOwnership, Shard: 1, Owners: []api.Ownership{{Shard: 1, Epoch: 3}}})
	handoff := api.Migration{MigrationSpec: api.MigrationSpec{ID: 3, Slots: slot.NewSet(0), Destination: 1}, State: api.MigrationHandedOff}
	plan := destination.PlanRepair(RepairInput{
		Shard: 1, Owners: []api.Ownership{{Shard: 0, Epoch: 4}}, Listed: map[api.ShardID]*slot.Set{0: &handoff.Slots}, ControllerEpoch: 4,
		Reports: map[api.ShardID]*api.OwnershipReport{0: {Migrations: []api.Migration{handoff}}},
	})
	require.Equal(t, handoff.Slots, plan.Kept)
}
