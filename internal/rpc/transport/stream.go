package transport

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"
)

// streamTimeout bounds the opening of a stream whose caller has another peer to try.
const streamTimeout = 2 * time.Second

const upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: slotkv\r\n\r\n"

// StreamHandler serves one accepted stream from the process at the peer address sender. The
// connection is closed when the handler returns or the endpoint closes.
type StreamHandler func(connection net.Conn, sender string)

// HandleStream registers handler for the streams called name.
func (e *Endpoint) HandleStream(name string, handler StreamHandler) Registration {
	e.streams.Store(name, handler)
	return func() { e.streams.Delete(name) }
}

// ExemptStream stops counting an accepted stream toward the limit on connections. Its handler must have a limit of its own.
func (e *Endpoint) ExemptStream(connection net.Conn) { e.limiter.Release(connection) }

// DialStream opens the stream called name to the process at address. It returns the TCP or TLS
// connection itself, with nothing buffered. ctx bounds only the handshake.
func (e *Endpoint) DialStream(ctx context.Context, address, name string) (net.Conn, error) {
	return e.dialStream(ctx, address, name, streamTimeout)
}

func (e *Endpoint) dialStream(ctx context.Context, address, name string, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := e.dial(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("open stream %s to %s: %w", name, address, err)
	}
	stopClosing := context.AfterFunc(ctx, func() { connection.Close() })
	err = e.upgradeConnection(connection, address, name)
	if !stopClosing() {
		err = context.Cause(ctx)
	}
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("open stream %s to %s: %w", name, address, err)
	}
	return connection, nil
}

func (e *Endpoint) upgradeConnection(connection net.Conn, address, name string) error {
	request, err := http.NewRequest(http.MethodPost, formatURL(address, "stream", name), nil)
	if err != nil {
		return err
	}
	e.identifyPeers(request.Header, address)
	if err := request.Write(connection); err != nil {
		return err
	}
	// Stream bytes may follow the response at once, so the reader must not read past its end.
	response, err := http.ReadResponse(bufio.NewReader(singleByteReader{connection}), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return readError(address, response)
	}
	return nil
}

type singleByteReader struct{ connection net.Conn }

func (r singleByteReader) Read(buffer []byte) (int, error) { return r.connection.Read(buffer[:1]) }

func (e *Endpoint) serveStream(w http.ResponseWriter, r *http.Request) {
	handler, isRegistered := e.streams.Load(r.PathValue("name"))
	if !isRegistered {
		writeError(w, Errorf(CodeUnavailable, "%s does not serve stream %q", e.GetAddress(), r.PathValue("name")))
		return
	}
	// The dialer sends nothing before the response, so the server has buffered no stream bytes.
	connection, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		writeError(w, err)
		return
	}
	defer e.limiter.Release(connection)
	defer connection.Close()
	defer context.AfterFunc(e.lifetime, func() { connection.Close() })()
	if connection.SetDeadline(time.Time{}) != nil {
		return
	}
	if _, err := connection.Write([]byte(upgradeResponse)); err == nil {
		handler.(StreamHandler)(connection, r.Header.Get(SenderHeader))
	}
}
