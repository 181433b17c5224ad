package server

const (
	// maxCopiedReplyBytes is the size up to which a shared reply costs no more than any other.
	maxCopiedReplyBytes = 4 << 10
	// sharedPieceBytes bounds what is copied for a client whose socket is full.
	sharedPieceBytes = 64 << 10
)

// sharedReply is a large reply that all connections send from the same bytes, so
// that thousands of clients can refresh their routing without a copy each.
type sharedReply struct {
	// getBody is called when the reply's turn comes, so a map is sent in its latest version.
	getBody func() []byte
	// trailer completes the reply's framing.
	trailer []byte
	// rest is the unsent part, or nil before the first write.
	rest []byte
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
	c.server.writers.sharedReplies <- c
}

// sendDeferredReply stops early if a write that may not block leaves bytes unsent.
func (c *connection) sendDeferredReply() {
	reply := c.deferredReply
	if reply.rest == nil {
		reply.rest = reply.getBody()
	}
	for len(reply.rest) > 0 && !c.isClosing {
		if len(c.socket.unsent) > 0 {
			return
		}
		piece := reply.rest[:min(len(reply.rest), sharedPieceBytes)]
		if reply.rest = reply.rest[len(piece):]; len(reply.rest) == 0 {
			reply.rest, reply.trailer = reply.trailer, nil
		}
		if err := c.sendBytes(piece); err != nil {
			c.failConnection(err)
		}
	}
	c.deferredReply = nil
}
