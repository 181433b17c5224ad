package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

func FuzzDecodeMetadata(f *testing.F) {
	f.Add(metadata{Version: metadataVersion, Group: "g", MemberID: 1, Membership: makeFirstMembership([]string{"a", "b"})}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeMetadata(encoded, "g"); err == nil {
			voters := decoded.Membership.makeConfState().GetVoters()
			require.NotEmpty(t, voters)
			require.NotContains(t, voters, uint64(0))
		}
	})
}

// The state machine is that of a superseded generation, and has the snapshot's index by chance.
func TestPendingSnapshotIsNotFinishedOnAnEmptyLog(t *testing.T) {
	const index = 40
	membership := makeFirstMembership([]string{"a", "b", "c"})
	pending := &SnapshotDescriptor{raftlog.Position{Term: 9, Index: index}, membership}
	v := newSimulation(t, 0, 3, 0).servers[0]
	v.disk.metadata = metadata{Version: metadataVersion, Group: "g", MemberID: 1, Membership: membership, PendingSnapshot: pending}.encode()
	stored, err := LoadStoredState(v.openLog(), &simulatedMachine{index}, "g", false)
	require.NoError(t, err)
	require.Zero(t, stored.appliedIndex)
	require.Zero(t, v.disk.base)
}
