package router_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
)

// longTimeout keeps a test on real time from depending on the machine's load.
var longTimeout = router.Config{RequestTimeout: time.Minute}

func TestPipelineKeepsItsOrderAcrossSlotsAndProtocols(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	client.requireExchange(
		"GET {b}k", "$-1", "SET {b}k 1", "+OK", "INCR {a}k", ":1", "PING", "+PONG", "INCR {b}k", ":2", "LLEN {b}k", "-WRONGTYPE...",
		"NOSUCH", "-ERR unknown command...", "MSET {a}k 5 {b}k 5", "-CROSSSLOT...", "GET {c}k", "$-1", "HELLO 3", "%7...", "GET {c}k", "_",
		"ONCE {b}token 60 INCR {b}k", ":3", "ONCE {b}token 60 INCR {b}k", ":3", "RESET", "+RESET", "GET {c}k", "$-1",
		"SPUBLISH {a}channel text", ":0", "CLUSTER SLOT-STATS ORDERBY key-count", "-ERR a router does not support...",
	)
	_, err := io.WriteString(client.conn, "SET {a}k \"two words\"\r\nGET {a}k\r\nQUIT\r\nDEL {a}k\r\n")
	require.NoError(t, err)
	client.requireReplies("+OK", "$9 two words", "+OK")
	client.requireClosed()
}

func TestTransactionIsAtomicOrRefused(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	client.requireExchange(
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "PING", "+QUEUED", "EXEC", "*2 :1 +PONG", "MULTI", "+OK", "EXEC", "*0",
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "INCR {c}k", "+QUEUED", "EXEC", "-CROSSSLOT...",
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "LLEN {b}k", "+QUEUED", "EXEC", "-EXECABORT Transaction rolled back...",
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "GET", "-ERR wrong number...", "EXEC", "-"+string(router.ErrExecAbort),
		"MULTI", "+OK", "INCR {b}k", "+QUEUED", "CLIENT ID", "-ERR a router...", "DISCARD", "+OK",
		"WATCH {a}k", "+OK", "MULTI", "+OK", "INCR {b}k", "+QUEUED", "EXEC", "-CROSSSLOT...",
		"EXEC", "-ERR EXEC without MULTI", "MULTI", "+OK", "GET {b}k", "+QUEUED", "EXEC", "*1 $1 1",
	)
}

func TestWatchDetectsEveryChangeSinceTheFirstWatch(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client, other := r.connectClient(), r.connectClient()
	requireExec := func(expected string, changeState func()) {
		t.Helper()
		client.requireExchange("SET {b}k a", "+OK", "WATCH {b}k", "+OK")
		changeState()
		client.requireExchange("WATCH {b}k {b}n", "+OK", "MULTI", "+OK", "INCR {b}n", "+QUEUED", "EXEC", expected)
	}
	requireExec("*1 :1", func() {})
	requireExec("*-1", func() { other.requireExchange("SET {b}k b", "+OK", "SET {b}k a", "+OK") })
	requireExec("*1 :2", func() { client.requireExchange("SET {b}k b", "+OK", "UNWATCH", "+OK") })
	requireExec("*-1", func() { r.cluster.Migrate(slotOfB, 1) })
	requireExec("*-1", func() { r.cluster.Kill(r.cluster.FindLeader(1)) })
	requireExec("*1 :3", func() {})
}

func TestRepeatedTransactionGetsItsStoredReplyDespiteAFailedWatch(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	requireExec := func(token, expected string) {
		t.Helper()
		client.requireExchange("MULTI", "+OK", "ONCE {b}"+token+" 60", "+QUEUED", "INCR {b}k", "+QUEUED", "EXEC", expected)
	}
	requireExec("used", "*2...")
	for token, expected := range map[string]string{"used": "*2...", "unused": "*-1"} {
		client.requireExchange("WATCH {b}k", "+OK", "WATCH {b}"+strings.Repeat("k", 1<<20), "-ERR the watched keys exceed...")
		requireExec(token, expected)
	}
	client.requireExchange("GET {b}k", "$1 1")
}

