package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/shard"
)

// maxCommandBytes bounds one command, and all commands of one transaction.
const maxCommandBytes = command.MaxEffectBytes + 16<<20

// maxSuspendedInputBytes bounds the incomplete command that a throttled connection keeps while it waits.
// It finishes a longer one first, in reads of this size.
const maxSuspendedInputBytes = 4 << 10

var (
	authenticatedLimits   = resp.Limits{MaxArgumentCount: 1 << 20, MaxArgumentBytes: command.MaxArgumentBytes, MaxCommandBytes: maxCommandBytes}
	unauthenticatedLimits = resp.Limits{MaxArgumentCount: 10, MaxArgumentBytes: 1 << 10, MaxCommandBytes: 4 << 10}
)

// connection is the goroutine of one client. It reads, executes and writes in turn, which fixes the
// order of replies and pushes.
type connection struct {
	server  *Server
	socket  socket
	parser  resp.Parser
	input   inputBuffer
	client  client
	replies replyWriter
	// awaitedBackpressure wakes the connection when it ends.
	awaitedBackpressure *shard.Backpressure
	// throttledSince is when backpressure first left input unread, or zero.
	throttledSince time.Time
}

func newConnection(server *Server, conn *net.TCPConn) (*connection, error) {
	c := &connection{server: server}
	c.input.memory.Budget = &server.bufferBudget
	c.client = client{server: server, socket: &c.socket, replies: &c.replies, inputLimits: &c.parser.Limits}
	c.client.transaction.memory.Budget = &server.bufferBudget
	c.client.profile.initialize()
	c.replies = replyWriter{server: server, socket: &c.socket, stream: &c.socket, profile: &c.client.profile, protocol: resp.Protocol2}
	return c, c.socket.open(conn, &server.bufferBudget)
}

func (c *connection) serve() {
	c.client.resetAuthentication()
	if c.server.config.TLS != nil && c.performHandshake() != nil {
		c.socket.readError = io.EOF
	} else {
		// A failure of the poller ends the connection like any other I/O error.
		_ = c.socket.pollInput(c.handleReadiness)
	}
	// Not deferred: a panicking command holds locks, and must end the process instead of blocking here.
	c.close()
}

// tlsRequiredReply is sent in plaintext to a client that starts without a handshake.
const tlsRequiredReply = "-ERR this port requires TLS; connect to %s with the cluster's ca.pem (slotkv: --tls-ca, valkey-cli: --tls --cacert)\r\n"

func (c *connection) performHandshake() error {
	ctx, cancel := context.WithTimeout(c.server.lifetime, c.server.config.AuthTimeout)
	defer cancel()
	tlsConn := tls.Server(&c.socket, c.server.config.TLS)
	c.replies.stream = tlsConn
	c.socket.isHandshaking = true
	defer func() { c.socket.isHandshaking = false }()
	// HandshakeContext would close the descriptor from another goroutine.
	defer context.AfterFunc(ctx, c.socket.kill)()
	err := tlsConn.Handshake()
	if header, isNotTLS := errors.AsType[tls.RecordHeaderError](err); isNotTLS && header.Conn != nil {
		_, _ = fmt.Fprintf(header.Conn, tlsRequiredReply, header.Conn.LocalAddr()) // The connection closes either way.
	}
	return err
}

func (c *connection) handleReadiness() (isDone bool) {
	c.replies.reclaim()
	c.socket.isDrained = false
	c.replies.finishDelegatedWrites()
	isDelegated := c.processInput()
	return !isDelegated && c.replies.isClosing
}

// processInput executes everything received, then waits for the outcomes once
// and sends the replies in one write.
func (c *connection) processInput() (isDelegated bool) {
	replies := &c.replies
	// A blocked client reads no request, and other commands may be yielding to it.
	var admissionWait time.Duration
	if hosted := c.server.config.Shard(); hosted != nil && c.client.blocked == nil {
		admissionWait = hosted.AwaitAdmission()
	}
	for ; ; admissionWait = 0 {
		c.executeBatch(admissionWait)
		if len(replies.batch.pending) > 0 && c.isExecuting() && c.client.backpressure == nil && replies.redirectedSlots == nil && !c.socket.hasUnreadInput() {
			replies.delegateBatch()
			return true
		}
		replies.finishBatch()
		switch {
		case replies.isClosing:
			return false
		case replies.isYielding:
			c.input.shrink()
		case replies.deferredReply != nil:
			// TLS may hold decrypted input of its own.
			replies.delegateDeferredReply(len(c.input.getUnparsed()) > 0 || c.socket.hasUnreadInput() || c.server.config.TLS != nil)
			return true
		case c.client.blocked != nil:
			c.socket.readAhead()
			replies.isClosing = c.socket.readError != nil
			return false
		case c.client.backpressure != nil:
			if c.suspendWhileThrottled() {
				return false
			}
		case !c.socket.hasUnreadInput():
			if len(c.input.getUnparsed()) == 0 {
				replies.redirectedSlots = nil
			}
			return false
		}
	}
}

