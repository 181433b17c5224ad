package server

import (
	"bufio"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/descriptors"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/auth"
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

func findUpgradedFollower(s *testShard, index int) *testNode {
	follower := s.findFollowers()[index]
	return follower
}

// openRelayedStreamAs is openStreamAs through a follower. It returns nil if the stream is refused.
func openRelayedStreamAs(t *testing.T, follower *testNode, role auth.Role, passwords map[auth.Role]string) *testStream {
	client := dialTestClient(t, follower.address)
	client.requireExchange("AUTH "+role.String()+" "+passwords[role], "+OK")
	stream := &testStream{testClient: client, input: bufio.NewReader(client.conn), replies: map[uint64]*wire.Reply{}, isWait: map[uint64]bool{}}
	client.sendRaw(string(wire.AppendRelayedUpgrade(nil, wire.RouterID{2})))
	if _, err := stream.input.Peek(len("+OK\r\n") + wire.HeaderBytes); err != nil {
		return nil
	}
	_, err := stream.input.Discard(len("+OK\r\n"))
	require.NoError(t, err)
	stream.sendFrame(&wire.Login{Index: 1, Username: role.String(), Password: passwords[role]})
	return stream
}

func TestUserWithAllRelayedStreamsExcludesNoOther(t *testing.T) {
	const maxRelayCount = 10
	users, passwords := createUsers(t)
	// The streams of one follower fill the leader too, so each index meets another node's limit first.
	for followerIndex := range 2 {
		s := startTestShard(t, Config{Users: users, Endpoint: &transport.Endpoint{}, MaxClients: 2 * relayDescriptorCount * maxRelayCount})
		for range maxRelayCount {
			waitUntil(t, "the follower relays", func() bool {
				return openRelayedStreamAs(t, findUpgradedFollower(s, 0), auth.RoleReadOnly, passwords) != nil
			})
		}
		follower := findUpgradedFollower(s, followerIndex)
		require.Nil(t, openRelayedStreamAs(t, follower, auth.RoleReadOnly, passwords))
		stream := openRelayedStreamAs(t, follower, auth.RoleApplication, passwords)
		require.NotNil(t, stream)
		stream.requireReply(stream.sendRequest(wire.Request{Principal: 1}, "GET {b}k"), wire.StatusOK, "$-1")
	}
}
