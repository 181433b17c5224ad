package traffic

import (
	"net"
	"syscall"
	"unsafe"
)

// socket sends a request when its reply is first read. Plain Write and Read
// would cost a third system call, a read that finds nothing yet.
type socket struct {
	net.Conn
	// raw is nil for TLS.
	raw     syscall.RawConn
	request []byte

	// These fields are the arguments and results of pollSocket, which is bound once so that a read does not allocate.
	poll      func(descriptor uintptr) bool
	buffer    []byte
	byteCount int
}

func newSocket(connection net.Conn) *socket {
	s := &socket{Conn: connection}
	if tcp, ok := connection.(*net.TCPConn); ok {
		// Without a raw connection, Read takes the plain path.
		s.raw, _ = tcp.SyscallConn()
	}
	s.poll = s.pollSocket
	return s
}

func (s *socket) Read(buffer []byte) (int, error) {
	if len(s.request) > 0 && s.raw != nil {
		s.buffer, s.byteCount = buffer, 0
		if err := s.raw.Read(s.poll); err != nil || s.byteCount > 0 {
			return s.byteCount, err
		}
	}
	// The plain path finishes a partial write, and reports any error.
	if request := s.request; len(request) > 0 {
		s.request = nil
		if _, err := s.Write(request); err != nil {
			return 0, err
		}
	}
	return s.Conn.Read(buffer)
}

// pollSocket writes inside RawConn.Read, which forgets earlier readiness: a reply can then not be missed.
// The socket never blocks, so the calls bypass the scheduler.
func (s *socket) pollSocket(descriptor uintptr) (isDone bool) {
	if len(s.request) > 0 {
		s.request = s.request[transferBytes(syscall.SYS_WRITE, descriptor, s.request):]
		return len(s.request) > 0
	}
	s.byteCount = transferBytes(syscall.SYS_READ, descriptor, s.buffer)
	return true
}

// transferBytes returns 0 after an error.
func transferBytes(call, descriptor uintptr, data []byte) int {
	count, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0
	}
	return int(count)
}
