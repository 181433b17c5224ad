package router_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// slowScript takes 10 ms of virtual time.
const slowScript = "EVAL for~i=1,500000~do~end~return~redis.call('INCR',KEYS[1]) 1 {b}k"

// receiveSlowPipeline returns the number of errors, and the longest wait for one reply.
func (c *testClient) receiveSlowPipeline(commandCount int) (errorCount int, longestWait time.Duration) {
	for range commandCount {
		start := time.Now()
		if strings.HasPrefix(c.receiveReply(), "-") {
			errorCount++
		}
		longestWait = max(longestWait, time.Since(start))
	}
	return errorCount, longestWait
}

func TestSlowPipelineIsRefusedOnlyBeforeATimeoutThatCoversAllOfIt(t *testing.T) {
	requireVirtualTime(t)
	// The short timeout saves CPU time. It also divides the default timeout of go-redis.
	const scale = 6
	const timeout = shardclient.DefaultTimeout / scale
	r := startTwoShards(t, router.Config{RequestTimeout: timeout})
	r.waitUntil("the shard serves", func() bool { return r.connectClient().callCommand("SET {b}k 0") == "+OK" })
	const goRedis = "CLIENT SETINFO LIB-NAME go-redis;CLIENT SETINFO LIB-VER 9.24.1"
	for _, test := range []struct {
		setup        string
		commandCount int
		// maxDuration is 0 if no command may be refused.
		maxDuration time.Duration
	}{
		{"CLIENT SETINFO LIB-NAME redis-py", 100, 0},
		{"CLIENT SETINFO LIB-NAME ioredis", 100, 0},
		{"CLIENT SETNAME unnamed", 100, 0},
		{goRedis, 35, 0},
		{goRedis, 100, 5 * time.Second / scale},
		{goRedis + ";CLIENT SETTIMEOUT 60000", 100, 0},
		{goRedis + ";CLIENT SETTIMEOUT 400", 100, 400 * time.Millisecond},
		{"CLIENT SETTIMEOUT 400", 100, 0},
		{"CLIENT SETTIMEOUT 400 PIPELINE", 100, 400 * time.Millisecond},
	} {
		client := r.connectClient()
		for command := range strings.SplitSeq(test.setup, ";") {
			client.requireExchange(command, "+OK")
		}
		client.requireExchange("SET {b}k 0", "+OK")
		start := time.Now()
		client.sendCommands(slices.Repeat([]string{slowScript}, test.commandCount)...)
		errorCount, longestWait := client.receiveSlowPipeline(test.commandCount)
		require.Equal(t, test.maxDuration > 0, errorCount > 0, "%+v has %d errors", test, errorCount)
		require.Less(t, time.Since(start), cmp.Or(test.maxDuration, time.Minute), "%+v", test)
		if !strings.Contains(test.setup, "SETTIMEOUT") {
			require.Less(t, longestWait, timeout, "%+v", test)
		} else if strings.HasSuffix(test.setup, " 400") {
			require.Less(t, longestWait, 400*time.Millisecond, "%+v", test)
		}
		client.requireExchange("INCRBY {b}k 0", fmt.Sprint(":", test.commandCount-errorCount))
	}
}

func TestSlowPipelineOnManySlotsIsNotRefused(t *testing.T) {
	requireVirtualTime(t)
	const timeout, commandCount = shardclient.DefaultTimeout / 3, 300
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 1}), router.Config{RequestTimeout: timeout})
	client := r.connectClient()
	r.waitUntil("the shard serves", func() bool { return client.callCommand("SET k 0") == "+OK" })
	var exchange []string
	for index := range commandCount {
		exchange = append(exchange, strings.Replace(slowScript, "{b}k", fmt.Sprint("key", index), 1), ":1")
	}
	start := time.Now()
	client.requireExchange(exchange...)
	require.Greater(t, time.Since(start), 2*timeout)
}

func TestRouterReadsAheadForAClientThatWouldTimeOutInItsWrite(t *testing.T) {
	requireVirtualTime(t)
	const timeout = shardclient.DefaultTimeout / 6
	r := startTwoShards(t, router.Config{RequestTimeout: timeout})
	client := r.connectClient()
	client.requireExchange("CLIENT SETINFO LIB-NAME redis-py", "+OK")
	r.waitUntil("the shard serves", func() bool { return client.callCommand("SET {b}k 0") == "+OK" })
	commands := slices.Concat(slices.Repeat([]string{slowScript}, 100), slices.Repeat([]string{"SET {b}k " + strings.Repeat("1", 1000)}, 5000))
	requireDurationBelow(t, 2*timeout, func() { client.sendCommands(commands...) })
	errorCount, _ := client.receiveSlowPipeline(len(commands))
	require.Zero(t, errorCount)
}

func TestOutageEndsASlowPipelineWithinOneTimeout(t *testing.T) {
	requireVirtualTime(t)
	const commandCount = 400
	r := startTwoShards(t, router.Config{})
	client := r.connectClient()
	client.requireExchange("CLIENT SETINFO LIB-NAME redis-py", "+OK", "SET {b}k 0", "+OK")
	client.sendCommands(slices.Repeat([]string{slowScript}, commandCount)...)
	client.requireReplies(":1")
	errorCount, _ := client.receiveSlowPipeline(49)
	require.Zero(t, errorCount)
	defer r.pauseShard()()
	start := time.Now()
	errorCount, _ = client.receiveSlowPipeline(commandCount - 50)
	require.Positive(t, errorCount)
	require.Less(t, time.Since(start), shardclient.DefaultTimeout+100*time.Millisecond)
}

func TestSlowPipelineOfSubscriptionsKeepsItsTimeout(t *testing.T) {
	requireVirtualTime(t)
	const channelCount = 150
	r := startTestRouter(t, clustertest.Start(t, clustertest.Options{ShardCount: 1, UsesProxies: true}), router.Config{})
	for _, from := range r.cluster.ListShardNodes(0) {
		for _, to := range r.cluster.ListShardNodes(0) {
			r.cluster.Network.SetDelay([]string{from.PeerAddress, to.PeerAddress}, 15*time.Millisecond)
		}
	}
	client := r.connectClient()
	client.requireExchange("HELLO 3", "%7...")
	for _, name := range []string{"SSUBSCRIBE", "SUNSUBSCRIBE"} {
		var pairs []string
		for index := range channelCount {
			pairs = append(pairs, fmt.Sprint(name, " player:", index), ">3...")
		}
		client.requireExchange(append(pairs, "SET key 1", "+OK")...)
	}
}
