package clientconn

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tlsRequiredReply is sent in plaintext to a client that starts without a handshake.
	tlsRequiredReply = "-ERR this port requires TLS; connect to %s with the cluster's ca.pem (slotkv: --tls-ca, valkey-cli: --tls --cacert)\r\n"
	// maxUndecryptedBytes admits the largest record. Package tls would buffer a handshake message of 64 KiB.
	maxUndecryptedBytes = 20 << 10
	// handshakeBytes estimates the buffers and the stack of a handshake. One whose input and input
	// buffer exceed maxSmallHandshakeInputBytes takes largeHandshakeBytes more.
	handshakeBytes              = 32 << 10
	largeHandshakeBytes         = 96 << 10
	maxSmallHandshakeInputBytes = 8 << 10
	// handshakesPerLargeHandshake divides the memory between the two.
	handshakesPerLargeHandshake = 16
	// handshakeStallTimeout of waits for a client ends its handshake while all handshakes are in use and none completes.
	handshakeStallTimeout = 2 * time.Second
	// repeatedStallTimeout replaces it from then on, until one completes.
	repeatedStallTimeout = 100 * time.Millisecond
	// handshakeGap separates the steps of handshakes on a single processor.
	handshakeGap           = 20 * time.Microsecond
	tlsHeaderBytes         = 5
	tlsHandshakeRecordType = 22
)

var errTLSMessageSize = fmt.Errorf("a TLS handshake or message exceeds the limit of %d bytes", maxUndecryptedBytes)

// HandshakeLimiter bounds the memory and the CPU time of TLS handshakes, which run outside the scheduler.
type HandshakeLimiter struct {
	// started, large and computing are semaphores.
	started, large, computing chan struct{}
	completedCount            atomic.Int64
	isStalled                 atomic.Bool
	hasOneProcessor           bool
	share                     handshakeShare
}

func NewHandshakeLimiter(memoryBytes int64) *HandshakeLimiter {
	count := memoryBytes / (handshakeBytes + largeHandshakeBytes/handshakesPerLargeHandshake)
	return &HandshakeLimiter{
		started:   make(chan struct{}, max(count, 1)),
		large:     make(chan struct{}, max(count/handshakesPerLargeHandshake, 1)),
		computing: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),

		hasOneProcessor: runtime.GOMAXPROCS(0) == 1,
	}
}

// YieldToRequests precedes the first handshake. getBusyDuration is as Loop.GetBusyDuration.
func (l *HandshakeLimiter) YieldToRequests(getBusyDuration func() time.Duration) {
	l.share.getBusyDuration = getBusyDuration
}

// acquireProcessor returns the start of a step.
func (l *HandshakeLimiter) acquireProcessor() time.Time {
	l.computing <- struct{}{}
	// A goroutine that a channel has woken would run before all others.
	runtime.Gosched()
	return time.Now()
}

func (l *HandshakeLimiter) releaseProcessor(stepStart time.Time) {
	now := time.Now()
	// The runtime polls the sockets of established connections only when a processor is idle, or every 10 ms.
	if gap := l.share.computeGap(now.Sub(stepStart), now); gap > handshakeGap || l.hasOneProcessor {
		time.AfterFunc(max(gap, handshakeGap), func() { <-l.computing })
	} else {
		<-l.computing
	}
}

// tlsSocket is the net.Conn of a tls.Conn.
type tlsSocket struct {
	*Conn
	// undecryptedBytes have been read since TLS last returned text.
	undecryptedBytes int
	// limiter is set during the handshake. It makes Read wait until deadline, because a handshake cannot be resumed.
	limiter  *HandshakeLimiter
	deadline time.Time
	// stepStart is when the handshake last acquired a processor.
	stepStart time.Time
	// isLarge is set once the handshake holds limiter.large.
	isLarge bool
	// waitedDuration sums the waits for the client since the limiter had completedCount, so that single bytes do not restart a stall.
	waitedDuration time.Duration
	completedCount int64
}

