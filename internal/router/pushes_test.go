package router_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
)

const invalidation = ">2 $10 invalidate *1 $4 {b}k"

func (r *testRouter) connectCache() *testClient {
	client := r.connectClient()
	client.requireExchange("HELLO 3", "%7...", "CLIENT TRACKING ON", "+OK")
	return client
}

func TestCachedKeyIsInvalidatedExactlyWhenItMayHaveChanged(t *testing.T) {
	t.Parallel()
	r := startTwoShards(t, router.Config{})
	writer, caches := r.connectClient(), []*testClient{r.connectCache(), r.connectCache()}
	for _, changeState := range []func(){
		func() { writer.requireExchange("SET {b}k new", "+OK") },
		func() { writer.requireExchange("FLUSHALL", "+OK") },
		func() { r.cluster.Migrate(slotOfB, 1) },
		func() { r.cluster.Migrate(slotOfB, 0) },
		func() { r.cluster.Restart(r.cluster.FindLeader(0)) },
		func() { time.Sleep(20 * time.Second) },
	} {
		r.cluster.WaitUntilReady()
		writer.requireExchange("SET {b}k old EX 20", "+OK")
		for _, cache := range caches {
			cache.requireExchange("GET {b}k", "$3 old", "STRLEN {b}k", ":3")
		}
		writer.requireExchange("SET {b}other 1", "+OK")
		time.Sleep(3 * time.Second) // A call has a shorter deadline until the node confirms it.
		for _, cache := range caches {
			cache.requireExchange("PING", "+PONG")
		}
		changeState()
		for _, cache := range caches {
			cache.requireReplies(invalidation)
		}
	}
}

func TestWatchInvalidatesItsKeysBeforeItsReply(t *testing.T) {
	t.Parallel()
	r := startTwoShards(t, longTimeout)
	cache := r.connectCache()
	cache.requireExchange("GET {b}k", "_")
	cache.sendCommands("WATCH {b}k")
	cache.requireReplies(invalidation, "+OK")

	// The next read is tracked again.
	cache.requireExchange("GET {b}k", "_")
	r.connectClient().requireExchange("SET {b}k new", "+OK")
	cache.requireReplies(invalidation)
}

func TestScriptInvalidatesUndeclaredKeysWithItsReply(t *testing.T) {
	t.Parallel()
	const script = "EVAL return(redis.call('INCR',KEYS[1]..'k')) 1 {b}"
	cache := startTwoShards(t, longTimeout).connectCache()
	cache.requireExchange("GET {b}k", "_", "GET {a}k", "_")
	cache.sendCommands(script, "PING")
	cache.requireReplies(invalidation, ":1", ">2 $10 invalidate *1 $3 {b}", "+PONG")

	// A read that is unanswered when the script arrives is invalidated too.
	cache.sendCommands("GET {b}k", script)
	cache.requireReplies("$1 1", invalidation, ":2")
}

func TestReplyThatGrantsALockFollowsTheInvalidationsOfItsSlot(t *testing.T) {
	t.Parallel()
	r := startTwoShards(t, longTimeout)
	cache := r.connectCache()
	r.connectClient().requireExchange("RPUSH {b}queue x", ":1")
	for _, lock := range [][]string{{"SET {b}lock 1 NX", "+OK"}, {"BLPOP {b}queue 0", "*2 $8 {b}queue $1 x"}} {
		cache.requireExchange("GET {b}k", "_", "GET {a}k", "_")
		cache.sendCommands(lock[0])
		cache.requireReplies(invalidation, lock[1])
		cache.requireExchange("PING", "+PONG")
	}
}

func TestBlockingCommandThatTimesOutInvalidatesItsKeys(t *testing.T) {
	t.Parallel()
	cache := startTwoShards(t, longTimeout).connectCache()
	cache.requireExchange("LLEN {b}k", ":0")
	cache.sendCommands("BLPOP {b}k 0.01", "PING")
	cache.requireReplies(invalidation, "_", "+PONG")
	cache.sendCommands("XREAD BLOCK 10 STREAMS {b}k 0", "PING")
	cache.requireReplies("_", invalidation, "+PONG")
}

