package server

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// This prototype reads the client sockets once a tick, instead of at each arrival.
var (
	xTick, _                    = time.ParseDuration(os.Getenv("XT"))
	readySignals                [4096]chan struct{}
	runtimePoller, clientPoller int
	startPoller                 = sync.OnceFunc(func() {
		for descriptor := range 64 {
			if name, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(descriptor)); name == "anon_inode:[eventpoll]" {
				runtimePoller = descriptor
			}
		}
		for i := range readySignals {
			readySignals[i] = make(chan struct{}, 1)
		}
		clientPoller, _ = unix.EpollCreate1(0)
		go func() {
			events := make([]unix.EpollEvent, 256)
			for {
				count, _ := unix.EpollWait(clientPoller, events, 0)
				for _, event := range events[:max(count, 0)] {
					signalReady(event.Fd)
				}
				time.Sleep(xTick)
			}
		}()
	})
)

func signalReady(descriptor int32) {
	select {
	case readySignals[descriptor] <- struct{}{}:
	default:
	}
}

func (s *socket) pollInTicks(handle func() (isDone bool)) error {
	startPoller()
	_ = unix.EpollCtl(runtimePoller, unix.EPOLL_CTL_DEL, s.descriptor, nil)
	_ = unix.EpollCtl(clientPoller, unix.EPOLL_CTL_ADD, s.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(s.descriptor)})
	for !handle() {
		<-readySignals[s.descriptor]
	}
	return nil
}
