package server

import (
	"crypto/tls"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
