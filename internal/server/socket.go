package server

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/membudget"
)

const (
	// stallCheckInterval separates the checks of a blocked write's timeouts.
	stallCheckInterval = 500 * time.Millisecond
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
	// maxUnsentBytes makes a write to a client that does not read block early. The kernel would otherwise
	// queue megabytes for each such client, outside the budget.
	maxUnsentBytes = 256 << 10
)

// errWouldBlock is temporary, so a tls.Conn can resume reading after it.
var errWouldBlock error = syscall.EAGAIN

// The bits of socket.state.
const (
	// socketOwned is set while a goroutine, the scheduler or a replyGroup has the connection.
	socketOwned uint32 = 1 << iota
	socketReady
	socketWoken
)

// socket is a TCP connection whose reads never wait, so that the connection needs a buffer only while
// there is input. Any goroutine may call signal, wake and the two kinds of kill. Only the owner calls the other methods.
type socket struct {
	descriptor                  int
	localAddress, remoteAddress net.Addr
	receiver                    receiver

	state atomic.Uint32
	// signaled wakes an owner that waits.
	signaled chan struct{}
	// onWake runs when wake has made its caller the owner. It must not block.
	onWake func()

	// isDrained means that the kernel had no more input, and that any new input
	// will signal readiness, after which collectReadiness clears it. It saves the read that would
	// fail with EAGAIN.
	isDrained bool
	// mayBeReset makes reads continue until one fails, because the kernel reports no input before a reset.
	// The poller sets it before it signals.
	mayBeReset atomic.Bool
	readError  error
	// memory accounts for unsent.
	memory membudget.Reservation
	// stallBytes is charged while a write blocks, if it is above stalledConnectionBytes.
	stallBytes int

	// backlog is input that was read ahead; Read returns it first.
	backlog      inputBacklog
	mayReadAhead bool

	// isNonBlocking makes Write keep in unsent what the kernel does not accept.
	isNonBlocking bool
	unsent        []byte

	// isKilled makes a wait fail, except that of a write, which isWriteAborted ends.
	isKilled, isWriteAborted atomic.Bool
}

// open makes its caller the owner of a duplicate of conn, which the caller then closes.
func (s *socket) open(conn *net.TCPConn, budget *membudget.Budget) error {
	s.localAddress, s.remoteAddress, s.memory.Budget, s.signaled = conn.LocalAddr(), conn.RemoteAddr(), budget, make(chan struct{}, 1)
	s.backlog.memory.Budget = budget
	s.state.Store(socketOwned)
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	if controlErr := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil || err != nil {
		return errors.Join(controlErr, err)
	}
	s.receiver.configure(s.descriptor)
	limitUnsentBytes(s.descriptor, maxUnsentBytes)
	return nil
}

// These complete net.Conn for package tls, which sets a deadline only for its last alert.
func (s *socket) LocalAddr() net.Addr              { return s.localAddress }
func (s *socket) RemoteAddr() net.Addr             { return s.remoteAddress }
func (s *socket) SetDeadline(time.Time) error      { return nil }
func (s *socket) SetReadDeadline(time.Time) error  { return nil }
func (s *socket) SetWriteDeadline(time.Time) error { return nil }
func (s *socket) Close() error                     { return unix.Close(s.descriptor) }

// signal records an event, and reports whether its caller has become the owner.
func (s *socket) signal(event uint32) (isOwner bool) {
	if s.state.Or(socketOwned|event)&socketOwned == 0 {
		return true
	}
	select {
	case s.signaled <- struct{}{}:
	default:
	}
	return false
}

// tryRelease ends the ownership unless an event is pending.
func (s *socket) tryRelease() bool { return s.state.CompareAndSwap(socketOwned, 0) }

// collectReadiness lets the next read reach the kernel if the poller has signaled since the last call.
func (s *socket) collectReadiness() {
	if s.takeEvent(socketReady) {
		s.isDrained = false
	}
}

func (s *socket) hasEvent(event uint32) bool { return s.state.Load()&event != 0 }

func (s *socket) takeEvent(event uint32) bool {
	return s.hasEvent(event) && s.state.And(^event) != 0
}

// waitUntil evaluates isMet after each signal, and reports whether it held by deadline and before kill.
func (s *socket) waitUntil(deadline time.Time, isMet func() bool) bool {
	return s.waitUnlessAborted(&s.isKilled, deadline, isMet)
}

func (s *socket) waitUnlessAborted(isAborted *atomic.Bool, deadline time.Time, isMet func() bool) bool {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for s.collectReadiness(); !isMet(); s.collectReadiness() {
		if isAborted.Load() {
			return false
		}
		select {
		case <-s.signaled:
		case <-timer.C:
			return false
		}
	}
	return true
}

// wake gives the connection a turn without input. It does not block.
func (s *socket) wake() {
	if s.signal(socketWoken) {
		s.onWake()
	}
}

// kill is killAfterReplies, except that it drops the replies that the kernel does not accept at once.
func (s *socket) kill() {
	s.isWriteAborted.Store(true)
	s.killAfterReplies()
}

// killAfterReplies closes the connection after the replies to the commands already executed. Only kill bounds that.
func (s *socket) killAfterReplies() {
	s.isKilled.Store(true)
	s.wake()
}

// Read returns errWouldBlock if no input is available.
func (s *socket) Read(buffer []byte) (count int, err error) {
	if !s.backlog.isEmpty() {
		return s.backlog.moveTo(buffer), nil
	}
	return s.readKernel(buffer)
}

