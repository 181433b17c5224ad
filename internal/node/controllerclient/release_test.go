package controllerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func TestRetirementOfAnotherGroupReleasesNoReplica(t *testing.T) {
	const retiredGroupID, otherGroupID = 1<<63 + 1, 1 << 63
	spare := &agent{identity: identity{RetiredShards: []api.ShardID{1}, RetiredGroupIDs: []uint64{retiredGroupID}}}
	spare.publishRetirements()
	spareEndpoint := transporttest.StartEndpoint(t)
	api.IsGroupRetired.Handle(spareEndpoint, spare.isGroupRetired)

	// This endpoint lacks the method, as a node of an earlier release does.
	endpoint := transporttest.StartEndpoint(t)
	self := api.NodeIdentity{PeerAddress: endpoint.GetAddress(), ClientAddress: "self:7000"}
	view := topology.NewView(self)
	view.Merge(api.MapUpdate{Version: 1, IsComplete: true, Nodes: []api.NodeRecord{
		{NodeIdentity: self}, {NodeIdentity: api.NodeIdentity{PeerAddress: spareEndpoint.GetAddress(), ClientAddress: "spare:7000"}},
	}})
	a := &agent{config: Config{Endpoint: endpoint, View: view}}
	replicatest.WaitUntil(t, "the retirement is found", func() bool { return a.findGroupRetirement(t.Context(), retiredGroupID) })
	require.False(t, a.findGroupRetirement(t.Context(), otherGroupID))
}
