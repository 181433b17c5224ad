package server

import (
	"errors"
	"math"
	"net"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/scheduler"
)

const (
	// maxSuspendedInputBytes bounds the input that a connection reads before it waits in a long queue.
	maxSuspendedInputBytes = 2 << 10
	// maxBufferedQueueLength connections may wait with a whole input buffer, which saves them a copy.
	maxBufferedQueueLength = 256
	// diskWaitDivisor discounts a turn's waits for the disk, during which other workers run. Otherwise a
	// pipeline of uncached keys would queue and commit again after nearly each of them.
	diskWaitDivisor = 16
)

// connection serves one client. It has no goroutine: its socket's owner reads, executes or writes, and
// then passes it on with advance. So these steps never overlap, which fixes the order of replies and pushes.
type connection struct {
	server  *Server
	socket  clientconn.Conn
	parser  resp.Parser
	input   clientconn.InputBuffer
	client  client
	replies replyWriter
	ticket  scheduler.Ticket
	preload pipelinePreload
	// isInputIncomplete is set while the unparsed input holds no whole command.
	isInputIncomplete bool
	// isTurnOver leaves the rest of the input to a later turn.
	isTurnOver bool
	// hasRest is set if the last turn has left input that had arrived.
	hasRest bool
}

func newConnection(server *Server, conn *net.TCPConn) (*connection, error) {
	c := &connection{server: server}
	c.input.Memory.Budget = &server.bufferBudget
	c.client = client{server: server, socket: &c.socket, replies: &c.replies, input: &c.input, inputLimits: &c.parser.Limits}
	c.client.transaction.memory.Budget, c.client.claim.Wake = &server.bufferBudget, c.socket.Wake
	c.client.profile.Initialize(&c.socket)
	c.replies = replyWriter{server: server, socket: &c.socket, profile: &c.client.profile, protocol: resp.Protocol2}
	c.replies.measureInput = c.measureInput
	c.client.updateLibrary()
	c.ticket.Task, c.socket.Handler = c, c
	return c, c.socket.Open(conn, &server.bufferBudget)
}

func (c *connection) start() {
	c.client.resetAuthentication()
	if c.replies.closeOnError(c.server.poller.Add(&c.socket)); c.server.config.TLS == nil {
		c.advance()
		return
	}
	go func() {
		c.replies.closeOnError(c.socket.PerformHandshake(c.server.config.TLS, c.server.handshakes, c.server.config.AuthTimeout))
		c.advance()
	}()
}

// HandleWake implements clientconn.Handler.
func (c *connection) HandleWake() { c.server.scheduler.Add(&c.ticket, scheduler.Wakeup) }

// HandleReady implements clientconn.Handler.
func (c *connection) HandleReady() { c.advance() }

// advance passes the connection to whatever it needs next, or leaves it idle. It does not block, and the
// caller must not use the connection afterwards.
func (c *connection) advance() {
	for replies := &c.replies; ; {
		// Other commands wait for a ready waiter, so it must not wait for its client.
		if replies.isClosing {
			c.client.unblock()
		} else if replies.batch == nil && c.client.isWaiterReady() {
			c.socket.Signal(clientconn.EventWoken)
			c.HandleWake()
			return
		}
		if replies.batch != nil || replies.deferredReply != nil || c.socket.HasUnsent() {
			go func() {
				c.sendRepliesAndWait()
				c.advance()
			}()
			return
		}
		c.lowerInputOffset(&c.client.followerReads.timedOutInputEnd)
		c.socket.CollectReadiness()
		if c.client.blocked != nil && c.mayHaveInput() {
			replies.closeOnError(c.socket.Stream.CheckDisconnect())
		}
		switch {
		case replies.isClosing:
			go c.close()
		case c.client.routerID != nil:
			go c.serveShardStream()
		case c.prepareInput():
			c.queueTurn(c.classifyInput())
		case c.socket.HasEvent(clientconn.EventWoken):
			c.HandleWake()
		case replies.isClosing || c.socket.HasUnsent() || !c.socket.TryRelease():
			continue
		}
		return
	}
}

func (c *connection) mayHaveInput() bool { return c.socket.Stream.HasUnreadInput() }

