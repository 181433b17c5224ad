package server

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

func TestFenceReturnsThePipelineUpToItsLastWriteAfterAFailoverAndAHandoff(t *testing.T) {
	s := startTestShard(t, Config{})
	stream := openTestStream(t, s.findLeader())
	call := stream.sendRequest(newWrite(1), "GET {b}k", "INCR {b}k", "NOSUCH", "INCR {b}k", "GET {b}k")
	const stored = "$-1 :1 -ERR unknown command 'NOSUCH', with args beginning with:  :2"
	require.Equal(t, 5, stream.requireReply(call, wire.StatusOK, stored+" $1 2").ResultCount)

	successor := s.failOver()
	for stream.state.Leader != successor.address {
		stream.receiveFrame()
	}
	stream.requireReply(stream.sendFence(1), wire.StatusNotLeader, "")
	s.handOff(slotOfB)
	s.handOff(slotOfB + 1)
	stream = openTestStream(t, successor)
	require.Equal(t, 4, stream.requireReply(stream.sendFence(1), wire.StatusFenced, stored).ResultCount)
	moved := stream.requireReply(stream.sendRequest(newWrite(2), "INCR {b}k"), wire.StatusMoved, "").Moved
	require.Equal(t, []wire.Replica{{Address: foreignAddress}}, moved.Owner.Replicas)
	require.Equal(t, slot.Range{First: slotOfB, Last: slotOfB + 1}, moved.Slots)
}

func TestDelayedAttemptHasNoEffectAfterItsFence(t *testing.T) {
	s := startTestShard(t, Config{})
	stream := openTestStream(t, s.findLeader())
	for sequence := range uint64(3) {
		stream.requireReply(stream.sendFence(sequence+1), wire.StatusFenced, "")
	}
	stream = openTestStream(t, s.failOver())
	subscriber := s.connect()
	subscriber.call("SSUBSCRIBE {b}channel")
	stream.requireReply(stream.sendRequest(newWrite(1), "INCR {b}k"), wire.StatusFenced, "")
	stream.requireReply(stream.sendRequest(newWrite(2), "SPUBLISH {b}channel fenced"), wire.StatusFenced, "")

	later := wire.Request{ID: wire.RequestID{Sequence: 4, LowestUnresolved: 4}}
	stream.requireReply(stream.sendRequest(later, "SPUBLISH {b}channel later"), wire.StatusOK, ":1")
	require.Contains(t, subscriber.receive(), "later")
	stream.requireReply(stream.sendFence(4), wire.StatusFenced, ":1")
	stream.requireReply(stream.sendRequest(newWrite(3), "INCR {b}k"), wire.StatusFenced, "")
	require.Equal(t, "$-1", s.connect().call("GET {b}k"))
}

func TestRoutedWriteWithoutAQuorumHasNoResult(t *testing.T) {
	s := startShardWithDefaultTimeouts(t)
	stream := openTestStream(t, s.findLeader())
	for _, follower := range s.findFollowers() {
		follower.stop()
	}
	write, read := stream.sendRequest(newWrite(1), "GET {b}k", "INCR {b}k"), stream.sendRequest(wire.Request{}, "GET {b}k")
	stream.requireReply(read, wire.StatusNotLeader, "")
	reply := stream.receiveReply(write)
	require.Zero(t, reply.ResultCount)
	require.True(t, reply.Status == wire.StatusNotLeader || reply.Err.Kind == outcome.Unknown, "reply %+v", reply)
}

