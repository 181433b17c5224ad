package router_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func formatMessage(channel, payload string) string {
	return fmt.Sprintf("*3 $7 message $%d %s $%d %s", len(channel), channel, len(payload), payload)
}

func TestNotificationsFollowTheirFlags(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	writer, subscriber, matching := r.connectClient(), r.connectClient(), r.connectClient()
	subscriber.requireExchange("SUBSCRIBE __keyevent@0__:expired", "*3...", "SUBSCRIBE __keyspace@0__:a", "*3...")
	writer.requireExchange("SET a unnoticed", "+OK", "CONFIG SET notify-keyspace-events Em", "-ERR notify-keyspace-events has the flag...",
		"CONFIG SET notify-keyspace-events Ex", "+OK", "CONFIG GET notify*", "*2 $22 notify-keyspace-events $2 xE", "PSETEX a 100 v", "+OK")
	subscriber.requireReplies(formatMessage("__keyevent@0__:expired", "a"))

	require.NoError(t, r.cluster.ConnectNode(r.cluster.FindLeader(1).ClientAddress).ConfigSet(t.Context(), "notify-keyspace-events", "KEA").Err())
	writer.requireExchange("CONFIG GET notify*", "*2 $22 notify-keyspace-events $3 AKE", "RPUSH a v", ":1")
	matching.requireExchange("PSUBSCRIBE __keyevent@*__:l*", "*3...")
	writer.requireExchange("EVAL redis.call('lpush',KEYS[1],1);error('x') 1 a", "-ERR...", "LPOP a", "$1 v", "MSET a 1 b 2", "+OK", "PUBLISH __keyspace@0__:a plain", ":1")
	subscriber.requireReplies(formatMessage("__keyspace@0__:a", "rpush"), formatMessage("__keyspace@0__:a", "lpop"), formatMessage("__keyspace@0__:a", "del"))
	require.ElementsMatch(t, []string{formatMessage("__keyspace@0__:a", "set"), formatMessage("__keyspace@0__:a", "plain")},
		[]string{subscriber.receiveReply(), subscriber.receiveReply()})
	matching.requireReplies("*4 $8 pmessage $17 __keyevent@*__:l* $19 __keyevent@0__:lpop $1 a")

	subscriber.requireExchange("UNSUBSCRIBE __keyspace@0__:a", "*3 $11 unsubscribe...")
	writer.requireExchange("PEXPIRE a 1", ":1")
	subscriber.requireReplies(formatMessage("__keyevent@0__:expired", "a"))
}

func TestEachExpiryIsReportedOnceThroughMovesAndFailovers(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	writer, subscriber := startTestRouter(t, r.cluster, router.Config{}).connectClient(), r.connectClient()
	writer.requireExchange("CONFIG SET notify-keyspace-events Ex", "+OK")
	subscriber.requireExchange("SUBSCRIBE __keyevent@0__:expired", "*3...")
	var expected, received []string
	for index := range 100 {
		key := fmt.Sprintf("{%c}%d", 'a'+index%2, index)
		writer.requireExchange(fmt.Sprint("PSETEX ", key, " ", 1+50*index, " v"), "+OK")
		expected = append(expected, formatMessage("__keyevent@0__:expired", key))
	}
	for _, injectFault := range []func(){
		func() { r.cluster.Migrate(slotOfB, 1) }, func() { r.replaceRouter() }, func() { r.cluster.Kill(r.cluster.FindLeader(1)) },
	} {
		time.Sleep(time.Second)
		injectFault()
	}
	for range expected {
		received = append(received, subscriber.receiveReply())
	}
	require.ElementsMatch(t, expected, received)
	subscriber.requireExchange("PING", "*2 $4 pong...")
}

func TestSubscriberIsDisconnectedOnceItsNotificationsHaveExpired(t *testing.T) {
	t.Parallel() // In real time it mostly sleeps.
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	writer, subscriber := r.connectClient(), paused.connectClient()
	writer.requireExchange("CONFIG SET notify-keyspace-events K$", "+OK")
	subscriber.requireExchange("SUBSCRIBE __keyspace@0__:a", "*3...")
	time.Sleep(time.Second)
	pause.Lock()
	for range 2 {
		time.Sleep(25 * time.Second)
		writer.requireExchange("SET a 1", "+OK")
	}
	pause.Unlock()
	subscriber.requireClosed()
}

