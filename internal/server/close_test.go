package server

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/clientconn"
)

// startUnreadPop returns a client whose committed pop has a reply of valueBytes that it has not read.
func startUnreadPop(s *testShard, valueBytes int) (popper *testClient, expectedReply string) {
	value, observer := strings.Repeat("v", valueBytes), s.connect()
	observer.requireExchange("RPUSH {b}queue "+value, ":1")
	popper = s.connect()
	popper.sendRaw("*2\r\n$4\r\nLPOP\r\n$8\r\n{b}queue\r\n")
	waitUntil(s.t, "the pop has committed", func() bool { return observer.call("LLEN {b}queue") == ":0" })
	return popper, fmt.Sprintf("$%d\r\n%s\r\n", valueBytes, value)
}

func TestCloseDeliversTheReplyOfACommittedCommand(t *testing.T) {
	// The smaller reply exceeds the client's receive buffer, but its write does not block.
	for _, valueBytes := range []int{clientconn.MaxUnsentBytes, 8 << 20} {
		s := startTestShard(t, Config{ReplyDrainTimeout: testTimeout})
		popper, expected := startUnreadPop(s, valueBytes)
		var closing sync.WaitGroup
		closing.Go(s.findLeader().server.Close)
		time.Sleep(2 * clientconn.LingerTimeout)
		popper.sendRaw("*1\r\n$4\r\nPING\r\n")
		reply, err := popper.reader.ReadRaw()
		require.NoError(t, err, "valueBytes %d", valueBytes)
		require.True(t, expected == string(reply), "valueBytes %d", valueBytes)
		closing.Wait()
	}
}

func TestCloseDisconnectsAClientThatDoesNotRead(t *testing.T) {
	for _, valueBytes := range []int{clientconn.MaxUnsentBytes, 8 << 20} {
		s := startTestShard(t, Config{ReplyDrainTimeout: time.Millisecond})
		startUnreadPop(s, valueBytes)
		server := s.findLeader().server
		go server.Close()
		waitUntil(t, "all connections are closed", func() bool { return len(server.listClients()) == 0 })
	}
}

func TestStoppingNodeWaitsForARedirectedConnectionOfNodeRedis(t *testing.T) {
	s := startTestShard(t, Config{})
	redirected, idle, other := s.connect(), s.connect(), s.connect()
	idle.requireExchange("CLIENT SETINFO LIB-NAME node-redis", "+OK")
	other.requireExchange("GET {a}k", formatMoved(15495, foreignAddress))
	server := s.findLeader().server
	isDrained := func(timeout time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		server.DrainRedirectedClients(ctx)
		return ctx.Err() == nil
	}
	require.True(t, isDrained(redirectDrainAge/2))
	redirected.requireExchange("CLIENT SETINFO LIB-NAME node-redis", "+OK", "GET {a}k", formatMoved(15495, foreignAddress))
	redirected.requireExchange("PING", "+PONG") // The redirect is recorded after its reply.
	require.False(t, isDrained(50*time.Millisecond))
	require.NoError(t, redirected.conn.Close())
	require.True(t, isDrained(redirectDrainAge/2))
}

func TestCloseAcceptsInputUntilIoredisCloses(t *testing.T) {
	s := startTestShard(t, Config{ReplyDrainTimeout: testTimeout})
	busy, server := s.connect(), s.findLeader().server
	busy.requireExchange("CLIENT SETINFO LIB-NAME ioredis", "+OK")
	go server.Close()
	_, err := busy.reader.ReadRaw()
	require.Error(t, err)
	// The second write to a closed socket fails.
	for range 3 {
		time.Sleep(clientconn.LingerTimeout)
		busy.sendRaw("*1\r\n$4\r\nPING\r\n")
	}
	require.NoError(t, busy.conn.Close())
	waitUntil(t, "all connections are closed", func() bool { return len(server.listClients()) == 0 })
}