// prepareInput reports whether a turn would have input. It reads only enough to classify that.
func (c *connection) prepareInput() (hasInput bool) {
	maxBytes := clientconn.InputBufferBytes
	if c.server.scheduler.GetQueuedCount() > maxBufferedQueueLength {
		maxBytes = maxSuspendedInputBytes
	}
	hasCommand := len(c.input.GetUnparsed()) > 0 && !c.isInputIncomplete
	hasInput = c.client.blocked == nil && (hasCommand || c.receiveInput(maxBytes))
	if !hasInput || maxBytes < clientconn.InputBufferBytes {
		c.input.Shrink()
	}
	if !hasInput {
		c.client.markClaimIdle()
	}
	return hasInput
}

// receiveInput does not block.
func (c *connection) receiveInput(maxBytes int) (hasReceived bool) {
	announcedBytes := c.parser.GetAnnouncedBytes()
	if !c.mayHaveInput() || c.socket.ReadError == nil && !c.client.claimInput(c.client.transaction.memory.GetBytes()+max(announcedBytes, len(c.input.GetUnparsed()))) {
		return false
	}
	if maxBytes >= clientconn.InputBufferBytes && c.shouldPreload() {
		c.input.Reserve(preloadedInputBytes)
		maxBytes = preloadedInputBytes
	}
	space := c.input.GetFreeSpace(announcedBytes)
	if space == nil {
		c.replies.acquireBatch()
		c.closeWithError(membudget.ErrExhausted)
		return false
	}
	count, err := c.socket.ReadObserved(space[:min(len(space), maxBytes)], &c.replies.barriers)
	if count == 0 {
		c.replies.isClosing = !errors.Is(err, clientconn.ErrWouldBlock)
		return false
	}
	c.input.Extend(count)
	c.client.followerReads.clearBarrier()
	c.server.counters.InputBytes.Add(int64(count))
	c.isInputIncomplete = false
	return true
}

// RunTurn implements scheduler.Task. It executes what has been received, and sends the replies in one
// write once their outcomes are known.
func (c *connection) RunTurn(turn *scheduler.Turn) {
	b := c.replies.acquireBatch()
	b.client, b.turn, c.client.batch, c.isTurnOver = &c.client, turn, b, false
	b.markQueued(turn.GetWait())
	if c.handleWakeup(); turn.GetClass() != scheduler.Wakeup {
		if hosted := c.server.config.Shard(); hosted != nil {
			hosted.RecordQueueWait(turn.GetWait())
		}
		for c.executeInput(); c.isExecuting() && c.receiveInput(math.MaxInt); c.executeInput() {
			c.handleWakeup()
			b.markArrival()
			c.checkTurn()
		}
	}
	b.detachTurn()
	c.client.batch = nil
	c.hasRest = c.isTurnOver && (!c.input.IsEmpty() || c.mayHaveInput())
	if c.input.Memory.GetBytes() > 0 {
		// Stale arguments would keep a large input buffer alive.
		b.args, b.keys, b.lookaheadArgs = nil, nil, nil
		b.resetContext()
	}
	c.input.ReleaseIfEmpty()

	switch {
	case c.client.getWaiter() != nil && b.commandCount == 0:
		c.sendReadyReplies()
	case b.output.HasStreams() || b.output.Len() >= maxBatchOutputBytes || c.client.hasClaim && (b.commandCount > 0 || c.input.IsEmpty()):
		turn.End()
		c.sendRepliesAndWait()
		c.advance()
	case len(b.pending) > 0:
		b.reserveOutputMemory()
		commit := b.pending[len(b.pending)-1].future.GetCommit()
		c.server.replyGroups.Add(commit, c)
		turn.FlushLater(commit)
	default:
		c.sendReadyReplies()
	}
}

// checkTurn follows each command and each read. A transaction stays in one batch if it can, because a
// redirect replaces its QUEUED replies.
func (c *connection) checkTurn() {
	b := c.replies.batch
	c.replies.barriers.ObserveCommandEnd(c.input.ConsumedBytes)
	c.isTurnOver = b.isFull() || !c.client.transaction.isOpen && b.hasUsedTurn()
}

func (c *connection) isExecuting() bool {
	return !c.replies.isClosing && !c.isTurnOver && c.client.blocked == nil && c.replies.deferredReply == nil && c.client.routerID == nil
}

