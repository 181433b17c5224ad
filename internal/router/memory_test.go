package router_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// These tests need the buffers of real sockets.
func init() {
	simulator.UseRealTime(TestSlowReaderHoldsBoundedMemoryAndGetsEveryReply, TestPipelineLargerThanSocketBuffersDoesNotDeadlock)
}

func TestSlowReaderHoldsBoundedMemoryAndGetsEveryReply(t *testing.T) {
	const keyCount, valueBytes = 150, 400_000
	r := startTwoShards(t, longTimeout)
	client, value := r.connectClient(), strings.Repeat("v", valueBytes)
	var commands []string
	for index := range keyCount {
		client.requireExchange(fmt.Sprint("SET key", index, " ", value), "+OK")
		commands = append(commands, fmt.Sprint("GET key", index))
	}
	client.sendCommands(commands...)
	for range 100 {
		time.Sleep(5 * time.Millisecond)
		require.Less(t, r.GetMetric("client_memory_bytes"), int64(3*router.MaxUnsentReplyBytes))
	}
	client.requireReplies(slices.Repeat([]string{fmt.Sprint("$", valueBytes, " ", value)}, keyCount)...)
}

func TestPipelineLargerThanSocketBuffersDoesNotDeadlock(t *testing.T) {
	client, value := startTwoShards(t, longTimeout).connectClient(), strings.Repeat("v", 10_000)
	client.requireExchange(slices.Repeat([]string{"ECHO " + value, "$10000 " + value, "EXISTS {a}k", ":0"}, 3000)...)
}

func TestTransactionsShareTheMemoryBudget(t *testing.T) {
	r := startTwoShards(t, router.Config{RequestTimeout: time.Minute, ClientMemoryBytes: 100 << 10})
	holder, refused, write := r.connectClient(), r.connectClient(), "SET {b}k "+strings.Repeat("v", 10<<10)
	holder.requireExchange("MULTI", "+OK")
	for range 9 {
		holder.requireExchange(write, "+QUEUED")
	}
	refused.requireExchange("MULTI", "+OK", write, "+QUEUED", write, "-OOM...", "EXEC", "-EXECABORT...", "EXISTS {b}k", ":0")
	holder.requireExchange("EXEC", "*9...")
}