func TestWatchTokenDetectsEveryChange(t *testing.T) {
	s := startTestShard(t, Config{})
	sequence := uint64(0)
	requireExec := func(expected string, changeState func(*testClient)) {
		t.Helper()
		direct, stream := s.connect(), openTestStream(t, s.findLeader())
		direct.call("SET {b}k a")
		sequence++
		request := stream.watchKey("{b}k", sequence)
		changeState(direct)
		// Another router's WATCH must not make the token valid again.
		stream = openTestStream(t, s.findLeader())
		stream.watchKey("{b}k", 0)
		stream.requireReply(stream.sendRequest(request, "SET {b}other 1", "UNWATCH"), wire.StatusOK, expected)
	}
	requireExec("*-1", func(*testClient) { s.failOver() })
	requireExec("*2 +OK +OK", func(direct *testClient) { direct.call("SET {b}other 2") })
	requireExec("*-1", func(direct *testClient) { direct.requireExchange("SET {b}k b", "+OK", "SET {b}k a", "+OK") })
	requireExec("*-1", func(direct *testClient) { direct.call("FLUSHALL") })
	requireExec("*-1", func(*testClient) {
		leader := s.findLeader().shard
		owned := leader.GetOwnedSlots()
		s.holdWrites(slotOfB)
		leader.SetSlots(owned.Subtract(slot.NewSet(slotOfB)), slot.Set{})
		leader.SetSlots(owned, slot.Set{})
	})
}

func TestWatchTokenConflictsOnlyWithAnExpiryAfterIt(t *testing.T) {
	s := startTestShard(t, Config{})
	direct, stream := s.connect(), openTestStream(t, s.findLeader())
	direct.call("SET {b}k a PX 1")
	time.Sleep(3 * time.Millisecond)
	stream.requireReply(stream.sendRequest(stream.watchKey("{b}k", 1)), wire.StatusOK, "*0")
	for isWatchedInTime := false; !isWatchedInTime; {
		direct.call("SET {b}k a PX 100")
		request := stream.watchKey("{b}k", 0)
		isWatchedInTime = direct.call("EXISTS {b}k") == ":1"
		time.Sleep(102 * time.Millisecond)
		if isWatchedInTime {
			stream.requireReply(stream.sendRequest(request), wire.StatusOK, "*-1")
		}
	}
}

func TestFollowerAnswersRoutedReadsWithAllEarlierWrites(t *testing.T) {
	s := startTestShard(t, Config{})
	follower := s.findFollowers()[0]
	direct, stream, read := s.connect(), openTestStream(t, follower), wire.Request{AllowsFollower: true}
	for range 50 {
		length := direct.call("RPUSH {b}k v")
		stream.requireReply(stream.sendRequest(read, "LLEN {b}k"), wire.StatusOK, length)
	}
	require.EqualValues(t, 50, follower.server.GetStats().FollowerReads)
	stream.requireReply(stream.sendRequest(read, "LLEN {b}k", "XREAD BLOCK 0 STREAMS {b}s $"), wire.StatusNotLeader, ":50")
	stream.requireReply(stream.sendRequest(wire.Request{}, "LLEN {b}k"), wire.StatusNotLeader, "")
	read.Mode = wire.ModeTransaction
	stream.requireReply(stream.sendRequest(read, "LLEN {b}k", "EXISTS {b}k"), wire.StatusOK, "*2 :50 :1")
}

func TestHeldRequestDelaysNoOtherOfItsStream(t *testing.T) {
	s := startTestShard(t, Config{})
	stream, leader := openTestStream(t, s.findLeader()), s.holdWrites(slotOfB)
	other := wire.Request{Slot: slotOfC}
	// On a stalled machine the hold can expire first.
	for sequence, isOvertaken := uint64(1), false; !isOvertaken; sequence++ {
		require.Less(t, sequence, uint64(20))
		held := stream.sendRequest(newWrite(sequence), "INCR {b}k")
		stream.requireReply(stream.sendRequest(other, "GET {c}k"), wire.StatusOK, "$-1")
		isOvertaken = stream.replies[held] == nil
	}
	leader.Release(slot.NewSet(slotOfB))
}

