package server

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

const (
	// A blocked write reads ahead and checks its limits often only while input keeps arriving.
	minStallCheckInterval = time.Millisecond
	maxStallCheckInterval = 500 * time.Millisecond
	// stallTimeoutUnderPressure applies to a blocked write while client memory is under pressure.
	stallTimeoutUnderPressure = time.Second
	// stallTimeoutNearLimit applies to a write that blocks while others hold most of client memory, so
	// stalled clients cannot take the rest.
	stallTimeoutNearLimit = 50 * time.Millisecond
	// maxStalledExcessPercent above the limit of client memory, a write that blocks gets no time at all.
	maxStalledExcessPercent = 25
	// stallTimeout applies to a write that makes no progress.
	stallTimeout = time.Minute
	// stalledConnectionBytes estimates the stack and the batch that a blocked write holds.
	stalledConnectionBytes = 32 << 10
)

// errWouldBlock is temporary, so a tls.Conn can resume reading after it.
var errWouldBlock error = syscall.EAGAIN

// socket is a TCP connection whose reads never wait, so that the connection
// needs a buffer only while there is input. Any goroutine may call wake and kill. The
// other methods never run concurrently, so the descriptor is never closed under them.
type socket struct {
	*net.TCPConn
	raw        syscall.RawConn
	descriptor int
	receiver   receiver

	// isDrained means that the kernel had no more input, and that any new input
	// will signal readiness, whose handler clears it. It saves the read that would
	// fail with EAGAIN.
	isDrained bool
	// isHandshaking makes Read wait, because a TLS handshake cannot be resumed.
	isHandshaking bool
	readError     error
	// memory accounts for backlog and unsent.
	memory membudget.Reservation
	// stallBytes is charged while a write blocks, if it is above stalledConnectionBytes.
	stallBytes int

	// backlog is input that was read ahead; Read returns it first.
	backlog      [][]byte
	mayReadAhead bool

	// isNonBlocking makes Write keep in unsent what the kernel does not accept.
	isNonBlocking bool
	unsent        []byte

	isWoken atomic.Bool
	// isKilled makes a write fail instead of waiting.
	isKilled atomic.Bool
}

func (s *socket) open(conn *net.TCPConn, budget *membudget.Budget) (err error) {
	s.TCPConn, s.memory.Budget = conn, budget
	if s.raw, err = conn.SyscallConn(); err != nil {
		return err
	}
	return s.raw.Control(func(descriptor uintptr) {
		s.descriptor = int(descriptor)
		s.receiver.configure(s.descriptor)
	})
}

