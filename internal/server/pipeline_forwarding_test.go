package server

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shard"
)

func startIoredisFollower(t *testing.T) (leader, follower *testClient, moved string) {
	_, leader, follower, moved = startForwardingShard(t)
	follower.requireExchange("READONLY", "+OK", "CLIENT SETINFO LIB-NAME ioredis", "+OK")
	return leader, follower, moved
}

func TestPipelineUnderWatchIsForwardedInFewCalls(t *testing.T) {
	s, client, _, _ := startForwardingShard(t)
	client.requireExchange("CLIENT SETINFO LIB-NAME ioredis", "+OK", "WATCH {b}k", "+OK")
	s.failOver()
	var exchange []string
	for count := 1; count <= 4*maxWatchForwardingCost/unusualForwardingCost; count++ {
		exchange = append(exchange, "INCR {b}k", fmt.Sprint(":", count), "DECR {c}k", fmt.Sprint(":", -count))
	}
	client.requireExchange(exchange...)
	client.requireExchange("MULTI", "+OK", "SET {b}k stale", queued, "EXEC", "*-1")
}

func TestFailedCommandOfAForwardedPipelineAffectsNoOther(t *testing.T) {
	leader, follower, _ := startIoredisFollower(t)
	follower.requireExchange("INCR {b}k", ":1", "INCR {c}k", ":1", "SET {b}text x", "+OK",
		"INCR {b}text", "-ERR value is not an integer or out of range", "INCR {c}k", ":2", "INCR {b}k", ":2", "PING", "+PONG", "INCR {b}k", ":3")
	leader.requireExchange("GET {b}k", "$1 3", "GET {c}k", "$1 2")
}

func TestNodeWithoutAShardForwardsNoFurtherSlot(t *testing.T) {
	c := &client{server: &Server{config: Config{Shard: func() *shard.Shard { return nil }}}, replies: &replyWriter{}}
	require.False(t, c.mayForwardSlot(slotOfB))
}

func TestForwardedPipelineOvertakesNoBlockedClient(t *testing.T) {
	s, waiter, follower, _ := startForwardingShard(t)
	follower.requireExchange("READONLY", "+OK", "CLIENT SETINFO LIB-NAME ioredis", "+OK")
	waiter.send("BLPOP {b}list 0")
	s.waitForBlockedClients(1)
	follower.requireExchange("LLEN {b}list", ":0", "RPUSH {b}list a", ":1", "LPOP {b}list", "$-1", "LLEN {b}list", ":0")
	waiter.requireReplies("*2 $7 {b}list $1 a")
}

func TestScriptsCountAsManyForwardedCommands(t *testing.T) {
	for name, expected := range map[string]int{"incr": 1, "eval": 32, "evalsha_ro": 32, "once": 32} {
		require.Equal(t, expected, getForwardingWeight(command.FindByFullName([]byte(name))), name)
	}
}

func TestWriteInALongPipelineOfIoredisOvertakesNoRead(t *testing.T) {
	leader, follower, moved := startIoredisFollower(t)
	var writes, exchange []string
	for index := range 100 {
		key := fmt.Sprint("{b}", index)
		writes, exchange = append(writes, "SET "+key+" v", "+OK"), append(exchange, "GET "+key, "$1 v", "DEL "+key, ":1")
	}
	leader.requireExchange(writes...)
	follower.requireExchange(slices.Concat([]string{"DEL {b}k", ":0"}, exchange)...)

	// The pair arrives after the redirect of a write that is too large to be forwarded.
	var output resp.Writer
	output.WriteCommand("SET", "{b}large", strings.Repeat("v", maxForwardedBytes))
	follower.sendRaw(string(output.Bytes()) + "*2\r\n$3\r\nGET")
	follower.requireReplies(moved)
	follower.sendRaw("\r\n$4\r\n{b}k\r\n*2\r\n$3\r\nDEL\r\n$4\r\n{b}k\r\n")
	follower.requireReplies(moved, "-"+errKeyRedirected.Error())
}

func TestWriteBeforeATransactionOfIoredisIsRedirected(t *testing.T) {
	_, follower, moved := startIoredisFollower(t)
	follower.requireExchange("INCR {b}k", moved, "MULTI", "+OK", "INCR {b}other", moved, "EXEC", "-"+errExecAbort.Error())
}

func TestWriteBehindARedirectedTransactionOvertakesNoRead(t *testing.T) {
	for _, first := range []string{"INCR {b}other", "GET {b}other"} {
		_, follower, moved := startIoredisFollower(t)
		follower.requireExchange("MULTI", "+OK", first, moved, "INCR {b}other", moved, "EXEC", execAbort,
			"GET {b}k", moved, "DEL {b}k", "-"+errKeyRedirected.Error())
	}
}

func TestShortBacklogsAddUpUnderAnOldWatch(t *testing.T) {
	w, set := newUnservedWatch(time.Hour), command.FindByFullName([]byte("set"))
	for range 10 {
		w.client.input.ConsumedBytes = w.forwarding.backlogEnd + 1
		w.admitForwarding(set, slotOfB, nil)
		w.forwarding.backlogSampledAt = time.Now().Add(-maxBacklogDelay / 10)
		w.admitForwarding(set, slotOfB, nil)
	}
	require.False(t, w.admitForwarding(set, slotOfB, nil))
}

