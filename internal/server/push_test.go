package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shard"
)

const invalidateB = ">2 $10 invalidate *1 $4 {b}k"

func TestTrackedKeyIsInvalidatedOncePerRead(t *testing.T) {
	s := startTestShard(t, Config{})
	client, writer := s.connect().switchToRESP3(), s.connect()
	client.requireExchange("CLIENT TRACKING ON", "+OK", "GET {b}k", "_")
	writer.requireExchange("SET {b}k 1", "+OK", "SET {b}k 2", "+OK")
	client.requireReplies(invalidateB)
	client.requireExchange("PING", "+PONG", "GET {b}k", "$1 2")
	writer.requireExchange("PEXPIRE {b}k 100000", ":1")
	client.requireReplies(invalidateB)

	client.requireExchange("GET {b}k", "$1 2", "CLIENT TRACKING OFF", "+OK")
	writer.requireExchange("DEL {b}k", ":1")
	client.requireExchange("PING", "+PONG")
}

func TestOptInCoversTheNextTransaction(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect().switchToRESP3()
	client.requireExchange(
		"CLIENT TRACKING ON OPTIN", "+OK", "GET {b}before", "_",
		"CLIENT CACHING YES", "+OK", "MULTI", "+OK", "PTTL {b}k", queued, "GET {b}k", queued, "EXEC", "*2 :-2 _",
		"GET {b}after", "_",
	)
	s.connect().requireExchange("MSET {b}before 1 {b}after 1 {b}k 1", "+OK")
	client.requireReplies(invalidateB)
	client.requireExchange("PING", "+PONG")
}

func TestTrackedKeysAreInvalidatedByCutoverAndFailover(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect().switchToRESP3()
	client.requireExchange("CLIENT TRACKING ON", "+OK", "GET {b}k", "_", "GET {c}k", "_")
	s.handOff(slotOfB)
	client.requireReplies(invalidateB)
	s.failOver()
	client.requireReplies(">2 $10 invalidate *1 $4 {c}k")
}

func TestKeyBeyondTrackingBudgetIsInvalidatedAfterItsReply(t *testing.T) {
	client := startTestShard(t, Config{ClientMemoryBytes: 4}).connect().switchToRESP3()
	client.requireExchange("CLIENT TRACKING ON", "+OK", "GET {b}k", "_")
	client.requireReplies(invalidateB)
}

func TestShardChannelDeliversOnlyCommittedMessages(t *testing.T) {
	s := startTestShard(t, Config{})
	subscriber, publisher := s.connect(), s.connect()
	subscriber.requireExchange("SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1", "PING", "*2 $4 pong $0 ")
	require.Contains(t, subscriber.call("GET {b}k"), "-ERR Can't execute 'get'")

	publisher.requireExchange(
		"SET {b}news text", "+OK",
		"SPUBLISH {b}news first", ":1", "SPUBLISH {b}other ignored", ":0",
		"MULTI", "+OK", "SPUBLISH {b}news dropped", queued, "INCR {b}news", queued,
		"EXEC", "-EXECABORT Transaction rolled back because command 2 (incr) failed: ERR value is not an integer or out of range",
		"MULTI", "+OK", "SPUBLISH {b}news second", queued, "EXEC", "*1 :1",
		"PUBSUB SHARDCHANNELS *news", "*1 $7 {b}news", "PUBSUB SHARDNUMSUB {b}news", "*2 $7 {b}news :1",
	)
	subscriber.requireReplies("*3 $8 smessage $7 {b}news $5 first", "*3 $8 smessage $7 {b}news $6 second")
	subscriber.requireExchange("SUNSUBSCRIBE", "*3 $12 sunsubscribe $7 {b}news :0", "PING", "+PONG")
}

func TestSubscriptionsEndWithCutoverAndFailover(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect().switchToRESP3()
	client.requireExchange(
		"SSUBSCRIBE {b}news", ">3 $10 ssubscribe $7 {b}news :1",
		"SSUBSCRIBE {c}news", ">3 $10 ssubscribe $7 {c}news :2",
		"SSUBSCRIBE {a}news", formatMoved(15495, foreignAddress),
	)
	s.handOff(slotOfB)
	client.requireReplies(">3 $12 sunsubscribe $7 {b}news :1")
	s.failOver()
	client.requireReplies(">3 $12 sunsubscribe $7 {c}news :0")
}

func TestSubscriberThatDoesNotReadIsDisconnected(t *testing.T) {
	s := startTestShard(t, Config{})
	s.connect().requireExchange("SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
	publisher, publish := s.connect(), "SPUBLISH {b}news "+strings.Repeat("m", 1<<20)
	waitUntil(t, "the subscriber is disconnected", func() bool { return publisher.call(publish) == ":0" })
}

func TestTrackedKeysLeaveMemoryForWatchesAndQueues(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 64 << 10})
	cache, read := s.connect().switchToRESP3(), "MGET"
	for index := range 200 {
		read += fmt.Sprint(" {b}", index)
	}
	cache.requireExchange("CLIENT TRACKING ON", "+OK", read, "*200"+strings.Repeat(" _", 200))
	s.connect().requireExchange("WATCH {b}wallet", "+OK", "BLPOP {b}list 0.001", "*-1", "SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
}

