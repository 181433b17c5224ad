package server

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These variants exist to be measured; see journal/connection-loop.md. They
// support neither blocking commands nor pushes, and one held command stalls
// other connections. SLOTKV_LOOP is "deferred:N" or "epoll:N".
var loopVariant, loopCount = parseLoopVariant()

func parseLoopVariant() (string, int) {
	name, countText, _ := strings.Cut(os.Getenv("SLOTKV_LOOP"), ":")
	count, _ := strconv.Atoi(countText)
	return name, count
}

var getDeferredQueue = sync.OnceValue(func() chan *connection {
	queue := make(chan *connection, 4096)
	for range loopCount {
		go func() {
			for c := range queue {
				c.flushReplies()
				c.releaseBatch()
				c.deferredMutex.Unlock()
			}
		}()
	}
	return queue
})

func (c *connection) executeAvailable() {
	c.acquireBatch()
	for c.isExecuting() && c.receiveInput() {
		c.executeInput()
	}
}

// handleReadinessDeferred leaves the wait and the write to shared goroutines.
func (c *connection) handleReadinessDeferred() bool {
	c.deferredMutex.Lock()
	c.executeAvailable()
	if pending := c.batch.pending; len(pending) > 0 && !c.isClosing {
		pending[len(pending)-1].ticket.Submit()
		getDeferredQueue() <- c
		return false
	}
	c.flushReplies()
	c.releaseBatch()
	c.deferredMutex.Unlock()
	return c.isClosing || c.isKilled.Load()
}

type eventLoop struct {
	descriptor  int
	connections sync.Map
}

var getEventLoops = sync.OnceValue(func() (loops []*eventLoop) {
	for range loopCount {
		descriptor, _ := unix.EpollCreate1(0)
		loop := &eventLoop{descriptor: descriptor}
		loops = append(loops, loop)
		go loop.run()
	}
	return loops
})

// joinEventLoop moves the descriptor out of Go's poller.
func (c *connection) joinEventLoop() {
	descriptor, _ := unix.Dup(c.socket.descriptor)
	_ = c.socket.Close()
	c.socket.descriptor = descriptor
	loop := getEventLoops()[int(c.id)%loopCount]
	loop.connections.Store(int32(descriptor), c)
	_ = unix.EpollCtl(loop.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)})
}

func (l *eventLoop) run() {
	_ = unix.SetNonblock(l.descriptor, true)
	raw, _ := os.NewFile(uintptr(l.descriptor), "epoll").SyscallConn()
	events := make([]unix.EpollEvent, 256)
	var waiting []*connection
	_ = raw.Read(func(uintptr) bool {
		for {
			count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor), uintptr(unsafe.Pointer(&events[0])), 256, 0, 0, 0)
			if errno != 0 {
				continue
			}
			for _, event := range events[:count] {
				value, _ := l.connections.Load(event.Fd)
				c := value.(*connection)
				isWaiting := c.batch != nil
				c.socket.isDrained = false
				c.executeAvailable()
				if !isWaiting {
					waiting = append(waiting, c)
				}
			}
			if len(waiting) == 0 {
				return false
			}
			if pending := waiting[len(waiting)-1].batch.pending; len(pending) > 0 {
				pending[len(pending)-1].ticket.Submit()
			}
			for mayWait := count == 0; len(waiting) > 0; mayWait = false {
				c := waiting[0]
				if pending := c.batch.pending; len(pending) > 0 && !mayWait && !pending[len(pending)-1].ticket.IsResolved() {
					break
				}
				waiting = waiting[1:]
				c.flushReplies()
				c.releaseBatch()
				if c.isClosing {
					_ = unix.Close(c.socket.descriptor)
				}
			}
		}
	})
}
