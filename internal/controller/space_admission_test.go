package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestAdmissionSumsTheImportsOfOneFileSystem(t *testing.T) {
	source, requested, running := spaceQuery{address: "source"}, spaceQuery{address: "requested"}, spaceQuery{address: "running"}
	checkFileSystems := func(requestedID, runningID string) error {
		return checkSpace([]importDemand{
			{destination: []spaceQuery{running}, sources: [][]spaceQuery{{source}}},
			{destination: []spaceQuery{requested}, sources: [][]spaceQuery{{source}}, isRequested: true},
		}, map[spaceQuery]*api.SpaceReport{
			source:    {StoredBytes: 100},
			requested: {SpareBytes: 150, FileSystemID: requestedID},
			running:   {StoredBytes: 40, FileSystemID: runningID},
		})
	}
	require.ErrorContains(t, checkFileSystems("a", "a"), "replica requested of shard 0: the requested and the running imports need 160 bytes")
	require.NoError(t, checkFileSystems("a", "b"))
	require.NoError(t, checkFileSystems("", ""))
}
