package server

import (
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/pubsub"
	"github.com/slotkv/slotkv/internal/server/scheduler"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/transaction"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// client is the state that commands read and change. It belongs to the owner of its socket.
// Other goroutines use only id, profile, enqueueEvent, and the socket's wake and kill.
type client struct {
	server      *Server
	id          int64
	socket      *clientconn.Conn
	replies     *replyWriter
	input       *clientconn.InputBuffer
	inputLimits *resp.Limits
	// batch is nil unless commands are executing.
	batch *batch

	role auth.Role
	// session and stopSessionWatch are nil unless the client has authenticated with a password.
	session          context.Context
	stopSessionWatch func() bool
	passwordHash     auth.PasswordHash
	// blocked suspends the execution of input while it is set.
	blocked     *blockedCommand
	transaction queuedTransaction
	watches     *watchSet
	// hasRejectedWatch fails the next transaction. It ends with watches.
	hasRejectedWatch bool
	tracking         *trackingState
	invalidations    invalidationCounters
	followerReads    followerReadState
	subscriptions    map[string]*subscription
	// unsubscribeRepeatedAt is when the repetition of a sunsubscribe push was last scheduled.
	unsubscribeRepeatedAt time.Time

	// claim is the memory of a large request. hasClaim is set from its request to its release.
	claim    scheduler.Claim
	hasClaim bool

	handshake       compat.Handshake
	unloadedScripts compat.UnloadedScripts

	// routerID is set by wire.UpgradeCommand, after whose reply the connection is a shard stream.
	routerID     *wire.RouterID
	relaysStream bool

	pushes  pubsub.PushQueue[pushEvent]
	profile clientProfile
}

func (c *client) close() {
	c.endSession()
	c.server.unauthenticated.Remove(c.socket)
	c.unblock()
	c.releaseClaim()
	c.resetSession()
	c.pushes.Close()
}

// resetSession drops the state that RESET drops, except for authentication.
func (c *client) resetSession() {
	c.discardTransaction()
	c.stopTracking()
	c.unloadedScripts.Release()
	c.followerReads = followerReadState{}
	for channel := range c.subscriptions {
		c.removeSubscription(channel)
	}
}

// rejectInvalidCommand answers a command that is unknown, malformed or not permitted.
func (c *client) rejectInvalidCommand(args [][]byte, err error) {
	if session.IsHTTPRequest(args[0]) {
		// A web page can make a browser post commands to a loopback port.
		c.replies.isClosing = true
		return
	}
	if c.role == auth.RoleNone {
		err = session.ErrNoAuth
	}
	if c.transaction.isOpen && command.IsKeyword(args[0], "exec") {
		c.discardTransaction()
		err = transaction.NewRejectedExecError(err)
	}
	c.rejectCommand(args, err)
}

func (c *client) dispatchCommand(cmd *command.Command, args [][]byte) {
	if c.handshake.ObserveCommand(cmd.FullName, args) {
		c.updateLibrary()
	}
	b := c.batch
	if err := c.checkPermitted(cmd); err != nil {
		c.server.commandStats.GetCounters(cmd).RejectedCount.Add(1)
		c.rejectInvalidCommand(args, err)
		return
	}
	b.timing.command = cmd
	command.Precompile(cmd, args)
	switch entry := &c.server.commands[cmd.ID]; {
	case c.transaction.isOpen && !entry.isNeverQueued:
		c.queueCommand(cmd, args)
	case entry.handler != nil:
		if err := entry.handler(c, args); err != nil {
			c.observeRejection(args)
			c.failCommand(err)
		}
	default:
		c.executeInOrder(cmd, args)
	}
	if b.finishCommand(cmd, args); c.tracking == nil {
		return
	}
	if c.tracking.finishCommand(c.transaction.isOpen); !c.transaction.isOpen && c.blocked == nil && c.replies.deferredReply == nil {
		// The invalidation of a client's own write leaves with the reply, or its cache would answer the next read.
		c.deliverPushes()
	}
}

// failCommand answers the running command, which has no slot, with err.
func (c *client) failCommand(err error) { c.failRequest(route{}, outcome.Classify(err)) }

func (c *client) failRequest(target route, err outcome.Error) {
	c.replies.writeError(&c.batch.output, target, err)
	if cmd := c.batch.timing.command; cmd != nil {
		c.server.commandStats.GetCounters(cmd).FailedCount.Add(1)
	}
}

func (c *client) checkPermitted(cmd *command.Command) error {
	entry := &c.server.commands[cmd.ID]
	switch {
	case c.role < entry.requiredRole:
		return c.newPermissionError(cmd.FullName)
	case c.isInSubscriberMode():
		return session.CheckSubscriberCommand(cmd)
	default:
		return nil
	}
}

func (c *client) newPermissionError(commandName string) error {
	if c.role == auth.RoleNone {
		return session.ErrNoAuth
	}
	return session.NewRoleError(c.profile.User.Load(), commandName)
}

// rejectCommand answers a command that is neither executed nor queued. args may be a prefix of its arguments.
func (c *client) rejectCommand(args [][]byte, err error) {
	c.observeRejection(args)
	c.replies.writeError(&c.batch.output, route{}, outcome.Classify(err))
	c.transaction.IsFailed = c.transaction.isOpen
}
