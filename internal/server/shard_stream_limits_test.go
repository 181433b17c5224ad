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
	const silentCount = 2000
	s := startTestShard(t, Config{})
	node := s.findLeader()
	stream := openTestStream(t, node)
	for count := int64(1); count <= silentCount; count++ {
		stream.sendRequest(wire.Request{Mode: wire.ModeWait}, "BLPOP {b}k 0")
		// A slow machine would refuse the end of a longer queue as overload.
		if count%50 == 0 {
			waitUntil(t, "all commands wait", func() bool { return node.server.GetStats().Routed.Waits == count })
		}
	}
	last := stream.startWait(node, wire.Request{}, "BLPOP {b}k 0")
	s.connect().call("RPUSH {b}k v")
	start := time.Now()
	stream.requireReply(last, wire.StatusOK, "")
	require.Less(t, time.Since(start), 10*time.Second, "a timeout of 50 ms for each waiter would take 100 s")
}

func TestRouterThatIsBehindLosesOnlyTheMessagesOfItsBusyChannel(t *testing.T) {
	s := startTestShard(t, Config{})
	publisher, stream := s.connect(), openTestStream(t, s.findLeader())
	busy, quiet := wire.Topic{Name: "{b}busy"}, wire.Topic{Name: "{b}quiet"}
	sendPoll := func(poll wire.Poll) (batch wire.MessageBatch) {
		reply := stream.receiveReply(stream.sendRequest(wire.Request{Mode: wire.ModeSubscribe, Payload: poll.AppendPayload(nil)}))
		require.NoError(t, batch.Decode(reply.Payload))
		return batch
	}
	first := sendPoll(wire.Poll{Version: 1, Topics: []wire.TopicCount{{Topic: busy, SubscriberCount: 1}, {Topic: quiet, SubscriberCount: 1}}})
	publisher.call("SPUBLISH {b}busy dropped")
	for range 70 {
		publisher.call("SPUBLISH {b}other " + strings.Repeat("x", 1<<20))
	}
	require.Equal(t, ":1", publisher.call("SPUBLISH {b}quiet last"))
	second := sendPoll(wire.Poll{Cursor: first.Cursor, BaseVersion: 1, Version: 1})
	require.Equal(t, []wire.Topic{busy}, second.Lost)
	require.Equal(t, []wire.Message{{Position: second.LogEnd, Channel: []byte(quiet.Name), Payload: []byte("last")}}, second.Messages)
}

func TestPollsPassLargeMessagesWithinClientMemory(t *testing.T) {
	const memoryBytes, messageBytes = 16 << 20, 2_400_000
	s := startTestShard(t, Config{ClientMemoryBytes: memoryBytes})
	publisher, stream := s.connect(), openTestStream(t, s.findLeader())
	poll := wire.Poll{Version: 1, Topics: []wire.TopicCount{{Topic: wire.Topic{Name: "{b}news"}, SubscriberCount: 1}}}
	sendPoll := func() *wire.Reply {
		return stream.receiveReply(stream.sendRequest(wire.Request{Mode: wire.ModeSubscribe, Payload: poll.AppendPayload(nil)}))
	}
	var batch wire.MessageBatch
	require.NoError(t, batch.Decode(sendPoll().Payload))
	require.Contains(t, publisher.call("SPUBLISH {b}news "+strings.Repeat("x", memoryBytes/messageMemoryDivisor)), "-ERR message size")
	for range 10 {
		publisher.requireExchange("SPUBLISH {b}other "+strings.Repeat("x", messageBytes), ":0")
	}
	publisher.requireExchange("SPUBLISH {b}news "+strings.Repeat("x", messageBytes), ":1")
	// Each poll replaces the filter, so it scans the log. Only the last one has a chunked reply.
	for reply := new(wire.Reply); !reply.HasMore; {
		poll.Cursor = batch.Cursor
		reply = sendPoll()
		require.Equal(t, wire.StatusOK, reply.Status, "error: %v", reply.Err)
		require.NoError(t, batch.Decode(reply.Payload))
	}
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
