package controllerclient

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

// openingHost calls onOpen in place of opening a replica.
type openingHost struct {
	Host
	onOpen func()
}

func (h openingHost) OpenShard(string, api.Assignment) (Shard, Replica, error) {
	h.onOpen()
	return nil, nil, nil
}

func TestFormerLeaderRedirectsToAPeerWhileItsReplicaOpens(t *testing.T) {
	endpoint := transporttest.StartEndpoint(t)
	self := api.NodeIdentity{PeerAddress: endpoint.GetAddress(), ClientAddress: "self:7000"}
	peer := api.NodeIdentity{PeerAddress: "peer:8000", ClientAddress: "peer:7000"}
	peers, view := []string{self.PeerAddress, peer.PeerAddress}, topology.NewView(self)
	view.Merge(api.MapUpdate{
		Version: 1, IsComplete: true,
		Nodes:  []api.NodeRecord{{NodeIdentity: self, Shard: new(api.ShardID(0))}, {NodeIdentity: peer, Shard: new(api.ShardID(0))}},
		Shards: []api.ShardRecord{{Replicas: peers, Leader: self.PeerAddress, Term: 2}},
	})
	var primaryWhileOpening string
	host := openingHost{onOpen: func() { primaryWhileOpening = view.LocateShard(0) }}
	a := &agent{config: Config{Endpoint: endpoint, View: view, Host: host, Logger: slog.New(slog.DiscardHandler)}}
	a.identity.Assignment = &api.Assignment{Peers: peers}
	require.NoError(t, a.applyIdentity())
	require.Equal(t, peer.ClientAddress, primaryWhileOpening)
	require.Equal(t, self.ClientAddress, view.LocateShard(0), "the open replica decides")
}
