package router

import (
	"context"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func init() {
	// A batch takes the protocol and the principal from its connection, so the commands that change them are exclusive.
	ignored := commandEntry{handler: func(c *connection, _ *command.Command, _ [][]byte) error { return c.queueStatus("OK") }}
	registerCommands(map[string]commandEntry{
		"auth":              {handler: handleAuth, isExclusive: true},
		"hello":             {handler: handleHello, isExclusive: true},
		"reset":             {handler: handleReset, isExclusive: true, isNeverQueued: true},
		"quit":              {handler: handleQuit, isNeverQueued: true},
		"client|id":         newQuery(func(c *connection) any { return c.identity.ID }),
		"client|getname":    newQuery(func(c *connection) any { return c.identity.GetNameReply() }),
		"client|info":       newQuery(func(c *connection) any { return session.DescribeClients(&c.identity) }),
		"client|list":       newQuery(func(c *connection) any { return session.DescribeClients(c.router.listIdentities()...) }),
		"client|setname":    {handler: handleClientSetName},
		"client|setinfo":    {handler: handleClientSetInfo},
		"client|settimeout": {handler: handleClientSetTimeout},
		"client|kill":       {handler: handleClientKill},

		"client|no-evict": ignored, "client|no-touch": ignored, "client|capa": ignored,
		"readonly": ignored, "readwrite": ignored, "asking": ignored,
	})
}

// newQuery returns a command that has no arguments and cannot fail.
func newQuery(getValue func(*connection) any) commandEntry {
	return commandEntry{handler: func(c *connection, _ *command.Command, _ [][]byte) error { return c.queueReply(getValue(c)) }}
}

// queueOKUnless answers with err if that is set.
func (c *connection) queueOKUnless(err error) error {
	if err != nil {
		return err
	}
	return c.queueStatus("OK")
}

func handleAuth(c *connection, _ *command.Command, args [][]byte) error {
	anonymousRole := c.router.anonymousRole.Load()
	user, err := session.ParseAuthUser(args, anonymousRole == nil || *anonymousRole == auth.RoleNone)
	if err != nil {
		return err
	}
	return c.startTask(args, func(ctx context.Context, args [][]byte) taskResult {
		return c.authenticateUser(ctx, user, args[len(args)-1], func() error { return c.queueStatus("OK") })
	})
}

func handleHello(c *connection, _ *command.Command, args [][]byte) error {
	request, err := session.ParseHello(cloneArguments(args), c.protocol)
	finishHello := func() error {
		if request.Name != nil {
			c.identity.Name.Store(string(request.Name))
		}
		c.handshake.HasSentHello = true
		c.switchProtocol(request.Protocol)
		return c.queueReply(session.DescribeServer(c.protocol, c.identity.ID, "master"))
	}
	switch {
	case err != nil:
		return err
	case request.Credentials != nil:
		return c.startTask(request.Credentials, func(ctx context.Context, credentials [][]byte) taskResult {
			return c.authenticateUser(ctx, string(credentials[0]), credentials[1], finishHello)
		})
	case c.role == auth.RoleNone:
		return session.ErrHelloNoAuth
	default:
		return finishHello()
	}
}

func (c *connection) switchProtocol(protocol int) {
	c.protocol, c.work.scratch.Protocol = protocol, protocol
	c.identity.Protocol.Store(int32(protocol))
}

func handleQuit(c *connection, _ *command.Command, _ [][]byte) error {
	c.isDraining = true
	return c.queueStatus("OK")
}

func handleReset(c *connection, _ *command.Command, _ [][]byte) error {
	c.resetSession()
	c.ownTimeout = wire.ClientTimeout{}
	c.resetAuthentication()
	c.switchProtocol(resp.Protocol2)
	c.identity.Name.Store("")
	return c.queueStatus("RESET")
}

func (c *connection) resetSession() {
	c.discardTransaction()
	c.stopTracking()
	c.cancelSubscriptions()
}

func handleClientSetName(c *connection, _ *command.Command, args [][]byte) error {
	return c.queueOKUnless(c.identity.SetName(args[2]))
}

func handleClientSetInfo(c *connection, _ *command.Command, args [][]byte) error {
	defer c.updateTimeoutPolicy()
	return c.queueOKUnless(c.identity.SetInfo(args[2], args[3]))
}

func handleClientKill(c *connection, _ *command.Command, args [][]byte) error {
	killedCount, err := c.identity.KillOthers(c.router.listIdentities(), args[2], args[3])
	if err != nil {
		return err
	}
	return c.queueReply(killedCount)
}

func (r *Router) listIdentities() (identities []*session.Identity) {
	for _, c := range r.listConnections() {
		identities = append(identities, &c.identity)
	}
	return identities
}
