package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/script"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/server/forwarding"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/transaction"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestOnlySingleCommandsOfUnnamedClientsGetClusterDown(t *testing.T) {
	s := startShardWithDefaultTimeouts(t)
	unnamed, named, greeting, pipelining := s.connect(), s.connect(), s.connect().switchToRESP3(), s.connect()
	named.requireExchange("CLIENT SETINFO LIB-NAME redis-py", "+OK")
	unnamed.send("AUTH default password", "ECHO check")
	unnamed.receive()
	unnamed.requireReplies("$5 check")
	for _, follower := range s.findFollowers() {
		follower.stop()
	}
	const refusal = "-" + noQuorumText
	for _, text := range []string{"GET {b}k", "SET {b}k 1", "DECRBY {b}k 30", "LPOP {b}k", "HSETNX {b}k field 1", "EVAL return(1) 1 {b}k"} {
		unnamed.requireExchange(text, "-CLUSTERDOWN: "+noQuorumText)
		named.requireExchange(text, refusal)
	}
	greeting.requireExchange("GET {b}k", refusal)
	pipelining.requireExchange("GET {b}k", refusal, "GET {c}k", refusal)
}

func TestReadInALongPipelineOfIoredisOvertakesNoWrite(t *testing.T) {
	_, leader, follower, moved := startForwardingShard(t)
	leader.requireExchange("SET {b}k 1", "+OK")
	follower.requireExchange("READONLY", "+OK", "CLIENT SETINFO LIB-NAME ioredis", "+OK")

	// The read arrives after the redirect of a write.
	var output resp.Writer
	output.WriteCommand("SET", "{b}k", strings.Repeat("v", forwarding.MaxBytes))
	follower.sendRaw(string(output.Bytes()) + "*1\r\n$4\r\nPI")
	follower.requireReplies(moved)
	follower.sendRaw("NG\r\n*2\r\n$3\r\nGET")
	follower.requireReplies("+PONG")
	follower.sendRaw("\r\n$4\r\n{b}k\r\n")
	follower.requireReplies("-" + errKeyRedirected.Error())
	waitUntil(t, "a later read executes", func() bool { return follower.call("GET {b}k") == "$1 1" })
}

func TestLongPipelineOfIoredisOnDistinctKeysIsRedirected(t *testing.T) {
	_, _, follower, moved := startForwardingShard(t)
	follower.requireExchange("READONLY", "+OK", "CLIENT SETINFO LIB-NAME ioredis", "+OK")
	follower.requireExchange(slices.Repeat([]string{"INCR {b}written", moved, "GET {b}read", moved}, 100)...)
}

func TestFollowerAnswersAndInvalidatesTrackedReadsOfNodeRedis(t *testing.T) {
	_, _, follower, _ := startForwardingShard(t)
	follower.switchToRESP3().requireExchange("CLIENT SETINFO LIB-NAME node-redis", "+OK", "READONLY", "+OK", "CLIENT TRACKING ON", "+OK")
	waitUntil(t, "the follower answers", func() bool { return follower.call("GET {b}k") == "_" })
	follower.requireReplies(invalidateB)
}

func TestFollowerWithoutALeaderRedirectsReadsToTheLiveOneOfItsMap(t *testing.T) {
	s := startShardWithDefaultTimeouts(t)
	leader, followers := s.findLeader(), s.findFollowers()
	view, client := followers[0].view, dialTestClient(t, followers[0].address)
	followers[1].stop()
	leader.stop()
	waitUntil(t, "the follower has lost the leader", func() bool {
		request := shard.Request{Slot: slotOfB, Run: func(*command.Context) error { return nil }}
		return followers[0].shard.Execute(&command.Context{Reply: &resp.Writer{}}, &request).Status == shard.Unavailable
	})
	view.ObserveLeader(0, leader.peerAddress, 1000)
	client.requireExchange("READONLY", "+OK", "GET {b}k", formatMoved(slotOfB, leader.address))
	record, _ := view.GetNode(leader.peerAddress)
	record.IsDown = true
	view.Merge(api.MapUpdate{Version: 2, Nodes: []api.NodeRecord{record.NodeRecord}})
	client.requireExchange("GET {c}k", "-"+noQuorumText)
}

func TestSunsubscribeIsRepeatedForIoredis(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect().switchToRESP3()
	client.requireExchange("CLIENT SETINFO LIB-NAME ioredis", "+OK", "SSUBSCRIBE {b}news", ">3 $10 ssubscribe $7 {b}news :1")
	s.handOff(slotOfB)
	for range 2 {
		require.Equal(t, ">3 $12 sunsubscribe $7 {b}news :0", client.receive())
	}
}

