package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A goroutine that the runtime's poller wakes costs two or three thread wakeups, and one that waits in
// a system call costs one, but keeps its processor. So a socket is read in system calls only while
// input is frequent; see journal/go-scheduler.md.
const (
	// shortWaitsBeforeBlocking consecutive waits below shortWaitDuration start the blocking reads, and
	// one wait of blockingTimeoutMillis ends them.
	shortWaitDuration        = 3 * time.Millisecond
	shortWaitsBeforeBlocking = 8
	blockingTimeoutMillis    = 10
	minProcessorsForBlocking = 4
	// yieldInterval precedes the runtime's preemption after 10 ms, which would restart the frequent
	// polling of its monitor thread.
	yieldInterval = 7 * time.Millisecond
)

// socket is a non-blocking TCP socket that is registered with the runtime's poller only on demand,
// through a duplicate of its descriptor. One goroutine may read while another writes.
type socket struct {
	// file keeps the descriptor open during each call of raw.
	file *os.File
	raw  syscall.RawConn

	// The fields below belong to the reader.
	mayBlock       bool
	shortWaitCount int
	lastYield      time.Time
	readBuffer     []byte
	readCount      int
	readError      error
	// tryRead is readAvailable, bound once.
	tryRead func(descriptor uintptr) bool

	// mutex guards polled, which is nil during blocking reads and after close.
	mutex    sync.Mutex
	polled   *os.File
	isClosed bool
}

// detachSocket replaces connection, which it closes, by a socket.
func detachSocket(connection net.Conn, mayBlock bool) (*socket, error) {
	defer connection.Close()
	source, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return nil, errors.ErrUnsupported
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return nil, err
	}
	descriptor, err := duplicateDescriptor(raw)
	if err != nil {
		return nil, err
	}
	// os.NewFile leaves only a blocking descriptor out of the poller.
	err = unix.SetNonblock(descriptor, false)
	s := &socket{file: os.NewFile(uintptr(descriptor), "peer socket"), mayBlock: mayBlock && runtime.GOMAXPROCS(0) >= minProcessorsForBlocking}
	s.tryRead = s.readAvailable
	if err = errors.Join(err, unix.SetNonblock(descriptor, true)); err == nil {
		s.raw, err = s.file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	return s, nil
}

func duplicateDescriptor(raw syscall.RawConn) (duplicate int, err error) {
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, err)
}

// openPolledFile returns a duplicate of the socket that the runtime's poller watches.
func (s *socket) openPolledFile() (*os.File, error) {
	descriptor, err := duplicateDescriptor(s.raw)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), s.file.Name()), nil
}

// close makes all current and later reads and writes fail or reach the end of the input.
func (s *socket) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	s.isClosed = true
	// This wakes the waits in system calls. It fails only on a socket that is no longer connected.
	_ = s.raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
	s.closePolledFile()
	_ = s.file.Close()
}

// closePolledFile requires the mutex.
func (s *socket) closePolledFile() {
	if s.polled != nil {
		_ = s.polled.Close()
		s.polled = nil
	}
}

func (s *socket) read(buffer []byte) (int, error) {
	s.readBuffer = buffer
	isDone, err := false, error(nil)
	if s.shortWaitCount >= shortWaitsBeforeBlocking {
		isDone, err = s.readBlocking()
	}
	if !isDone && err == nil {
		err = s.readPolled()
	}
	s.readBuffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.readError != nil:
		return 0, s.readError
	case s.readCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return s.readCount, nil
}

func (s *socket) readAvailable(descriptor uintptr) (isDone bool) {
	s.readCount, s.readError = unix.Read(int(descriptor), s.readBuffer)
	return !errors.Is(s.readError, unix.EAGAIN)
}

func (s *socket) readBlocking() (isDone bool, err error) {
	if time.Since(s.lastYield) > yieldInterval {
		runtime.Gosched()
		s.lastYield = time.Now()
	}
	err = s.raw.Control(func(descriptor uintptr) {
		events := [...]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
		for {
			if _, err := unix.Poll(events[:], blockingTimeoutMillis); !errors.Is(err, unix.EINTR) {
				break
			}
		}
		isDone = s.readAvailable(descriptor)
	})
	if !isDone {
		s.shortWaitCount = 0
	}
	return isDone, err
}

func (s *socket) readPolled() (err error) {
	s.mutex.Lock()
	if s.polled == nil {
		s.polled, err = s.openPolledFile()
	}
	polled := s.polled
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	raw, err := polled.SyscallConn()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	err = raw.Read(s.tryRead)
	if !s.mayBlock || time.Since(startedAt) > shortWaitDuration {
		s.shortWaitCount = 0
	} else if s.shortWaitCount++; s.shortWaitCount == shortWaitsBeforeBlocking {
		s.mutex.Lock()
		s.closePolledFile()
		s.mutex.Unlock()
	}
	return err
}

// writeAvailable returns the part of buffers that the kernel does not accept at once.
func (s *socket) writeAvailable(buffers [][]byte) (unsent [][]byte, err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) { unsent, err = writeVector(descriptor, buffers) })
	return unsent, errors.Join(controlErr, err)
}

// writeAll waits until the kernel has accepted buffers.
func (s *socket) writeAll(buffers [][]byte) (err error) {
	if buffers, err = s.writeAvailable(buffers); err != nil || len(buffers) == 0 {
		return err
	}
	polled, err := s.openPolledFile()
	if err != nil {
		return err
	}
	defer polled.Close()
	raw, err := polled.SyscallConn()
	if err != nil {
		return err
	}
	pollErr := raw.Write(func(descriptor uintptr) bool {
		buffers, err = writeVector(descriptor, buffers)
		return err != nil || len(buffers) == 0
	})
	return errors.Join(pollErr, err)
}

// writeVector writes until the socket is full. It modifies the elements of buffers.
func writeVector(descriptor uintptr, buffers [][]byte) (unsent [][]byte, err error) {
	const maxVectorLength = 1024
	for len(buffers) > 0 {
		count, err := unix.Writev(int(descriptor), buffers[:min(len(buffers), maxVectorLength)])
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
