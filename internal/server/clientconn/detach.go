package clientconn

import "golang.org/x/sys/unix"

// AppendBacklog appends the input that was read ahead without TLS.
func (c *Conn) AppendBacklog(buffer []byte) []byte {
	for _, chunk := range c.backlog.chunks {
		buffer = append(buffer, chunk...)
	}
	return buffer
}

// Detach closes the descriptor without a linger, so another process can continue to serve the socket. The connection stays owned.
func (c *Conn) Detach(poller *Poller) {
	c.backlog.release()
	c.memory.Release()
	poller.remove(c)
	// Only the closing of the last duplicate would end the events.
	_ = unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_DEL, c.Descriptor, nil) // A remaining event is harmless.
	_ = c.Close()                                                               // The descriptor is released in any case.
}

// SetUnparsed gives data to an empty buffer.
func (b *InputBuffer) SetUnparsed(data []byte) {
	b.data = data
	b.Memory.Grow(cap(data))
}
