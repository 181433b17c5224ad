package clientconn

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventCount bounds the events of one system call.
const maxEventCount = 32

// Poller announces the readiness of the clients' sockets. They are not in the runtime's poller, where
// thousands of ready ones would delay the messages of replication, and each would need a goroutine.
type Poller struct {
	// descriptor is the epoll set of the sockets. The runtime waits for file, an epoll set that holds descriptor
	// except during a delay. Otherwise each arrival would wake a thread.
	file                       *os.File
	descriptor, fileDescriptor int
	isClosed                   atomic.Bool

	mutex sync.RWMutex
	// connections is indexed by descriptor. An event that outlives its socket only makes the next one read in vain.
	connections []*Conn
}

// NewPoller returns a poller that announces events during Run and Poll.
func NewPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	fileDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(descriptor))
	}
	// NewFile adds only a non-blocking descriptor to the runtime's poller.
	err = errors.Join(unix.SetNonblock(fileDescriptor, true),
		unix.EpollCtl(fileDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor), unix.Close(fileDescriptor))
	}
	return &Poller{file: os.NewFile(uintptr(fileDescriptor), "epoll"), descriptor: descriptor, fileDescriptor: fileDescriptor}, nil
}

// Close waits until Run polls no more.
func (p *Poller) Close() {
	if !p.isClosed.Swap(true) {
		_ = p.file.Close() // The descriptors are released in any case.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		_ = unix.Close(p.descriptor)
	}
}

// Run polls whenever the runtime reports an event, until Close.
func (p *Poller) Run() {
	p.RunPaced(func() time.Duration {
		p.Poll()
		return 0
	})
}

// RunPaced is Run with a function that calls Poll. If that returns a delay, the next call follows it instead of an event.
func (p *Poller) RunPaced(poll func() (delay time.Duration)) {
	raw, err := p.file.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Read(func(uintptr) (isDone bool) { // Only the closing of the file fails it.
		// A poll follows selectEvents, which does not report the events that precede it.
		for delay := poll(); delay > 0; delay = poll() {
			p.selectEvents(0)
			for ; delay > 0 && !p.isClosed.Load(); delay = poll() {
				time.Sleep(delay)
			}
			p.selectEvents(unix.EPOLLIN)
		}
		return false
	})
}

func (p *Poller) selectEvents(events uint32) {
	_ = unix.EpollCtl(p.fileDescriptor, unix.EPOLL_CTL_MOD, p.descriptor, &unix.EpollEvent{Events: events}) // It allocates nothing.
}

// Add registers c until CloseAfterLinger.
func (p *Poller) Add(c *Conn) error {
	descriptor := c.Descriptor
	p.mutex.Lock()
	if missingCount := descriptor + 1 - len(p.connections); missingCount > 0 {
		p.connections = append(p.connections, make([]*Conn, missingCount)...)
	}
	p.connections[descriptor] = c
	p.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event)
}

// GetDescriptor returns the epoll set of the sockets, for an eventloop.Waiter.
func (p *Poller) GetDescriptor() int { return p.descriptor }

// remove precedes the closing of the descriptor, which ends its events.
func (p *Poller) remove(c *Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections[c.Descriptor] = nil
}

// Poll calls HandleReady for every idle connection that has an event. It does not block.
func (p *Poller) Poll() {
	var ready [maxEventCount]*Conn
	for hasMore := true; hasMore; {
		var count int
		count, hasMore = p.claimReadySockets(&ready)
		for _, c := range ready[:count] {
			c.Handler.HandleReady()
		}
	}
}

// claimReadySockets signals the connections that have an event, and lists those whose owner the caller has become.
// It ignores an event with a negative descriptor.
func (p *Poller) claimReadySockets(ready *[maxEventCount]*Conn) (count int, hasMore bool) {
	var events [maxEventCount]unix.EpollEvent
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.isClosed.Load() {
		return 0, false
	}
	eventCount, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&events)), maxEventCount, 0, 0, 0)
	if errno != 0 {
		return 0, false // A call without a timeout is never interrupted.
	}
	for _, event := range events[:eventCount] {
		if event.Fd < 0 || p.connections[event.Fd] == nil {
			continue
		}
		c := p.connections[event.Fd]
		if event.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 {
			c.mayBeReset.Store(true)
		}
		if c.Signal(eventReady) {
			ready[count], count = c, count+1
		}
	}
	return count, eventCount == maxEventCount
}