func TestSlotRangeCoversConsecutiveOwnedSlots(t *testing.T) {
	s := startTestShard(t, Config{})
	direct, stream := s.connect(), openTestStream(t, s.findLeader())
	direct.requireExchange("SET {b}k 1", "+OK", "SET {c}k 1", "+OK")
	const movedSlot = 5000
	s.handOff(movedSlot)
	sendRange := func(first slot.ID, sequence uint64, command string) uint64 {
		request := newWrite(sequence)
		request.Mode, request.Slot, request.LastSlot = wire.ModeSlotRange, first, slot.Count-1
		return stream.sendRequest(request, command)
	}
	for command, expected := range map[string]string{"DBSIZE": ":1", "KEYS *": "*1 $4 {b}k", "SCAN 0": "*2 $1 0 *1 $4 {b}k", "RANDOMKEY": "$4 {b}k"} {
		require.EqualValues(t, movedSlot-1, stream.requireReply(sendRange(1, 0, command), wire.StatusOK, expected).LastSlot)
		stream.requireReply(sendRange(movedSlot, 0, command), wire.StatusMoved, "")
		reply := stream.requireReply(sendRange(movedSlot+1, 0, command), wire.StatusOK, strings.ReplaceAll(expected, "{b}", "{c}"))
		require.Equal(t, localSlots.Last, reply.LastSlot)
	}
	stream.requireReply(stream.sendFence(1), wire.StatusFenced, "")
	stream.requireReply(sendRange(1, 1, "FLUSHALL"), wire.StatusFenced, "")
	require.Equal(t, ":2", direct.call("DBSIZE"))
	stream.requireReply(sendRange(1, 2, "FLUSHALL"), wire.StatusOK, "+OK")
	require.Equal(t, "*1 $4 {c}k", direct.call("KEYS *"))
	require.Equal(t, outcome.Unknown, stream.requireReply(stream.sendFence(2), wire.StatusFenced, "").Err.Kind)
}

func TestLargePayloadsTravelInChunksWithinTheirCredit(t *testing.T) {
	s := startTestShard(t, Config{})
	stream, value := openTestStream(t, s.findLeader()), strings.Repeat("0123456789", 300_000)
	payload, request := wire.AppendCommand(nil, "SET", "{b}k", value), newWrite(1)
	request.CommandCount, request.PayloadBytes = 1, len(payload)
	upload := stream.sendRequest(request)
	require.Equal(t, wire.FrameCredit, stream.receiveCallFrame().Type)
	for ; len(payload) > wire.MaxChunkBytes; payload = payload[wire.MaxChunkBytes:] {
		stream.sendFrame(&wire.Data{CallID: upload, Chunk: payload[:wire.MaxChunkBytes]})
	}
	stream.sendFrame(&wire.Data{CallID: upload, Chunk: payload, IsLast: true})
	stream.requireReply(upload, wire.StatusOK, "+OK")

	download := stream.sendRequest(newWrite(2), "GETDEL {b}k", "GET {b}k")
	require.Equal(t, 1, stream.receiveReply(download).ResultCount)
	var received []byte
	for data := (wire.Data{}); !data.IsLast; {
		if frame := stream.receiveFrame(); frame.Type == wire.FrameData {
			require.NoError(t, data.Decode(frame.Body))
			received = append(received, data.Chunk...)
			if len(received) == wire.InitialReplyCredit {
				stream.sendRequest(wire.Request{Mode: wire.ModePing})
				require.Equal(t, wire.FrameReply, stream.receiveCallFrame().Type)
				stream.sendFrame(&wire.Credit{CallID: download, ByteCount: len(value)})
			}
		}
	}
	require.True(t, string(received) == "$3000000\r\n"+value+"\r\n")
	require.Contains(t, stream.requireReply(stream.sendFence(2), wire.StatusFenced, "").Err.Error(), "has taken effect")

	// The cleanup checks that an abandoned upload returns its memory.
	stream.sendRequest(request)
	require.Equal(t, wire.FrameCredit, stream.receiveCallFrame().Type)
	require.NoError(t, stream.conn.Close())
}