func TestScriptRunsByDigestOnEveryShard(t *testing.T) {
	const digestOfOne, digestOfTwo = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db", "7f923f79fe76194c868d7e1d0820de36700eb649"
	r := startTwoShards(t, longTimeout)
	client, ofOtherRouter := r.connectClient(), startTestRouter(t, r.cluster, longTimeout).connectClient()
	client.requireExchange(
		"EVALSHA "+digestOfOne+" 1 {a}k", "-NOSCRIPT...", "EVAL return~1 1 {b}k", ":1", "EVALSHA "+digestOfOne+" 1 {a}k", ":1",
		"SCRIPT LOAD return~2", "$40 "+digestOfTwo, "SCRIPT LOAD (", "-ERR...", "EVAL return~3 0", ":3",
	)
	ofOtherRouter.requireExchange(
		"EVALSHA "+digestOfTwo+" 1 {a}k", ":2", "EVALSHA_RO "+digestOfTwo+" 1 {b}k", ":2",
		"SCRIPT EXISTS "+digestOfTwo+" missing", "*2 :1 :0",
	)
	client.requireExchange("SCRIPT FLUSH", "+OK", "SCRIPT EXISTS "+digestOfOne, "*1 :0", "EVALSHA "+digestOfTwo+" 1 {a}k", "-NOSCRIPT...")
}

func TestOptInTracksOnlyTheNextRequest(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	client.requireExchange("HELLO 3", "%7...", "CLIENT TRACKING ON OPTIN", "+OK", "GET {b}k", "_",
		"CLIENT CACHING YES", "+OK", "MULTI", "+OK", "GET {b}k", "+QUEUED", "EXEC", "*1 _")
	client.requireExchange("SET {b}k 1", "+OK")
	client.requireReplies(">2 $10 invalidate *1 $4 {b}k")
	client.requireExchange("GET {b}k", "$1 1", "SET {b}k 2", "+OK", "PING", "+PONG")
}

func TestOnceFindsAScriptOfAnotherShard(t *testing.T) {
	const once = "ONCE {a}token 60 EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 1 {a}k"
	client := startTwoShards(t, longTimeout).connectClient()
	client.requireExchange("EVAL return~1 1 {b}k", ":1", once, ":1")
	client.requireExchange(once, ":1")
}

func TestClusterClientSeesOneNode(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{r.address}})
	defer client.Close()
	for _, key := range []string{"{a}k", "{b}k"} {
		require.NoError(t, client.Set(t.Context(), key, 1, 0).Err())
	}
	shards := client.ClusterShards(t.Context()).Val()
	require.Len(t, shards, 1)
	require.Equal(t, r.address, fmt.Sprint(shards[0].Nodes[0].Endpoint, ":", shards[0].Nodes[0].Port))
	advertising := startTestRouter(t, r.cluster, router.Config{Advertise: "balancer.test:6000"}).connectClient()
	require.Contains(t, advertising.callCommand("CLUSTER SLOTS"), "*1 *3 :0 :16383 *4 $13 balancer.test :6000")
	require.Contains(t, advertising.callCommand("CLUSTER INFO"), "cluster_state:ok")
}

func TestKeyspaceCommandsMissNoSlotThatMoves(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client, ctx := redis.NewClient(&redis.Options{Addr: r.address}), t.Context()
	defer client.Close()
	var expectedKeys, scannedKeys []string
	for index := range 100 {
		expectedKeys = append(expectedKeys, fmt.Sprintf("{%d}key", index))
		require.NoError(t, client.Set(ctx, expectedKeys[index], 1, 0).Err())
	}
	iterator := client.Scan(ctx, 0, "", 7).Iterator()
	for key := range iterator.Vals(ctx) {
		scannedKeys = append(scannedKeys, key)
		switch len(scannedKeys) {
		case 20:
			r.cluster.Migrate("1000-5000", 1)
		case 60:
			r.cluster.Migrate("14000-15000", 0)
		}
	}
	require.NoError(t, iterator.Err())
	require.ElementsMatch(t, expectedKeys, scannedKeys)
	require.ElementsMatch(t, expectedKeys, client.Keys(ctx, "*").Val())
	require.Contains(t, expectedKeys, client.RandomKey(ctx).Val())
	r.connectClient().requireExchange("SCAN 0 MATCH {7}*", "*2 $1 0 *1 $6 {7}key", "SCAN 18446744073709551615", "*2 $1 0 *0",
		"SET last 1", "+OK", "DBSIZE", ":101", "FLUSHALL", "+OK", "RANDOMKEY", "$-1", "SET last 1", "+OK", "DBSIZE", ":1")
}

