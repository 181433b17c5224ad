// Package clientconn carries the bytes of client connections, with or without TLS, for a node and for a router.
// An idle connection has neither a goroutine nor a buffer.
package clientconn

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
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
	// MaxStalledExcessPercent above the limit of client memory, a write that blocks gets no time at all.
	MaxStalledExcessPercent = 25
	// stallTimeout applies to a write that makes no progress.
	stallTimeout = time.Minute
	// stalledConnectionBytes estimates the stack and the batch that a blocked write holds.
	stalledConnectionBytes = 32 << 10
	// MaxUnsentBytes makes a write to a client that does not read block early. The kernel would otherwise
	// queue megabytes for each such client, outside the budget.
	MaxUnsentBytes = 256 << 10
)

// ErrWouldBlock is temporary, so a tls.Conn can resume reading after it.
var ErrWouldBlock error = syscall.EAGAIN

// The bits of Conn.state.
const (
	// EventOwned is set while a goroutine or a queue has the connection.
	EventOwned uint32 = 1 << iota
	eventReady
	EventWoken
)

// Handler takes a connection when an event has made its caller the owner. Its methods must not block.
type Handler interface {
	// HandleReady follows an event of the Poller.
	HandleReady()
	// HandleWake follows Conn.Wake.
	HandleWake()
}

// Stream carries a connection's plaintext.
type Stream interface {
	io.ReadWriter
	HasUnreadInput() bool
	ReadAhead()
	CheckDisconnect() error
}

// Conn is a TCP connection whose reads never wait, so that the connection needs a buffer only while
// there is input. Any goroutine may call Signal, Wake, Kill and KillAfterReplies. Only the owner calls the other methods.
type Conn struct {
	Descriptor                  int
	localAddress, remoteAddress net.Addr
	receiver                    receiver

	state atomic.Uint32
	// signaled wakes an owner that waits.
	signaled chan struct{}
	Handler  Handler
	// Stream is the Conn itself, or TLS on top of it.
	Stream Stream

	// isOutgoing is set for a connection to a server.
	isOutgoing bool
	// readyAfter is the start of the poll that preceded the last one at which a Loop took the connection.
	readyAfter time.Duration

	// isDrained means that the kernel had no more input, and that any new input
	// will signal readiness, after which CollectReadiness clears it. It saves the read that would
	// fail with EAGAIN.
	isDrained bool
	// mayBeReset makes reads continue until one fails, because the kernel reports no input before a reset.
	// The poller sets it before it signals.
	mayBeReset atomic.Bool
	ReadError  error
	// memory accounts for unsent.
	memory membudget.Reservation
	// StallBytes is charged while a write blocks, if it is above stalledConnectionBytes.
	StallBytes int
	// UnrepeatableReplyLimitBytes is set while the output holds a reply that cannot be requested again. stallTimeoutNearLimit
	// then applies only beyond this use of client memory, because a client that reads can exceed it.
	UnrepeatableReplyLimitBytes int64

	// backlog is input that was read ahead; Read returns it first.
	backlog      inputBacklog
	MayReadAhead bool

	// IsNonBlocking makes Write keep in unsent what the kernel does not accept.
	IsNonBlocking bool
	unsent        []byte
	// sentBytes counts the output that the kernel has accepted.
	sentBytes int64

	// isKilled makes a wait fail, except that of a write, which isWriteAborted ends.
	isKilled, isWriteAborted atomic.Bool
	// isEvicted closes the connection without a linger, because another one needs its descriptor.
	isEvicted atomic.Bool
	// closeMutex guards isClosed, so that Disconnect never meets a reused descriptor.
	closeMutex sync.Mutex
	isClosed   bool
}

// Open makes its caller the owner of a duplicate of conn, which the caller then closes.
func (c *Conn) Open(conn *net.TCPConn, budget *membudget.Budget) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	if controlErr := raw.Control(func(descriptor uintptr) { c.Descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil || err != nil {
		return errors.Join(controlErr, err)
	}
	c.OpenDescriptor(c.Descriptor, conn.LocalAddr(), conn.RemoteAddr(), budget)
	return nil
}

// OpenDescriptor makes its caller the owner of a non-blocking socket.
func (c *Conn) OpenDescriptor(descriptor int, local, remote net.Addr, budget *membudget.Budget) {
	c.Descriptor, c.localAddress, c.remoteAddress, c.signaled = descriptor, local, remote, make(chan struct{}, 1)
	c.memory.Budget, c.backlog.memory.Budget, c.Stream = budget, budget, c
	c.state.Store(EventOwned)
	c.receiver.configure(descriptor)
	limitUnsentBytes(descriptor, MaxUnsentBytes)
}

// These complete net.Conn for package tls, which sets a deadline only for its last alert.
func (c *Conn) LocalAddr() net.Addr              { return c.localAddress }
func (c *Conn) RemoteAddr() net.Addr             { return c.remoteAddress }
func (c *Conn) SetDeadline(time.Time) error      { return nil }
func (c *Conn) SetReadDeadline(time.Time) error  { return nil }
func (c *Conn) SetWriteDeadline(time.Time) error { return nil }

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	c.isClosed = true
	return unix.Close(c.Descriptor)
}

