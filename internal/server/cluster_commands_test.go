package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/topology"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

const unconfirmedSlotReply = "-UNAVAILABLE this node cannot confirm that slot 16383 belongs to another shard"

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
	self, foreign := view.GetSelf().NodeRecord, api.NodeRecord{NodeIdentity: api.NodeIdentity{PeerAddress: foreignAddress, ClientAddress: foreignAddress}}
	view.Merge(api.MapUpdate{
		Version: 1, Nodes: []api.NodeRecord{self, foreign}, Slots: []api.Ownership{{Range: localSlots, Epoch: 1}},
		Shards: []api.ShardRecord{{Replicas: []string{self.PeerAddress, foreignAddress}, Leader: self.PeerAddress}},
	})
	// The saved map still names this node as the leader.
	client.requireExchange("GET {b}k", formatMoved(slotOfB, foreignAddress))
	for _, text := range commands {
		require.Contains(t, client.call(text), topology.DeriveNodeID(foreignAddress))
	}
}

func TestStartingNodeReportsNoSlotOfItsShardAsEmpty(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, err := New(Config{View: startTestShard(t, Config{}).findLeader().view, Shard: func() *shard.Shard { return nil }})
	require.NoError(t, err)
	defer server.Close()
	go func() { _ = server.Serve(listener) }()

	client := dialTestClient(t, listener.Addr().String())
	// The slot may have moved to this shard since the map was saved.
	client.requireExchange("CLUSTER COUNTKEYSINSLOT 16383", unconfirmedSlotReply)
	require.Contains(t, client.call("CLUSTER COUNTKEYSINSLOT 3300"), "-MOVED")
	require.Contains(t, client.call("CLUSTER GETKEYSINSLOT 3301 1"), "-MOVED")
}

func TestOnlyAReplicaWithAQuorumReportsAForeignSlotAsEmpty(t *testing.T) {
	for _, isLeader := range []bool{true, false} {
		s := startTestShard(t, Config{})
		survivor := s.findFollowers()[0]
		if isLeader {
			survivor = s.findLeader()
		}
		client := dialTestClient(t, survivor.address)
		client.requireExchange("CLUSTER COUNTKEYSINSLOT 16383", ":0", "CLUSTER GETKEYSINSLOT 16383 1", "*0")
		for _, node := range s.nodes {
			if node != survivor {
				node.stop()
			}
		}
		client.requireExchange("CLUSTER COUNTKEYSINSLOT 16383", unconfirmedSlotReply)
	}
}
