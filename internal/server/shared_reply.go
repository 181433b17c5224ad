package server

import (
	"runtime"
	"sync"
)

// maxCopiedReplyBytes is the size up to which a shared reply costs no more than any other.
const maxCopiedReplyBytes = 4 << 10

// sharedReply is a large reply that all connections send from the same bytes, so
// that thousands of clients can refresh their routing without a copy each.
type sharedReply struct {
	// getBody is called when the reply's turn comes, so a map is sent in its latest version.
	getBody func() []byte
	// trailer completes the reply's framing.
	trailer string
}

// sharedWriteLimiter leaves most processors to data requests during a routing storm.
type sharedWriteLimiter struct {
	permits chan struct{}
}

func newSharedWriteLimiter() *sharedWriteLimiter {
	return &sharedWriteLimiter{permits: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))}
}

// writeSharedReply answers the current command with reply.
func (c *connection) writeSharedReply(reply sharedReply) {
	if body := reply.getBody(); len(body) <= maxCopiedReplyBytes {
		c.batch.output.WriteRaw(body)
		c.batch.output.WriteRaw([]byte(reply.trailer))
		return
	}
	c.deferredReply = &reply
}

// sendDeferredReply runs after the batch is released, so a queued client holds no buffer.
func (c *connection) sendDeferredReply() {
	reply, permits := c.deferredReply, c.server.sharedWrites.permits
	c.deferredReply = nil
	permits <- struct{}{}
	releasePermit := sync.OnceFunc(func() { <-permits })
	// A slow reader must not keep the permit.
	c.socket.onWriteBlocked = releasePermit
	err := c.sendBytes(reply.getBody())
	if err == nil && reply.trailer != "" {
		err = c.sendBytes([]byte(reply.trailer))
	}
	c.socket.onWriteBlocked = nil
	releasePermit()
	if err != nil {
		c.isClosing = true
	}
}
