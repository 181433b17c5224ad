package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

func TestNeighborsShareAMachineLabelOrElseAHost(t *testing.T) {
	update := api.MapUpdate{Version: 1, IsComplete: true, Nodes: []api.NodeRecord{{NodeIdentity: api.NodeIdentity{PeerAddress: "spare:1", Machine: "first"}}}}
	machines := map[string]string{"a:1": "first", "b:1": "first", "c:1": "", "c:2": "", "d:1": "second"}
	for address, machine := range machines {
		update.Nodes = append(update.Nodes, api.NodeRecord{NodeIdentity: api.NodeIdentity{PeerAddress: address, Machine: machine}, Shard: new(api.ShardID(0))})
	}
	for self, expected := range map[string][]string{"a:1": {"b:1"}, "c:1": {"c:2"}, "d:1": nil} {
		view := NewView(api.NodeIdentity{PeerAddress: self, Machine: machines[self]})
		view.Merge(update)
		require.Equal(t, expected, view.ListNeighbors())
	}
}
