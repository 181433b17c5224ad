package clientconn

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The sockets are non-blocking, so these calls bypass the scheduler. A regular
// system call that lasts over 20 µs, as a send often does, has its processor
// handed to another thread.

// receiver reads with TCP_INQ, which reports whether input or an end of file
// remains. A short read alone would not reveal an end of file.
type receiver struct {
	vector  unix.Iovec
	message unix.Msghdr
	control struct {
		header         unix.Cmsghdr
		remainingBytes int32
	}
}

func (r *receiver) configure(descriptor int) {
	// Without the option no control message arrives, and reads continue until EAGAIN.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_INQ, 1)
	r.message.Iov, r.message.Iovlen = &r.vector, 1
	r.message.Control = (*byte)(unsafe.Pointer(&r.control))
}

func (r *receiver) receive(descriptor int, buffer []byte) (count int, isDrained bool, err error) {
	r.vector.Base = unsafe.SliceData(buffer)
	r.vector.SetLen(len(buffer))
	r.message.SetControllen(int(unsafe.Sizeof(r.control)))
	r.control.remainingBytes = -1
	result, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&r.message)), 0)
	r.vector.Base = nil
	if errno != 0 {
		return 0, false, errno
	}
	return int(result), r.control.remainingBytes == 0, nil
}

// sendAvailable returns how many bytes the kernel accepted at once. A full socket is no error.
func sendAvailable(descriptor int, data []byte) (total int, err error) {
	// The bound keeps one call, which cannot be preempted, short.
	const maxSendBytes = 256 << 10
	for total < len(data) {
		size := min(len(data)-total, maxSendBytes)
		count, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor),
			uintptr(unsafe.Pointer(&data[total])), uintptr(size), unix.MSG_NOSIGNAL, 0, 0)
		if errno == syscall.EAGAIN {
			break
		} else if errno != 0 {
			return total, errno
		}
		total += int(count)
	}
	return total, nil
}

// HasPeerClosed reports an end of file or a reset, whatever input precedes it.
func HasPeerClosed(descriptor int) bool { return hasPollEvent(descriptor, unix.POLLRDHUP) }

// IsReset reports whether no output can reach the peer any more.
func IsReset(descriptor int) bool { return hasPollEvent(descriptor, unix.POLLHUP) }

func hasPollEvent(descriptor int, events int16) bool {
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: events}, unix.Timespec{}
	for {
		count, _, errno := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno != syscall.EINTR {
			return errno == 0 && count > 0
		}
	}
}

// limitUnsentBytes bounds the data that the kernel queues beyond the peer's window.
func limitUnsentBytes(descriptor, byteCount int) {
	// Without the option the send buffer is the bound.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
}

// SetAcknowledgementTimeout makes the connection fail once the peer's kernel has left data unacknowledged for timeout.
func (c *Conn) SetAcknowledgementTimeout(timeout time.Duration) {
	_ = unix.SetsockoptInt(c.Descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
