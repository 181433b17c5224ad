package shardclient

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/shardclient/retry"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	connectTimeout = 2 * time.Second
	// handshakeTimeout is long, because a busy node would only get another handshake.
	handshakeTimeout = 10 * time.Second

	minRedialInterval = 20 * time.Millisecond
	maxRedialInterval = 5 * time.Second
	// maxUrgentRedialInterval applies to the replica that queued calls are waiting for.
	maxUrgentRedialInterval = 500 * time.Millisecond
	// stableStreamAge is the age from which the end of a stream restarts the backoff.
	stableStreamAge = time.Second

	maxHandshakeReplyBytes = 1 << 10
	// maxUnsentSocketBytes bounds the chunks that a ping or a small request finds ahead of it in the kernel.
	maxUnsentSocketBytes = wire.MaxChunkBytes
)

// dialState is guarded by the shard's mutex.
type dialState struct {
	// dial is set while one is in progress.
	dial     *dial
	dialedAt time.Time
	// failedAt and lastError describe the last failed dial or closed stream. backoffFactor is its jitter.
	failedAt      time.Time
	lastError     error
	failureCount  int
	backoffFactor float64
	// sessions is the node's own, because crypto/tls keys a session by host name, which the nodes of a machine share.
	sessions tls.ClientSessionCache
}

type dial struct {
	principal   *Principal
	cancel      context.CancelFunc
	isConnected atomic.Bool
}

// deniedError is a node's reply to the credentials that were to open a stream.
type deniedError string

func (e deniedError) Error() string { return string(e) }

func (d *dialState) isDialing() bool { return d.dial != nil }

func (d *dialState) stopDialing() {
	if d.dial != nil {
		d.dial.cancel()
		d.dial = nil
	}
}

// resetBackoff follows the news that the node is alive. It also restarts a dial that may be waiting for a retransmission.
func (d *dialState) resetBackoff(now time.Time) {
	d.failureCount = 0
	if age := now.Sub(d.dialedAt); d.dial != nil && (age > wire.AcknowledgementTimeout || age > pingTimeout && !d.dial.isConnected.Load()) {
		d.stopDialing()
	}
}

func (d *dialState) recordFailure(err error, now time.Time) {
	d.failedAt, d.lastError, d.backoffFactor = now, err, addJitter(time.Second).Seconds()
	d.failureCount++
}

func (d *dialState) isBackingOff(maxInterval time.Duration, now time.Time) bool {
	if d.failureCount == 0 {
		return false
	}
	interval := min(minRedialInterval<<min(d.failureCount-1, 16), maxInterval)
	return now.Sub(d.failedAt).Seconds() < d.backoffFactor*interval.Seconds()
}

// dialReplicas connects to all replicas, because the followers announce the successor of a silent leader.
func (s *shardClient) dialReplicas(now time.Time) {
	for _, r := range s.replicas {
		if r.stream != nil || r.isDialing() || s.isClosed() || s.isRemoved.Load() {
			continue
		}
		maxInterval := maxRedialInterval
		if (s.queuedCalls.length > 0 || !s.outage.start.IsZero()) && (s.leader == nil || s.leader.stream == nil) {
			maxInterval = maxUrgentRedialInterval
		}
		if !r.isBackingOff(maxInterval, now) {
			s.startDial(r, now)
		}
	}
}

func (s *shardClient) startDial(r *replica, now time.Time) {
	c := s.client
	var caller *Principal
	for call := s.queuedCalls.first; call != nil && caller == nil; call = call.next {
		caller = call.Request.Principal
	}
	ctx, cancel := context.WithTimeout(c.lifetime, handshakeTimeout)
	attempt := &dial{principal: c.selectDialPrincipal(caller), cancel: cancel}
	r.dial, r.dialedAt = attempt, now
	if c.credentials.Load().tls != nil && r.sessions == nil {
		r.sessions = tls.NewLRUClientSessionCache(1)
	}
	c.counters.dials.Add(1)
	c.running.Go(func() {
		connection, input, err := c.openConnection(ctx, r, attempt)
		cancel()
		if start := s.finishDial(r, attempt, connection, input, err); start != nil {
			start()
		}
	})
}

