package transport

import (
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls on non-blocking sockets bypass the scheduler. A regular one wakes the runtime's monitor
// thread, and may have its processor handed to another thread; see journal/commit-schedule.md.

// readRaw is net.Conn.Read for a buffer that is not empty.
func readRaw(socket syscall.RawConn, buffer []byte) (int, error) {
	var count int
	var errno syscall.Errno
	err := socket.Read(func(descriptor uintptr) (isDone bool) {
		count, errno = callRaw(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

// writeRaw has the signature of unix.Writev, and writes a prefix of the first buffer.
func writeRaw(descriptor int, buffers [][]byte) (int, error) {
	count, errno := callRaw(syscall.SYS_WRITE, uintptr(descriptor), buffers[0])
	if errno != 0 {
		return 0, errno
	}
	return count, nil
}

// writePlaintext leaves a vector, which holds large entries, to a regular call.
func writePlaintext(descriptor int, buffers [][]byte) (int, error) {
	if len(buffers) == 1 && len(buffers[0]) <= maxEncryptedBytes {
		return writeRaw(descriptor, buffers)
	}
	return unix.Writev(descriptor, buffers)
}

func callRaw(number, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	return int(count), errno
}
