package server

import (
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

func (s *testShard) connectWithTLS(config *tls.Config) *testClient {
	s.t.Helper()
	conn, err := tls.Dial("tcp", s.findLeader().address, config)
	require.NoError(s.t, err)
	return newTestClient(s.t, conn)
}

func TestCloseNotifyEndsABlockedPop(t *testing.T) {
	serverTLS, clientTLS := createCertificates(t)
	s := startTestShard(t, Config{TLS: serverTLS})
	closing, staying := s.connectWithTLS(clientTLS), s.connectWithTLS(clientTLS)
	closing.send("BLPOP {b}list 0")
	s.waitForBlockedClients(1)
	staying.send("BLPOP {b}list 0")
	s.waitForBlockedClients(2)
	staying.send("ECHO later")
	closing.send("ECHO later")
	require.NoError(t, closing.conn.(*tls.Conn).CloseWrite())
	s.waitForBlockedClients(1)
	s.connectWithTLS(clientTLS).requireExchange("RPUSH {b}list x y", ":2", "LLEN {b}list", ":1")
	staying.requireReplies("*2 $7 {b}list $1 x", "$5 later")
}

func TestOversizedHandshakeIsRefused(t *testing.T) {
	serverTLS, _ := createCertificates(t)
	client := startTestShard(t, Config{TLS: serverTLS, AuthTimeout: time.Hour}).connect()
	// Each record has 16 KiB, and the first starts a ClientHello of 65,000 bytes.
	record := "\x16\x03\x01\x40\x00" + "\x01\x00\xfd\xe8" + strings.Repeat("\x00", 16<<10-4)
	client.sendRaw(strings.Repeat(record, 3))
	client.requireClosed()
}

func TestStalledHandshakesAreBoundedAndExcludeNoClient(t *testing.T) {
	serverTLS, clientTLS := createCertificates(t)
	s := startTestShard(t, Config{TLS: serverTLS, AuthTimeout: time.Hour, ClientMemoryBytes: 64 << 10})
	stalled := s.connect()
	stalled.sendRaw("\x16\x03\x01\x00\x01\x01")
	stalled.requireClosed()
	waitUntil(t, "a handshake completes", func() bool {
		conn, err := tls.Dial("tcp", s.findLeader().address, clientTLS)
		return err == nil && conn.Close() == nil
	})
}

func TestHandshakesOfDistantClientsOverlap(t *testing.T) {
	const clientCount = 100
	serverTLS, clientTLS := createCertificates(t)
	s := startTestShard(t, Config{TLS: serverTLS, AuthTimeout: time.Hour, ClientMemoryBytes: clientCount * 48 << 10})
	// No client sends its second flight before all have received the server's.
	var answered sync.WaitGroup
	answered.Add(clientCount)
	clientTLS.ServerName, clientTLS.VerifyConnection = "127.0.0.1", func(tls.ConnectionState) error {
		answered.Done()
		answered.Wait()
		return nil
	}
	var clients []*testClient
	results := make(chan error, clientCount)
	for range clientCount {
		conn := tls.Client(s.connect().conn, clientTLS)
		clients = append(clients, newTestClient(t, conn))
		go func() { results <- conn.Handshake() }()
	}
	for range clients {
		require.NoError(t, <-results)
	}
	for _, client := range clients {
		client.requireExchange("PING", "+PONG")
	}
}

func TestFollowerServesReadsWithTLSAfterOneHasTimedOut(t *testing.T) {
	serverTLS, clientTLS := createCertificates(t)
	s := startTestShard(t, Config{TLS: serverTLS})
	s.connectWithTLS(clientTLS).requireExchange("SET {b}k v", "+OK")
	conn, err := tls.Dial("tcp", s.findFollowers()[0].address, clientTLS)
	require.NoError(t, err)
	follower := newTestClient(t, conn)
	follower.requireExchange("READONLY", "+OK")
	s.applyMutex.Lock()
	resumeApply := sync.OnceFunc(s.applyMutex.Unlock)
	defer resumeApply()
	leader := s.findLeader().shard
	commitIndex := leader.GetReplica().GetStatus().LastIndex
	go func() { _, _ = leader.GetLeader().ProposeMarker(t.Context(), nil) }() // Only its effect on the apply matters.
	waitUntil(t, "the marker is committed", func() bool { return leader.GetReplica().GetStatus().CommitIndex > commitIndex })
	waitUntil(t, "a read times out", func() bool { return strings.HasPrefix(follower.call("GET {b}k"), "-MOVED") })
	resumeApply()
	s.connectWithTLS(clientTLS).requireExchange("SET {b}k v", "+OK")
	// A stall of the test can make further reads time out, but the estimate of buffered input covers thousands.
	for refusedCount := 0; follower.call("GET {b}k") != "$1 v"; refusedCount++ {
		require.Less(t, refusedCount, 100)
		time.Sleep(10 * time.Millisecond)
	}
}

// coalescingConn sends the writes since its last read as one segment.
type coalescingConn struct {
	net.Conn
	unsent []byte
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.unsent = append(c.unsent, data...)
	return len(data), nil
}

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	if _, err := c.Conn.Write(c.unsent); err != nil {
		return 0, err
	}
	c.unsent = nil
	return c.Conn.Read(buffer)
}

func TestFollowerRedirectsALongPipelineWithTLSAfterAForwardedWrite(t *testing.T) {
	serverTLS, clientTLS := createCertificates(t)
	s := startTestShard(t, Config{TLS: serverTLS, Endpoint: &transport.Endpoint{}, ForwardingTimeout: testTimeout})
	node, leaderAddress := s.findFollowers()[0], s.findLeader().address
	waitUntil(t, "the follower knows the leader", func() bool { return node.view.LocateSlot(slotOfB) == leaderAddress })
	conn, err := net.Dial("tcp", node.address)
	require.NoError(t, err)
	clientTLS.ServerName = "127.0.0.1"
	follower := newTestClient(t, tls.Client(&coalescingConn{Conn: conn}, clientTLS))
	follower.requireExchange("READONLY", "+OK", "CLIENT SETINFO LIB-NAME ioredis", "+OK")
	// The write has its own record, so the server parses it while the pings are unread.
	requireWriteReply := func(expected string, pingCount int) {
		follower.sendRaw("*2\r\n$4\r\nINCR\r\n$4\r\n{b}k\r\n")
		follower.sendRaw(strings.Repeat("*1\r\n$4\r\nPING\r\n", pingCount))
		follower.requireReplies(append([]string{expected}, slices.Repeat([]string{"+PONG"}, pingCount)...)...)
	}
	// Under pressure the server reads only clientconn.ProbeBytes ahead, so it must estimate the input behind the forwarded write.
	pressure := membudget.Reservation{Budget: node.server.GetClientMemory()}
	pressure.Grow(int(pressure.Budget.LimitBytes * 5 / 8))
	requireWriteReply(":1", clientconn.ProbeBytes/8)
	pressure.Release()
	for range 3 {
		follower.requireExchange("PING", "+PONG")
	}
	requireWriteReply(formatMoved(slotOfB, leaderAddress), maxInputBehindForwardedWrite/2)
}
