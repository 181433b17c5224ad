package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func startShardWithRequiredWatches(t *testing.T, patterns ...string) (s *testShard, leader, follower *testClient) {
	s, leader, follower, _ = startForwardingShard(t)
	waitUntil(t, "the shard supports the catalog", func() bool { return s.findLeader().shard.Supports(clusterversion.Catalog) })
	document, err := catalog.Catalog{}.ApplyChange(catalog.RequiredWatches.NewChange(nil, patterns), time.Now())
	require.NoError(t, err)
	for _, node := range s.nodes {
		node.shard.SetCatalog(document)
	}
	return s, leader, follower
}

func TestExecIsNullIfItWritesAnUnwatchedKeyThatRequiresAWatch(t *testing.T) {
	s, client, _ := startShardWithRequiredWatches(t, "*wallet")
	subscriber := s.connect()
	subscriber.call("SSUBSCRIBE {b}news")
	client.requireExchange(
		"SET {b}wallet 1", "+OK",
		"MULTI", "+OK", "INCR {b}k", queued, "SPUBLISH {b}news lost", queued, "INCR {b}wallet", queued, "EXEC", "*-1",
		"WATCH {b}k", "+OK", "MULTI", "+OK", "DEL {b}wallet", queued, "EXEC", "*-1",
		"MULTI", "+OK", "EVAL return(redis.call('incr','{b}wallet')) 1 {b}k", queued, "EXEC", "*-1",
		"MULTI", "+OK", "ONCE {b}token 100 INCR {b}wallet", queued, "EXEC", "*-1",
		"EXISTS {b}k {b}token", ":0",
		"MULTI", "+OK", "SETNX {b}wallet 5", queued, "INCR {b}k", queued, "EXEC", "*-1",
		"MULTI", "+OK", "GET {b}wallet", queued, "INCR {b}k", queued, "EXEC", "*2 $1 1 :1",
		"WATCH {b}wallet", "+OK", "MULTI", "+OK", "INCR {b}wallet", queued, "SPUBLISH {b}news sent", queued, "EXEC", "*2 :2 :1",
	)
	require.Contains(t, subscriber.receive(), "sent")
	require.Contains(t, client.call("INFO stats"), "rejected_unwatched_transactions:5")
}

func TestOneTokenCoversATransaction(t *testing.T) {
	_, client, _ := startShardWithRequiredWatches(t, "*")
	for index, lifetime := range []string{"100", fmt.Sprint("EXAT ", time.Now().Unix()+1000)} {
		key, once := fmt.Sprint("{b}k", index), fmt.Sprint("ONCE {b}token", index, " ", lifetime)
		transaction := []string{"MULTI", "+OK", once, queued, "INCR " + key, queued, "PING", queued, "EXEC"}
		client.requireExchange(append(transaction, "*-1")...)
		client.requireExchange("WATCH "+key, "+OK")
		client.requireExchange(append(transaction, "*3 +OK :1 +PONG")...)
		// A retry gets the stored reply without its watch, and with one that conflicts.
		client.requireExchange(append(transaction, "*3 +OK :1 +PONG")...)
		client.requireExchange("WATCH "+key, "+OK", "INCR "+key, ":2")
		client.requireExchange(append(transaction, "*3 +OK :1 +PONG")...)

		client.requireExchange("MULTI", "+OK", once, queued, "DECR "+key, queued)
		require.Contains(t, client.call("EXEC"), "already used with another command")
		client.requireExchange("MULTI", "+OK", "PING", queued, once, queued)
		require.Contains(t, client.call("EXEC"), "first command after MULTI")
		require.Contains(t, client.call(once), "first command after MULTI")
		client.requireExchange("GET "+key, "$1 2")
	}
	client.requireExchange("MULTI", "+OK", "ONCE {b}late PXAT 1", queued, "GET {b}k", queued)
	require.Contains(t, client.call("EXEC"), "EXPIRED")
	client.requireExchange("MULTI", "+OK", "ONCE {b}same 100", queued, "DEL {b}same", queued)
	require.Contains(t, client.call("EXEC"), "must differ")
}

func TestRoutedExecHasRequiredWatchesAndTokens(t *testing.T) {
	s, _, _ := startShardWithRequiredWatches(t, "*wallet")
	stream, commands := openTestStream(t, s.findLeader()), []string{"ONCE {b}token 100", "INCR {b}wallet"}
	sendUnwatched := func(sequence uint64) (callID uint64) {
		request := newWrite(sequence)
		request.Mode = wire.ModeTransaction
		return stream.sendRequest(request, commands...)
	}
	stream.requireReply(sendUnwatched(1), wire.StatusOK, "*-1")
	stream.requireReply(stream.sendRequest(stream.watchKey("{b}wallet", 2), commands...), wire.StatusOK, "*2 +OK :1")
	stream.requireReply(sendUnwatched(3), wire.StatusOK, "*2 +OK :1")
}

func TestStoredReplySurvivesAWatchLostInAFailover(t *testing.T) {
	s, retrying, _ := startShardWithRequiredWatches(t, "*wallet")
	requireExec := func(client *testClient, token, expected string) {
		t.Helper()
		client.requireExchange("MULTI", "+OK", "ONCE {b}"+token+" 100", queued, "INCR {b}k", queued, "PING", queued, "EXEC", expected)
	}
	const storedReply = "*3 +OK :1 +PONG"
	requireExec(retrying, "committed", storedReply)
	conflicting, unanswered, former := s.connect(), s.connect(), s.findLeader()
	for _, client := range []*testClient{retrying, conflicting, unanswered} {
		client.requireExchange("WATCH {b}k", "+OK")
	}
	successor := s.failOver()
	waitUntil(t, "the former leader knows its successor", func() bool { return former.view.LocateSlot(slotOfB) == successor.address })
	requireExec(retrying, "committed", storedReply)
	requireExec(conflicting, "new", "*-1")
	s.connect().requireExchange("GET {b}k", "$1 1", "EXISTS {b}new", ":0")

	// No leader of the foreign shard answers, so nobody can tell whether the token exists.
	s.handOff(slotOfB)
	requireExec(unanswered, "committed", "-"+refusal.ErrWatchActive.FormatReply())
}
