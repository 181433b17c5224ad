package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