// Disconnect is Kill, except that the client notices it at once, even while the owner is blocked. Any goroutine may call it.
func (c *Conn) Disconnect() {
	c.closeMutex.Lock()
	if !c.isClosed {
		_ = unix.Shutdown(c.Descriptor, unix.SHUT_RDWR) // It fails only if the connection has ended.
	}
	c.closeMutex.Unlock()
	c.Kill()
}

// Signal records an event, and reports whether its caller has become the owner.
func (c *Conn) Signal(event uint32) (isOwner bool) {
	if c.state.Or(EventOwned|event)&EventOwned == 0 {
		return true
	}
	select {
	case c.signaled <- struct{}{}:
	default:
	}
	return false
}

// TryRelease ends the ownership unless an event is pending.
func (c *Conn) TryRelease() bool { return c.state.CompareAndSwap(EventOwned, 0) }

// CollectReadiness lets the next read reach the kernel if the poller has signaled since the last call.
func (c *Conn) CollectReadiness() {
	if c.TakeEvent(eventReady) {
		c.isDrained = false
	}
}

func (c *Conn) HasEvent(event uint32) bool { return c.state.Load()&event != 0 }

func (c *Conn) TakeEvent(event uint32) bool {
	return c.HasEvent(event) && c.state.And(^event) != 0
}

// WaitUntil evaluates isMet after each signal, and reports whether it held by deadline and before kill.
func (c *Conn) WaitUntil(deadline time.Time, isMet func() bool) bool {
	return c.waitUnlessAborted(&c.isKilled, deadline, isMet)
}

func (c *Conn) waitUnlessAborted(isAborted *atomic.Bool, deadline time.Time, isMet func() bool) bool {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for c.CollectReadiness(); !isMet(); c.CollectReadiness() {
		if isAborted.Load() {
			return false
		}
		select {
		case <-c.signaled:
		case <-timer.C:
			return false
		}
	}
	return true
}

// Wake gives the connection a turn without input. It does not block.
func (c *Conn) Wake() {
	if c.Signal(EventWoken) {
		c.Handler.HandleWake()
	}
}

// Kill is KillAfterReplies, except that it drops the replies that the kernel does not accept at once.
func (c *Conn) Kill() {
	c.isWriteAborted.Store(true)
	c.KillAfterReplies()
}

// KillAfterReplies closes the connection after the replies to the commands already executed. Only kill bounds that.
func (c *Conn) KillAfterReplies() {
	c.isKilled.Store(true)
	c.Wake()
}

// Read returns ErrWouldBlock if no input is available.
func (c *Conn) Read(buffer []byte) (count int, err error) {
	if !c.backlog.isEmpty() {
		return c.backlog.moveTo(buffer), nil
	}
	return c.readKernel(buffer)
}

func (c *Conn) readKernel(buffer []byte) (int, error) {
	for c.ReadError == nil && !c.isDrained {
		count, isDrained, err := c.receiver.receive(c.Descriptor, buffer)
		switch {
		case err == nil && count > 0:
			c.isDrained = isDrained && !c.mayBeReset.Load()
			return count, nil
		case err == nil:
			c.ReadError = io.EOF
		case errors.Is(err, syscall.EAGAIN):
			c.isDrained = true
		case !errors.Is(err, syscall.EINTR):
			c.ReadError = err
		}
	}
	if c.ReadError != nil {
		return 0, c.ReadError
	}
	return 0, ErrWouldBlock
}

// ReadAhead moves the kernel's input to the backlog while it fits the budget.
func (c *Conn) ReadAhead() {
	if c.MayReadAhead {
		c.isDrained = false
		_ = c.backlog.fillFrom(c.readKernel) // ReadError keeps a lasting error.
	}
}

// CountUnreadBytes returns at least the bytes that had arrived at the last ReadAhead, and that Read has not returned.
func (c *Conn) CountUnreadBytes() (byteCount int) {
	if !c.isDrained {
		byteCount, _ = unix.IoctlGetInt(c.Descriptor, unix.SIOCINQ) // It fails only for a listening socket.
	}
	return byteCount + c.backlog.memory.GetBytes()
}

// CheckDisconnect returns an error if the client has closed the connection, even behind input that stays unread.
func (c *Conn) CheckDisconnect() error {
	c.ReadAhead()
	return c.checkClosed()
}

