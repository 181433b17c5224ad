package clientconn

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/server/auth"
)

const (
	testTimeout        = time.Minute
	defaultMemoryBytes = 256 << 20
)

// echoServer returns the input of its TLS connections.
type echoServer struct {
	t           *testing.T
	address     string
	clientTLS   *tls.Config
	limiter     *HandshakeLimiter
	established chan *Conn
}

type echoConnection struct {
	Conn
	poller *Poller
}

func (c *echoConnection) HandleReady() { go c.echoInput() }
func (c *echoConnection) HandleWake()  { go c.echoInput() }

func (c *echoConnection) echoInput() {
	for buffer := make([]byte, InputBufferBytes); ; {
		c.CollectReadiness()
		count, err := c.Stream.Read(buffer)
		switch {
		case count > 0:
			_, _ = c.Stream.Write(buffer[:count]) // The next read meets the error again.
		case !errors.Is(err, ErrWouldBlock):
			c.CloseAfterLinger(c.poller, LingerTimeout)
			return
		case c.TryRelease():
			return
		}
	}
}

func startEchoServer(t *testing.T, memoryBytes int64) *echoServer {
	directory := t.TempDir()
	require.NoError(t, auth.IssueCertificates(directory, []string{"127.0.0.1"}, time.Hour))
	serverSecurity, err := auth.ServerOptions{TLSDirectory: auth.GetHostDirectory(directory, "127.0.0.1")}.Load()
	require.NoError(t, err)
	clientSecurity, err := auth.ClientOptions{AuthorityFile: filepath.Join(directory, auth.AuthorityFileName)}.Load()
	require.NoError(t, err)
	clientSecurity.TLS.ServerName = "127.0.0.1"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	poller := startTestLoop(t).Poller
	server := &echoServer{t, listener.Addr().String(), clientSecurity.TLS, NewHandshakeLimiter(memoryBytes), make(chan *Conn, 8)}
	budget := &membudget.Budget{LimitBytes: memoryBytes}
	serveConnection := func(accepted *net.TCPConn) {
		c := &echoConnection{poller: poller}
		c.Handler = c
		err := errors.Join(c.Open(accepted, budget), accepted.Close(), poller.Add(&c.Conn))
		if err != nil || c.PerformHandshake(serverSecurity.ClientTLS, server.limiter, time.Hour) != nil {
			c.CloseAfterLinger(poller, LingerTimeout)
			return
		}
		server.established <- &c.Conn
		c.echoInput()
	}
	go func() {
		_ = AcceptConnections(t.Context(), listener, slog.Default(), func(conn *net.TCPConn) { go serveConnection(conn) })
	}()
	return server
}

func (s *echoServer) dialTCP() net.Conn {
	conn, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(s.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn
}

func requireEcho(t *testing.T, conn net.Conn, message string) {
	t.Helper()
	_, err := io.WriteString(conn, message)
	require.NoError(t, err)
	received := make([]byte, len(message))
	_, err = io.ReadFull(conn, received)
	require.NoError(t, err)
	require.Equal(t, message, string(received))
}
