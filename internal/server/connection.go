package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/shard"
)

// maxCommandBytes bounds one command, and all commands of one transaction.
const maxCommandBytes = command.MaxEffectBytes + 16<<20

var (
	authenticatedLimits   = resp.Limits{MaxArgumentCount: 1 << 20, MaxArgumentBytes: command.MaxArgumentBytes, MaxCommandBytes: maxCommandBytes}
	unauthenticatedLimits = resp.Limits{MaxArgumentCount: 10, MaxArgumentBytes: 1 << 10, MaxCommandBytes: 4 << 10}
)

// connection is one client. Its goroutine reads, executes and writes in turn,
// which fixes the order of replies and pushes. Without ownership, other
// goroutines use only wake, kill, mailbox and profile.
type connection struct {
	// ownership is held by the connection's goroutine while it works, and passes
	// with the connection to a writer of its replyGroup or to the sharedWriter.
	ownership sync.Mutex
	// hasUnexecutedInput tells that goroutine to wake the connection afterwards.
	hasUnexecutedInput bool

	server *Server
	id     int64
	socket socket
	// stream is socket, or TLS on top of it.
	stream io.ReadWriter
	parser resp.Parser
	input  inputBuffer
	// batch is nil while the connection is idle.
	batch *batch

	protocol  int
	role      auth.Role
	authTimer *time.Timer
	isClosing bool

	// redirectedSlots are refused for the rest of the input received so far, so
	// that no command overtakes an earlier one that the client must resend.
	redirectedSlots map[slot.ID]struct{}
	// deferredReply and blocked each suspend the execution of input while set.
	deferredReply *sharedReply
	blocked       *blockedCommand

	transaction   transaction
	watches       *watchSet
	tracking      *trackingState
	subscriptions map[string]*subscription

	isWoken  atomic.Bool
	isKilled atomic.Bool
	mailbox  mailbox
	profile  clientProfile
}

func newConnection(server *Server, conn *net.TCPConn) (*connection, error) {
	c := &connection{server: server, protocol: resp.Protocol2}
	c.stream = &c.socket
	c.input.memory.Budget = &server.bufferBudget
	c.transaction.memory.Budget = &server.bufferBudget
	c.profile.initialize()
	return c, c.socket.open(conn, &server.bufferBudget)
}

func (c *connection) serve() {
	c.resetAuthentication()
	if c.server.config.TLS != nil && c.performHandshake() != nil {
		c.socket.readError = io.EOF
	} else {
		// A failure of the poller ends the connection like any other I/O error.
		_ = c.socket.pollInput(c.handleReadiness)
	}
	// Not deferred: a panicking command holds c.ownership, and must end the process instead of blocking here.
	c.close()
}

func (c *connection) performHandshake() error {
	ctx, cancel := context.WithTimeout(c.server.lifetime, c.server.config.AuthTimeout)
	defer cancel()
	tlsConn := tls.Server(&c.socket, c.server.config.TLS)
	c.stream = tlsConn
	c.socket.isHandshaking = true
	defer func() { c.socket.isHandshaking = false }()
	// HandshakeContext would close the descriptor from another goroutine.
	defer context.AfterFunc(ctx, c.kill)()
	return tlsConn.Handshake()
}

func (c *connection) handleReadiness() (isDone bool) {
	c.ownership.Lock()
	c.socket.isDrained = false
	c.finishDelegatedWrites()
	if isDelegated := c.processInput(); isDelegated {
		return false
	}
	defer c.ownership.Unlock()
	return c.isClosing
}