// finishDial returns nil unless it has opened a stream, whose driver the caller must then start.
func (s *shardClient) finishDial(r *replica, attempt *dial, connection *clientconn.DialedConn, input []byte, err error) (start func()) {
	s.mutex.Lock()
	defer s.unlockAndNotify()
	if r.dial != attempt {
		if err == nil {
			connection.Close()
		}
		return nil
	}
	now := time.Now()
	r.dial = nil
	if err == nil {
		st := newStream(s, r, now)
		if st.driver, start, err = s.client.config.openDriver(s.client, st, connection, input); err == nil {
			s.client.counters.openStreams.Add(1)
			r.stream, r.lastError = st, nil
			return start
		}
	}
	s.client.counters.failedDials.Add(1)
	s.client.config.Logger.Debug("cannot open a shard stream", "address", r.Address, "error", err)
	denial, isDenied := errors.AsType[deniedError](err)
	if isDenied && s.client.credentials.Load().principal == nil {
		if s.client.principals.recordDenial(attempt.principal) {
			r.failureCount = 0 // The next dial has other credentials.
		}
		for call := range s.queuedCalls.iterateCalls {
			if call.Request.Principal == attempt.principal && call.retry.Phase == retry.Unsent {
				// The next caller may have valid credentials.
				r.failureCount = 0
				call.Result.Err, call.Result.IsDenied = outcome.NewFailure(string(denial)), true
				s.handleEvent(call, retry.ResultReceived, now)
			}
		}
	}
	r.recordFailure(err, now)
	return nil
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	timeoutMillis := int(wire.AcknowledgementTimeout.Milliseconds())
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, timeoutMillis)
		})
		return errors.Join(controlErr, err)
	}}
	return dialer.DialContext(ctx, "tcp", address)
}

// openConnection returns an upgraded connection, and the input that has followed the handshake.
func (c *Client) openConnection(ctx context.Context, r *replica, attempt *dial) (_ *clientconn.DialedConn, input []byte, _ error) {
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	address, upgrade := r.Address, wire.AppendUpgrade(nil, c.routerID)
	if r.follower != nil {
		address, upgrade = r.follower.Address, wire.AppendRelayedUpgrade(nil, c.routerID)
	}
	socket, err := c.config.Dial(connectContext, address)
	if err != nil {
		return nil, nil, err
	}
	attempt.isConnected.Store(true)
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	config := c.credentials.Load().tls.Clone()
	if config != nil {
		config.ClientSessionCache = r.sessions
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated the address.
		}
	}
	connection := clientconn.NewDialedConn(socket, config)
	input, err = upgradeConnection(connection, attempt.principal, upgrade)
	if !stopClosing() {
		err = fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err != nil {
		socket.Close()
		return nil, nil, err
	}
	return connection, input, nil
}

func upgradeConnection(connection net.Conn, principal *Principal, upgrade []byte) (input []byte, _ error) {
	reader := bufio.NewReaderSize(connection, maxHandshakeReplyBytes)
	if principal != nil {
		args := []string{"AUTH", principal.Username, principal.Password}
		if principal.Username == "" {
			args = []string{"AUTH", principal.Password}
		}
		refusal, err := exchangeCommand(connection, reader, wire.AppendCommand(nil, args...))
		if err != nil {
			return nil, err
		} else if resp.ParseErrorCode(refusal) == "WRONGPASS" {
			return nil, deniedError(refusal)
		}
	}
	refusal, err := exchangeCommand(connection, reader, upgrade)
	switch {
	case err != nil:
		return nil, err
	case resp.ParseErrorCode(refusal) == "NOAUTH":
		return nil, deniedError(refusal)
	case strings.HasPrefix(refusal, "ERR unknown command"):
		return nil, ErrUnsupportedNode
	case refusal != "":
		return nil, fmt.Errorf("the node has refused the shard stream: %s", refusal)
	}
	return reader.Peek(reader.Buffered())
}

// exchangeCommand sends a command whose reply is OK or an error.
func exchangeCommand(connection net.Conn, reader *bufio.Reader, command []byte) (refusal string, _ error) {
	_, err := connection.Write(command)
	if err != nil {
		return "", fmt.Errorf("handshake: %w", err)
	}
	line, err := reader.ReadSlice('\n')
	switch {
	case err != nil:
		return "", fmt.Errorf("handshake: %w", err)
	case resp.Kind(line[0]) == resp.KindError:
		return strings.TrimSpace(string(line[1:])), nil
	case string(line) != "+OK\r\n":
		return "", fmt.Errorf("the address is not the client port of a node: it has answered %.40q", line)
	}
	return "", nil
}