// executeBatch handles wakeups and input until none is left or the execution is suspended.
func (c *connection) executeBatch(admissionWait time.Duration) {
	p, gateWait := highPriority, time.Duration(0)
	if c.replies.isYielding {
		p = lowPriority
	}
	// Other commands may be yielding to a blocked client, and a partial command already holds memory.
	if c.replies.isYielding || c.client.blocked == nil && len(c.input.getUnparsed()) == 0 {
		c.replies.hasPassedOthers, gateWait = c.server.gate.waitAndEnter(p)
	} else {
		c.replies.hasPassedOthers = false
		c.server.gate.enter()
	}
	c.replies.isYielding = false
	b := c.replies.acquireBatch()
	b.client, c.client.batch = &c.client, b
	b.timing.gateWait = admissionWait + gateWait
	if !c.throttledSince.IsZero() && c.client.backpressure == nil {
		b.timing.throttleWait, c.throttledSince = time.Since(c.throttledSince)-gateWait, time.Time{}
	}
	if len(c.input.getUnparsed()) > 0 {
		b.markArrival()
	}
	for hasInput := true; hasInput; hasInput = c.isExecuting() && c.receiveInput() {
		if c.socket.isWoken.Load() {
			c.handleWakeup()
		}
		c.executeInput()
	}
	b.client, c.client.batch, b.operation, b.request.Key = nil, nil, operation{}, nil
	if c.input.memory.GetBytes() > 0 {
		// Stale arguments would keep a large input buffer alive.
		b.args, b.keys, b.lookaheadArgs = nil, nil, nil
		b.resetContext()
	}
	c.input.releaseIfEmpty()
	c.server.gate.leave()
}

// suspendWhileThrottled reports whether the connection must wait for a wakeup before it reads again.
func (c *connection) suspendWhileThrottled() (isSuspended bool) {
	backpressure := c.client.backpressure
	if !backpressure.IsActive() {
		c.client.backpressure, c.awaitedBackpressure = nil, nil
		return false
	}
	if c.throttledSince.IsZero() && c.socket.hasUnreadInput() {
		c.throttledSince = time.Now()
	}
	if c.awaitedBackpressure != backpressure {
		c.awaitedBackpressure = backpressure
		backpressure.NotifyEnd(c.socket.wake)
	}
	c.input.shrink()
	return true
}

func (c *connection) isExecuting() bool {
	return !c.replies.isClosing && !c.replies.isYielding && c.client.blocked == nil && c.replies.deferredReply == nil
}

func (c *connection) receiveInput() (hasReceived bool) {
	isThrottled := c.client.backpressure != nil
	if isThrottled && len(c.input.getUnparsed()) <= maxSuspendedInputBytes {
		return false
	}
	space := c.input.getFreeSpace(c.parser.GetAnnouncedBytes())
	if space == nil {
		c.closeWithError(membudget.ErrExhausted)
		return false
	}
	if isThrottled {
		space = space[:min(len(space), maxSuspendedInputBytes)]
	}
	count, err := c.replies.stream.Read(space)
	if count > 0 {
		c.input.extend(count)
		c.replies.batch.timing.inputBytes += count
		if !isThrottled {
			c.replies.batch.markArrival()
		}
		return true
	}
	c.replies.isClosing = !errors.Is(err, errWouldBlock)
	return false
}

func (c *connection) executeInput() {
	b := c.replies.batch
	for c.isExecuting() && len(c.input.getUnparsed()) > 0 {
		args, consumed, err := c.parser.Parse(b.args[:0], c.input.getUnparsed())
		b.args = args
		c.input.consume(consumed)
		if err != nil {
			if errors.Is(err, resp.ErrIncomplete) {
				return
			}
			if _, isRecoverable := errors.AsType[*resp.LimitError](err); isRecoverable {
				c.client.rejectCommand(err)
			} else {
				c.closeWithError(err)
			}
		} else if len(args) > 0 {
			c.executeParsed(args, consumed)
			continue
		}
		c.flushIfFull()
	}
}

func (c *connection) executeParsed(args [][]byte, byteCount int) {
	switch cmd, err := command.Lookup(args); {
	case err != nil:
		c.client.rejectInvalidCommand(args, err)
		c.flushIfFull()
	case len(c.input.getUnparsed()) == 0:
		c.executeCommand(parsedCommand{cmd, args, byteCount})
	default:
		c.input.consume(-byteCount)
		c.executePipeline(parsedCommand{cmd, args, byteCount})
	}
}

// executeCommand follows the consumption of parsed, which it reverts if the command must run later.
func (c *connection) executeCommand(parsed parsedCommand) {
	if c.client.dispatchCommand(parsed.command, parsed.args); c.replies.isYielding {
		c.input.consume(-parsed.byteCount)
	} else {
		c.replies.firstYieldAt = time.Time{}
		c.flushIfFull()
	}
}

// flushIfFull yields instead while others may be waiting at the gate.
func (c *connection) flushIfFull() {
	switch {
	case !c.replies.batch.isFull():
	case c.isExecuting() && len(c.input.getUnparsed()) > 0 && c.server.gate.isFull(lowPriority):
		c.replies.isYielding = true
	default:
		c.replies.flush()
	}
}

func (c *connection) closeWithError(err error) {
	c.replies.batch.output.WriteError(err.Error())
	c.replies.isClosing = true
}

func (c *connection) handleWakeup() {
	c.socket.isWoken.Store(false)
	if c.socket.isKilled.Load() {
		c.replies.isClosing = true
		return
	}
	c.replies.batch.markArrival()
	c.client.deliverMail()
	if c.client.blocked != nil {
		c.client.resumeBlocked()
	}
}

func (c *connection) close() {
	c.replies.reclaim()
	c.client.close()
	c.input.release()
	if tlsConn, isTLS := c.replies.stream.(*tls.Conn); isTLS && c.socket.readError == nil {
		c.socket.isKilled.Store(true)
		_ = tlsConn.CloseWrite() // The alert is a courtesy.
	}
	c.socket.closeGracefully()
}