// sendReadyReplies follows the last outcome of the batch. It waits neither for the client nor for a leader.
func (c *connection) sendReadyReplies() {
	w := &c.replies
	c.socket.IsNonBlocking = true
	if w.batch == nil {
		w.sendDeferredReply()
	} else if w.batch.waitForConfirmation() {
		if w.finishBatch(); w.deferredReply != nil && !c.socket.HasUnsent() {
			c.input.Shrink()
			c.server.sharedWrites <- c
			return
		}
	}
	c.socket.IsNonBlocking = false
	c.advance()
}

// sendRepliesAndWait sends all that is left.
func (c *connection) sendRepliesAndWait() {
	w := &c.replies
	if w.deferredReply == nil {
		c.socket.StallBytes = stalledBatchBytes
	}
	if c.socket.HasUnsent() || w.batch == nil {
		c.client.markClaimIdle()
	}
	w.closeOnError(c.socket.SendUnsent(c.client.isWaiterReady))
	if c.socket.StallBytes = 0; w.batch != nil {
		w.batch.reserveOutputMemory()
		if w.resolvePendingReplies(); !c.client.transaction.isOpen {
			c.input.Shrink()
			c.client.releaseClaim()
		}
		c.client.markClaimIdle()
		w.finishBatch()
	}
	if w.deferredReply != nil {
		w.sendDeferredReply()
	}
}

func (c *connection) executeInput() {
	b := c.replies.batch
	for c.isExecuting() && len(c.input.GetUnparsed()) > 0 {
		unparsed := c.input.GetUnparsed()
		args, consumed, err := c.parser.Parse(b.args[:0], unparsed)
		b.args = args
		c.input.Consume(consumed)
		if err != nil {
			if c.isInputIncomplete = errors.Is(err, resp.ErrIncomplete); c.isInputIncomplete {
				return
			}
			if _, isRecoverable := errors.AsType[*resp.LimitError](err); isRecoverable {
				name, _ := resp.PeekArguments(make([][]byte, 0, 1), unparsed)
				c.client.rejectCommand(name, err)
			} else {
				c.closeWithError(err)
			}
		} else if len(args) > 0 {
			c.executeParsed(args)
		}
		c.checkTurn()
	}
}

func (c *connection) executeParsed(args [][]byte) {
	switch cmd, err := command.Lookup(args); {
	case err != nil:
		c.client.rejectInvalidCommand(args, err)
	case len(c.input.GetUnparsed()) == 0:
		c.client.dispatchCommand(cmd, args)
	default:
		if !c.client.handshake.HasPipelined && cmd.FullName != "auth" {
			c.client.handshake.HasPipelined = true
			c.client.updateLibrary()
		}
		c.executePipeline(parsedCommand{command: cmd, args: args})
	}
}

func (c *connection) closeWithError(err error) {
	c.replies.batch.output.WriteError(c.replies.library.FormatError(outcome.Classify(err)))
	c.replies.isClosing = true
}

func (c *connection) handleWakeup() {
	switch {
	case !c.socket.TakeEvent(clientconn.EventWoken):
	case c.socket.IsKilled():
		c.replies.isClosing = true
	default:
		if c.client.deliverPushes(); c.client.blocked != nil {
			c.client.resumeBlocked()
		}
	}
}

// close keeps the socket owned, so no event reaches the connection afterwards.
func (c *connection) close() {
	c.client.close()
	c.input.Release()
	timeout := clientconn.LingerTimeout
	if c.server.lifetime.Err() != nil && c.client.hasBehavior(compat.DropsRepliesAfterFailedWrite) {
		// A write that fails makes ioredis drop its unread replies and resend their commands. It closes after an end of file.
		timeout = c.server.config.ReplyDrainTimeout
	}
	c.socket.CloseAfterLinger(c.server.poller, timeout)
	c.server.removeConnection(c)
}

// lowerInputOffset corrects an earlier ArrivedEnd of measureInput, which is an upper bound with TLS.
func (c *connection) lowerInputOffset(offset *int64) {
	if *offset > c.input.ConsumedBytes {
		*offset = min(*offset, c.measureInput().ArrivedEnd)
	}
}

func (c *connection) measureInput() refusal.InputPosition {
	arrivedEnd := c.input.ConsumedBytes + int64(len(c.input.GetUnparsed())+c.socket.EstimateArrivedBytes())
	return refusal.InputPosition{
		ConsumedEnd: c.input.ConsumedBytes, ArrivedEnd: arrivedEnd, IsIncomplete: c.isInputIncomplete,
		HasBacklog: !c.input.IsEmpty(), HasOpenRequest: c.client.transaction.isOpen,
	}
}