// checkClosed follows a read ahead.
func (c *Conn) checkClosed() error {
	if c.ReadError == nil && !c.isDrained && HasPeerClosed(c.Descriptor) {
		return io.EOF
	}
	return c.ReadError
}

// HasUnreadInput reports whether Read may have a result that readiness will not announce.
func (c *Conn) HasUnreadInput() bool {
	return !c.backlog.isEmpty() || c.ReadError != nil || !c.isDrained
}

// Write sends all of data. It arms a timer only if the kernel's buffer is full.
func (c *Conn) Write(data []byte) (int, error) {
	count := 0
	if len(c.unsent) == 0 {
		count, _ = c.SendAvailable(data) // The blocking write meets the error again.
	}
	if count == len(data) {
		return count, nil
	}
	if c.IsNonBlocking {
		c.unsent = append(c.unsent, data[count:]...)
		c.memory.Grow(len(data) - count)
		return len(data), nil
	}
	if err := c.SendUnsent(nil); err != nil {
		return 0, err
	}
	remainingCount, err := c.writeBlocking(data[count:], nil)
	return count + remainingCount, err
}

// SendUnsent sends what a Write that may not block has kept. If shouldStop is set and returns true after a signal,
// it keeps the rest.
func (c *Conn) SendUnsent(shouldStop func() bool) error {
	if len(c.unsent) == 0 {
		return nil
	}
	count, err := c.writeBlocking(c.unsent, shouldStop)
	if err != nil {
		count = len(c.unsent)
	}
	c.dropUnsent(count)
	return err
}

func (c *Conn) dropUnsent(byteCount int) {
	c.memory.Grow(-byteCount)
	if c.unsent = c.unsent[byteCount:]; len(c.unsent) == 0 {
		c.unsent = nil
	}
}

// writeBlocking reads ahead while it waits: many clients send a whole pipeline
// before they read, and would otherwise deadlock with the server.
func (c *Conn) writeBlocking(data []byte, shouldStop func() bool) (total int, err error) {
	StallBytes := max(c.StallBytes, stalledConnectionBytes)
	c.memory.Grow(StallBytes)
	defer c.memory.Grow(-StallBytes)
	lastProgress, timeoutUnderPressure := time.Now(), c.selectTimeoutUnderPressure(cap(data))
	sendRest := func() (isDone bool) {
		var count int
		if count, err = c.SendAvailable(data[total:]); count > 0 {
			total, lastProgress = total+count, time.Now()
		}
		if isDone = total == len(data) || err != nil || shouldStop != nil && shouldStop(); !isDone {
			c.ReadAhead()
		}
		return isDone
	}
	for !c.waitUnlessAborted(&c.isWriteAborted, time.Now().Add(min(stallCheckInterval, timeoutUnderPressure)), sendRest) {
		stall := time.Since(lastProgress)
		if c.isWriteAborted.Load() || stall > stallTimeout || stall >= timeoutUnderPressure && c.memory.Budget.IsUnderPressure() {
			return total, os.ErrDeadlineExceeded
		}
		timeoutUnderPressure = max(timeoutUnderPressure, stallTimeoutNearLimit)
	}
	return total, err
}

// selectTimeoutUnderPressure returns the time for which a write of ownBytes may block while client memory is under pressure.
func (c *Conn) selectTimeoutUnderPressure(ownBytes int) time.Duration {
	switch budget := c.memory.Budget; {
	case !budget.IsNearLimit(ownBytes), budget.GetUsedBytes() <= c.UnrepeatableReplyLimitBytes:
		return stallTimeoutUnderPressure
	case c.UnrepeatableReplyLimitBytes > 0, !budget.IsExceededBy(MaxStalledExcessPercent):
		return stallTimeoutNearLimit
	default:
		return 0
	}
}

// IsKilled reports whether Kill or KillAfterReplies was called.
func (c *Conn) IsKilled() bool { return c.isKilled.Load() }

// IsWriteAborted reports whether Kill was called.
func (c *Conn) IsWriteAborted() bool { return c.isWriteAborted.Load() }

// GetSignal returns the channel on which an owner that keeps the connection waits for its next event.
func (c *Conn) GetSignal() <-chan struct{} { return c.signaled }

// HasUnsent reports whether SendUnsent has bytes to send.
func (c *Conn) HasUnsent() bool { return len(c.unsent) > 0 }

// SendAvailable bypasses TLS, and returns how many bytes the kernel accepted at once.
func (c *Conn) SendAvailable(data []byte) (int, error) {
	count, err := sendAvailable(c.Descriptor, data)
	c.sentBytes += int64(count)
	return count, err
}

