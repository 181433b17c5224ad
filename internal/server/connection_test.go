package server

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/storage/storagetest"
)

func TestPipelineKeepsReplyOrder(t *testing.T) {
	startTestShard(t, Config{}).connect().requireExchange(
		"SET {b}k 1", "+OK",
		"PING", "+PONG",
		"INCR {b}k", ":2",
		"GET {a}k", "-MOVED 15495 "+foreignAddress,
		"LPUSH {b}k x", "-WRONGTYPE Operation against a key holding the wrong kind of value",
		"NOPE x", "-ERR unknown command 'NOPE', with args beginning with: 'x' ",
		"GET", "-ERR wrong number of arguments for 'get' command",
		"MGET {b}k {c}k", "-CROSSSLOT Keys in request don't hash to the same slot",
		"GET {b}k", "$1 2",
	)
}

func TestFragmentedAndInlineCommands(t *testing.T) {
	client := startTestShard(t, Config{}).connect()
	for _, character := range "*3\r\n$3\r\nSET\r\n$4\r\n{b}k\r\n$1\r\nv\r\nGET '{b}k'\n" {
		client.sendRaw(string(character))
	}
	client.requireReplies("+OK", "$1 v")
}

func TestMalformedInputIsAnsweredAfterEarlierReplies(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	client.sendRaw("SET {b}k 1\r\n*1\r\n:1\r\nSET {b}k 2\r\n")
	client.requireReplies("+OK", "-ERR Protocol error: expected '$', got ':'")
	client.requireClosed()
	s.connect().requireExchange("GET {b}k", "$1 1")
}

func TestHTTPRequestIsNotExecuted(t *testing.T) {
	s := startTestShard(t, Config{})
	client := s.connect()
	client.sendRaw("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET {b}k 1\r\n")
	client.requireClosed()
	s.connect().requireExchange("GET {b}k", "$-1")
}

func TestOversizedArgumentLeavesConnectionUsable(t *testing.T) {
	largest := strings.Repeat("v", command.MaxArgumentBytes)
	// With followers, a leader hands over if a busy machine makes its write of 32 MiB slow.
	startReplicas(t, Config{}, 1, 1).connect().requireExchange(
		"SET {b}k v"+largest, "-ERR argument size in bytes is 33554433, which exceeds the limit of 33554432",
		"EXISTS {b}k", ":0",
		"SET {b}k "+largest, "+OK",
		"STRLEN {b}k", ":33554432",
	)
}

func TestHalfClosedClientGetsRepliesAndEndOfFile(t *testing.T) {
	s := startTestShard(t, Config{})
	for range 50 {
		client := s.connect()
		client.send("SET {b}k 1")
		require.NoError(t, client.conn.(*net.TCPConn).CloseWrite())
		client.requireReplies("+OK")
		client.requireClosed()
	}
}

func TestPipelineLargerThanSocketBuffersDoesNotDeadlock(t *testing.T) {
	const commandCount = 4000
	client := startTestShard(t, Config{}).connect()
	padding := strings.Repeat("x", 10_000)
	var commands []string
	for index := range commandCount {
		commands = append(commands, fmt.Sprintf("ECHO %04d%s", index, padding))
	}
	client.send(commands...)
	for index := range commandCount {
		require.Equal(t, fmt.Sprintf("$10004 %04d%s", index, padding), client.receive())
	}
}

func TestStreamedReplyIsASnapshotAndBlocksNoWriter(t *testing.T) {
	t.Run("unflushed", func(t *testing.T) { checkStreamedReply(t, false) })
	t.Run("flushed", func(t *testing.T) { checkStreamedReply(t, true) })
}

func checkStreamedReply(t *testing.T, isFlushed bool) {
	const elementCount = 20_000
	s := startTestShard(t, Config{})
	reader, writer := s.connect(), s.connect()
	element := strings.Repeat("e", 1000)
	for index := range elementCount / 1000 {
		writer.requireExchange("RPUSH {b}list"+strings.Repeat(" "+element, 1000), fmt.Sprintf(":%d", 1000*(index+1)))
	}
	// A write is acknowledged before it applies. The marker applies after it.
	_, err := s.findLeader().shard.GetLeader().ProposeMarker(t.Context(), nil)
	require.NoError(t, err)
	if isFlushed {
		storagetest.Flush(t, s.findLeader().shard.Store())
	}
	reader.send("LRANGE {b}list 0 -1", "PING")
	header := make([]byte, len("*20000\r\n"))
	_, err = reader.conn.Read(header)
	require.NoError(t, err)
	require.Equal(t, "*20000\r\n", string(header))

	writer.requireExchange("DEL {b}list", ":1")
	// Of the 20 MB, only the first megabyte and one piece are in memory.
	require.Less(t, s.findLeader().server.GetStats().ClientMemoryBytes, int64(2<<20))
	for range elementCount {
		reader.requireReplies("$1000 " + element)
	}
	reader.requireReplies("+PONG")
}

