package router

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

// An end of file comes from a client that waits for its replies, or from one that has timed out and may have sent its writes
// again on another connection. TCP shows no difference, so a write that still waits must not run.

// minAbandonedReadAge tells the two apart for a read. If the reads of clients that have timed out still ran, their retries would sustain an overload.
const minAbandonedReadAge = 100 * time.Millisecond

var errInputClosed = outcome.NewRefusal(outcome.Disconnected).WithDetailf(
	"the client has closed its side of the connection, and may have timed out; the command was not executed")

// handleReadError aborts the connection unless err is nil or an end of file, after which each request still gets a reply.
func (c *connection) handleReadError(err error) {
	switch {
	case !errors.Is(err, io.EOF):
		c.abortOnError(err)
	case clientconn.IsReset(c.socket.Descriptor):
		c.abortOnError(net.ErrClosed)
	case !c.isInputClosed:
		c.isInputClosed = true
		for _, b := range c.work.batches {
			if b.call.Request.IsWrite || c.work.now.Sub(b.entries[0].Request.arrival) >= minAbandonedReadAge {
				c.router.shards.Cancel(&b.call)
			}
		}
	}
}

// refuseUnsent takes the first request of a batch.
func (c *connection) refuseUnsent(first *entry, refusal outcome.Error) {
	c.refuseSlot(first, 1, refusal)
	c.socket.Wake() // The round has sent its replies.
}
