package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestOnlyNormalizedOwnershipRecordsAreCompared(t *testing.T) {
	require.False(t, hasDifferentOwnership(api.SlotChecksum{Checksum: 1}, api.SlotChecksum{Checksum: 2}))
	require.False(t, hasDifferentOwnership(api.SlotChecksum{Checksum: 1, OwnershipChecksum: 3}, api.SlotChecksum{Checksum: 2, OwnershipChecksum: 3}))
	require.True(t, hasDifferentOwnership(api.SlotChecksum{OwnershipChecksum: 3}, api.SlotChecksum{OwnershipChecksum: 4}))
}
