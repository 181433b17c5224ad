package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
)

// maxEncryptedBytes bounds the plaintext that is encrypted ahead of the socket.
const maxEncryptedBytes = 256 << 10

// MessageStream is a stream for latency-critical messages. It sends without blocking, also under
// TLS, so its user needs no goroutine for writes. One goroutine may read while another sends.
type MessageStream struct {
	socket *socket
	// tls and carrier are nil on a plaintext stream.
	tls     *tls.Conn
	carrier *tlsCarrier

	// unsent is what the socket has yet to accept, and unencrypted follows it.
	unsent, unencrypted [][]byte
	ciphertext          [1][]byte
	spareCiphertext     []byte
	sendError           error
}

// HandleMessageStream is HandleStream for a MessageStream, whose reads may occupy a thread while
// input is frequent. A nil handler removes it.
func (e *Endpoint) HandleMessageStream(name string, handler func(stream *MessageStream, sender string)) {
	if handler == nil {
		e.HandleStream(name, nil)
		return
	}
	e.HandleStream(name, func(connection net.Conn, sender string) {
		stream, err := newMessageStream(connection, true)
		if err != nil {
			e.config.Logger.Warn("cannot accept a stream", "name", name, "sender", sender, "error", err)
			return
		}
		defer stream.Close()
		defer context.AfterFunc(e.lifetime, stream.Close)()
		handler(stream, sender)
	})
}

// DialMessageStream is DialStream for a MessageStream, whose reads never occupy a thread.
func (e *Endpoint) DialMessageStream(ctx context.Context, address, name string) (*MessageStream, error) {
	connection, err := e.DialStream(ctx, address, name)
	if err != nil {
		return nil, err
	}
	stream, err := newMessageStream(connection, false)
	if err != nil {
		return nil, fmt.Errorf("open stream %s to %s: %w", name, address, err)
	}
	return stream, nil
}

func newMessageStream(connection net.Conn, mayBlock bool) (_ *MessageStream, err error) {
	s := &MessageStream{}
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		s.tls, s.carrier = secured, secured.NetConn().(*tlsCarrier)
		connection = s.carrier.Conn
	}
	if s.socket, err = detachSocket(connection, mayBlock); err != nil {
		return nil, err
	}
	if s.carrier != nil {
		s.carrier.socket.Store(s.socket)
	}
	return s, nil
}

// Read implements io.Reader.
func (s *MessageStream) Read(buffer []byte) (int, error) {
	if s.tls != nil {
		return s.tls.Read(buffer)
	}
	return s.socket.read(buffer)
}

// Send starts to write buffers without blocking, and reports whether all were written. If not, the
// caller must leave them unchanged and call Flush, which also returns any error.
func (s *MessageStream) Send(buffers [][]byte) (isSent bool) {
	if s.tls == nil {
		s.unsent = buffers
	} else {
		s.unencrypted = buffers
		s.encryptNext()
	}
	if s.sendError == nil {
		s.unsent, s.sendError = s.socket.writeAvailable(s.unsent)
	}
	return s.sendError == nil && len(s.unsent)+len(s.unencrypted) == 0
}

// Flush waits until the buffers of the last Send are written. An error is final.
func (s *MessageStream) Flush() error {
	for s.sendError == nil && len(s.unsent)+len(s.unencrypted) > 0 {
		if s.sendError, s.unsent = s.socket.writeAll(s.unsent), nil; len(s.unencrypted) > 0 {
			s.encryptNext()
		}
	}
	return s.sendError
}

// encryptNext moves a prefix of unencrypted to unsent, which must be empty.
func (s *MessageStream) encryptNext() {
	for quota := maxEncryptedBytes; quota > 0 && len(s.unencrypted) > 0 && s.sendError == nil; {
		plaintext := s.unencrypted[0]
		count := min(len(plaintext), quota)
		_, s.sendError = s.tls.Write(plaintext[:count])
		if quota, s.unencrypted[0] = quota-count, plaintext[count:]; count == len(plaintext) {
			s.unencrypted = s.unencrypted[1:]
		}
	}
	s.spareCiphertext = s.carrier.swapOutput(s.spareCiphertext[:0])
	s.ciphertext[0] = s.spareCiphertext
	s.unsent = s.ciphertext[:]
}

// Close interrupts Read and Flush. It may be called repeatedly and concurrently.
func (s *MessageStream) Close() { s.socket.close() }