func TestKeysThatAScriptReadsAreTracked(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect().switchToRESP3()
	client.requireExchange("CLIENT TRACKING ON", "+OK", "SET {b}k 1", "+OK")
	for _, text := range []string{"EVAL return(redis.call('get',KEYS[1])) 1 {b}k", "EVAL_RO return(redis.call('get','{b}k')) 1 {b}other"} {
		client.requireExchange(text, "$1 1")
		s.connect().requireExchange("SET {b}k 1", "+OK")
		client.send("PING", "PING")
		require.ElementsMatch(t, []string{invalidateB, "+PONG"}, []string{client.receive(), client.receive()})
		client.requireReplies("+PONG")
	}
}

func TestInvalidationOfAnOwnWriteFollowsItsReply(t *testing.T) {
	client := startTestShard(t, Config{}).connect().switchToRESP3()
	client.requireExchange("CLIENT TRACKING ON", "+OK", "GET {b}k", "_")
	client.send("SET {b}k 1", "PING")
	client.requireReplies("+OK", invalidateB, "+PONG")
}

func TestMessagesArriveInTheOrderOfExecution(t *testing.T) {
	s := startTestShard(t, Config{})
	subscriber, first := s.connect(), s.connect()
	subscriber.requireExchange("SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
	// The first publisher learns its outcome only after the second.
	holdLocks(t, s.findLeader(), shard.Request{Slot: slotOfC, Key: []byte("{c}"), IsWrite: true})
	first.send("SPUBLISH {b}news 1", "GET {c}k")
	s.waitForOperations(slotOfB, 2)
	s.connect().requireExchange("SPUBLISH {b}news 2", ":1")
	subscriber.requireReplies("*3 $8 smessage $7 {b}news $1 1", "*3 $8 smessage $7 {b}news $1 2")
}

func TestStalledSubscriberLearnsThatItsSlotWasAway(t *testing.T) {
	s := startTestShard(t, Config{})
	subscriber, publisher, original := s.connect(), s.connect(), s.findLeader()
	subscriber.requireExchange("SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
	publisher.requireExchange("SPUBLISH {b}news "+strings.Repeat("m", 24<<20), ":1")
	s.failOver()
	s.transferLeadership(original)
	require.Equal(t, "*3 $8 smessage", subscriber.receive()[:14])
	require.Equal(t, "*3 $12 sunsubscribe $7 {b}news :0", subscriber.call("PING"))
}

func TestWritesToAKeyDoNotConcernTheChannelOfItsName(t *testing.T) {
	s := startTestShard(t, Config{})
	subscriber, writer, leader := s.connect(), s.connect(), s.findLeader().shard
	subscriber.requireExchange("SSUBSCRIBE {b}news", "*3 $10 ssubscribe $7 {b}news :1")
	initialCount := leader.GetSlotCounters(slotOfB).Operations
	writer.requireExchange("SET {b}news 1", "+OK", "SPUBLISH {b}news 1", ":1")
	subscriber.requireReplies("*3 $8 smessage $7 {b}news $1 1")
	require.Equal(t, initialCount+2, leader.GetSlotCounters(slotOfB).Operations)
	writer.requireExchange("FLUSHALL", "+OK", "SPUBLISH {b}news 2", ":1")
	subscriber.requireReplies("*3 $8 smessage $7 {b}news $1 2")
}

func TestCostlyPatternsAreRefused(t *testing.T) {
	s := startTestShard(t, Config{})
	require.Contains(t, s.connect().call("SSUBSCRIBE {b}"+strings.Repeat("a", 2<<20)), "ssubscribe")
	client, pattern := s.connect(), "*"+strings.Repeat("?", 1<<20)+"c"
	require.Contains(t, client.call("PUBSUB SHARDCHANNELS "+pattern), "exceeded the time limit")
	require.Contains(t, client.call("CONFIG GET "+pattern), "exceeds the limit")
	require.Contains(t, client.call("COMMAND LIST FILTERBY PATTERN "+pattern), "exceeds the limit")
}

func TestStalledStoreDisconnectsOnlyACacheThatGetsNoInvalidation(t *testing.T) {
	s := startTestShard(t, Config{})
	node := s.findLeader()
	connectCache := func() *testClient {
		cache := s.connect().switchToRESP3()
		cache.requireExchange("CLIENT TRACKING ON", "+OK", "GET {b}k", "_")
		return cache
	}
	stalled := connectCache()
	// The test owns the connection, as a worker does that waits for the disk.
	socket := node.server.listClients()[0].socket
	waitUntil(t, "the connection is idle", func() bool { return socket.Signal(0) })
	defer socket.Handler.HandleWake()
	responsive := connectCache()
	s.connect().requireExchange("SET {b}k v", "+OK")
	responsive.requireReplies(">2 $10 invalidate *1 $4 {b}k")
	node.server.SetStoreStalled(true)
	node.server.SetStoreStalled(true)
	stalled.requireClosed()
	responsive.requireExchange("PING", "+PONG")
}
