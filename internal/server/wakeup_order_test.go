package server

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestWaiterThatWaitsForMemoryDoesNotStopThoseOfLaterPushes(t *testing.T) {
	const limitBytes = 8 << 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes, MemoryLease: time.Hour})
	pusher, server := s.connect(), s.findLeader().server
	pusher.requireExchange("RPUSH {b}source "+strings.Repeat("v", 500_000), ":1", "PING", "+PONG")
	clients := s.blockClients("BLMOVE {b}a {b}target LEFT LEFT 0", "BLPOP {b}c 0")
	other, claim := membudget.Reservation{Budget: &server.bufferBudget}, &scheduler.Claim{Wake: func() {}}
	waitUntil(t, "the lease is granted", func() bool { return server.memory.Request(claim, limitBytes) })
	other.Grow(limitBytes)
	pusher.requireExchange("RENAME {b}source {b}a", "+OK", "RPUSH {b}c job", ":1")
	clients[1].requireReplies("*2 $4 {b}c $3 job")
	s.waitForBlockedClients(1)
	other.Release()
	server.memory.Release(claim)
	s.waitForBlockedClients(0)
	require.Zero(t, server.waiters.InspectSlot(slotOfB).StalledCount)
}

func TestWaiterBehindAMultiEntryWriteDoesNotStopThoseOfLaterPushes(t *testing.T) {
	s := startTestShard(t, Config{})
	s.blockClients("BLMOVE {b}a {b}large LEFT LEFT 0", "BLPOP {b}c 0")
	suspendMultiEntryWrite(t, s, "{b}large")
	s.connect().send("MULTI", "RPUSH {b}a job", "RPUSH {b}c job", "EXEC")
	s.waitForBlockedClients(1)
	require.EqualValues(t, 1, s.findLeader().server.waiters.InspectSlot(slotOfB).StalledCount)
}

// The first move fills {b}d, which the pop prefers to the destination of the second.
func TestLinkedWaiterKeepsItsRankBehindOneThatWaitsForMemory(t *testing.T) {
	const limitBytes = 8 << 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes, MemoryLease: time.Hour})
	pusher, server := s.connect(), s.findLeader().server
	pusher.requireExchange("RPUSH {b}source "+strings.Repeat("v", 500_000), ":1", "PING", "+PONG")
	clients := s.blockClients("BLMOVE {b}a {b}d LEFT LEFT 0", "BLMOVE {b}c {b}e LEFT LEFT 0", "BLPOP {b}d {b}e 0", "BLPOP {b}unlinked 0")
	other, claim := membudget.Reservation{Budget: &server.bufferBudget}, &scheduler.Claim{Wake: func() {}}
	waitUntil(t, "the lease is granted", func() bool { return server.memory.Request(claim, limitBytes) })
	other.Grow(limitBytes)
	pusher.send("MULTI", "RENAME {b}source {b}a", "RPUSH {b}c job", "RPUSH {b}unlinked job", "EXEC")
	clients[3].requireReplies("*2 $11 {b}unlinked $3 job")
	time.Sleep(shard.MaxHold)
	s.waitForBlockedClients(3)
	other.Release()
	server.memory.Release(claim)
	require.True(t, strings.HasPrefix(clients[2].receive(), "*2 $4 {b}d "))
}