func TestBlockedClientOutlastsACutoverAndAFailover(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	waitForBlocked := func(count int64) {
		r.waitUntil("the clients are blocked", func() bool { return r.GetMetric("blocked_clients") == count })
	}
	leaving, popping, reading, producer := r.connectClient(), r.connectClient(), r.connectClient(), r.connectClient()
	producer.requireExchange("BLPOP {b}list 0.01", "*-1", "BLMPOP 0.01 1 {b}list LEFT", "*-1", "XREAD BLOCK 10 STREAMS {b}s $", "*-1",
		"ONCE {b}token 60 BRPOP {b}list 0.01", "*-1", "XREAD STREAMS {b}s 0", "*-1", "BLPOP {b}list x", "-ERR timeout...")
	leaving.sendCommands("BLPOP {b}list 0")
	waitForBlocked(1)
	popping.sendCommands("BLPOP {b}list 0", "LLEN {b}list")
	reading.sendCommands("XREAD BLOCK 0 STREAMS {b}s $")
	waitForBlocked(3)
	require.NoError(t, leaving.conn.Close())
	waitForBlocked(2)
	r.cluster.Migrate(slotOfB, 1)
	r.cluster.Kill(r.cluster.FindLeader(1))
	producer.requireExchange("RPUSH {b}list x y", ":2", "XADD {b}s 1-1 f v", "$3 1-1")
	popping.requireReplies("*2 $7 {b}list $1 x", ":1")
	reading.requireReplies("*1 *2 $4 {b}s *1 *2 $3 1-1...")

	popping.sendCommands("BLPOP {b}empty 0")
	waitForBlocked(1)
	r.stop()
	popping.requireReplies("*-1")
	popping.requireClosed()
}

func TestBlockingPopTakesOneElementFromKeysOfSeveralSlots(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	popping, producer := r.connectClient(), r.connectClient()
	producer.requireExchange("BLPOP {a}l {b}l 0.01", "*-1", "RPUSH {a}l x", ":1", "RPUSH {b}l y z", ":2",
		"BLMOVE {a}l {b}l LEFT LEFT 0", "-CROSSSLOT...",
		"BRPOP {c}l {b}l {a}l 0", "*2 $4 {b}l $1 z", "BLMPOP 0 3 {c}l {a}l {b}l LEFT COUNT 5", "*2 $4 {a}l *1 $1 x", "LPOP {b}l", "$1 y")
	popping.sendCommands("BLPOP {a}l {b}l 0")
	r.waitUntil("the client is blocked", func() bool { return r.GetMetric("blocked_clients") == 1 })
	producer.requireExchange("RPUSH {b}l v", ":1", "RPUSH {a}l v", ":1")
	popping.requireReplies("*2 $4...")
	producer.requireExchange("DBSIZE", ":1")
}

func TestLargeValuesPassInBothDirections(t *testing.T) {
	client, value := startTwoShards(t, longTimeout).connectClient(), strings.Repeat("0123456789", 300_000)
	reply := "$3000000 " + value
	client.requireExchange("SET {a}k "+value, "+OK", "SET {b}k "+value, "+OK")
	client.requireExchange("GET {a}k", reply, "GET {b}k", reply, "GETDEL {a}k", reply, "GET {a}k", "$-1", "PING", "+PONG")
}

func TestTransactionHoldsScriptLoadAndInfo(t *testing.T) {
	const digest = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"
	r := startTwoShards(t, longTimeout)
	client, ofOtherRouter := r.connectClient(), startTestRouter(t, r.cluster, longTimeout).connectClient()
	for range 2 {
		client.requireExchange("MULTI", "+OK", "ONCE {b}token 60", "+QUEUED", "INCR {b}k", "+QUEUED", "SCRIPT LOAD return~1", "+QUEUED",
			"EVALSHA "+digest+" 1 {b}k", "+QUEUED", "EXEC", "*4 +OK :1 $40 "+digest+" :1")
	}
	client.requireExchange("MULTI", "+OK", "ONCE {b}other 60", "+QUEUED", "INFO stats", "-ERR...", "EXEC", "-EXECABORT...")
	ofOtherRouter.requireExchange("EVALSHA "+digest+" 1 {a}k", ":1")
	client.requireExchange("MULTI", "+OK", "INFO cluster", "+QUEUED", "EXEC", "*1 $30 # Cluster cluster_enabled:1 ")
	client.requireExchange("MULTI", "+OK", "INCR {b}k", "+QUEUED", "SCRIPT LOAD return~(", "-ERR...", "EXEC", "-EXECABORT...", "GET {b}k", "$1 1")
}