func TestPushWakesTheRoutedWaitersInTheOrderOfTheirRanks(t *testing.T) {
	s := startTestShard(t, Config{})
	leader := s.findLeader()
	direct, stream := s.connect(), openTestStream(t, leader)
	stream.requireReply(stream.sendRequest(newWrite(1), "INCR {b}n", "BLPOP {b}k 0", "INCR {b}n"), wire.StatusBlocked, ":1")
	startPop := func(rank uint64, command string) uint64 {
		return stream.startWait(leader, wire.Request{WaitRank: rank, ID: wire.RequestID{Lane: uint32(rank), Sequence: 1}}, command)
	}
	fourth, fenced, first := startPop(4, "BLPOP {b}k 0"), startPop(3, "BLPOP {b}k 0"), startPop(1, "BLPOP {b}k {b}k 0")
	cancelled, directWaiter := startPop(2, "BLPOP {b}k 0"), s.connect()
	directWaiter.send("BLPOP {b}k 0")
	waitUntil(t, "the direct client is blocked", func() bool { return leader.server.GetStats().BlockedClients == 1 })
	fenceLane := func(lane uint32) uint64 {
		return stream.sendRequest(wire.Request{Mode: wire.ModeFence, ID: wire.RequestID{Lane: lane, Sequence: 1}})
	}
	stream.requireReply(fenceLane(3), wire.StatusFenced, "")
	stream.sendFrame(&wire.Cancel{CallID: cancelled})
	stream.requireReply(cancelled, wire.StatusBlocked, "")
	direct.requireExchange("SET {b}k text", "+OK")
	stream.requireReply(stream.sendRequest(newWrite(2), "DEL {b}k"), wire.StatusOK, ":1")
	require.Nil(t, stream.replies[first])

	direct.requireExchange("RPUSH {b}k 1 2 3 4", ":4", "LRANGE {b}k 0 -1", "*1 $1 4")
	stream.requireReply(first, wire.StatusOK, "*2 $4 {b}k $1 1")
	stream.requireReply(fenced, wire.StatusFenced, "")
	stream.requireReply(fourth, wire.StatusOK, "*2 $4 {b}k $1 2")
	directWaiter.requireReplies("*2 $4 {b}k $1 3")
	stream.requireReply(fenceLane(4), wire.StatusFenced, "*2 $4 {b}k $1 2")

	stream.requireReply(stream.sendRequest(wire.Request{Mode: wire.ModeWait, Timeout: time.Millisecond}, "BLPOP {b}e 0"), wire.StatusBlocked, "")
	first, fourth = startPop(5, "BLPOP {b}e 0"), startPop(6, "BLPOP {b}e 0")
	s.handOff(slotOfB)
	stream.requireReply(first, wire.StatusMoved, "")
	stream.requireReply(fourth, wire.StatusMoved, "")
}

func TestRoutedStreamReadsWaitForNewEntries(t *testing.T) {
	s := startTestShard(t, Config{})
	leader := s.findLeader()
	direct, stream := s.connect(), openTestStream(t, leader)
	direct.requireExchange("XADD {b}s 5-1 f v", "$3 5-1", "XGROUP CREATE {b}s g $", "+OK")
	reply := stream.requireReply(stream.sendRequest(wire.Request{}, "XREAD BLOCK 0 STREAMS {b}s $"), wire.StatusBlocked, "")
	require.Equal(t, wire.AppendCommand(nil, "5-1"), reply.Detail)
	const groupRead = "XREADGROUP GROUP g consumer BLOCK 0 STREAMS {b}s >"
	stream.requireReply(stream.sendRequest(newWrite(1), groupRead), wire.StatusBlocked, "")
	require.Contains(t, direct.call("XINFO CONSUMERS {b}s g"), "consumer")
	time.Sleep(2 * time.Millisecond)
	calls := []uint64{stream.startWait(leader, wire.Request{}, "XREAD BLOCK 0 STREAMS {b}s 5-1"), stream.startWait(leader, newWrite(2), groupRead)}
	direct.call("XADD {b}s 6-1 f v")
	for _, call := range calls {
		stream.requireReply(call, wire.StatusOK, "*1 *2 $4 {b}s *1 *2 $3 6-1 *2 $1 f $1 v")
	}
}

