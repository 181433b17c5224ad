package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
)

func TestRemovedShardWaitsForItsArchive(t *testing.T) {
	const handedOffAt = hlc.Timestamp(1 << 40)
	state := &ArchiveState{Changes: []*OwnershipChange{{Timestamp: handedOffAt}}}
	require.True(t, state.DelaysRetirement(true, handedOffAt.AddDuration(24*time.Hour)))
	require.True(t, state.DelaysRetirement(false, handedOffAt.AddDuration(59*time.Minute)))
	require.False(t, state.DelaysRetirement(false, handedOffAt.AddDuration(61*time.Minute)))
	require.False(t, new(ArchiveState).DelaysRetirement(true, handedOffAt))
}