// PerformHandshake makes Stream a TLS connection. It blocks for up to timeout.
func (c *Conn) PerformHandshake(config *tls.Config, limiter *HandshakeLimiter, timeout time.Duration) error {
	s := &tlsSocket{Conn: c, limiter: limiter, deadline: time.Now().Add(timeout)}
	if !s.WaitUntil(s.deadline, s.hasRecordOrClosed) || !s.acquireHandshake() {
		return os.ErrDeadlineExceeded
	}
	s.stepStart = limiter.acquireProcessor()
	defer func() {
		s.limiter = nil
		limiter.releaseProcessor(s.stepStart)
		if <-limiter.started; s.isLarge {
			<-limiter.large
		}
	}()
	if s.isKilled.Load() || time.Now().After(s.deadline) || HasPeerClosed(s.Descriptor) {
		return os.ErrDeadlineExceeded
	}
	stream := &tlsStream{Conn: tls.Server(s, config), socket: s, mayBufferInput: true}
	stream.backlog.memory.Budget, c.Stream = c.memory.Budget, stream
	err := stream.Handshake()
	if header, isNotTLS := errors.AsType[tls.RecordHeaderError](err); isNotTLS && header.Conn != nil {
		_, _ = fmt.Fprintf(header.Conn, tlsRequiredReply, header.Conn.LocalAddr()) // The connection closes either way.
	} else if err == nil {
		limiter.completedCount.Add(1)
		limiter.isStalled.Store(false)
	}
	return err
}

// acquireHandshake fails once the connection is killed.
func (s *tlsSocket) acquireHandshake() (isAcquired bool) {
	for !s.isKilled.Load() {
		select {
		case s.limiter.started <- struct{}{}:
			return true
		case <-s.signaled:
		}
	}
	return false
}

// hasRecordOrClosed also accepts input that cannot be a handshake, whose error follows at once.
func (s *tlsSocket) hasRecordOrClosed() bool {
	var header [tlsHeaderBytes]byte
	count, _, err := unix.Recvfrom(s.Descriptor, header[:], unix.MSG_PEEK)
	if err != nil || count < len(header) {
		return HasPeerClosed(s.Descriptor)
	}
	length := int(binary.BigEndian.Uint16(header[3:]))
	return header[0] != tlsHandshakeRecordType || length > TLSRecordBytes || s.CountUnreadBytes() >= len(header)+length || HasPeerClosed(s.Descriptor)
}

// Read implements net.Conn.
func (s *tlsSocket) Read(buffer []byte) (int, error) {
	if s.undecryptedBytes > maxUndecryptedBytes {
		return 0, errTLSMessageSize
	}
	if s.limiter != nil && !s.isLarge && s.undecryptedBytes+len(buffer) > maxSmallHandshakeInputBytes && !s.acquireLargeHandshake() {
		return 0, os.ErrDeadlineExceeded
	}
	for {
		count, err := s.Conn.Read(buffer)
		if s.undecryptedBytes += count; s.limiter == nil || !errors.Is(err, ErrWouldBlock) {
			return count, err
		}
		if !s.waitForHandshakeInput() {
			return 0, os.ErrDeadlineExceeded
		}
	}
}

// pauseStep releases the handshake's processor until resume.
func (s *tlsSocket) pauseStep() (resume func()) {
	s.limiter.releaseProcessor(s.stepStart)
	return func() { s.stepStart = s.limiter.acquireProcessor() }
}

func (s *tlsSocket) acquireLargeHandshake() (isAcquired bool) {
	defer s.pauseStep()()
	select {
	case s.limiter.large <- struct{}{}:
		s.isLarge = true
	case <-time.After(min(handshakeStallTimeout, time.Until(s.deadline))):
	}
	return s.isLarge
}

// Write implements net.Conn. A handshake holds a processor, so it must not wait for the client here.
func (s *tlsSocket) Write(data []byte) (int, error) {
	if s.limiter != nil {
		s.IsNonBlocking = true
		defer func() { s.IsNonBlocking = false }()
	}
	return s.Conn.Write(data)
}

func (s *tlsSocket) waitForHandshakeInput() (shouldContinue bool) {
	l := s.limiter
	defer s.pauseStep()()
	if s.waitedDuration == 0 {
		s.completedCount = l.completedCount.Load()
	}
	start, timeout := time.Now(), handshakeStallTimeout
	if l.isStalled.Load() {
		timeout = repeatedStallTimeout
	}
	stallDeadline := start.Add(min(timeout-s.waitedDuration, time.Until(s.deadline)))
	if s.SendUnsent(func() bool { return time.Now().After(stallDeadline) }) != nil {
		return false
	}
	hasInput := s.WaitUntil(stallDeadline, s.HasUnreadInput)
	if s.waitedDuration += time.Since(start); hasInput && s.waitedDuration < timeout {
		return time.Now().Before(s.deadline)
	}
	s.waitedDuration = 0
	excludesOthers := len(l.started) == cap(l.started) && l.completedCount.Load() == s.completedCount
	if excludesOthers {
		l.isStalled.Store(true)
	}
	// Small handshakes complete meanwhile, so completedCount says nothing about the large ones.
	excludesOthers = excludesOthers || s.isLarge && len(l.large) == cap(l.large)
	return !excludesOthers && !s.isKilled.Load() && time.Now().Before(s.deadline)
}