func TestErrorPrecedesTheRedirectOfARepeatedWatch(t *testing.T) {
	server := startTestShard(t, Config{}).findLeader().server
	c := &client{server: server, replies: &replyWriter{server: server, profile: &clientProfile{}}}
	b := c.replies.acquireBatch()
	c.batch, b.client = b, c
	b.markArrival()
	w := newUnservedWatch(0)
	w.client, w.keys, w.forwarding.unservedAt, c.watches = c, server.newKeyRegistrations(shard.WatchModifications), time.Now().Add(-maxActiveWatchAge), w
	server.watchingCount.Add(1)
	for _, expected := range []string{"-" + errStaleWatch.Error(), formatMoved(15495, foreignAddress)} {
		b.output.Reset()
		c.replies.barriers.Advance(refusal.InputPosition{}, time.Now())
		require.NoError(t, handleWatch(c, [][]byte{[]byte("watch"), []byte("{a}k")}))
		require.Equal(t, expected+"\r\n", string(b.output.Bytes()))
		require.True(t, w.isModified.Load())
	}
}

func TestWatchOfGoRedisIsNotRedirectedAfterAPause(t *testing.T) {
	server := startTestShard(t, Config{}).findFollowers()[0].server
	c := &client{server: &Server{config: server.config}, replies: &replyWriter{batch: &batch{arrival: time.Now()}}}
	c.profile.LibraryName.Store("go-redis(,go1.26)")
	c.updateLibrary()
	require.False(t, c.mayBeLastAttemptAtWatch())
	c.server.pauses = clock.PauseDetector{}
	c.server.pauses.RecordSample(time.Now().Add(-clock.MinPauseDuration))
	require.True(t, c.mayBeLastAttemptAtWatch())
	c.replies.batch.arrival = time.Now().Add(time.Hour)
	require.False(t, c.mayBeLastAttemptAtWatch())
}

func TestKilledConnectionGetsTheRepliesOfItsForwardedPipeline(t *testing.T) {
	s, _, follower, _ := startForwardingShard(t)
	follower.requireExchange("READONLY", "+OK", "CLIENT SETINFO LIB-NAME ioredis", "+OK")
	// The first reply fills the batch, which ends the turn.
	killed, value := s.findFollowers()[0].server.listClients()[0], strings.Repeat("v", maxBatchOutputBytes)
	forwardTransactionMethod.Handle(s.findLeader().server.config.Endpoint, func(context.Context, forwardedTransaction) (forwardingResult, error) {
		killed.socket.Kill()
		return forwardingResult{Reply: fmt.Appendf(nil, "*3\r\n$%d\r\n%s\r\n:1\r\n:2\r\n", len(value), value)}, nil
	})
	follower.send("GETDEL {b}large", "INCR {b}k", "INCR {b}k", "PING")
	follower.requireReplies(fmt.Sprintf("$%d %s", len(value), value), ":1", ":2")
	follower.requireClosed()
}

func TestForwardedPipelineOvertakesNoStreamReader(t *testing.T) {
	s, waiter, follower, _ := startForwardingShard(t)
	follower.requireExchange("READONLY", "+OK", "CLIENT SETINFO LIB-NAME ioredis", "+OK")
	waiter.requireExchange("XGROUP CREATE {b}s group $ MKSTREAM", "+OK")
	for index, read := range []string{"XREAD BLOCK 0 STREAMS {b}s $", "XREADGROUP GROUP group consumer BLOCK 0 STREAMS {b}s >"} {
		s.waitForBlockedClients(0)
		waiter.send(read)
		s.waitForBlockedClients(1)
		id := fmt.Sprint("1-", index)
		follower.requireExchange("XADD {b}s "+id+" field value", "$3 "+id, "XDEL {b}s "+id, ":1")
		require.Contains(t, waiter.receive(), id)
	}
}

func TestBlockingCommandUnderOnceIsNotGrouped(t *testing.T) {
	_, follower, moved := startIoredisFollower(t)
	follower.requireExchange("INCR {b}k", ":1", "ONCE {b}token 60 BLPOP {b}list 0", moved)
}

func TestSlowForwardedGroupIsRolledBack(t *testing.T) {
	s := startTestShard(t, Config{ForwardingTimeout: time.Nanosecond})
	increment := bytes.Fields([]byte("INCR {b}k"))
	for isPipeline, expected := range map[bool]string{true: "", false: "*2\r\n:1\r\n:2\r\n"} {
		request := forwardedTransaction{Commands: [][][]byte{increment, increment}, Protocol: resp.Protocol2, IsPipeline: isPipeline}
		result, err := s.findLeader().server.serveForwardedTransaction(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expected, string(result.Reply))
	}
	s.connect().requireExchange("GET {b}k", "$1 2")
}
