//go:build !linux

package server

import "syscall"

// receiver learns that a socket is drained only from EAGAIN.
type receiver struct{}

func (*receiver) configure(int) {}

func (*receiver) receive(descriptor int, buffer []byte) (count int, isDrained bool, err error) {
	count, err = syscall.Read(descriptor, buffer)
	return count, false, err
}

// sendAvailable returns how many bytes the kernel accepted at once. It leaves
// errors to the blocking write that follows a short count.
func sendAvailable(descriptor int, data []byte) int {
	count, _ := syscall.Write(descriptor, data)
	return max(count, 0)
}

// limitUnsentBytes leaves the bound to the send buffer.
func limitUnsentBytes(_, _ int) {}
