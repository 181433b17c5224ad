package router_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// These tests need the buffers of real sockets, or the real garbage collector.
func init() {
	simulator.UseRealTime(TestSlowReaderHoldsBoundedMemoryAndGetsEveryReply, TestPipelineLargerThanSocketBuffersDoesNotDeadlock,
		TestLargeReadBehindAWriteLeavesMemoryForOthers, TestLargeCommandWaitsForACollectionAboveTheHeapLimit)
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
	refused.requireExchange("MULTI", "+OK", write, "+QUEUED", write, "-OOM...", "EXEC", "-EXECABORT...", "SET {b}k 1", "-UNAVAILABLE...")
	refused.requireExchange("EXISTS {b}k", ":0")
	holder.requireExchange("EXEC", "*9...")
}

func TestRandomCommandsAndDisconnectsLeaveNoMemory(t *testing.T) {
	r, random := startTwoShards(t, longTimeout), rand.New(rand.NewPCG(1, 2))
	r.connectClient().requireExchange("SETRANGE {a}large 1500000 v", ":1500001")
	inputs := []string{
		"MULTI", "EXEC", "DISCARD", "WATCH {a}k", "WATCH {b}k", "UNWATCH", "INCR {a}k", "INCR {b}k", "GET {a}large",
		"PING", "HELLO 3", "RESET",
		"BLPOP {a}l {b}l 0.001", "DBSIZE", "EVAL return 0", "AUTH default x", "CLIENT TRACKING ON", "GET {b}k", "GET", "*1\r\n$9",
	}
	for range 200 {
		client := r.connectClient()
		for range random.IntN(30) {
			_, _ = io.WriteString(client.conn, inputs[random.IntN(len(inputs))]+"\r\n") // A protocol error closes the connection.
			time.Sleep(time.Duration(random.IntN(3)) * 500 * time.Microsecond)
		}
		require.NoError(t, client.conn.Close())
	}
	r.waitUntil("only the idle connection is left", func() bool { return r.GetMetric("connected_clients") == 1 })
	r.stop()
}

func TestLargeResultsOfWritesDoNotWaitOnTheirNode(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	defer r.pauseShard()()
	client, value := r.connectClient(), strings.Repeat("v", 4_000_000)
	client.requireExchange("HELLO 2", "*14...", "SET {a}k "+value, "+OK")
	client.sendCommands("GET {b}k", "GETDEL {a}k")
	time.Sleep(time.Second)
	r.cluster.Kill(r.cluster.FindLeader(1))
	client.requireReplies("-UNAVAILABLE...", "$4000000 "+value)
}

func TestLargeReadBehindAWriteLeavesMemoryForOthers(t *testing.T) {
	const memoryBytes, valueBytes = 16 << 20, 30 << 20
	r := startTwoShards(t, router.Config{RequestTimeout: time.Minute, ClientMemoryBytes: memoryBytes})
	client := r.connectClient()
	client.requireExchange(fmt.Sprint("SETRANGE large ", valueBytes-1, " v"), fmt.Sprint(":", valueBytes))
	client.sendCommands("EXPIRE large 1000", "GET large")
	_, err := io.ReadFull(client.conn, make([]byte, 100))
	require.NoError(t, err)
	require.Less(t, r.GetMetric("client_memory_bytes"), int64(memoryBytes*3/4))
	_, err = io.CopyN(io.Discard, client.conn, valueBytes-100)
	require.NoError(t, err)
}

func TestArgumentsAreChargedBeforeTheyAreAllocated(t *testing.T) {
	r := startTwoShards(t, router.Config{RequestTimeout: time.Minute, ClientMemoryBytes: 4 << 20})
	for name, count := range map[string]int{"MGET": 200_000, "INFO": 50_000, "COMMAND GETKEYS MGET": 50_000, "UNSUBSCRIBE": 10_000} {
		client := r.connectClient()
		client.requireExchange("HELLO 2", "*14...")
		client.requireExchange(name+strings.Repeat(" k", count), "-OOM...")
		client.requireExchange("EXISTS"+strings.Repeat(" k", 10_000), ":0")
	}
}

