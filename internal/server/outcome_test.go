package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
)

func formatMoved(id slot.ID, address string) string { return fmt.Sprintf("-MOVED %d %s", id, address) }

// waitForOperations waits until the leader has executed count operations on a slot.
func (s *testShard) waitForOperations(id slot.ID, count uint64) {
	leader := s.findLeader().shard
	waitUntil(s.t, "the operations are executed", func() bool { return leader.GetSlotCounters(id).Operations >= count })
}

func TestFollowerRedirectsReadsAndForwardsKeylessCommands(t *testing.T) {
	s := startTestShard(t, Config{})
	s.connect().requireExchange("SET {b}k 1", "+OK")
	dialTestClient(t, s.findFollowers()[0].address).requireExchange(
		"GET {b}k", formatMoved(slotOfB, s.findLeader().address),
		"GET {a}k", formatMoved(15495, foreignAddress),
		"DBSIZE", ":1",
	)
}

func TestExpiredHoldRedirectsLaterCommandsOfThatSlotOnly(t *testing.T) {
	s := startTestShard(t, Config{})
	client, leader := s.connect(), s.holdWrites(slotOfB)
	moved := formatMoved(slotOfB, s.findLeader().address)
	// The hold admits reads, but this one would overtake the write.
	client.requireExchange("GET {b}k", "$-1", "SET {b}k 1", moved, "GET {b}k", moved, "SET {c}k 1", "+OK")
	leader.Release(slot.NewSet(slotOfB))
	client.requireExchange("SET {b}k 1", "+OK")
}

func TestCommandsReceivedDuringAHoldAreRedirectedToo(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	s.holdWrites(slotOfB)
	client.send("GET {c}k", "SET {b}k 1")
	s.waitForOperations(slotOfC, 1)
	client.send("GET {b}k")
	moved := formatMoved(slotOfB, s.findLeader().address)
	client.requireReplies("$-1", moved, moved)
}

func TestRedirectAfterFailoverMeansNotExecuted(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	s.holdWrites(slotOfC)
	// The held command keeps the connection from proposing the writes before it.
	start, movedToSelf := time.Now(), formatMoved(slotOfB, s.findLeader().address)
	client.send("INCR {b}k", "ECHO between", "INCR {b}k", "SET {c}k 1")
	s.waitForOperations(slotOfB, 2)
	moved := formatMoved(slotOfB, s.failOver().address)

	replies := []string{client.receive(), client.receive(), client.receive()}
	if replies[0] == ":1" {
		// The hold expired before the transfer, so the writes were proposed.
		require.Equal(t, []string{":1", "$7 between", ":2"}, replies)
		s.connect().requireExchange("GET {b}k", "$1 2")
	} else {
		if replies[0] == movedToSelf && time.Since(start) >= shard.MaxHold {
			moved = movedToSelf // The hold expired during the transfer.
		}
		require.Equal(t, []string{moved, "$7 between", moved}, replies)
		s.connect().requireExchange("GET {b}k", "$-1")
	}
	require.Contains(t, client.receive(), "-MOVED 7365")
}

func TestLeaderWithoutQuorumConfirmsNothing(t *testing.T) {
	s := startShardWithDefaultTimeouts(t)
	reader, writer := s.connect(), s.connect()
	writer.requireExchange("SET {b}k 1", "+OK")
	for _, follower := range s.findFollowers() {
		follower.stop()
	}
	writer.send("SET {b}k 2", "PING")
	reader.send("GET {b}k", "GET {b}missing", "LPUSH {b}k x")
	require.Regexp(t, "^-(UNKNOWNOUTCOME|MOVED|UNAVAILABLE) ", writer.receive())
	writer.requireReplies("+PONG")
	for range 3 {
		reply := reader.receive()
		require.Regexp(t, "^-(MOVED|UNAVAILABLE) ", reply)
		require.NotContains(t, reply, reader.conn.RemoteAddr().String())
	}
	waitUntil(t, "requests fail without a hold", func() bool { return strings.HasPrefix(writer.call("SET {b}k 3"), "-UNAVAILABLE ") })
}

func TestRedirectNamesAnIPv6HostWithoutBrackets(t *testing.T) {
	s := startTestShard(t, Config{})
	view := s.findLeader().view
	node, _ := view.GetNode(foreignAddress)
	node.ClientAddress = "[::1]:7000"
	view.Merge(api.MapUpdate{Version: 2, Nodes: []api.NodeRecord{node.NodeRecord}})
	client := s.connect()
	client.requireExchange("GET {a}k", "-MOVED 15495 ::1:7000")
	for _, text := range []string{"CLUSTER SLOTS", "CLUSTER SHARDS", "CLUSTER NODES"} {
		require.Contains(t, client.call(text), " ::1", text)
	}
}