func TestEventsOfAnAddedShardReachEarlierSubscribers(t *testing.T) {
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 2, SpareCount: 3}), router.Config{})
	writer, subscriber, cache := startTestRouter(t, r.cluster, router.Config{}).connectClient(), r.connectClient(), r.connectClient()
	writer.requireExchange("CONFIG SET notify-keyspace-events E$", "+OK")
	subscriber.requireExchange("SUBSCRIBE __keyevent@0__:set", "*3...")
	cache.requireExchange("HELLO 3", "%7...", "CLIENT TRACKING ON BCAST", "+OK")
	r.cluster.RunCLI("shard", "add")
	r.cluster.Migrate(slotOfB, 2)
	writer.requireExchange("SET b 1", "+OK")
	subscriber.requireReplies(formatMessage("__keyevent@0__:set", "b"))
	cache.requireReplies(">2 $10 invalidate _")
}

func TestTransactionAcrossSlotsSendsOnlyTheEventsOfItsCommands(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	writer, subscriber := r.connectClient(), r.connectClient()
	writer.requireExchange("CONFIG SET notify-keyspace-events Kg", "+OK")
	subscriber.requireExchange("SUBSCRIBE __keyspace@0__:a", "*3...", "SUBSCRIBE __keyspace@0__:b", "*3...")
	writer.requireExchange("MSET a 1 b 1", "+OK")
	for _, key := range []string{"a", "b"} {
		writer.requireExchange("DEL "+key, ":1")
		subscriber.requireReplies(formatMessage("__keyspace@0__:"+key, "del"))
	}
}

func TestSubscriberIsDisconnectedByATransactionWithTooManyEvents(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	writer, subscriber := r.connectClient(), r.connectClient()
	writer.requireExchange("CONFIG SET notify-keyspace-events EA", "+OK")
	subscriber.requireExchange("SUBSCRIBE __keyevent@0__:set", "*3...")
	writer.requireExchange("EVAL for~i=1,100~do~redis.call('hset','h',string.rep('f',6e4),i)~end;redis.call('set','{h}s',1) 1 h", "$-1")
	subscriber.requireReplies(formatMessage("__keyevent@0__:set", "{h}s"))
	writer.requireExchange("EVAL for~i=1,2000~do~redis.call('set',KEYS[1],i)~end 1 "+strings.Repeat("k", 4000), "$-1")
	subscriber.requireClosed()
}

func TestRemovalOfAShardDisconnectsOnlySubscribersThatLackItsEvents(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	writer, current, lagging := r.connectClient(), r.connectClient(), paused.connectClient()
	writer.requireExchange("CONFIG SET notify-keyspace-events E$", "+OK")
	current.requireExchange("SUBSCRIBE __keyevent@0__:set", "*3...")
	lagging.requireExchange("SUBSCRIBE __keyevent@0__:set", "*3...")
	time.Sleep(time.Second)
	message := formatMessage("__keyevent@0__:set", "a")
	pause.Lock()
	writer.requireExchange("SET a 1", "+OK")
	lagging.requireReplies(message)
	writer.requireExchange("SET a 2", "+OK")
	r.cluster.Migrate("8192-16383", 0)
	r.cluster.RunCLI("shard", "remove", "1")
	time.Sleep(5 * time.Second)
	pause.Unlock()
	lagging.requireClosed()
	time.Sleep(5 * time.Second)
	writer.requireExchange("SET a 3", "+OK")
	current.requireReplies(message, message, message)
}

func TestNotificationsFollowTheFlagsOfTheirCommit(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	paused, pause := startPausableRouter(r)
	writer, subscriber := r.connectClient(), paused.connectClient()
	writer.requireExchange("CONFIG SET notify-keyspace-events K$", "+OK")
	subscriber.requireExchange("SUBSCRIBE __keyspace@0__:a", "*3...")
	time.Sleep(time.Second)
	pause.Lock()
	writer.requireExchange("SET a 1", "+OK")
	subscriber.requireReplies(formatMessage("__keyspace@0__:a", "set"))
	writer.requireExchange("APPEND a 1", ":2", "CONFIG SET notify-keyspace-events Kg", "+OK", "DEL a", ":1")
	pause.Unlock()
	subscriber.requireReplies(formatMessage("__keyspace@0__:a", "append"), formatMessage("__keyspace@0__:a", "del"))
}

func TestPreparedPartRecordsTheEventsThatLaterReadersSelect(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	writer, subscriber, trade := r.connectClient(), r.connectClient(), r.cluster.StartManualTrade(t, "{a}")
	writer.requireExchange("CONFIG SET notify-keyspace-events Kg", "+OK")
	subscriber.requireExchange("SUBSCRIBE __keyspace@0__:b", "*3...")
	trade.Prepare("SETEX", "b", "100", "traded")
	writer.requireExchange("CONFIG SET notify-keyspace-events KA", "+OK")
	require.True(t, trade.Decide("SET", "a", "traded"))
	subscriber.requireReplies(formatMessage("__keyspace@0__:b", "set"), formatMessage("__keyspace@0__:b", "expire"))
}