// processInput executes everything received, then waits for the outcomes once
// and sends the replies in one write.
func (c *connection) processInput() (isDelegated bool) {
	// A blocked client reads no request, and other commands may be yielding to it.
	if hosted := c.server.config.Shard(); hosted != nil && c.blocked == nil {
		hosted.AwaitAdmission()
	}
	for {
		c.acquireBatch()
		if c.isWoken.Load() {
			c.handleWakeup()
		}
		c.executeInput()
		if c.isExecuting() && c.receiveInput() {
			continue
		}
		c.finishExecution()
		switch {
		case c.flushOrDelegate():
			return true
		case c.isClosing:
			return false
		case c.deferredReply != nil:
			c.delegateDeferredReply()
			return true
		case c.blocked != nil:
			c.socket.readAhead()
			c.isClosing = c.socket.readError != nil
			return false
		case !c.socket.hasUnreadInput():
			c.redirectedSlots = nil
			return false
		}
	}
}

func (c *connection) isExecuting() bool {
	return !c.isClosing && c.blocked == nil && c.deferredReply == nil
}

func (c *connection) receiveInput() (hasReceived bool) {
	space := c.input.getFreeSpace()
	if space == nil {
		c.closeWithError(membudget.ErrExhausted)
		return false
	}
	count, err := c.stream.Read(space)
	if count > 0 {
		c.input.extend(count)
		c.batch.markArrival()
		return true
	}
	c.isClosing = !errors.Is(err, errWouldBlock)
	return false
}

func (c *connection) executeInput() {
	b := c.batch
	for prefetchedCount, preloadedCount := 0, 0; c.isExecuting() && len(c.input.getUnparsed()) > 0; prefetchedCount, preloadedCount = prefetchedCount-1, preloadedCount-1 {
		args, consumed, err := c.parser.Parse(b.args[:0], c.input.getUnparsed())
		b.args = args
		c.input.consume(consumed)
		if err != nil {
			if errors.Is(err, resp.ErrIncomplete) {
				return
			}
			c.rejectInput(err)
		} else if len(args) > 0 {
			if prefetchedCount <= 0 && len(c.input.getUnparsed()) > 0 {
				prefetchedCount = c.prefetchPipeline()
			}
			if preloadedCount < 0 && b.diskWait >= shard.MinPreloadDiskWait {
				preloadedCount = c.preloadPipeline()
			}
			b.diskWait = 0
			c.dispatchCommand(args)
		}
		if b.isFull() {
			c.flushReplies()
		}
	}
}

func (c *connection) rejectInput(err error) {
	if _, isRecoverable := errors.AsType[*resp.LimitError](err); isRecoverable {
		c.rejectCommand(err)
	} else {
		c.closeWithError(err)
	}
}

func (c *connection) closeWithError(err error) {
	c.batch.output.WriteError(err.Error())
	c.isClosing = true
}

// wake makes the connection's goroutine call handleWakeup. It does not block.
func (c *connection) wake() {
	if !c.isWoken.Swap(true) {
		c.socket.wakeReader()
	}
}

// kill closes the connection after the replies to the commands already executed.
func (c *connection) kill() {
	c.isKilled.Store(true)
	c.socket.abort()
	c.wake()
}

func (c *connection) handleWakeup() {
	c.isWoken.Store(false)
	if c.isKilled.Load() {
		c.isClosing = true
		return
	}
	c.batch.markArrival()
	c.deliverMail()
	if c.blocked != nil {
		c.resumeBlocked()
	}
}

func (c *connection) close() {
	c.ownership.Lock()
	defer c.ownership.Unlock()
	if c.authTimer != nil {
		c.authTimer.Stop()
	}
	c.unblock()
	c.resetSession()
	c.mailbox.close()
	c.input.release()
	if tlsConn, isTLS := c.stream.(*tls.Conn); isTLS && c.socket.readError == nil {
		c.socket.abort()
		_ = tlsConn.CloseWrite() // The alert is a courtesy.
	}
	c.socket.closeGracefully()
}

// resetSession drops the state that RESET drops, except for authentication.
func (c *connection) resetSession() {
	c.discardTransaction()
	c.stopTracking()
	for channel := range c.subscriptions {
		c.removeSubscription(channel)
	}
}
