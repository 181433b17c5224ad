package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestEachRoutedRequestHasTheRoleOfItsPrincipal(t *testing.T) {
	users, passwords := createUsers(t)
	serverTLS, clientTLS := createCertificates(t)
	s := startTestShard(t, Config{Users: users, TLS: serverTLS})
	require.Contains(t, s.connectWithTLS(clientTLS).call("SHARDSTREAM 1 "+wire.RouterID{}.String()), "NOAUTH")
	stream := upgradeTestClient(s.connectWithTLS(clientTLS), "AUTH operator "+passwords[auth.RoleOperator])
	stream.sendFrame(&wire.Login{Index: 1, Username: "application", Password: "wrong"})
	stream.sendFrame(&wire.Login{Index: 2, Username: "read-only", Password: passwords[auth.RoleReadOnly]})
	stream.sendFrame(&wire.Login{Index: 3, Username: "application", Password: passwords[auth.RoleApplication]})
	for principal, expected := range []string{"NOAUTH", "WRONGPASS", "NOPERM User read-only", "+OK"} {
		for _, mode := range []wire.Mode{wire.ModePipeline, wire.ModeTransaction} {
			request := newWrite(stream.lastCallID + 1)
			request.Principal, request.Mode = uint32(principal), mode
			reply := stream.receiveReply(stream.sendRequest(request, "SET {b}k v"))
			require.Contains(t, string(reply.Payload)+reply.Err.Detail, expected)
			require.Equal(t, principal < 2, reply.Status == wire.StatusDenied)
		}
	}
	stream.requireReply(stream.sendFence(stream.lastCallID), wire.StatusFenced, "*1 +OK")
}

func TestOverloadRefusesRoutedRequestsOfOneTagAndNoFence(t *testing.T) {
	const writeCount = 400
	s := startTestShard(t, Config{ClientMemoryBytes: 8 << 20})
	node := s.findLeader()
	stream := openTestStream(t, node)
	unlock := holdLocks(t, node, shard.Request{Slot: slotOfB, Key: []byte("{b}"), IsWrite: true})
	var writes []uint64
	for sequence := range uint64(writeCount) {
		writes = append(writes, stream.sendRequest(newWrite(sequence+1), "INCR {b}count"))
	}
	waitUntil(t, "requests are refused", func() bool { return node.server.GetStats().OverloadRefusals > 0 })
	stream.requireReply(stream.sendRequest(newWrite(writeCount+1), "INCR "+findOtherTag(slotOfB, "b")), wire.StatusOK, ":1")
	stream.requireReply(stream.sendFence(1), wire.StatusFenced, "")
	unlock()

	stream.requireReply(writes[0], wire.StatusFenced, "")
	executedCount := 0
	for _, write := range writes[1:] {
		reply := stream.receiveReply(write)
		require.Equal(t, reply.ResultCount == 0, reply.Err == outcome.NewRefusal(outcome.Overloaded))
		executedCount += reply.ResultCount
	}
	require.Less(t, executedCount, writeCount-1)
	s.connect().requireExchange("INCRBY {b}count 0", fmt.Sprint(":", executedCount))
}

func TestThrottleEndsARoutedPipelineAtItsFirstWrite(t *testing.T) {
	s, _ := startThrottledShard(t, 1)
	stream := openTestStream(t, s.findLeader())
	reply := stream.requireReply(stream.sendRequest(newWrite(1), "GET {b}k", "INCR {b}k", "INCR {b}k"), wire.StatusError, "$-1")
	require.Equal(t, outcome.NewRefusal(outcome.Throttled), reply.Err)
}

func TestRoutedRequestsOfOneSlotLeaveMemoryForOthers(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 8 << 20})
	node := s.findLeader()
	stream, value := openTestStream(t, node), strings.Repeat("v", 30_000)
	defer holdLocks(t, node, shard.Request{Slot: slotOfB, Key: []byte("{b}"), IsWrite: true})()
	for sequence := range uint64(100) {
		stream.sendRequest(newWrite(sequence+1), "SET {b}k "+value)
	}
	require.Equal(t, outcome.NewRefusal(outcome.Overloaded), stream.receiveReply(stream.lastCallID).Err)
	other := newWrite(101)
	other.Slot = slotOfC
	stream.requireReply(stream.sendRequest(other, "SET {c}k "+value), wire.StatusOK, "+OK")
}

func TestWaitersThatNeverPopDelayTheirSuccessorOnlyBriefly(t *testing.T) {
	const silentCount, batchSize = 2000, 100
	s := startTestShard(t, Config{})
	node := s.findLeader()
	stream := openTestStream(t, node)
	// A node refuses a larger burst that has been queued for too long.
	for waitCount := batchSize; waitCount <= silentCount; waitCount += batchSize {
		for range batchSize {
			stream.sendRequest(wire.Request{Mode: wire.ModeWait}, "BLPOP {b}k 0")
		}
		for replyCount := 0; replyCount < batchSize; {
			if stream.receiveFrame().Type == wire.FrameReply {
				replyCount++
			}
		}
		require.Empty(t, stream.replies, "a command does not wait")
		waitUntil(t, "all commands wait", func() bool { return int(node.server.GetStats().Routed.Waits) == waitCount })
	}
	last := stream.startWait(node, wire.Request{}, "BLPOP {b}k 0")
	s.connect().call("RPUSH {b}k v")
	start := time.Now()
	stream.requireReply(last, wire.StatusOK, "")
	require.Less(t, time.Since(start), 10*time.Second, "a timeout of 50 ms for each waiter would take 100 s")
}

func TestRoutedCommandDoesNotStartAfterALockWaitBeyondItsTimeout(t *testing.T) {
	s := startTestShard(t, Config{})
	stream, request := openTestStream(t, s.findLeader()), newWrite(1)
	unlock := holdLocks(t, s.findLeader(), shard.Request{Slot: slotOfB, Key: []byte("{b}"), IsWrite: true})
	request.Timeout = 50 * time.Millisecond
	write := stream.sendRequest(request, "INCR {b}k")
	stream.receiveReply(stream.sendRequest(wire.Request{Mode: wire.ModePing}))
	time.Sleep(2 * request.Timeout)
	unlock()
	require.Equal(t, outcome.NewRefusal(outcome.Timeout), stream.requireReply(write, wire.StatusError, "").Err)
	s.connect().requireExchange("EXISTS {b}k", ":0")
}

func TestLargeRequestIsRefusedWhenItsMemoryComesTooLate(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 16 << 20, MemoryLease: time.Hour})
	stream, holder, waiter := openTestStream(t, s.findLeader()), newWrite(1), newWrite(2)
	holder.CommandCount, holder.PayloadBytes = 1, 8<<20
	upload := stream.sendRequest(holder)
	require.Equal(t, wire.FrameCredit, stream.receiveCallFrame().Type)
	stream.sendFrame(&wire.Data{CallID: upload, Chunk: make([]byte, wire.MaxChunkBytes)})
	require.Equal(t, wire.FrameCredit, stream.receiveCallFrame().Type, "the acknowledgement of the chunk")

	waiter.CommandCount, waiter.PayloadBytes, waiter.Timeout = 1, 8<<20, time.Second
	require.Equal(t, outcome.NewRefusal(outcome.Overloaded), stream.requireReply(stream.sendRequest(waiter), wire.StatusError, "").Err)
}
