package server

import (
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// A batch is sent when it reaches either limit, which bounds its memory and
	// the delay of its first reply.
	maxBatchCommandCount = 1024
	maxBatchOutputBytes  = 64 << 10

	maxPooledOutputBytes = 256 << 10
	// stalledBatchBytes estimates the small replies, or the piece of a stream, that a blocked write holds.
	stalledBatchBytes = 256 << 10
)

// batch is the working memory of a connection between a read and the write of
// its replies. Idle connections hold none.
type batch struct {
	// workspace is nil while the replies wait.
	*workspace
	output resp.Writer
	// outputMemory accounts for large replies until they are sent.
	outputMemory membudget.Reservation
	pending      []pendingReply
	publications []publication
	// diskWait is that of the last command, and decides whether the next ones are preloaded.
	diskWait time.Duration
	// hasNewRedirect is set when a slot joins the connection's redirectedSlots.
	hasNewRedirect bool

	// arrival starts the deadline of holds.
	arrival time.Time
	// firstArrival starts the latency of all commands in the batch.
	firstArrival time.Time
	// commandStart is when the current command began, relative to arrival.
	commandStart time.Duration
	commandCount int
	lastCommand  *command.Command
}

// pendingReply is a range of the output that may leave only if its commit future is confirmed.
type pendingReply struct {
	start, end resp.Mark
	future     shard.CommitFuture
	route      route
}

// route says where a command executes, and so how its refusal is reported.
type route struct {
	slot    slot.ID
	hasSlot bool
	// isWatched marks an EXEC under WATCH. It is aborted instead of redirected,
	// because a client would resend it to the new owner without the WATCH.
	isWatched bool
	// followsQueued marks an EXEC whose reply directly follows an unsent QUEUED.
	followsQueued bool
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

// acquireBatch prepares the connection to execute commands.
func (c *connection) acquireBatch() {
	if c.batch == nil {
		b := batchPool.Get().(*batch)
		b.output.Protocol, b.outputMemory.Budget = c.protocol, &c.server.bufferBudget
		c.batch = b
		if len(c.input.getUnparsed()) > 0 {
			b.markArrival()
		}
	}
	if c.batch.workspace == nil {
		c.batch.workspace = acquireWorkspace(c)
	}
}

// finishExecution precedes the wait for a quorum, so that a waiting connection holds only its replies.
func (c *connection) finishExecution() {
	// Stale arguments in a pooled workspace would keep a large input buffer alive.
	if c.input.memory.GetBytes() == 0 {
		releaseWorkspace(c.batch.workspace)
	}
	c.batch.workspace = nil
	c.input.releaseIfEmpty()
}

// releaseBatch requires that the batch has been flushed.
func (c *connection) releaseBatch() {
	if c.batch.output.Cap() <= maxPooledOutputBytes {
		batchPool.Put(c.batch)
	}
	c.batch = nil
}

// markArrival starts the deadline of holds for the commands that follow.
func (b *batch) markArrival() {
	b.arrival, b.commandStart = time.Now(), 0
	if b.commandCount == 0 {
		b.firstArrival = b.arrival
	}
}

func (b *batch) isFull() bool {
	return b.commandCount >= maxBatchCommandCount || b.output.Len() >= maxBatchOutputBytes || b.output.HasStreams()
}

// flushReplies waits for the outcome of every pending reply and sends the output.
func (c *connection) flushReplies() {
	b := c.batch
	c.settleReplies()
	if b.commandCount > 0 {
		elapsed := time.Since(b.firstArrival)
		c.server.counters.observeBatch(b.commandCount, elapsed)
		c.profile.observeCommand(b.lastCommand, b.firstArrival)
		b.commandCount = 0
	}
	if size := b.output.Len(); size > maxBatchOutputBytes {
		b.outputMemory.Grow(size - b.outputMemory.GetBytes())
	}
	if b.hasNewRedirect {
		// Whatever has arrived by now was sent before the client saw the redirect.
		b.hasNewRedirect = false
		c.socket.readAhead()
	}
	c.socket.heldBytes = stalledBatchBytes
	if err := b.output.Drain(c.sendBytes); err != nil {
		c.failConnection(err)
	}
	c.socket.heldBytes = 0
	b.outputMemory.Release()
	c.transaction.queuedEnd = resp.Mark{}
	if len(c.input.getUnparsed()) > 0 {
		// The time that the client takes to read does not count against the rest of its input.
		b.markArrival()
	}
}

// failConnection ends a connection whose socket is no longer usable.
func (c *connection) failConnection(err error) { c.isClosing, c.socket.readError = true, err }

func (c *connection) sendBytes(data []byte) error {
	_, err := c.stream.Write(data)
	return err
}
