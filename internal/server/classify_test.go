package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestOnlyCommandsOfTheConnectionShareTheClassOfPing(t *testing.T) {
	keyClass := classifyKey([]byte("k"))
	for text, expected := range map[string]scheduler.Class{
		"PING": scheduler.Keyless, "CLUSTER SLOTS": scheduler.Keyless,
		"KEYS *": scheduler.ShardWide, "DBSIZE": scheduler.ShardWide, "EVAL return 0": scheduler.ShardWide, "SCRIPT LOAD return": scheduler.ShardWide,
		"GET k": keyClass, "MSETEX 1 k v": keyClass, "xread streams k 0": keyClass, "XREADGROUP GROUP g c COUNT 1 BLOCK 0 NOACK STREAMS k >": keyClass,
	} {
		var encoded resp.Writer
		encoded.WriteCommand(strings.Fields(text)...)
		c := &connection{}
		c.input.Extend(copy(c.input.GetFreeSpace(0), encoded.Bytes()))
		require.Equal(t, scheduler.Keyless, c.classifyInput(), "%s before authentication", text)
		c.client.role = auth.RoleApplication
		require.Equal(t, expected, c.classifyInput(), text)
	}
}

func TestWaitingPipelinesDoNotBlockTheTagOfTheirFirstCommand(t *testing.T) {
	const clientCount = 40
	s := startTestShard(t, Config{})
	holdLocks(t, s.findLeader(), shard.Request{Slot: slotOfC, Key: []byte("{c}"), IsWrite: true})
	for index := range clientCount {
		s.connect().send("GET {b}k", "GET {c}k")
		s.waitForOperations(slotOfB, uint64(index+1))
	}
	s.connect().requireExchange("GET {b}k", "$-1")
}

func TestWaitersOfALockedTagDelayNoPush(t *testing.T) {
	// This budget allows 64 started wakeups.
	s := startTestShard(t, Config{ClientMemoryBytes: 8 << 20})
	node, subscriber := s.findLeader(), s.connect()
	subscriber.requireExchange("SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
	s.blockClients(slices.Repeat([]string{"XREAD BLOCK 0 STREAMS {c}stream $"}, 100)...)
	s.connect().requireExchange("XLEN {c}stream", ":0")
	holdLocks(t, node, shard.Request{Slot: slotOfC, Key: []byte("{c}"), IsWrite: true})
	for _, c := range node.server.listClients() {
		c.socket.Wake()
	}
	waitUntil(t, "all wakeups have started", func() bool { return node.server.scheduler.GetQueuedCount() == 0 })
	s.connect().requireExchange("SPUBLISH {b}news 1", ":1")
	subscriber.requireReplies("*3 $8 smessage $7 {b}news $1 1")
}

func suspendMultiEntryWrite(t *testing.T, s *testShard, key string) {
	local := s.findLeader().shard
	// No part of the write is applied, so it stays between two parts.
	s.applyMutex.Lock()
	t.Cleanup(s.applyMutex.Unlock)
	waitForProposal := func(propose func()) {
		lastIndex := local.GetReplica().GetStatus().LastIndex
		propose()
		waitUntil(t, "an entry is proposed", func() bool { return local.GetReplica().GetStatus().LastIndex > lastIndex })
	}
	waitForProposal(func() {
		go func() { _, _ = local.GetLeader().ProposeMarker(t.Context(), nil) }() // Only its effect on the apply matters.
	})
	waitForProposal(func() { s.connect().send("SET " + key + " " + strings.Repeat("v", 8<<20)) })
}

func TestWritersBehindAMultiEntryWriteDoNotBlockItsTag(t *testing.T) {
	const writerCount = 40
	s := startTestShard(t, Config{})
	suspendMultiEntryWrite(t, s, "{b}large")
	for index := range writerCount {
		s.connect().send("GET {b}small", "SET {b}large 1")
		s.waitForOperations(slotOfB, uint64(index+1))
	}
}