func (s *socket) readKernel(buffer []byte) (int, error) {
	for s.readError == nil && !s.isDrained {
		count, isDrained, err := s.receiver.receive(s.descriptor, buffer)
		switch {
		case err == nil && count > 0:
			s.isDrained = isDrained && !s.mayBeReset.Load()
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

// readAhead moves the kernel's input to the backlog while it fits the budget.
func (s *socket) readAhead() {
	if s.mayReadAhead {
		s.isDrained = false
		_ = s.backlog.fillFrom(s.readKernel) // readError keeps a lasting error.
	}
}

// countUnreadBytes returns at least the bytes that had arrived at the last readAhead, and that Read has not returned.
func (s *socket) countUnreadBytes() (byteCount int) {
	if !s.isDrained {
		byteCount, _ = unix.IoctlGetInt(s.descriptor, unix.SIOCINQ) // It fails only for a listening socket.
	}
	return byteCount + s.backlog.memory.GetBytes()
}

// checkDisconnect returns an error if the client has closed the connection, even behind input that stays unread.
func (s *socket) checkDisconnect() error {
	s.readAhead()
	return s.checkClosed()
}

// checkClosed follows a read ahead.
func (s *socket) checkClosed() error {
	if s.readError == nil && !s.isDrained && hasPeerClosed(s.descriptor) {
		return io.EOF
	}
	return s.readError
}

// hasUnreadInput reports whether Read may have a result that readiness will not announce.
func (s *socket) hasUnreadInput() bool {
	return !s.backlog.isEmpty() || s.readError != nil || !s.isDrained
}

// Write sends all of data. It arms a timer only if the kernel's buffer is full.
func (s *socket) Write(data []byte) (int, error) {
	count := 0
	if len(s.unsent) == 0 {
		count, _ = sendAvailable(s.descriptor, data) // The blocking write meets the error again.
	}
	if count == len(data) {
		return count, nil
	}
	if s.isNonBlocking {
		s.unsent = append(s.unsent, data[count:]...)
		s.memory.Grow(len(data) - count)
		return len(data), nil
	}
	if err := s.sendUnsent(nil); err != nil {
		return 0, err
	}
	remainingCount, err := s.writeBlocking(data[count:], nil)
	return count + remainingCount, err
}

// sendUnsent sends what a Write that may not block has kept. If shouldStop is set and returns true after a signal,
// it keeps the rest.
func (s *socket) sendUnsent(shouldStop func() bool) error {
	if len(s.unsent) == 0 {
		return nil
	}
	count, err := s.writeBlocking(s.unsent, shouldStop)
	if err != nil {
		count = len(s.unsent)
	}
	s.memory.Grow(-count)
	if s.unsent = s.unsent[count:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return err
}

// writeBlocking reads ahead while it waits: many clients send a whole pipeline
// before they read, and would otherwise deadlock with the server.
func (s *socket) writeBlocking(data []byte, shouldStop func() bool) (total int, err error) {
	stallBytes := max(s.stallBytes, stalledConnectionBytes)
	s.memory.Grow(stallBytes)
	defer s.memory.Grow(-stallBytes)
	lastProgress, timeoutUnderPressure := time.Now(), stallTimeoutUnderPressure
	if s.memory.Budget.IsNearLimit(cap(data)) {
		timeoutUnderPressure = stallTimeoutNearLimit
		if s.memory.Budget.IsExceededBy(maxStalledExcessPercent) {
			timeoutUnderPressure = 0
		}
	}
	sendRest := func() (isDone bool) {
		var count int
		if count, err = sendAvailable(s.descriptor, data[total:]); count > 0 {
			total, lastProgress = total+count, time.Now()
		}
		if isDone = total == len(data) || err != nil || shouldStop != nil && shouldStop(); !isDone {
			s.readAhead()
		}
		return isDone
	}
	for !s.waitUnlessAborted(&s.isWriteAborted, time.Now().Add(min(stallCheckInterval, timeoutUnderPressure)), sendRest) {
		stall := time.Since(lastProgress)
		if s.isWriteAborted.Load() || stall > stallTimeout || stall >= timeoutUnderPressure && s.memory.Budget.IsUnderPressure() {
			return total, os.ErrDeadlineExceeded
		}
		timeoutUnderPressure = max(timeoutUnderPressure, stallTimeoutNearLimit)
	}
	return total, err
}

// waitForDelivery discards input until the client has acknowledged all output, or until kill. Input that arrives after
// Close resets the connection, which drops the output that the kernel still holds.
func (s *socket) waitForDelivery() {
	const pollInterval = 5 * time.Millisecond
	chunk := inputPool.Get().(*[inputBufferBytes]byte)
	defer inputPool.Put(chunk)
	for s.readError == nil && !s.isWriteAborted.Load() {
		if byteCount, err := unix.IoctlGetInt(s.descriptor, unix.SIOCOUTQ); err != nil || byteCount == 0 {
			return
		}
		s.isDrained = false
		if _, err := s.readKernel(chunk[:]); err != nil {
			time.Sleep(pollInterval)
		}
	}
}

// lingerTimeout is the usual bound of the wait of discardInput for the client to close.
const lingerTimeout = 250 * time.Millisecond

// discardInput precedes Close: closing a socket with unread input resets the connection, which can
// destroy replies still in transit.
func (s *socket) discardInput(timeout time.Duration) {
	s.backlog.release()
	s.memory.Release()
	if s.readError != nil || unix.Shutdown(s.descriptor, unix.SHUT_WR) != nil {
		return
	}
	chunk, deadline := inputPool.Get().(*[inputBufferBytes]byte), time.Now().Add(timeout)
	defer inputPool.Put(chunk)
	s.isKilled.Store(false)
	s.waitUntil(deadline, func() bool {
		for time.Now().Before(deadline) {
			if _, err := s.readKernel(chunk[:]); err != nil {
				return !errors.Is(err, errWouldBlock)
			}
		}
		return true
	})
}