// InputObserver is told how much output the client can have received before it sent some input.
type InputObserver interface {
	// IsEmpty saves the measurement.
	IsEmpty() bool
	ObserveInput(writtenEnd, deliveredEnd int64, wasReadAhead bool, now time.Time)
}

// ReadObserved is Stream.Read, and reports any input to observer.
func (c *Conn) ReadObserved(buffer []byte, observer InputObserver) (int, error) {
	if observer.IsEmpty() {
		return c.Stream.Read(buffer)
	}
	stream, isTLS := c.Stream.(*tlsStream)
	wasReadAhead := !c.backlog.isEmpty() || isTLS && !stream.backlog.isEmpty()
	count, err := c.Stream.Read(buffer)
	if count > 0 {
		// Each segment of the client acknowledges the output that it has received.
		unacknowledgedBytes, _ := unix.IoctlGetInt(c.Descriptor, unix.SIOCOUTQ) // It fails only for a listening socket.
		observer.ObserveInput(c.sentBytes+int64(len(c.unsent)), c.sentBytes-int64(unacknowledgedBytes), wasReadAhead, time.Now())
	}
	return count, err
}

// DrainKernel is Stream.ReadAhead. It reports whether the client may have written more than has arrived.
func (c *Conn) DrainKernel() (mayBeSending bool) {
	// This is half of the receive window with which Linux starts a connection.
	const flowControlBytes = 32 << 10
	unreadBytes, _ := unix.IoctlGetInt(c.Descriptor, unix.SIOCINQ) // It fails only for a listening socket.
	c.Stream.ReadAhead()
	stream, isTLS := c.Stream.(*tlsStream)
	return unreadBytes >= flowControlBytes || isTLS && stream.socket.undecryptedBytes > 0
}

// LimitUnsentBytes replaces MaxUnsentBytes.
func (c *Conn) LimitUnsentBytes(byteCount int) { limitUnsentBytes(c.Descriptor, byteCount) }

// EstimateArrivedBytes returns at least the bytes that had arrived at the last ReadAhead, and that Stream has not returned.
func (c *Conn) EstimateArrivedBytes() int {
	if stream, isTLS := c.Stream.(*tlsStream); isTLS {
		// Encrypted input is longer than its text, so this is an upper bound.
		return c.CountUnreadBytes() + stream.estimateBufferedBytes()
	}
	return c.CountUnreadBytes()
}

// CloseAfterLinger closes a connection of poller once the client has closed it, or after timeout. The connection
// stays owned, so no event reaches its Handler afterwards.
func (c *Conn) CloseAfterLinger(poller *Poller, timeout time.Duration) {
	if c.isKilled.Load() {
		c.waitForDelivery()
	}
	if stream, isTLS := c.Stream.(*tlsStream); isTLS {
		if stream.backlog.release(); c.ReadError == nil {
			c.isWriteAborted.Store(true)
			_ = stream.CloseWrite() // The alert is a courtesy.
		}
	}
	c.discardInput(timeout)
	poller.remove(c)
	_ = c.Close() // The descriptor is released in any case.
}

// waitForDelivery discards input until the client has acknowledged all output, or until kill. Input that arrives after
// Close resets the connection, which drops the output that the kernel still holds.
func (c *Conn) waitForDelivery() {
	const pollInterval = 5 * time.Millisecond
	chunk := inputPool.Get().(*[InputBufferBytes]byte)
	defer releaseInputChunk(chunk)
	for c.ReadError == nil && !c.isWriteAborted.Load() {
		if byteCount, err := unix.IoctlGetInt(c.Descriptor, unix.SIOCOUTQ); err != nil || byteCount == 0 {
			return
		}
		c.isDrained = false
		if _, err := c.readKernel(chunk[:]); err != nil {
			time.Sleep(pollInterval)
		}
	}
}

// LingerTimeout is the usual bound of the wait of discardInput for the client to close.
const LingerTimeout = 250 * time.Millisecond

// discardInput precedes Close: closing a socket with unread input resets the connection, which can
// destroy replies still in transit.
func (c *Conn) discardInput(timeout time.Duration) {
	c.backlog.release()
	c.memory.Release()
	if c.ReadError != nil || c.isEvicted.Load() || unix.Shutdown(c.Descriptor, unix.SHUT_WR) != nil {
		return
	}
	chunk, deadline := inputPool.Get().(*[InputBufferBytes]byte), time.Now().Add(timeout)
	defer releaseInputChunk(chunk)
	c.isKilled.Store(false)
	c.WaitUntil(deadline, func() bool {
		for time.Now().Before(deadline) {
			if _, err := c.readKernel(chunk[:]); err != nil {
				return !errors.Is(err, ErrWouldBlock)
			}
		}
		return true
	})
}
