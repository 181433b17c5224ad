package router_test

import (
	"crypto/sha1"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// buildScript returns an increment with paddingBytes of comment, and its digest.
func buildScript(paddingBytes int) (body, digest string) {
	body = "return(redis.call('INCR',KEYS[1]))--" + strings.Repeat("x", paddingBytes)
	return body, fmt.Sprintf("%x", sha1.Sum([]byte(body)))
}

func TestScriptFollowsASlotWhoseMoveTheRouterHasNotSeen(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	client.requireExchange("GET {b}k", "$-1")
	r.cluster.RunCLI("migrate", "--slots", slotOfB, "--to", "1", "--observe", "0s")
	body, digest := buildScript(0)
	client.requireExchange("EVAL "+body+" 1 {c}k", ":1")
	client.requireExchange("INCR {b}k", ":1", "EVALSHA "+digest+" 1 {b}k", ":2", "INCR {b}k", ":3")
}

func TestTransactionCarriesTheBodyOfAScriptOnce(t *testing.T) {
	const callCount = 200
	client := startTwoShards(t, longTimeout).connectClient()
	body, digest := buildScript(500_000)
	client.requireExchange("EVAL "+body+" 1 {a}k", ":1", "MULTI", "+OK")
	client.requireExchange(slices.Repeat([]string{"EVALSHA " + digest + " 1 {b}k", "+QUEUED"}, callCount)...)
	client.requireExchange("EXEC", fmt.Sprint("*", callCount, " :1 :2..."), "GET {b}k", fmt.Sprint("$3 ", callCount))
}

func TestCopiesOfAScriptStayWithinClientMemory(t *testing.T) {
	const memoryBytes, clientCount = 8 << 20, 60
	r := startTwoShards(t, router.Config{RequestTimeout: time.Minute, ClientMemoryBytes: memoryBytes})
	body, digest := buildScript(500_000)
	var clients []*testClient
	for range clientCount {
		clients = append(clients, r.connectClient())
		clients[len(clients)-1].requireExchange("PING", "+PONG")
	}
	clients[0].requireExchange("SCRIPT LOAD "+body, "$40 "+digest)
	time.Sleep(1500 * time.Millisecond)
	nodes, commandCount := r.cluster.ListShardNodes(0), r.GetMetric("commands_total")
	r.cluster.Pause(nodes...)
	for _, client := range clients {
		client.sendCommands("EVALSHA " + digest + " 1 {b}k")
	}
	r.waitUntil("the commands have arrived", func() bool { return r.GetMetric("commands_total") == commandCount+clientCount })
	require.Less(t, r.GetMetric("client_memory_bytes"), int64(2*memoryBytes))
	r.cluster.Resume(nodes...)
	for _, client := range clients {
		client.requireReplies(":...")
	}
}

func TestScriptFlushReachesAShardThatGainsASlotMeanwhile(t *testing.T) {
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 3}), longTimeout)
	client, ctx := r.connectClient(), t.Context()
	source, destination := r.cluster.NewNodeClient(r.cluster.FindLeader(0)), r.cluster.NewNodeClient(r.cluster.FindLeader(1))
	body, digest := buildScript(0)
	client.requireExchange("SCRIPT LOAD "+body, "$40 "+digest)
	// Without its quorum, shard 2 keeps the command from ending.
	r.cluster.Pause(r.cluster.FindFollowers(2)...)
	client.sendCommands("SCRIPT FLUSH")
	r.waitUntil("shards 0 and 1 are flushed", func() bool {
		return slices.Equal(slices.Concat(source.ScriptExists(ctx, digest).Val(), destination.ScriptExists(ctx, digest).Val()), []bool{false, false})
	})
	// This stands for a source that the flush has not reached yet.
	require.NoError(t, source.ScriptLoad(ctx, body).Err())
	r.cluster.Migrate(slotOfB, 1)
	r.cluster.Resume(r.cluster.ListShardNodes(2)...)
	client.requireReplies("+OK")
	require.Equal(t, []bool{false}, destination.ScriptExists(ctx, digest).Val())
}

func TestScriptFlushBetweenAHandoffAndItsActivation(t *testing.T) {
	requireVirtualTime(t)
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 2, UsesProxies: true}), longTimeout)
	client, reader := r.connectClient(), r.connectClient()
	source, destination := r.cluster.FindLeader(0), r.cluster.FindLeader(1)
	body, digest := buildScript(0)
	client.requireExchange("SCRIPT LOAD "+body, "$40 "+digest)
	for _, from := range r.cluster.ListShardNodes(0) {
		for _, to := range r.cluster.ListShardNodes(1) {
			r.cluster.Network.SetDelay([]string{from.PeerAddress, to.PeerAddress}, 200*time.Millisecond)
		}
	}
	migration, sourceClient := r.cluster.StartMigration(slotOfB, 1), r.cluster.NewNodeClient(source)
	require.Eventually(t, func() bool { return sourceClient.Set(t.Context(), "{b}k", 1, 0).Err() != nil }, clustertest.WaitTimeout, time.Millisecond)
	reader.sendCommands("GET {b}k")
	time.Sleep(5 * time.Millisecond)
	client.requireExchange("SCRIPT FLUSH", "+OK")
	r.cluster.WaitForMigration(migration)
	require.Equal(t, []bool{false}, r.cluster.NewNodeClient(destination).ScriptExists(t.Context(), digest).Val())
}

