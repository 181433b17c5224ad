package transport

import (
	"bufio"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// tlsCarrier is the connection beneath TLS. Once a MessageStream has set isCollecting, it
// collects its output, so that no write of the TLS layer blocks.
type tlsCarrier struct {
	net.Conn
	isCollecting atomic.Bool
	// socket is set before isCollecting.
	socket syscall.RawConn
	// input is nil unless reads are buffered.
	input *bufio.Reader

	// mutex guards output, because the TLS layer also writes during a read.
	mutex  sync.Mutex
	output []byte
}

func (c *tlsCarrier) Read(buffer []byte) (int, error) {
	switch {
	case c.input != nil:
		return c.input.Read(buffer)
	case c.isCollecting.Load() && len(buffer) > 0:
		return readRaw(c.socket, buffer)
	default:
		return c.Conn.Read(buffer)
	}
}

func (c *tlsCarrier) Write(data []byte) (int, error) {
	if !c.isCollecting.Load() {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.output) > 2*maxEncryptedBytes {
		// Only a peer that keeps requesting key updates gets here.
		return 0, fmt.Errorf("%d bytes of TLS records are unsent", len(c.output))
	}
	c.output = append(c.output, data...)
	return len(data), nil
}

func (c *tlsCarrier) swapOutput(empty []byte) (output []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output, c.output = c.output, empty
	return output
}

// carrierListener wraps each accepted connection in a tlsCarrier.
type carrierListener struct{ net.Listener }

func (l carrierListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &tlsCarrier{Conn: connection}, nil
}
