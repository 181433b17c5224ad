package server

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/shard"
)

func TestEffectsBeyondTheBudgetRollBack(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 8 << 20})
	client := s.connect()
	client.requireExchange("SETRANGE {b}source 20000000 x", ":20000001", "MULTI", "+OK", "SET {b}k 1", queued, "BITOP NOT {b}inverse {b}source", queued)
	require.Contains(t, client.call("EXEC"), membudget.ErrExhausted.Error())
	// Outside a transaction the result is written in parts, each of which fits.
	client.requireExchange("EXISTS {b}k {b}inverse", ":0", "BITOP NOT {b}inverse {b}source", ":20000001")
}

func TestRefusedRequestRunsAgainWhenMemoryIsFree(t *testing.T) {
	const limitBytes = 8 << 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes})
	client, server := s.connect(), s.findLeader().server
	client.requireExchange("SETRANGE {b}source 500000 x", ":500001")
	// The test stands in for a large request that has the lease and all memory.
	other, claim := membudget.Reservation{Budget: &server.bufferBudget}, &scheduler.Claim{}
	other.Grow(limitBytes)
	require.True(t, server.memory.Request(claim, limitBytes))
	client.send("MULTI", "BITOP NOT {b}inverse {b}source", "EXEC")
	waitUntil(t, "the transaction waits for the lease", func() bool { return server.memory.CountWaiters() == 1 })
	other.Release()
	server.memory.Release(claim)
	client.requireReplies("+OK", queued, "*1 :500001")
}

func TestWriteBeyondClientMemoryBorrowsFromTheRecordCache(t *testing.T) {
	s, command := startTestShard(t, Config{ClientMemoryBytes: 8 << 20}), []byte("MSET")
	for index := range 13_000 {
		command = fmt.Appendf(command, " {b}%07d %0100d", index, index)
	}
	s.connect().requireExchange(string(command), "+OK", "DBSIZE", ":13000")
}

func TestLargeStringIsWrittenInParts(t *testing.T) {
	// The input fits the budget, but not together with the effects of one entry.
	s := startTestShard(t, Config{ClientMemoryBytes: 12 << 20})
	client, value := s.connect(), strings.Repeat("0123456", 600_000)+strings.Repeat("\x01", 5)
	client.requireExchange("SET {b}k old EX 1000", "+OK", "SET {b}k "+value+" KEEPTTL GET", "$3 old", "PERSIST {b}k", ":1")
	require.True(t, client.call("GET {b}k") == fmt.Sprintf("$%d %s", len(value), value), "the value differs")
}

func TestOnlyEffectsStayChargedUntilTheCommit(t *testing.T) {
	const effectBytes, scratchBytes = 100 << 10, 256 << 10
	budget, b := &membudget.Budget{LimitBytes: 1 << 20}, &batch{}
	b.meter.Budget, b.memory.Budget = budget, budget
	b.meter.Start()
	require.True(t, b.meter.ChargeScratch(scratchBytes) && b.meter.Charge(effectBytes))
	b.meter.Stop()
	b.keepMemory(shard.Result{})
	require.EqualValues(t, effectBytes, budget.GetUsedBytes())
}

// Together the transactions are five times the budget, so each must wait in its socket for the earlier ones.
func TestConcurrentLargeTransactionsAllCommit(t *testing.T) {
	const clientCount, commandCount = 40, 20
	s, value := startTestShard(t, Config{ClientMemoryBytes: 8 << 20}), strings.Repeat("v", 50_000)
	var clients []*testClient
	for index := range clientCount {
		var output resp.Writer
		output.WriteCommand("MULTI")
		for keyIndex := range commandCount {
			output.WriteCommand("SET", fmt.Sprint("{b}", index, ":", keyIndex), value)
		}
		output.WriteCommand("EXEC")
		client := s.connect()
		go func() {
			// During the pause, all transactions hold as much as they can without a claim. A failure leaves replies missing.
			_, _ = client.conn.Write(output.Bytes()[:maxUnclaimedBytes])
			time.Sleep(200 * time.Millisecond)
			_, _ = client.conn.Write(output.Bytes()[maxUnclaimedBytes:])
		}()
		clients = append(clients, client)
	}
	for _, client := range clients {
		client.requireReplies("+OK")
		client.requireReplies(slices.Repeat([]string{queued}, commandCount)...)
		client.requireReplies(fmt.Sprint("*", commandCount, strings.Repeat(" +OK", commandCount)))
	}
}

