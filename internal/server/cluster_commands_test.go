package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestStartingNodeServesNoEmptyMap(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	view := topology.NewView(api.NodeIdentity{PeerAddress: "127.0.0.1:2", ClientAddress: listener.Addr().String()})
	server, err := New(Config{View: view, Shard: func() *shard.Shard { return nil }})
	require.NoError(t, err)
	defer server.Close()
	go func() { _ = server.Serve(listener) }()

	client, commands := dialTestClient(t, listener.Addr().String()), []string{"CLUSTER SLOTS", "CLUSTER SHARDS", "CLUSTER NODES"}
	for _, text := range commands {
		client.requireExchange(text, "-UNAVAILABLE this node has no slot map yet")
	}
	view.Merge(startTestShard(t, Config{}).findLeader().view.Export())
	for _, text := range commands {
		require.Contains(t, client.call(text), topology.DeriveNodeID(foreignAddress))
	}
}
