package respclient

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
)

// startServer answers each command with getReply's result, and closes the connection if that is empty.
func startServer(t *testing.T, getReply func() string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func(c *Connection) {
				defer c.Close()
				for _, err := c.ReadRaw(); err == nil; _, err = c.ReadRaw() {
					reply := getReply()
					if reply == "" {
						return
					}
					_, _ = io.WriteString(c, reply+"\r\n")
				}
			}(NewConnection(socket))
		}
	}()
	return listener.Addr().String()
}

func TestRouterResendsOnlyUnexecutedCommands(t *testing.T) {
	for _, test := range []struct {
		firstReply      string
		resendsCommands bool
		expectedCount   int64
	}{
		{"-TRYAGAIN busy", false, 2}, {"-ERR syntax error", true, 1},
		{"-CLUSTERDOWN: UNAVAILABLE no quorum", false, 2}, {"-CLUSTERDOWN: OOM the disk is full", true, 1},
		{"-UNKNOWNOUTCOME deposed", false, 1}, {"", false, 1}, {"", true, 2},
	} {
		var count atomic.Int64
		owner := startServer(t, func() string {
			if count.Add(1) == 1 {
				return test.firstReply
			}
			return "+OK"
		})
		seed := startServer(t, func() string { return "-" + resp.FormatMoved(7, owner) })
		router := Router{Pool: new(Pool), Routes: RouteTable{Seeds: []string{seed}}, ResendsCommands: test.resendsCommands}
		_, err := router.Do(t.Context(), 7, "INCR", "key")
		router.Pool.Close()
		require.Equal(t, test.expectedCount, count.Load(), "%+v", test)
		require.Equal(t, test.expectedCount == 2, err == nil, "%+v: %v", test, err)
	}
}

func TestPoolDiscardsConnectionThatTheNodeClosed(t *testing.T) {
	var pool Pool
	defer pool.Close()
	address := startServer(t, func() string { return "+OK" })
	require.NoError(t, pool.WithConnection(t.Context(), address, func(c *Connection) error {
		require.True(t, c.isReusable())
		require.NoError(t, c.Conn.(*net.TCPConn).CloseWrite())
		_, err := io.ReadAll(c)
		return err
	}))
	_, err := pool.Do(t.Context(), address, "PING")
	require.NoError(t, err)
}

func TestCancellationInterruptsCommand(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	address := startServer(t, func() string {
		cancel()
		<-t.Context().Done()
		return ""
	})
	_, err := new(Pool).Do(ctx, address, "PING")
	require.ErrorIs(t, err, context.Canceled)
}

func TestTimeoutBeforeTheFirstCommandIsADialError(t *testing.T) {
	pausedNode, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer pausedNode.Close()
	for _, credentials := range []auth.ClientCredentials{{TLS: &tls.Config{}}, {Password: "secret"}} {
		_, err := Dial(t.Context(), pausedNode.Addr().String(), credentials)
		require.True(t, IsDialError(err), err)
	}
	require.False(t, IsDialError(markDialError(ReplyError("WRONGPASS"))))
	require.False(t, IsDialError(markDialError(&tls.CertificateVerificationError{})))
}