func TestRoutedWriteReachesDirectWaitersCachesAndStatistics(t *testing.T) {
	s := startTestShard(t, Config{SlowThreshold: time.Nanosecond})
	leader := s.findLeader()
	waiter, cache, stream := s.connect(), s.connect().switchToRESP3(), openTestStream(t, leader)
	cache.requireExchange("CLIENT TRACKING ON", "+OK", "LLEN {b}k", ":0")
	waiter.send("BLPOP {b}k 0")
	waitUntil(t, "the client is blocked", func() bool { return leader.server.GetStats().BlockedClients == 1 })
	stream.requireReply(stream.sendRequest(newWrite(1), "RPUSH {b}k v"), wire.StatusOK, ":1")
	stream.requireReply(stream.sendRequest(newWrite(2), "LPOP {b}k"), wire.StatusOK, "$-1")
	waiter.requireReplies("*2 $4 {b}k $1 v")
	require.Contains(t, cache.receive(), "invalidate")
	require.Contains(t, waiter.call("INFO commandstats"), "cmdstat_rpush:calls=1")
	require.Contains(t, waiter.call("SLOWLOG GET -1"), "RPUSH")
}

func TestStoppingNodeAnswersEveryRoutedRequestThatItHasRead(t *testing.T) {
	s := startTestShard(t, Config{})
	leader := s.findLeader()
	stream := openTestStream(t, leader)
	wait := stream.startWait(leader, wire.Request{}, "BLPOP {b}list 0")
	var writes []uint64
	for sequence := range uint64(100) {
		writes = append(writes, stream.sendRequest(newWrite(sequence+1), "SET {b}k v"))
	}
	stream.receiveReply(stream.sendRequest(wire.Request{Mode: wire.ModePing}))
	go leader.stop()
	stream.requireReply(wait, wire.StatusNotLeader, "")
	for _, write := range writes {
		stream.requireReply(write, wire.StatusOK, "+OK")
	}
}

func TestInvalidRoutedRequestsGetErrors(t *testing.T) {
	s := startTestShard(t, Config{})
	stream := openTestStream(t, s.findLeader())
	for _, test := range []struct {
		request           wire.Request
		command, expected string
	}{
		{wire.Request{}, "SET {b}k v", "needs a sequence number"},
		{wire.Request{}, "GET {c}k", "CROSSSLOT"},
		{wire.Request{}, "CLIENT ID", "cannot run in this kind"},
		{wire.Request{}, "DBSIZE", "cannot run in this kind"},
		{wire.Request{Mode: wire.ModeTransaction, CommandCount: 2}, "GET {b}k", "Protocol error"},
		{wire.Request{Mode: wire.ModeTransaction}, "DBSIZE", "not allowed inside a transaction"},
		{wire.Request{Mode: wire.ModeTransaction, Watches: []wire.Watch{{Key: []byte("{c}k")}}}, "GET {b}k", "CROSSSLOT"},
		{wire.Request{Mode: wire.ModeWatch}, "GET {b}k", "cannot run in this kind"},
		{wire.Request{Mode: wire.ModeWait}, "GET {b}k", "cannot run in this kind"},
		{wire.Request{Mode: wire.ModeSlotRange}, "DBSIZE", "above last slot"},
		{wire.Request{Mode: 99}, "GET {b}k", "mode 99"},
		{wire.Request{PayloadBytes: 1 << 30}, "GET {b}k", "exceeds the limit"},
	} {
		reply := stream.receiveReply(stream.sendRequest(test.request, test.command))
		require.Contains(t, string(reply.Payload)+reply.Err.Detail, test.expected)
	}
	stream.requireReply(stream.sendRequest(wire.Request{Shard: 1}, "GET {b}k"), wire.StatusNotLeader, "")
}

func TestStoredResultOfAnIdleRouterExpires(t *testing.T) {
	if !simulator.IsActive() {
		t.Skip("the expiry takes 10 minutes")
	}
	node := startReplicas(t, Config{}, 1, 10).findLeader()
	stream := openTestStream(t, node)
	stream.requireReply(stream.sendRequest(newWrite(1), "SET {b}k secret", "GETDEL {b}k"), wire.StatusOK, "+OK $6 secret")
	time.Sleep(11 * time.Minute)
	stream = openTestStream(t, node)
	stream.requireReply(stream.sendFence(1), wire.StatusEvicted, "")
}
