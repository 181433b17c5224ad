package net

// This file is added to package net.

import (
	"context"
	"syscall"
)

// These replace Dialer.DialContext and Listen.
var (
	SimulationDial   func(ctx context.Context, address string) (Conn, error)
	SimulationListen func(address string) (Listener, error)
)

// SimulationNewPair returns the ends of a Unix socket pair, which delivers data before a write returns.
func SimulationNewPair(local, remote *TCPAddr) (ends [2]*TCPConn, descriptors [2]int, err error) {
	descriptors, err = syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	for index := 0; index < len(ends) && err == nil; index++ {
		fd, _ := newFD(descriptors[index], syscall.AF_UNIX, syscall.SOCK_STREAM, "tcp")
		fd.laddr, fd.raddr = local, remote
		ends[index], err = &TCPConn{conn{fd}}, fd.init()
	}
	return ends, descriptors, err
}
