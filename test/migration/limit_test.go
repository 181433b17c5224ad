package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestMigrationsOfOneShardAreLimited(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 3})
	admitSlots := func(slotsText string) ([]api.Migration, error) {
		slots, err := slot.ParseSet(slotsText)
		require.NoError(t, err)
		request := api.AdmitRequest{RequestID: slotsText}
		for id := range slots.All() {
			request.Moves = append(request.Moves, api.Move{Slots: slot.NewSet(id), Destination: 2})
		}
		return admin.CallController(t.Context(), cluster.Admin, api.AdmitMigrations, request)
	}
	_, err := admitSlots("0-32")
	require.ErrorContains(t, err, "shard 0 would be the source of more than 32 migrations")
	_, err = admitSlots("0-19,6000-6019")
	require.ErrorContains(t, err, "shard 2 would be the destination of more than 35 migrations")
	migrations, err := admitSlots("0-31")
	require.NoError(t, err)
	for _, migration := range migrations {
		final := cluster.WaitForMigration(migration)
		require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
	}
}
