// Package eventloop holds what the event loops of a node and a router share: how a loop waits, and how long it lets
// requests accumulate. See journal/run-to-completion-and-admission.md.
package eventloop

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waiter parks one goroutine in the runtime's poller. Each wait wakes at most one thread, and an event between two waits wakes none.
// time.Sleep and runtime.Gosched would wake a second one. Only Close may be called during a wait.
type Waiter struct {
	// file is an epoll set of the three descriptors, each of which is armed for one event at a time.
	file   *os.File
	poller syscall.RawConn

	sourceDescriptor, timerDescriptor, readyDescriptor int

	// armedDescriptor is the one that the current wait arms, or -1 once it has.
	armedDescriptor int
	timerSetting    unix.ItimerSpec
	checkEvent      func(set uintptr) (hasEvent bool)
}

// NewWaiter returns a Waiter for sourceDescriptor, such as the epoll set of a loop's sockets. The caller keeps that descriptor.
func NewWaiter(sourceDescriptor int) (*Waiter, error) {
	set, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	ready, readyErr := unix.Eventfd(1, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	// NewFile adds only a non-blocking descriptor to the runtime's poller.
	err := errors.Join(setErr, timerErr, readyErr, unix.SetNonblock(set, true))
	w := &Waiter{file: os.NewFile(uintptr(set), "epoll"), sourceDescriptor: sourceDescriptor, timerDescriptor: timer, readyDescriptor: ready}
	for _, descriptor := range [...]int{sourceDescriptor, timer, ready} {
		err = errors.Join(err, unix.EpollCtl(set, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	}
	if err == nil {
		w.poller, err = w.file.SyscallConn()
	}
	if err != nil {
		w.Close()
		return nil, os.NewSyscallError("create the descriptors of an event loop", err)
	}
	w.checkEvent = w.armOrTakeEvent
	return w, nil
}

// Close ends the current wait and all later ones. It must be called once.
func (w *Waiter) Close() {
	// The file closes only after the current wait. The descriptors are released in any case.
	_, _, _ = w.file.Close(), unix.Close(w.timerDescriptor), unix.Close(w.readyDescriptor)
}

// WaitForEvent returns once the source descriptor is readable, which it may already be.
func (w *Waiter) WaitForEvent() (isOpen bool) { return w.waitUntilReadable(w.sourceDescriptor) }

// Sleep returns after duration, which must be positive. Its resolution is that of the kernel's timers.
func (w *Waiter) Sleep(duration time.Duration) (isOpen bool) {
	w.timerSetting.Value = unix.NsecToTimespec(int64(duration))
	return w.waitUntilReadable(w.timerDescriptor)
}

// Yield returns after the goroutines that are runnable, whose timer is due, or whose socket is ready have had the processor.
func (w *Waiter) Yield() (isOpen bool) { return w.waitUntilReadable(w.readyDescriptor) }

func (w *Waiter) waitUntilReadable(descriptor int) (isOpen bool) {
	w.armedDescriptor = descriptor
	return w.poller.Read(w.checkEvent) == nil
}

// armOrTakeEvent uses raw system calls, because a regular one wakes the runtime's monitor thread. None can block or fail.
func (w *Waiter) armOrTakeEvent(set uintptr) (hasEvent bool) {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	descriptor := w.armedDescriptor
	if descriptor < 0 {
		count, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		return count == 1
	}
	if descriptor == w.timerDescriptor {
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&w.timerSetting)), 0, 0, 0)
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, set, unix.EPOLL_CTL_MOD, uintptr(descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	w.armedDescriptor = -1
	return false
}
