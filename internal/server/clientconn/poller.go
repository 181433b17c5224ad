package clientconn

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventCount bounds the events of one system call.
const maxEventCount = 32

// Poller announces the readiness of the clients' sockets. They are not in the runtime's poller, where
// thousands of ready ones would delay the messages of replication, and each would need a goroutine.
type Poller struct {
	// descriptor is the epoll set of the sockets.
	descriptor int
	isClosed   atomic.Bool

	mutex sync.RWMutex
	// connections is indexed by descriptor. An event that outlives its socket only makes the next one read in vain.
	connections []*Conn
}

// NewPoller returns a poller that announces events during Poll.
func NewPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &Poller{descriptor: descriptor}, nil
}

// Close waits for the system call of a concurrent Poll.
func (p *Poller) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed.Swap(true) {
		_ = unix.Close(p.descriptor) // The descriptor is released in any case.
	}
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
