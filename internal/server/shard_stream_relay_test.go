package server

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/descriptors"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// openRelayedStream reports whether the leader has answered.
func openRelayedStream(t *testing.T, follower *testNode) (isOpen bool) {
	client := dialTestClient(t, follower.address)
	client.sendRaw(string(wire.AppendRelayedUpgrade(nil, wire.RouterID{1})))
	_, err := io.ReadFull(client.conn, make([]byte, len("+OK\r\n")+wire.HeaderBytes))
	return err == nil
}

func TestRelayedStreamsDoNotCountAsPeers(t *testing.T) {
	count := descriptors.GetQuota().NodePeerConnections + 1
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}, ClientMemoryBytes: 1 << 30, MaxClients: 8 * count})
	follower := s.findFollowers()[0]
	waitUntil(t, "the follower knows its leader", func() bool { return openRelayedStream(t, follower) })
	for index := range count {
		require.True(t, openRelayedStream(t, follower), "stream %d", index)
	}
}

func TestRelayedStreamsLeaveRoomForClients(t *testing.T) {
	const maxRelayCount = 10
	s := startTestShard(t, Config{Endpoint: &transport.Endpoint{}, MaxClients: 2 * relayDescriptorCount * maxRelayCount})
	openCount := 0
	for _, follower := range s.findFollowers() {
		for range maxRelayCount + 1 {
			if openRelayedStream(t, follower) {
				openCount++
			}
		}
	}
	require.Equal(t, maxRelayCount, openCount)
	s.connect().requireExchange("SET {b}k v", "+OK")
}