func TestCachedScriptIsChargedBeforeItIsShown(t *testing.T) {
	r := startTwoShards(t, router.Config{RequestTimeout: time.Minute, ClientMemoryBytes: 1 << 20})
	holder, client := r.connectClient(), r.connectClient()
	client.requireExchange("HELLO 2", "*14...")
	show := "SCRIPT SHOW " + strings.TrimPrefix(client.callCommand("SCRIPT LOAD --"+strings.Repeat("x", 200_000)), "$40 ")
	holder.requireExchange("MULTI", "+OK")
	for range 90 {
		holder.requireExchange("SET k "+strings.Repeat("v", 10<<10), "+QUEUED")
	}
	client.requireExchange(show, "-OOM...")
	holder.requireExchange("DISCARD", "+OK")
	client.requireExchange(show, "$200002...")
}

func TestResultsOfWritesAboveClientMemoryReachClientsThatRead(t *testing.T) {
	requireVirtualTime(t)
	const clientCount, valueBytes = 8, 8 << 20
	r := startTwoShards(t, router.Config{RequestTimeout: time.Minute, ClientMemoryBytes: 16 << 20})
	var clients []*testClient
	for index := range clientCount {
		clients = append(clients, r.connectClient())
		clients[index].requireExchange(fmt.Sprint("SETRANGE {a}", index, " ", valueBytes-1, " v"), fmt.Sprint(":", valueBytes))
	}
	for index, client := range clients {
		client.sendCommands(fmt.Sprint("GETDEL {a}", index))
	}
	time.Sleep(300 * time.Millisecond)
	var readers errgroup.Group
	for _, client := range clients {
		readers.Go(func() error {
			_, err := io.CopyN(io.Discard, client.conn, valueBytes)
			return err
		})
	}
	require.NoError(t, readers.Wait())
}

func TestLargeCommandWaitsForACollectionAboveTheHeapLimit(t *testing.T) {
	r := startTwoShards(t, longTimeout)
	client := r.connectClient()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	r.SetHeapLimit(1)
	client.requireExchange("ECHO "+strings.Repeat("v", 200_000), "$200000...")
	runtime.ReadMemStats(&after)
	require.Greater(t, after.NumForcedGC, before.NumForcedGC)
}

func TestWatchedKeysAreChargedWithTheirCopies(t *testing.T) {
	const keyCount, minBytesPerKey = 5000, 180
	r := startTwoShards(t, longTimeout)
	words := []string{"WATCH"}
	for index := range keyCount {
		words = append(words, fmt.Sprint("{b}", index))
	}
	client := r.connectClient()
	client.requireExchange(strings.Join(words, " "), "+OK")
	client.requireExchange("PING", "+PONG")
	require.Greater(t, r.GetMetric("client_memory_bytes"), int64(keyCount*minBytesPerKey))
}

func TestPopsOnSeveralSlotsHaveTheirOwnMemoryBudget(t *testing.T) {
	for name, c := range map[string]struct {
		admittedCount int
		formatKey     func(index int) string
	}{
		"repeated keys": {1, func(index int) string { return fmt.Sprintf("{%c}%080d", "ab"[index%2], index) }},
		"many slots":    {4, func(index int) string { return fmt.Sprint("key", index) }},
	} {
		r := startTwoShards(t, router.Config{RequestTimeout: time.Minute, ClientMemoryBytes: 16 << 20})
		pop := "BLPOP"
		for index := range 250 {
			pop += " " + c.formatKey(index)
		}
		// These pops would fill the budget if they kept their memory.
		for range c.admittedCount + 1 {
			r.connectClient().requireExchange(pop+" 0.001", "*-1")
		}
		for range c.admittedCount {
			r.connectClient().sendCommands(pop + " 0")
		}
		r.waitUntilBlocked(c.admittedCount)
		require.Less(t, r.GetMetric("client_memory_bytes"), int64(1<<20), name)
		r.connectClient().requireExchange(pop+" 0", "-CLUSTERDOWN: OOM...")
	}
}
