package router_test

import (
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

func TestSlowPipelineContinuesOnlyIfEachReplyRestartsTheClientTimeout(t *testing.T) {
	requireVirtualTime(t)
	// The short timeout saves CPU time.
	const timeout = shardclient.DefaultTimeout / 3
	r := startTwoShards(t, router.Config{RequestTimeout: timeout})
	r.waitUntil("the shard serves", func() bool { return r.connectClient().callCommand("SET {b}k 0") == "+OK" })
	for _, test := range []struct {
		library      string
		commandCount int
		isRefused    bool
	}{
		{"redis-py", 150, false},
		{"go-redis", 150, true},
		{"ioredis", 150, true},
		{"redis-py", 3 * router.MaxQueuedCount, true},
	} {
		client := r.connectClient()
		client.requireExchange("CLIENT SETINFO LIB-NAME "+test.library, "+OK")
		client.sendCommands(slices.Repeat([]string{slowScript}, test.commandCount)...)
		errorCount, longestWait := client.receiveSlowPipeline(test.commandCount)
		require.Equal(t, test.isRefused, errorCount > 0, "%+v has %d errors", test, errorCount)
		require.Less(t, longestWait, timeout+100*time.Millisecond, "%+v", test)
	}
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
