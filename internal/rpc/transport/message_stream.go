package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxEncryptedBytes bounds the plaintext that is encrypted ahead of the socket. It admits a block
// of a bulk transfer with its header.
const maxEncryptedBytes = 257 << 10

// unacknowledgedTimeout ends a connection before its retransmission backoff could outlast a healed partition.
const unacknowledgedTimeout = 3 * time.Second

// MessageStream is a stream for latency-critical messages. It sends without blocking, also under
// TLS, so its user needs no goroutine for writes. One goroutine may read while another sends.
type MessageStream struct {
	conn net.Conn
	raw  syscall.RawConn
	// tls and carrier are nil on a plaintext stream.
	tls     *tls.Conn
	carrier *tlsCarrier
	// write is writeRaw under TLS, where it gets one buffer of bounded size.
	write func(descriptor int, buffers [][]byte) (int, error)

	// unsent is what the socket has yet to accept, and unencrypted follows it.
	unsent, unencrypted [][]byte
	ciphertext          [1][]byte
	spareCiphertext     []byte
	sendError           error
}

// HandleMessageStream is HandleStream for a MessageStream.
func (e *Endpoint) HandleMessageStream(name string, handler func(stream *MessageStream, sender string)) Registration {
	return e.HandleStream(name, func(connection net.Conn, sender string) {
		stream, err := newMessageStream(connection)
		if err != nil {
			e.config.Logger.Warn("cannot accept a stream", "name", name, "sender", sender, "error", err)
			return
		}
		handler(stream, sender)
	})
}

// DialMessageStream is DialStream for a MessageStream.
func (e *Endpoint) DialMessageStream(ctx context.Context, address, name string) (*MessageStream, error) {
	return e.dialMessageStream(ctx, address, name, streamTimeout)
}

// DialPersistentStream is DialMessageStream for a stream that must outlast a slow peer. It waits longer for the
// peer's process, and the stream fails when the peer's kernel has acknowledged nothing for unacknowledgedTimeout.
func (e *Endpoint) DialPersistentStream(ctx context.Context, address, name string) (*MessageStream, error) {
	stream, err := e.dialMessageStream(ctx, address, name, handshakeTimeout)
	if err == nil {
		// Only a closed or a simulated socket refuses the option.
		_ = stream.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
		})
	}
	return stream, err
}

func (e *Endpoint) dialMessageStream(ctx context.Context, address, name string, timeout time.Duration) (*MessageStream, error) {
	connection, err := e.dialStream(ctx, address, name, timeout)
	if err != nil {
		return nil, err
	}
	stream, err := newMessageStream(connection)
	if err != nil {
		return nil, fmt.Errorf("open stream %s to %s: %w", name, address, err)
	}
	return stream, nil
}

func newMessageStream(connection net.Conn) (_ *MessageStream, err error) {
	s := &MessageStream{conn: connection, write: writePlaintext}
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		s.tls, s.carrier = secured, secured.NetConn().(*tlsCarrier)
		s.conn = s.carrier.Conn
	}
	source, hasDescriptor := s.conn.(syscall.Conn)
	if !hasDescriptor {
		return nil, errors.Join(errors.ErrUnsupported, s.conn.Close())
	}
	if s.raw, err = source.SyscallConn(); err != nil {
		return nil, errors.Join(err, s.conn.Close())
	}
	if s.carrier != nil {
		s.carrier.socket, s.write = s.raw, writeRaw
		s.carrier.isCollecting.Store(true)
	}
	return s, nil
}

// Read implements io.Reader.
func (s *MessageStream) Read(buffer []byte) (int, error) {
	if s.tls != nil {
		return s.tls.Read(buffer)
	}
	if len(buffer) == 0 {
		return 0, nil
	}
	return readRaw(s.raw, buffer)
}

// BufferReads makes one system call read up to byteCount bytes under TLS, which otherwise reads a record of
// 16 KiB at a time. It precedes the first Read, and HasUnreadBytes does not see the buffer.
func (s *MessageStream) BufferReads(byteCount int) {
	if s.carrier != nil {
		s.carrier.input = bufio.NewReaderSize(s.conn, byteCount)
	}
}

// HasUnreadBytes reports whether the socket holds input. It does not wait for a Read in progress.
func (s *MessageStream) HasUnreadBytes() bool { return s.CountUnreadBytes() > 0 }

// CountUnreadBytes returns the size of that input.
func (s *MessageStream) CountUnreadBytes() (byteCount int) {
	// A closed socket has no input.
	_ = s.raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	return byteCount
}

// SocketCounters are the kernel's totals for a TCP connection.
type SocketCounters struct {
	// SentSegments counts those with data, and LostSegments the retransmissions that the peer has not reported as duplicates.
	SentSegments, LostSegments uint32
	// TransferredBytes covers both directions.
	TransferredBytes uint64
}

// ReadCounters does not wait for a Read or a Flush in progress.
func (s *MessageStream) ReadCounters() (counters SocketCounters, err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) {
		var info *unix.TCPInfo
		if info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counters = SocketCounters{info.Data_segs_out, info.Total_retrans - info.Dsack_dups, info.Bytes_acked + info.Bytes_received}
		}
	})
	return counters, errors.Join(controlErr, err)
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
		err := s.raw.Control(func(descriptor uintptr) { s.unsent, s.sendError = s.writeVector(descriptor, s.unsent) })
		s.sendError = errors.Join(s.sendError, err)
	}
	return s.sendError == nil && len(s.unsent)+len(s.unencrypted) == 0
}

// Flush waits until the buffers of the last Send are written. An error is final.
func (s *MessageStream) Flush() error {
	for s.sendError == nil && len(s.unsent)+len(s.unencrypted) > 0 {
		if _, s.sendError = (*net.Buffers)(&s.unsent).WriteTo(s.conn); len(s.unencrypted) > 0 {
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
func (s *MessageStream) Close() { _ = s.conn.Close() }

// writeVector writes until the socket is full. It modifies the elements of buffers.
func (s *MessageStream) writeVector(descriptor uintptr, buffers [][]byte) (unsent [][]byte, err error) {
	const maxVectorLength = 1024
	for len(buffers) > 0 {
		count, err := s.write(int(descriptor), buffers[:min(len(buffers), maxVectorLength)])
		if errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil {
			return nil, os.NewSyscallError("writev", err)
		}
		for len(buffers) > 0 && count >= len(buffers[0]) {
			count, buffers = count-len(buffers[0]), buffers[1:]
		}
		if count > 0 {
			buffers[0] = buffers[0][count:]
		}
	}
	return buffers, nil
}
