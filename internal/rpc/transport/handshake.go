package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// connectTimeout bounds the wait for the peer's kernel, and handshakeTimeout that for its process.
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	// handshakesPerSecond take about half of a core. maxHandshakeWait leaves the rest of readHeaderTimeout to the handshake.
	handshakesPerSecond = 1000
	maxHandshakeWait    = 3 * time.Second
	// maxSessionCount bounds the peers whose TLS sessions can be resumed. The least recently used is dropped.
	maxSessionCount = 1024
	// priorityProtocol is offered in the ALPN extension, which the server can read before it does any work. It is never selected.
	priorityProtocol = "slotkv-priority"
)

func (e *Endpoint) dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connectContext, cancelConnect := context.WithTimeout(ctx, connectTimeout)
	defer cancelConnect()
	connection, err := new(net.Dialer).DialContext(connectContext, "tcp", address)
	if err != nil || e.config.TLS == nil {
		return connection, err
	}
	secured, err := e.secureConnection(ctx, connection, address)
	if err != nil {
		connection.Close()
		return nil, err
	}
	return secured, nil
}

func (e *Endpoint) secureConnection(ctx context.Context, connection net.Conn, address string) (*tls.Conn, error) {
	config, err := e.getCurrentTLS(&tls.ClientHelloInfo{})
	if err != nil {
		return nil, err
	}
	config = config.Clone()
	config.ClientSessionCache = peerSessionCache{e.tlsSessions, address}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has accepted address.
	}
	if e.config.HasPriority {
		config.NextProtos = []string{priorityProtocol}
	}
	secured := tls.Client(&tlsCarrier{Conn: connection}, config)
	return secured, secured.HandshakeContext(ctx)
}

func (e *Endpoint) getCurrentTLS(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if e.config.TLS.GetConfigForClient == nil {
		return e.config.TLS, nil
	}
	return e.config.TLS.GetConfigForClient(hello)
}

// admitHandshake precedes the key exchange of an accepted connection. The claim of priority is not
// authenticated, so it selects another queue with the same limit.
func (e *Endpoint) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	queue := e.handshakes
	if slices.Contains(hello.SupportedProtos, priorityProtocol) {
		queue = e.priorityHandshakes
	}
	if err := queue.WaitForTurn(hello.Context(), func() bool { return isClosedByPeer(hello.Conn.(*tlsCarrier).Conn) }); err != nil {
		return nil, err
	}
	return e.getCurrentTLS(hello)
}

// HasHandshakeBacklog reports whether peers are waiting for this process to admit their connections.
func (e *Endpoint) HasHandshakeBacklog() bool { return e.handshakes.HasBacklog() }

func isClosedByPeer(connection net.Conn) (isClosed bool) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err == nil {
		err = socket.Control(func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0) // An error leaves -1.
			isClosed = readyCount > 0
		})
	}
	return isClosed || err != nil
}

// peerSessionCache keys a session by address. Package tls uses the host, whose processes have different ticket keys.
type peerSessionCache struct {
	sessions tls.ClientSessionCache
	address  string
}

func (c peerSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return c.sessions.Get(c.address)
}

func (c peerSessionCache) Put(_ string, session *tls.ClientSessionState) {
	c.sessions.Put(c.address, session)
}
