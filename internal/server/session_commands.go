package server

import (
	"bytes"
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/session"
)

const errWrongPassword = command.Error("WRONGPASS invalid username-password pair or user is disabled.")

func init() {
	const handshake = command.NoAuth | command.Fast | stateful
	command.RegisterGroup("connection",
		newCommand("auth", -2, handshake, handleAuth, ""),
		newCommand("hello", -1, handshake, handleHello, ""),
		newCommand("quit", -1, handshake, handleQuit, ""),
		newCommand("reset", 1, handshake, handleReset, ""),
		allowInScripts(newCommand("ping", -1, command.Fast, handlePing, ""), writePong),
		allowInScripts(newCommand("echo", 2, command.Fast, nil, ""), writeEcho),
		allowInScripts(newCommand("select", 2, command.Fast, nil, "Only database 0 exists."), runSelect),
	)
	command.RegisterGroup("server", allowInScripts(newCommand("time", 1, command.Fast, nil, "The time of most machines, by which keys expire. A router asks a node."), writeTime))
}

func allowInScripts(row *command.Command, handle func(*command.Context) error) *command.Command {
	row.Handler, row.Flags = handle, row.Flags&^command.NoScript
	return row
}

// resetAuthentication gives the connection the rights of a new one.
func (c *client) resetAuthentication() {
	c.endSession()
	if c.server.config.Users == nil {
		c.grantRole(auth.DefaultUserName, auth.RoleOperator)
		return
	}
	c.server.unauthenticated.Add(c.socket, c.server.config.AuthTimeout)
	c.role, *c.inputLimits, c.socket.MayReadAhead = auth.RoleNone, clientconn.UnauthenticatedLimits, false
	c.profile.User.Store("")
}

func (c *client) grantRole(user string, role auth.Role) {
	c.server.unauthenticated.Remove(c.socket)
	c.role, *c.inputLimits, c.socket.MayReadAhead = role, clientconn.AuthenticatedLimits, true
	c.profile.User.Store(user)
	c.updateLibrary()
}

func (s *Server) openSession(user string, passwordHash auth.PasswordHash) (auth.Role, context.Context, error) {
	if s.config.Users == nil && user != auth.DefaultUserName {
		return auth.RoleNone, nil, errWrongPassword
	}
	role, lifetime := s.config.Users.OpenHashedSession(user, passwordHash)
	if role == auth.RoleNone {
		s.counters.FailedAuthCount.Add(1)
		return role, nil, errWrongPassword
	}
	return role, lifetime, nil
}

func authenticate(c *client, user string, password []byte) error {
	passwordHash := auth.HashPassword(string(password))
	role, lifetime, err := c.server.openSession(user, passwordHash)
	if err != nil {
		return err
	}
	c.grantRole(user, role)
	c.endSession()
	c.session, c.stopSessionWatch, c.passwordHash = lifetime, context.AfterFunc(lifetime, c.socket.Kill), passwordHash
	return nil
}

// endSession stops watching for the revocation of the connection's password.
func (c *client) endSession() {
	if c.stopSessionWatch != nil {
		c.stopSessionWatch()
		c.session, c.stopSessionWatch = nil, nil
	}
}

func handleAuth(c *client, args [][]byte) error {
	user, err := session.ParseAuthUser(args, c.server.config.Users != nil)
	if err != nil {
		return err
	}
	if err := authenticate(c, user, args[len(args)-1]); err != nil {
		return err
	}
	return replyOK(c, nil)
}

func handleHello(c *client, args [][]byte) error {
	request, err := session.ParseHello(args, c.replies.protocol)
	if err == nil && request.Credentials != nil {
		err = authenticate(c, string(request.Credentials[0]), request.Credentials[1])
	}
	if err != nil {
		return err
	}
	if c.role == auth.RoleNone {
		return session.ErrHelloNoAuth
	}
	if request.Name != nil {
		c.profile.Name.Store(string(request.Name))
	}
	c.handshake.HasSentHello = true
	c.updateLibrary()
	switchProtocol(c, request.Protocol)
	role := "replica"
	if c.server.getLeader() != nil {
		role = "master"
	}
	return c.reply(session.DescribeServer(c.replies.protocol, c.id, role))
}

func switchProtocol(c *client, protocol int) {
	// A pending reply may still be replaced, which must happen in its own protocol.
	c.replies.resolvePendingReplies()
	c.replies.protocol, c.batch.output.Protocol = protocol, protocol
	c.profile.Protocol.Store(int32(protocol))
}

