package server

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/forwarding"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	noQuorumText   = "UNAVAILABLE the shard has no quorum or cannot accept writes; the command was not executed"
	overloadedText = "UNAVAILABLE the shard is overloaded; the command was not executed"
	throttledText  = "UNAVAILABLE the shard is overloaded by writes to a moving slot; the command was not executed"
	watchingText   = "UNAVAILABLE the slot is not served here, and a redirect would drop the connection's WATCH; the command was not executed"
	barrierText    = "UNAVAILABLE an earlier command of the connection on the same slot was refused; the command was not executed"
)

func formatMoved(id slot.ID, address string) string { return fmt.Sprintf("-MOVED %d %s", id, address) }

// waitForOperations waits until the leader has executed count operations on a slot.
func (s *testShard) waitForOperations(id slot.ID, count uint64) {
	leader := s.findLeader().shard
	waitUntil(s.t, "the operations are executed", func() bool { return leader.GetSlotCounters(id).Operations >= count })
}

func TestFollowerRedirectsReadsAndForwardsKeylessCommands(t *testing.T) {
	s := startTestShard(t, keylessConfig)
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

func TestHeldWriteIsRedirectedAfter450Milliseconds(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the test asserts a time, which holds only in the simulator")
	}
	s := startTestShard(t, Config{})
	client := s.connect()
	client.requireExchange("PING", "+PONG")
	s.holdWrites(slotOfB)
	sentAt := time.Now()
	client.requireExchange("SET {b}k 1", formatMoved(slotOfB, s.findLeader().address))
	require.InDelta(t, 450, time.Since(sentAt).Milliseconds(), 10) // The tolerance covers the simulated network.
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

func TestNoCommandPassesOneThatWasRefusedMemory(t *testing.T) {
	s := startTestShard(t, Config{})
	client, budget := s.connect(), &s.findLeader().server.watchBudget
	exhausting := membudget.Reservation{Budget: budget}
	exhausting.Grow(int(budget.LimitBytes))
	defer exhausting.Release()
	client.sendRaw("BLPOP {b}list 0\r\nSET {b}k 1\r\nSET {c}k 1\r\nSET {b}")
	client.requireReplies("-"+errWatchMemory.Error(), "-"+barrierText, "+OK")
	client.sendRaw("k 2\r\n")
	client.requireReplies("-" + barrierText)
	client.requireExchange("EXISTS {b}k", ":0")
}

func TestNoForwardedCommandPassesOneThatTheLeaderHasRefused(t *testing.T) {
	s, _, _, _ := startForwardingShard(t)
	client, diskFull := s.connect().switchToRESP3(), outcome.NewRefusal(outcome.DiskFull)
	client.requireExchange("WATCH {b}k", "+OK")
	leader := s.failOver().server
	forwarding.HandleRequests(leader.config.Endpoint, func(ctx context.Context, request forwarding.Request) (forwarding.Result, error) {
		if string(request.Commands[0][0]) == "SET" {
			return forwarding.NewErrorResult(diskFull), nil
		}
		return leader.serveForwardedRequest(ctx, request)
	})
	client.requireExchange("SET {b}k 1", "-"+diskFull.Error(), "DEL {b}k", "-"+barrierText)
	client.requireExchange("DEL {b}k", ":0")
}

func TestErrorOfAScriptThatHasWrittenNeverLooksRefused(t *testing.T) {
	s, _, _, _ := startForwardingShard(t)
	client, callCount := s.connect(), 0
	client.requireExchange("WATCH {b}watched", "+OK")
	requireOwnErrors := func() {
		for _, text := range []string{"OOM bag full", overloadedText, outcome.NewRefusal(outcome.Memory).Error()} {
			var request resp.Writer
			request.WriteCommand("EVAL", "redis.call('INCR', KEYS[1]) return redis.error_reply(ARGV[1])", "1", "{b}k", text)
			client.sendRaw(string(request.Bytes()))
			client.requireReplies("-" + text)
			callCount++
			client.requireExchange("GET {b}k", fmt.Sprint("$1 ", callCount))
		}
	}
	requireOwnErrors()
	s.failOver()
	requireOwnErrors()
}

func TestPHPRedisWaitsForNothingAfterAnErrorOfExec(t *testing.T) {
	const rollback = "-EXECABORT Transaction rolled back because command 2 (incr) failed: ERR value is not an integer or out of range"
	s, leader, _, _ := startForwardingShard(t)
	leader.requireExchange("PING", "+PONG", "PING", "+PONG") // RedisCluster can inherit a pooled connection that has sent a pipeline.
	require.Equal(t, rollback, leader.runInLockstep("SET {c}k text", "INCR {c}k"))
	leader.requireClosed()
	client := s.connect()
	require.Equal(t, rollback, client.runInLockstep("SET {c}k text", "INCR {c}k"))
	client.requireClosed()

	client, throttle := s.connect(), &scriptedThrottle{}
	throttle.refusalCount.Store(1)
	defer s.findLeader().shard.GetLeader().StartThrottle(slot.NewSet(slotOfB), throttle)()
	require.Equal(t, "-"+throttledText, client.runInLockstep("INCR {b}k"))
	client.requireClosed()

	client = s.connect()
	client.requireExchange("CLIENT SETINFO LIB-NAME phpredis", "+OK")
	require.Contains(t, client.runInLockstep("GET {b}k", "GET {c}k"), "-CROSSSLOT")
	client.requireClosed()
}

func TestNoCommandPassesATransactionThatWasRefusedMemory(t *testing.T) {
	client := startTestShard(t, Config{ClientMemoryBytes: 1 << 20}).connect().switchToRESP3()
	client.requireExchange("SET {b}large "+strings.Repeat("v", 50_000), "+OK")
	client.send("MULTI", "MGET"+strings.Repeat(" {b}large", 100), "EXEC", "DEL {b}large")
	client.requireReplies("+OK", queued)
	require.Regexp(t, "^-EXECABORT .* OOM ", client.receive())
	client.requireReplies("-" + barrierText)
}

func TestReadIsNotRefusedIfALaterWriteOfItsPipelineMayCommit(t *testing.T) {
	s := startShardWithDefaultTimeouts(t)
	client := s.connect().switchToRESP3()
	client.requireExchange("SET {b}k 1", "+OK")
	for _, follower := range s.findFollowers() {
		follower.stop()
	}
	client.send("GET {b}k", "DEL {b}k")
	read, write := client.receive(), client.receive()
	// On a loaded machine, the term may end before the write is proposed.
	if strings.HasPrefix(write, "-UNKNOWNOUTCOME ") || simulator.IsActive() {
		require.Regexp(t, "^-UNKNOWNOUTCOME ", read)
	}
}
