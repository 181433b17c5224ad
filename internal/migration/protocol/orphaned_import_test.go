package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestImportThatItsSourceHasForgottenIsOrphaned(t *testing.T) {
	spec := api.MigrationSpec{ID: 2, Destination: 1}
	require.True(t, IsImportOrphaned(&spec, &api.OwnershipReport{ForgottenEpoch: spec.ID}))
	require.False(t, IsImportOrphaned(&spec, &api.OwnershipReport{Migrations: []api.Migration{{MigrationSpec: spec, State: api.MigrationHandedOff}}}))
}
