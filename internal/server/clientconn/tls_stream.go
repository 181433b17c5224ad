package clientconn

import (
	"cmp"
	"crypto/tls"
	"errors"
)

// TLSRecordBytes is the largest plaintext of a TLS record.
const TLSRecordBytes = 16 << 10

// maxTLSBufferBytes bounds the input buffer of a tls.Conn, which doubles until it holds a record.
const maxTLSBufferBytes = 4 * TLSRecordBytes

// tlsStream is TLS on top of a socket.
type tlsStream struct {
	*tls.Conn
	socket *tlsSocket
	// mayBufferInput is set while Conn may hold input that the socket has delivered.
	mayBufferInput bool
	// backlog is decrypted input that was read ahead; Read returns it first.
	backlog inputBacklog
	// ReadError follows the backlog.
	ReadError error
}

// Read returns ErrWouldBlock if no input is available.
func (t *tlsStream) Read(buffer []byte) (int, error) {
	if !t.backlog.isEmpty() {
		return t.backlog.moveTo(buffer), nil
	}
	return t.decryptInput(buffer)
}

func (t *tlsStream) decryptInput(buffer []byte) (count int, err error) {
	// TLS may answer a record.
	wasNonBlocking := t.socket.IsNonBlocking
	t.socket.IsNonBlocking = true
	if count, err = t.Conn.Read(buffer); count > 0 {
		t.socket.undecryptedBytes = 0
	}
	t.socket.IsNonBlocking, t.mayBufferInput = wasNonBlocking, !errors.Is(err, ErrWouldBlock)
	if !t.mayBufferInput && !t.socket.isOutgoing {
		shrinkTLSBuffers(t.Conn)
	}
	return count, err
}

func (t *tlsStream) HasUnreadInput() bool {
	return t.mayBufferInput || !t.backlog.isEmpty() || t.socket.HasUnreadInput()
}

// ReadAhead decrypts the socket's input while it fits the budget.
func (t *tlsStream) ReadAhead() {
	t.socket.isDrained = false
	if err := t.backlog.fillFrom(t.decryptInput); err != nil && !errors.Is(err, ErrWouldBlock) {
		t.ReadError = err
	}
}

// CheckDisconnect also detects close_notify, after which a client may keep TCP open until that is answered.
func (t *tlsStream) CheckDisconnect() error {
	t.ReadAhead()
	return cmp.Or(t.ReadError, t.socket.checkClosed())
}

// estimateBufferedBytes returns at least the bytes that the socket has delivered, and Read has not.
func (t *tlsStream) estimateBufferedBytes() int {
	if t.mayBufferInput {
		return t.backlog.memory.GetBytes() + maxTLSBufferBytes
	}
	return t.backlog.memory.GetBytes()
}