func TestSlowReaderIsDisconnectedUnderMemoryPressure(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 40 << 20})
	client, server := s.connect(), s.findLeader().server
	client.requireExchange("SET {b}k "+strings.Repeat("v", 24<<20), "+OK")
	// A transaction's reply is buffered whole.
	client.requireExchange("MULTI", "+OK", "GET {b}k", queued, "GET {b}k", queued,
		"EXEC", "-EXECABORT Transaction rolled back because command 2 (get) failed: "+membudget.ErrExhausted.Error())

	slowReader := s.connect()
	slowReader.requireExchange("MULTI", "+OK", "GET {b}k", queued)
	slowReader.send("EXEC")
	waitUntil(t, "the slow reader is disconnected", func() bool { return server.GetStats().ConnectedClients == 1 })
	require.Zero(t, server.GetStats().ClientMemoryBytes)
}

func TestSlowReadersOfSmallRepliesCountAgainstTheBudget(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 2 * stalledBatchBytes})
	client, server := s.connect(), s.findLeader().server
	client.requireExchange("SET {b}k "+strings.Repeat("v", 50_000), "+OK")
	// One reader at a time stalls. Beside two stalled readers a GET is refused with OOM, and the short refusals of the
	// remaining pipeline fit the socket, so that its connection rightly stays open.
	for range 4 {
		slowReader := s.connect()
		slowReader.requireExchange("PING", "+PONG")
		slowReader.sendRaw(strings.Repeat("GET {b}k\n", 1000))
		waitUntil(t, "the slow reader is disconnected and its memory is released", func() bool {
			stats := server.GetStats()
			return stats.ConnectedClients == 1 && stats.ClientMemoryBytes == 0
		})
	}
	require.Zero(t, server.GetStats().UnavailableReplies)
	client.requireExchange("STRLEN {b}k", ":50000")
}

// The kernel's send buffers are outside the budget, and would hold 4 MB for each client.
func TestSlowReaderLeavesLittleInTheKernel(t *testing.T) {
	s := startTestShard(t, Config{})
	client, server := s.connect(), s.findLeader().server
	require.NoError(t, client.conn.(*net.TCPConn).SetReadBuffer(64<<10))
	client.requireExchange("SET {b}k "+strings.Repeat("v", 50_000), "+OK")
	client.sendRaw(strings.Repeat("GET {b}k\n", 1000))
	waitUntil(t, "the write blocks", func() bool { return server.GetStats().ClientMemoryBytes >= stalledBatchBytes })
	require.Less(t, server.counters.OutputBytes.Load(), int64(1<<20))
}

func TestCommandBeyondTheMemoryBudgetIsRefused(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 1 << 20})
	client := s.connect()
	client.requireExchange("SET {b}k "+strings.Repeat("v", 2<<20), "-CLUSTERDOWN: "+membudget.ErrExhausted.Error())
	client.requireClosed()
	s.connect().requireExchange("EXISTS {b}k", ":0")
}

func TestConnectionsBeyondMaxClientsAreRejected(t *testing.T) {
	s := startTestShard(t, Config{MaxClients: 1})
	first := s.connect()
	first.requireExchange("PING", "+PONG")
	second := s.connect()
	second.requireReplies("-ERR max number of clients reached")
	second.requireClosed()
	first.requireExchange("QUIT", "+OK")
	first.requireClosed()
}

func TestWarmRequestPathDoesNotAllocate(t *testing.T) {
	const pipelineDepth = 200
	client := startTestShard(t, Config{}).connect()
	// EXISTS takes the whole path to the reply barrier, and copies no value.
	request := []byte(strings.Repeat("*2\r\n$6\r\nEXISTS\r\n$4\r\n{b}k\r\n", pipelineDepth))
	allocationCount := testing.AllocsPerRun(100, func() {
		_, err := client.conn.Write(request)
		for index := 0; index < pipelineDepth && err == nil; index++ {
			_, err = client.reader.ReadRaw()
		}
		require.NoError(t, err)
	})
	// What remains is one quorum round of three replicas for the whole pipeline.
	require.Less(t, allocationCount, float64(pipelineDepth))
}

func TestConnectionAcceptedDuringShutdownIsClosedWithoutAnError(t *testing.T) {
	node := startTestShard(t, Config{}).findLeader()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client := dialTestClient(t, listener.Addr().String())
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	node.stop()
	node.server.admitConnection(accepted)
	received, err := io.ReadAll(client.conn)
	require.NoError(t, err)
	require.Empty(t, string(received))
	require.Zero(t, node.server.counters.RejectedConnectionCount.Load())
}