func TestScriptFlushCoversTheCacheOfAnotherRouter(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client, flusher := r.connectClient(), startTestRouter(t, r.cluster, longTimeout).connectClient()
	body, digest := buildScript(0)
	for _, exchange := range [][]string{
		{"EVALSHA " + digest + " 1 {b}k", "-NOSCRIPT..."},
		{"EVALSHA_RO " + digest + " 1 {b}k", "-NOSCRIPT..."},
		{"ONCE {b}token 10 EVALSHA " + digest + " 1 {b}k", "-NOSCRIPT..."},
		{"MULTI", "+OK", "EVALSHA " + digest + " 1 {b}k", "+QUEUED", "EXEC", "-EXECABORT..."},
		{"SCRIPT EXISTS " + digest, "*1 :0"},
		{"SCRIPT SHOW " + digest, "-NOSCRIPT..."},
	} {
		client.requireExchange("EVAL "+body+" 1 {a}k", ":...")
		client.requireExchange("SCRIPT EXISTS "+digest, "*1 :1")
		time.Sleep(100 * time.Millisecond)
		flusher.requireExchange("SCRIPT FLUSH", "+OK")
		client.requireExchange(exchange...)
	}
	client.requireExchange("EVAL "+body+" 1 {a}k", ":...")
	client.requireExchange("EVALSHA "+digest+" 1 {b}k", ":1")
}

func TestHandoverRevivesNoFlushedScript(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, longTimeout)
	client, flusher := r.connectClient(), startTestRouter(t, r.cluster, longTimeout).connectClient()
	flushedBody, flushedDigest := buildScript(0)
	laterBody, laterDigest := buildScript(1)
	client.requireExchange("EVAL "+flushedBody+" 1 {a}k", ":1")
	time.Sleep(time.Second)
	flusher.requireExchange("SCRIPT FLUSH", "+OK")
	time.Sleep(time.Second)
	client.requireExchange("EVAL "+laterBody+" 1 {a}k", ":2")
	r.replaceRouter()
	client.requireExchange("EVALSHA "+flushedDigest+" 1 {b}k", "-NOSCRIPT...")
	client.requireExchange("EVALSHA "+laterDigest+" 1 {b}k", ":1")
}

func TestOpenTransactionRunsNoFlushedScriptAfterAHandover(t *testing.T) {
	requireVirtualTime(t)
	r := startTwoShards(t, longTimeout)
	body, digest := buildScript(0)
	otherRouter := startTestRouter(t, r.cluster, longTimeout)
	for _, test := range []struct{ flushingRouter, expectedReply string }{{"none", "*1 :2"}, {"other", "-EXECABORT..."}, {"own", "-EXECABORT..."}} {
		client := r.connectClient()
		client.requireExchange("EVAL "+body+" 1 {a}k", ":...")
		client.requireExchange("MULTI", "+OK", "EVALSHA "+digest+" 1 {a}k", "+QUEUED")
		time.Sleep(time.Second)
		if flusher := map[string]*testRouter{"own": r, "other": otherRouter}[test.flushingRouter]; flusher != nil {
			flusher.connectClient().requireExchange("SCRIPT FLUSH", "+OK")
		}
		time.Sleep(time.Second)
		r = r.replaceRouter()
		client.requireExchange("EXEC", test.expectedReply)
	}
}

func TestUnknownDigestInATransactionRemovesNoOtherScript(t *testing.T) {
	client := startTwoShards(t, longTimeout).connectClient()
	body, digest := buildScript(0)
	_, unknownDigest := buildScript(1)
	client.requireExchange("EVAL "+body+" 1 {a}k", ":1")
	client.requireExchange("MULTI", "+OK", "EVALSHA "+digest+" 1 {a}k", "+QUEUED", "EVALSHA "+unknownDigest+" 1 {a}k", "+QUEUED", "EXEC", "-EXECABORT...")
	client.requireExchange("EVALSHA "+digest+" 1 {b}k", ":1")
}

func TestFlushedScriptThatOneShardHasAgainDoesNotExist(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	flusher := startTestRouter(t, r.cluster, longTimeout).connectClient()
	body, digest := buildScript(0)
	r.connectClient().requireExchange("EVAL "+body+" 1 {a}k", ":1")
	time.Sleep(100 * time.Millisecond)
	flusher.requireExchange("SCRIPT FLUSH", "+OK")
	flusher.requireExchange("EVAL "+body+" 1 {a}k", ":2")
	// Successive connections ask different shards.
	for range 4 {
		r.connectClient().requireExchange("SCRIPT EXISTS "+digest, "*1 :0")
	}
}