// The kernel announces the reset only once, before the node reads the input that precedes it.
func TestResetBehindAnIncompleteRequestClosesTheConnection(t *testing.T) {
	const limitBytes = 8 << 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes})
	client, server, claim := s.connect(), s.findLeader().server, &scheduler.Claim{}
	require.True(t, server.memory.Request(claim, limitBytes))
	client.sendRaw("*3\r\n$3\r\nSET\r\n$4\r\n{b}k\r\n$2000000\r\n" + strings.Repeat("v", clientconn.InputBufferBytes+1000))
	waitUntil(t, "the rest of the request waits in the socket", func() bool { return server.memory.CountWaiters() == 1 })
	require.NoError(t, client.conn.(*net.TCPConn).SetLinger(0))
	require.NoError(t, client.conn.Close())
	s.connect().requireExchange("PING", "+PONG")
	server.memory.Release(claim)
	waitUntil(t, "the connection is closed", func() bool { return len(server.listClients()) == 1 })
}

func TestRejectedLargeCommandReleasesItsClaim(t *testing.T) {
	s := startTestShard(t, Config{MemoryLease: time.Hour, ClientMemoryBytes: 16 << 20})
	value := strings.Repeat("v", 3<<20)
	require.Contains(t, s.connect().call("GET {b}k "+value), "wrong number of arguments")
	s.connect().requireExchange("EXISTS {b}"+value[:10]+" {b}k", ":0", "LPOS {b}k "+value, "$-1")
}

func TestRepliesOfServerCommandsAreChargedToClientMemory(t *testing.T) {
	client := startTestShard(t, Config{ClientMemoryBytes: 512 << 10}).connect()
	for _, line := range []string{
		"COMMAND DOCS" + strings.Repeat(" cluster", 500), "COMMAND INFO" + strings.Repeat(" cluster", 500), "CLUSTER SLOT-STATS ORDERBY key-count",
	} {
		require.True(t, strings.Contains(client.call(line), membudget.ErrExhausted.Error()), "%.20s", line)
		client.requireExchange("ECHO text", "$4 text")
	}
}

func TestWaitForTheLeaseDelaysNoOtherRequestAndNoCutover(t *testing.T) {
	const limitBytes = 8 << 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes, MemoryLease: time.Hour})
	client, neighbor, server := s.connect(), s.connect(), s.findLeader().server
	neighbor.requireExchange("SETRANGE {b}source 500000 x", ":500001")
	other, claim := membudget.Reservation{Budget: &server.bufferBudget}, &scheduler.Claim{}
	other.Grow(limitBytes)
	require.True(t, server.memory.Request(claim, limitBytes))
	defer server.memory.Release(claim)
	client.send("INCR {b}count", "MULTI", "INCR {b}count", "BITOP NOT {b}inverse {b}source", "EXEC")
	waitUntil(t, "the transaction waits for the lease", func() bool { return server.memory.CountWaiters() == 1 })
	other.Release()
	neighbor.requireExchange("INCR {b}count", ":2")
	s.handOff(slot.HashKey([]byte("b")))
	require.Equal(t, 1, server.memory.CountWaiters())
}

func TestWokenBlockingCommandDoesNotOutwaitABusyLessee(t *testing.T) {
	const limitBytes = 8 << 20
	s := startTestShard(t, Config{ClientMemoryBytes: limitBytes})
	client, neighbor, server := s.connect(), s.connect(), s.findLeader().server
	neighbor.requireExchange("RPUSH {b}source "+strings.Repeat("v", 500_000), ":1", "PING", "+PONG")
	client.send("BLMOVE {b}list {b}target LEFT LEFT 0")
	waitUntil(t, "the client is blocked", func() bool { return strings.Contains(neighbor.call("INFO clients"), "blocked_clients:1") })
	other, claim := membudget.Reservation{Budget: &server.bufferBudget}, &scheduler.Claim{}
	other.Grow(limitBytes)
	require.True(t, server.memory.Request(claim, limitBytes))
	defer server.memory.Release(claim)
	defer other.Release()
	neighbor.requireExchange("RENAME {b}source {b}list", "+OK", "LLEN {b}list", ":1")
	require.Contains(t, client.receive(), membudget.ErrExhausted.Error())
	require.False(t, server.memory.Request(&scheduler.Claim{Wake: func() {}}, limitBytes), "the first lessee still has the lease")
}

func TestClientListIsChargedToClientMemory(t *testing.T) {
	s := startTestShard(t, Config{ClientMemoryBytes: 128 << 10})
	operator := s.connect()
	require.Contains(t, operator.call("CLIENT LIST"), "addr=")
	for range 100 {
		s.connect().requireExchange("CLIENT SETNAME "+strings.Repeat("n", 1000), "+OK")
	}
	require.Contains(t, operator.call("CLIENT LIST"), membudget.ErrExhausted.Error())
}