func handleQuit(c *client, _ [][]byte) error {
	c.replies.isClosing = true
	return replyOK(c, nil)
}

func handleReset(c *client, _ [][]byte) error {
	c.resetSession()
	c.resetAuthentication()
	switchProtocol(c, resp.Protocol2)
	c.profile.Name.Store("")
	c.batch.output.WriteSimple("RESET")
	return nil
}

func handlePing(c *client, args [][]byte) error {
	b := c.batch
	if !c.isInSubscriberMode() || len(args) > 2 {
		b.context.Args = args
		return writePong(&b.context)
	}
	return c.reply([]any{"pong", bytes.Join(args[1:], nil)})
}

func writePong(c *command.Context) error {
	switch len(c.Args) {
	case 1:
		c.Reply.WriteSimple("PONG")
		return nil
	case 2:
		return writeEcho(c)
	default:
		return command.NewArityError("ping")
	}
}

func writeEcho(c *command.Context) error {
	c.Reply.WriteBulk(c.Args[1])
	return nil
}

func writeTime(c *command.Context) error {
	now := time.Now()
	if c.Clock != nil {
		var verdict hlc.Verdict
		if now, verdict = c.Clock.CheckTime(now); verdict == hlc.Disputed {
			return command.ErrClocksDisagree // A client may derive an expiry from the reply.
		}
	}
	c.Reply.WriteArrayHeader(2)
	c.Reply.WriteBulkInt(now.Unix())
	c.Reply.WriteBulkInt(int64(now.Nanosecond() / 1000))
	return nil
}

func runSelect(c *command.Context) error {
	index, err := command.ParseInt(c.Args[1])
	if err != nil {
		return err
	}
	if index != 0 {
		return command.Error("ERR SELECT is not allowed in cluster mode")
	}
	c.Reply.WriteOK()
	return nil
}

func init() {
	command.RegisterGroup("connection", newContainer("client",
		newCommand("id", 2, 0, newQuery(func(c *client) any { return c.id }), ""),
		newCommand("getname", 2, 0, newQuery(func(c *client) any { return c.profile.GetNameReply() }), ""),
		newCommand("setname", 3, stateful, handleClientSetName, ""),
		newCommand("setinfo", 4, stateful, handleClientSetInfo, ""),
		newCommand("info", 2, 0, newQuery(func(c *client) any { return session.DescribeClients(&c.profile.Identity) }), ""),
		markLinear("the connections", newCommand("list", 2, command.Admin|stateful, handleClientList, "Filters are not supported.")),
		markLinear("the connections", newCommand("kill", 4, command.Admin|stateful, handleClientKill, "Takes one filter: ID, ADDR or USER.")),
		newCommand("tracking", -3, stateful, handleClientTracking,
			"Requires RESP3. BCAST, PREFIX, REDIRECT and NOLOOP are not supported."),
		newCommand("caching", 3, stateful, handleClientCaching, ""),
		newCommand("maint_notifications", -3, stateful, func(*client, [][]byte) error {
			return command.Error("ERR only a router supports CLIENT MAINT_NOTIFICATIONS")
		}, "Only on a router, which sends MIGRATING to a connection that has a watch when the router stops."),
		newCommand("no-evict", 3, 0, replyOK, "Has no effect."),
		newCommand("no-touch", 3, 0, replyOK, "Has no effect."),
		newCommand("capa", -3, 0, replyOK, "Has no effect."),
	))
}

// clientProfile is the part of a connection that other goroutines read.
type clientProfile struct {
	session.Identity
}

func handleClientSetName(c *client, args [][]byte) error {
	err := c.profile.SetName(args[2])
	if err != nil {
		return err
	}
	return replyOK(c, nil)
}

func handleClientSetInfo(c *client, args [][]byte) error {
	err := c.profile.SetInfo(args[2], args[3])
	if err != nil {
		return err
	}
	c.updateLibrary()
	return replyOK(c, nil)
}

func (s *Server) listIdentities() (identities []*session.Identity) {
	for _, c := range s.listClients() {
		identities = append(identities, &c.profile.Identity)
	}
	return identities
}

func handleClientList(c *client, _ [][]byte) error {
	identities := c.server.listIdentities()
	if !c.batch.meter.ChargeScratch(session.EstimateDescriptionMemory(identities)) {
		return membudget.ErrExhausted
	}
	return c.reply(session.DescribeClients(identities...))
}

func handleClientKill(c *client, args [][]byte) error {
	killedCount, err := c.profile.KillOthers(c.server.listIdentities(), args[2], args[3])
	if err != nil {
		return err
	}
	return c.reply(killedCount)
}