func TestRefusedSubscriptionOfIoredisGetsClusterDown(t *testing.T) {
	s := startShardWithDefaultTimeouts(t)
	client := s.connect()
	client.requireExchange("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	for _, follower := range s.findFollowers() {
		follower.stop()
	}
	client.requireExchange("GET {b}k", "-"+noQuorumText)
	client.requireExchange("SSUBSCRIBE {b}news", "-CLUSTERDOWN "+noQuorumText)
}

func TestScriptOfAnUnexecutedTransactionOfIoredisStaysUsable(t *testing.T) {
	s := startTestShard(t, Config{})
	client, byDigest := s.connect(), fmt.Sprintf("EVALSHA %s 1 {b}k", script.ComputeDigest([]byte("return(7)")))
	client.requireExchange("CLIENT SETINFO LIB-NAME ioredis", "+OK", "WATCH {b}k", "+OK", "INCR {b}k", ":1")
	client.requireExchange("MULTI", "+OK", "EVAL return(7) 1 {b}k", queued, "EXEC", "*-1")
	for range 2 {
		client.requireExchange("MULTI", "+OK", byDigest, queued, "EXEC", "*1 :7")
	}
	require.Zero(t, s.findLeader().server.watchBudget.GetUsedBytes())
}

func TestSubscriptionOfNodeRedisIsRedirectedDuringALostQuorum(t *testing.T) {
	s := startShardWithDefaultTimeouts(t)
	leader := s.findLeader()
	client := dialTestClient(t, leader.address)
	client.requireExchange("CLIENT SETINFO LIB-NAME node-redis", "+OK")
	for _, follower := range s.findFollowers() {
		follower.stop()
	}
	client.requireExchange("GET {b}k", "-"+noQuorumText)
	sentAt := time.Now()
	client.requireExchange("SSUBSCRIBE {b}news", formatMoved(slotOfB, leader.address))
	require.Greater(t, time.Since(sentAt), resubscriptionDelay/2)
}

func TestWatchOfGoRedisIsNotRedirectedByANodeThatHasJustStarted(t *testing.T) {
	s := startTestShard(t, Config{})
	requireReply := func(server *Server, uptime time.Duration, expected string) {
		c := &client{server: server, replies: &replyWriter{server: server, profile: &clientProfile{}}}
		c.profile.LibraryName.Store("go-redis(,go1.26)")
		c.updateLibrary()
		b := c.replies.acquireBatch()
		c.batch, b.client, b.arrival = b, c, server.startTime.Add(uptime)
		require.NoError(t, handleWatch(c, [][]byte{[]byte("watch"), []byte("{a}k")}))
		require.Equal(t, expected+"\r\n", string(b.output.Bytes()))
		require.Nil(t, c.watches)
	}
	follower, moved := s.findFollowers()[0].server, formatMoved(15495, foreignAddress)
	requireReply(follower, 0, "-"+refusal.ErrJustStarted.Error())
	requireReply(follower, goRedisRetryDuration, moved)
	requireReply(s.findLeader().server, 0, moved)
}

func startIoredisFollower(t *testing.T) (leader, follower *testClient, moved string) {
	_, leader, follower, moved = startForwardingShard(t)
	follower.requireExchange("READONLY", "+OK", "CLIENT SETINFO LIB-NAME ioredis", "+OK")
	return leader, follower, moved
}

func TestWriteBeforeATransactionOfIoredisIsRedirected(t *testing.T) {
	_, follower, moved := startIoredisFollower(t)
	follower.requireExchange("INCR {b}k", moved, "MULTI", "+OK", "INCR {b}other", moved, "EXEC", "-"+transaction.ErrAborted.Error())
}

func TestWriteBehindARedirectedTransactionOvertakesNoRead(t *testing.T) {
	for _, first := range []string{"INCR {b}other", "GET {b}other"} {
		_, follower, moved := startIoredisFollower(t)
		follower.requireExchange("MULTI", "+OK", first, moved, "INCR {b}other", moved, "EXEC", execAbort,
			"GET {b}k", moved, "DEL {b}k", "-"+errKeyRedirected.Error())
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

func TestWriteInALongPipelineOfIoredisOvertakesNoRead(t *testing.T) {
	_, follower, moved := startIoredisFollower(t)
	// The pair arrives after the redirect of a write.
	var output resp.Writer
	output.WriteCommand("SET", "{b}large", strings.Repeat("v", forwarding.MaxBytes))
	follower.sendRaw(string(output.Bytes()) + "*2\r\n$3\r\nGET")
	follower.requireReplies(moved)
	follower.sendRaw("\r\n$4\r\n{b}k\r\n*2\r\n$3\r\nDEL\r\n$4\r\n{b}k\r\n")
	follower.requireReplies(moved, "-"+errKeyRedirected.Error())
}
