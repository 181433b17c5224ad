package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestRestoreCapacityExcludesTheReserveDeficit(t *testing.T) {
	for spareBytes, expectedBytes := range map[int64]int64{50: 350, 0: 300, -120: 180, -400: 0} {
		space := api.SpaceReport{StoredBytes: 300, SpareBytes: spareBytes}
		require.Equal(t, expectedBytes, computeRestoreCapacity(space), "SpareBytes %d", spareBytes)
	}
}