// pollInput calls handle once, and again whenever the socket becomes readable
// or wake is called, until handle returns true. Staying inside one
// RawConn.Read keeps the poller from discarding readiness between calls.
func (s *socket) pollInput(handle func() (isDone bool)) error {
	handleReadiness := func(uintptr) bool { return handle() }
	for {
		if err := s.SetReadDeadline(time.Time{}); err != nil {
			return err
		}
		if err := s.raw.Read(handleReadiness); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

// wake makes pollInput call its handler, which must clear isWoken. It does not block.
func (s *socket) wake() {
	if !s.isWoken.Swap(true) {
		_ = s.SetReadDeadline(time.Unix(1, 0)) // It fails only on a closed connection.
	}
}

// kill closes the connection after the replies to the commands already executed.
func (s *socket) kill() {
	s.isKilled.Store(true)
	s.wake()
}

// Read returns errWouldBlock if no input is available.
func (s *socket) Read(buffer []byte) (int, error) {
	switch {
	case s.isHandshaking:
		return s.TCPConn.Read(buffer)
	case len(s.backlog) > 0:
		return s.readBacklog(buffer), nil
	default:
		return s.readKernel(buffer)
	}
}

func (s *socket) readBacklog(buffer []byte) int {
	count := copy(buffer, s.backlog[0])
	s.memory.Grow(-count)
	if s.backlog[0] = s.backlog[0][count:]; len(s.backlog[0]) == 0 {
		s.backlog[0] = nil
		s.backlog = s.backlog[1:]
	}
	return count
}

func (s *socket) readKernel(buffer []byte) (int, error) {
	for s.readError == nil && !s.isDrained {
		count, isDrained, err := s.receiver.receive(s.descriptor, buffer)
		switch {
		case err == nil && count > 0:
			s.isDrained = isDrained
			return count, nil
		case err == nil:
			s.readError = io.EOF
		case errors.Is(err, syscall.EAGAIN):
			s.isDrained = true
		case !errors.Is(err, syscall.EINTR):
			s.readError = err
		}
	}
	if s.readError != nil {
		return 0, s.readError
	}
	return 0, errWouldBlock
}

// readAhead moves the kernel's input to the backlog while it fits the budget. It
// always attempts one read for an empty backlog, which reveals a disconnect.
func (s *socket) readAhead() {
	if !s.mayReadAhead {
		return
	}
	chunk := inputPool.Get().(*[inputBufferBytes]byte)
	defer inputPool.Put(chunk)
	s.isDrained = false
	for !s.memory.Budget.IsUnderPressure() || len(s.backlog) == 0 {
		count, err := s.readKernel(chunk[:])
		if err != nil {
			return
		}
		s.memory.Grow(count)
		s.backlog = append(s.backlog, bytes.Clone(chunk[:count]))
	}
}

// hasUnreadInput reports whether Read may have a result that readiness will not announce.
func (s *socket) hasUnreadInput() bool {
	return len(s.backlog) > 0 || s.readError != nil || !s.isDrained
}

// Write sends all of data. It arms a timer only if the kernel's buffer is full.
func (s *socket) Write(data []byte) (int, error) {
	count := 0
	if len(s.unsent) == 0 {
		count = sendAvailable(s.descriptor, data)
	}
	if count == len(data) {
		return count, nil
	}
	if s.isNonBlocking {
		s.unsent = append(s.unsent, data[count:]...)
		s.memory.Grow(len(data) - count)
		return len(data), nil
	}
	remainingCount, err := s.writeBlocking(data[count:])
	return count + remainingCount, err
}

// sendUnsent must precede any blocking Write.
func (s *socket) sendUnsent() error {
	if len(s.unsent) == 0 {
		return nil
	}
	_, err := s.writeBlocking(s.unsent)
	s.memory.Grow(-len(s.unsent))
	s.unsent = nil
	return err
}

// writeBlocking reads ahead while it waits: many clients send a whole pipeline
// before they read, and would otherwise deadlock with the server.
func (s *socket) writeBlocking(data []byte) (total int, err error) {
	stallBytes := max(s.stallBytes, stalledConnectionBytes)
	s.memory.Grow(stallBytes)
	defer s.memory.Grow(-stallBytes)
	lastProgress, timeoutUnderPressure := time.Now(), stallTimeoutUnderPressure
	if s.memory.Budget.IsNearLimit(cap(data)) {
		timeoutUnderPressure = stallTimeoutNearLimit
		if s.memory.Budget.IsExceededBy(maxStalledExcessPercent) {
			timeoutUnderPressure = minStallCheckInterval
		}
	}
	maxInterval := min(maxStallCheckInterval, timeoutUnderPressure)
	for interval := maxInterval; ; interval = min(2*interval, maxInterval) {
		heldBytes := s.memory.GetBytes()
		if s.readAhead(); s.memory.GetBytes() > heldBytes {
			interval = minStallCheckInterval
		}
		if err := s.SetWriteDeadline(time.Now().Add(interval)); err != nil {
			return total, err
		}
		count, err := s.TCPConn.Write(data[total:])
		total += count
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return total, err
		}
		if count > 0 {
			lastProgress = time.Now()
		}
		stall := time.Since(lastProgress)
		if s.isKilled.Load() || stall > stallTimeout || (stall >= timeoutUnderPressure && s.memory.Budget.IsUnderPressure()) {
			return total, err
		}
	}
}

// lingerTimeout bounds how long closeGracefully discards input.
const lingerTimeout = 250 * time.Millisecond

// closeGracefully discards input for a moment: closing a socket with unread
// input resets the connection, which can destroy replies still in transit.
func (s *socket) closeGracefully() {
	s.backlog = nil
	s.memory.Release()
	if s.readError == nil && s.CloseWrite() == nil && s.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.Copy(io.Discard, s.TCPConn) // Any result ends the connection.
	}
	_ = s.Close()
}
