package raftlog

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This prototype writes and syncs with one asynchronous request, and waits in the runtime's poller.
var (
	xAsync       = os.Getenv("XA") != ""
	xAsyncMode   = os.Getenv("XA")
	asyncContext uintptr
	eventFD      int
	eventFile    *os.File
	startAsync   = sync.OnceFunc(func() {
		_, _, _ = syscall.Syscall(unix.SYS_IO_SETUP, 8, uintptr(unsafe.Pointer(&asyncContext)), 0)
		eventFD, _ = unix.Eventfd(0, unix.EFD_NONBLOCK)
		eventFile = os.NewFile(uintptr(eventFD), "eventfd")
	})
	request struct {
		data                       uint64
		key, writeFlags            uint32
		opcode, priority           uint16
		descriptor                 uint32
		buffer, length, offset, _2 uint64
		flags, resultDescriptor    uint32
	}
	requests = [1]unsafe.Pointer{unsafe.Pointer(&request)}
	event    [4]int64
	noWait   unix.Timespec
)

func writeAsync(descriptor uintptr, blocks []byte, offset int64) error {
	startAsync()
	request.writeFlags, request.opcode, request.descriptor, request.flags, request.resultDescriptor = unix.RWF_DSYNC, 1, uint32(descriptor), 1, uint32(eventFD)
	request.buffer, request.length, request.offset = uint64(uintptr(unsafe.Pointer(&blocks[0]))), uint64(len(blocks)), uint64(offset)
	raw, _ := eventFile.SyscallConn()
	isSubmitted := false
	var errno syscall.Errno
	_ = raw.Read(func(uintptr) bool {
		if !isSubmitted {
			isSubmitted = true
			call := syscall.RawSyscall
			if xAsyncMode == "2" {
				call = syscall.Syscall
			}
			_, _, errno = call(unix.SYS_IO_SUBMIT, asyncContext, 1, uintptr(unsafe.Pointer(&requests)))
			return errno != 0
		}
		count, _, _ := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, asyncContext, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0)
		return count == 1
	})
	if errno != 0 {
		return errno
	}
	if event[2] != int64(len(blocks)) {
		return syscall.EIO
	}
	return nil
}

func writeRaw(descriptor uintptr, data []byte) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_PWRITE64, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), 0, 0, 0)
}
