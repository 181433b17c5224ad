package server

const (
	// maxCopiedReplyBytes is the size up to which a shared reply costs no more than any other.
	maxCopiedReplyBytes = 4 << 10
	// maxUnsentSharedBytes keeps the rest of a reply out of the kernel until the client
	// reads. A copy for each client of a storm can exhaust the machine's TCP memory.
	maxUnsentSharedBytes = 64 << 10
	tlsRecordBytes       = 16 << 10
)

// sharedReply is a large reply that all connections send from the same bytes, so
// that thousands of clients can refresh their routing without a copy each.
type sharedReply struct {
	// getBody is called when the reply's turn comes, so a map is sent in its latest version.
	getBody func() []byte
	// trailer completes the reply's framing.
	trailer []byte
	// rest is the unsent part, or nil before the first write.
	rest         []byte
	limitsUnsent bool
}

// writeSharedReply answers the current command with reply.
func (c *connection) writeSharedReply(reply sharedReply) {
	if body := reply.getBody(); len(body) <= maxCopiedReplyBytes {
		c.batch.output.WriteRaw(body)
		c.batch.output.WriteRaw(reply.trailer)
		return
	}
	c.deferredReply = &reply
}

// delegateDeferredReply follows the release of the batch, so a queued client holds no buffer.
func (c *connection) delegateDeferredReply() {
	// TLS may hold decrypted input of its own.
	c.hasUnexecutedInput = len(c.input.getUnparsed()) > 0 || c.socket.hasUnreadInput() || c.server.config.TLS != nil || c.redirectedSlots != nil
	c.server.sharedWriter.connections <- c
}

// sendDeferredReply leaves deferredReply set if a write that may not block finds the socket full.
func (c *connection) sendDeferredReply() {
	reply := c.deferredReply
	if reply.rest == nil {
		reply.rest = reply.getBody()
		if reply.limitsUnsent = len(reply.rest) > maxUnsentSharedBytes; reply.limitsUnsent {
			limitUnsentBytes(c.socket.descriptor, maxUnsentSharedBytes)
		}
	}
	for len(reply.rest) > 0 && !c.isClosing {
		count := c.sendSharedBytes(reply.rest)
		if count == 0 {
			return
		}
		if reply.rest = reply.rest[count:]; len(reply.rest) == 0 {
			reply.rest, reply.trailer = reply.trailer, nil
		}
	}
	if reply.limitsUnsent {
		limitUnsentBytes(c.socket.descriptor, 0)
	}
	c.deferredReply = nil
}

// sendSharedBytes sends a prefix of data and returns its length. For a full
// socket it copies nothing, or one TLS record.
func (c *connection) sendSharedBytes(data []byte) int {
	switch {
	case len(c.socket.unsent) > 0:
		return 0
	case c.socket.isNonBlocking && c.server.config.TLS == nil:
		return sendAvailable(c.socket.descriptor, data)
	case c.socket.isNonBlocking:
		data = data[:min(len(data), tlsRecordBytes)]
	}
	if err := c.sendBytes(data); err != nil {
		c.failConnection(err)
	}
	return len(data)
}
