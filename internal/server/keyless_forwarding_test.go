package server

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
	"github.com/slotkv/slotkv/internal/server/forwarding"
)

var keylessConfig = Config{Endpoint: &transport.Endpoint{}, ForwardingTimeout: testTimeout}

func newKeylessRequest(args [][]byte) forwarding.Request {
	return forwarding.Request{Commands: [][][]byte{args}, Protocol: resp.Protocol2, IsPlainCommand: true, IsKeyless: true}
}

// forwardUntilAnswered repeats the request after its timeouts, which a pause of the process causes too.
func forwardUntilAnswered(t *testing.T, node *testNode, line string) (reply forwarding.Reply) {
	request := newKeylessRequest(bytes.Fields([]byte(line)))
	waitUntil(t, "the leader answers "+line, func() bool {
		reply = node.server.forwardKeylessRequest(node.shard, request, func() bool { return false })
		return reply.Err.Cause != outcome.NoLeader && reply.Err.Cause != outcome.NoAnswer
	})
	return reply
}

// assignSlotToPeer makes the map of node name peerAddress as the leader of slot id.
func assignSlotToPeer(node *testNode, id slot.ID, peerAddress string) {
	const otherShard = 99
	view := node.server.config.View
	view.Merge(api.MapUpdate{
		Version: view.GetVersion() + 1,
		Nodes:   []api.NodeRecord{{NodeIdentity: api.NodeIdentity{PeerAddress: peerAddress}}},
		Shards:  []api.ShardRecord{{ID: otherShard, Replicas: []string{peerAddress}, Leader: peerAddress}},
		Slots:   []api.Ownership{{Range: slot.Range{First: id, Last: id}, Shard: otherShard, Epoch: 99}},
	})
}

func TestForwardRefusesCommandsWithKeys(t *testing.T) {
	follower := startTestShard(t, keylessConfig).findFollowers()[0]
	for _, line := range []string{"GET k", "MSET a 1 b 2", "EVAL return 1 k", "ONCE token 1 DBSIZE"} {
		require.ErrorContains(t, forwardUntilAnswered(t, follower, line).Err, "has keys and cannot be forwarded", line)
	}
	require.Equal(t, forwarding.Reply{Encoded: []byte(":0\r\n")}, forwardUntilAnswered(t, follower, "DBSIZE"))
}

func TestNoForwardedCommandPanics(t *testing.T) {
	server := startTestShard(t, keylessConfig).findLeader().server
	for _, definition := range command.ListCommands() {
		for _, argument := range []string{"0", "1", "-1", "99", "k"} {
			for args := [][]byte{[]byte(definition.Name)}; len(args) < 8; args = append(args, []byte(argument)) {
				require.NotPanics(t, func() {
					_, _ = server.serveForwardedRequest(t.Context(), newKeylessRequest(args))
				}, "%q", args)
			}
		}
	}
}

func TestForwardedTagScanFollowsASlotThatTheLeaderHasLost(t *testing.T) {
	source, destination, id := startTestShard(t, keylessConfig), startTestShard(t, keylessConfig), slot.HashKey([]byte("{held}"))
	destination.connect().requireExchange("SET {held}key 1", "+OK")
	source.findLeader().shard.SetSlots(slot.NewFullSet().Subtract(slot.NewSet(id)), slot.Set{})
	assignSlotToPeer(source.findLeader(), id, destination.findLeader().peerAddress)
	reply := forwardUntilAnswered(t, source.findFollowers()[0], fmt.Sprintf("SCAN %d MATCH {held}*", uint64(id)<<keyspace.PositionBits))
	require.Contains(t, string(reply.Encoded), "{held}key")
}

func TestKeylessCommandThatReachesNoLeaderIsNotExecuted(t *testing.T) {
	node, id := startTestShard(t, keylessConfig).findLeader(), slot.ID(0)
	assignSlotToPeer(node, id, transporttest.StartEndpoint(t).GetAddress())
	request := newKeylessRequest(nil)
	request.Slot = &id
	reply := node.server.forwardKeylessRequest(node.shard, request, func() bool { return false })
	require.Equal(t, outcome.NewRefusal(outcome.NoLeader), reply.Err)
}
