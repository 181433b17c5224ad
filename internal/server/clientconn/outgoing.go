package clientconn

import (
	"crypto/tls"
	"fmt"
	"math"
	"net"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

// DialedConn is a connection to a server, with or without TLS. Its calls block, until Conn.OpenOutgoing takes it over.
type DialedConn struct {
	net.Conn
	// transport is below TLS.
	transport *replaceableConn
}

type replaceableConn struct{ net.Conn }

// NewDialedConn takes a nil config for a connection without TLS. The handshake is part of the first read or write.
func NewDialedConn(socket net.Conn, config *tls.Config) *DialedConn {
	dialed := &DialedConn{Conn: socket, transport: &replaceableConn{socket}}
	if config != nil {
		dialed.Conn = tls.Client(dialed.transport, config)
	}
	return dialed
}

// Close omits the TLS alert, whose write could block.
func (d *DialedConn) Close() error { return d.transport.Close() }

// OpenOutgoing makes its caller the owner of a socket whose writes never block, and closes dialed. The caller must bound its output.
func (c *Conn) OpenOutgoing(dialed *DialedConn) error {
	original := dialed.transport.Conn
	defer original.Close()
	socket, isTCP := original.(*net.TCPConn)
	if !isTCP {
		return fmt.Errorf("the dialer returned a %T, expected a *net.TCPConn", original)
	}
	if err := c.Open(socket, &membudget.Budget{LimitBytes: math.MaxInt64}); err != nil {
		return err
	}
	c.isOutgoing, c.IsNonBlocking = true, true
	if secured, isTLS := dialed.Conn.(*tls.Conn); isTLS {
		stream := &tlsStream{Conn: secured, socket: &tlsSocket{Conn: c}, mayBufferInput: true}
		dialed.transport.Conn, c.Stream = stream.socket, stream
	}
	return nil
}

// TrySendUnsent is SendUnsent that does not wait. If the kernel leaves a rest, an event follows once it accepts more.
func (c *Conn) TrySendUnsent() error {
	if len(c.unsent) == 0 {
		return nil
	}
	count, err := c.SendAvailable(c.unsent)
	c.dropUnsent(count)
	return err
}
