package server

import (
	"crypto/tls"
	"testing"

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