func TestKeyThatATransactionReadsBesideAWriteStaysTracked(t *testing.T) {
	t.Parallel()
	r := startTwoShards(t, longTimeout)
	writer, cache := r.connectClient(), r.connectCache()
	writer.requireExchange("SET {b}k 1", "+OK")
	for _, firstReader := range []*testClient{cache, r.connectCache()} {
		firstReader.requireExchange("GET {b}k", "$1 1")
		cache.requireExchange("MULTI", "+OK", "GET {b}k", "+QUEUED", "SET {b}other 1", "+QUEUED")
		if cache.sendCommands("EXEC"); firstReader == cache {
			cache.requireReplies(invalidation)
		}
		cache.requireReplies("*2 $1 1 +OK", ">2 $10 invalidate *1 $8 {b}other")
		writer.requireExchange("SET {b}k 1", "+OK")
		cache.requireReplies(invalidation)
	}
}

func TestInvalidationFollowsItsReadAndLeavesWithTheClientsOwnWrite(t *testing.T) {
	t.Parallel()
	r := startTwoShards(t, router.Config{})
	cache := r.connectCache()
	cache.requireExchange("MULTI", "+OK", "GET {b}k", "+QUEUED", "EXEC", "*1 _")
	cache.sendCommands("SET {b}k 0", "PING")
	cache.requireReplies("+OK", invalidation, "+PONG")

	// Whenever the read misses the write, an invalidation must follow it.
	writer := r.connectClient()
	for count := range 200 {
		writer.sendCommands("INCR {b}k")
		time.Sleep(time.Duration(count%20) * 10 * time.Microsecond)
		for value := ""; !strings.HasSuffix(value, fmt.Sprint(" ", count+1)); {
			if value != "" {
				cache.requireReplies(invalidation)
			}
			cache.sendCommands("GET {b}k")
			for value = invalidation; value == invalidation; {
				value = cache.receiveReply()
			}
		}
		writer.receiveReply()
	}
}

func TestNodeReportsTheKeysThatNestedCommandsRead(t *testing.T) {
	t.Parallel()
	r := startTwoShards(t, router.Config{})
	cache, writer := r.connectCache(), r.connectClient()
	cache.requireExchange("EVAL_RO return~redis.call('EXISTS',KEYS[1]..'k') 1 {b}", ":0", "PING", "+PONG")
	writer.requireExchange("SET {b}k 1", "+OK")
	cache.requireReplies(invalidation)
	cache.sendCommands("ONCE {b}t 60 EXISTS {b}k")
	cache.requireReplies(">2 $10 invalidate *1 $3 {b}", ":1")
	require.Contains(t, cache.receiveReply(), "{b}k")
	cache.requireExchange("EVAL_RO for~i=1,10000~do~redis.call('EXISTS',KEYS[1]..i)~end 1 {b}", "_")
	cache.requireReplies(">2 $10 invalidate _")
}

func TestBlockedPopWithoutAReachableShardGetsAnErrorInsteadOfNull(t *testing.T) {
	t.Parallel()
	r := startTwoShards(t, router.Config{})
	popping, reading := r.connectClient(), r.connectClient()
	popping.sendCommands("BLPOP {b}k 10")
	reading.sendCommands("XREAD BLOCK 10000 STREAMS {b}s $")
	r.waitUntilBlocked(2)
	r.cluster.Kill(r.cluster.ListShardNodes(0)...)
	require.Contains(t, popping.receiveReply(), "UNKNOWNOUTCOME")
	require.Contains(t, reading.receiveReply(), "UNAVAILABLE")
}

func TestSubscriptionsFollowTheirSlot(t *testing.T) {
	t.Parallel()
	r := startTwoShards(t, router.Config{})
	publisher, first, second := r.connectClient(), r.connectClient(), r.connectClient()
	first.sendCommands("SSUBSCRIBE b a b")
	first.requireReplies("*3 $10 ssubscribe $1 b :1", "*3 $10 ssubscribe $1 a :2", "*3 $10 ssubscribe $1 b :2")
	first.requireExchange("GET b", "-ERR Can't execute 'get'...", "PING", "*2 $4 pong $0 ")
	second.requireExchange("HELLO 3", "%7...", "SSUBSCRIBE b", ">3 $10 ssubscribe $1 b :1")
	requireDelivery := func(payloads ...string) {
		t.Helper()
		for _, payload := range payloads {
			publisher.sendCommands("SPUBLISH b " + payload)
		}
		for _, payload := range payloads {
			expected := fmt.Sprintf("3 $8 smessage $1 b $%d %s", len(payload), payload)
			publisher.requireReplies(":2")
			first.requireReplies("*" + expected)
			second.requireReplies(">" + expected)
		}
	}
	requireDelivery("1", strings.Repeat("large", 100_000), "", "2")
	for _, moveChannel := range []func(){func() { r.cluster.Migrate(slotOfB, 1) }, func() { r.cluster.Kill(r.cluster.FindLeader(1)) }} {
		moveChannel()
		leader := r.cluster.ConnectNode(r.cluster.FindLeader(1).ClientAddress)
		r.waitUntil("the leader has both subscribers", func() bool { return leader.PubSubShardNumSub(t.Context(), "b").Val()["b"] == 2 })
		requireDelivery("3")
	}
	first.sendCommands("SUNSUBSCRIBE", "GET b")
	first.requireReplies("*3 $12 sunsubscribe $1 a :1", "*3 $12 sunsubscribe $1 b :0", "$-1")
	require.NoError(t, second.conn.Close())
	r.waitUntil("no subscriber is left", func() bool { return publisher.callCommand("SPUBLISH b 4") == ":0" })
	first.requireExchange("PING", "+PONG")
}

func TestSubscriberThatDoesNotReadIsDisconnectedAlone(t *testing.T) {
	t.Parallel()
	r := startTwoShards(t, router.Config{})
	publisher, reader, payload := r.connectClient(), r.connectClient(), strings.Repeat("x", 1<<20)
	for _, subscriber := range []*testClient{reader, r.connectClient()} {
		subscriber.requireExchange("SSUBSCRIBE b", "*3...")
	}
	for count, reply := 0, ":2"; reply == ":2"; count++ {
		require.Less(t, count, 200)
		reply = publisher.callCommand("SPUBLISH b " + payload)
		reader.requireReplies("*3 $8 smessage $1 b $1048576 xxx...")
	}
}

func TestCacheIsInvalidatedBehindASilentLeaderWithoutAKnownSuccessor(t *testing.T) {
	t.Parallel() // In real time it mostly sleeps.
	r := startTwoShards(t, longTimeout)
	cache := r.connectCache()
	cache.requireExchange("GET {b}k", "_")
	time.Sleep(time.Second)
	nodes := r.cluster.ListShardNodes(0)
	r.cluster.Pause(nodes...)
	defer r.cluster.Resume(nodes...)
	requireDurationBelow(t, 3*time.Second, func() { cache.requireReplies(invalidation) })
}

func TestSharedMessageIsChargedUntilItsSlowestSubscriberHasLeft(t *testing.T) {
	requireVirtualTime(t)
	const readerCount, messageCount, messageBytes = 7, 6, 4 << 20
	r := startTwoShards(t, router.Config{})
	publisher, slowClient, readers := r.connectClient(), r.connectClient(), []*testClient{}
	slowClient.requireExchange("SSUBSCRIBE b", "*3...")
	for index := range readerCount {
		readers = append(readers, r.connectClient())
		readers[index].requireExchange("SSUBSCRIBE b", "*3...")
	}
	for range messageCount {
		publisher.requireExchange("SPUBLISH b "+strings.Repeat("x", messageBytes), fmt.Sprint(":", readerCount+1))
		for _, reader := range readers {
			reader.requireReplies("*3 $8 smessage...")
		}
	}
	time.Sleep(time.Second)
	require.GreaterOrEqual(t, r.GetMetric("client_memory_bytes"), int64(messageCount*messageBytes))
	require.Less(t, r.GetMetric("client_memory_bytes"), int64((messageCount+1)*messageBytes))
	require.NoError(t, slowClient.conn.Close())
	r.waitUntil("the messages are released", func() bool { return r.GetMetric("client_memory_bytes") < messageBytes })
}
