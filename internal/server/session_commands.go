package server

import (
	"bytes"
	"context"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

// compatibleVersion is the Redis version that HELLO and INFO report. Clients
// parse it as three integers and choose their commands by it.
const compatibleVersion = "7.2.4"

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
	command.RegisterGroup("server", allowInScripts(newCommand("time", 1, command.Fast, nil, ""), writeTime))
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
	// RESET does not extend the time of a connection that has not authenticated.
	if c.authTimer == nil {
		c.authTimer = time.AfterFunc(c.server.config.AuthTimeout, c.socket.Kill)
	}
	c.role, *c.inputLimits, c.socket.MayReadAhead = auth.RoleNone, clientconn.UnauthenticatedLimits, false
	c.profile.user.set("")
}

func (c *client) grantRole(user string, role auth.Role) {
	if c.authTimer != nil {
		c.authTimer.Stop()
		c.authTimer = nil
	}
	c.role, *c.inputLimits, c.socket.MayReadAhead = role, clientconn.AuthenticatedLimits, true
	c.profile.user.set(user)
	c.updateLibrary()
}

func (s *Server) openSession(user, password string) (auth.Role, context.Context, error) {
	if s.config.Users == nil && user != auth.DefaultUserName {
		return auth.RoleNone, nil, errWrongPassword
	}
	role, session := s.config.Users.OpenSession(user, password)
	if role == auth.RoleNone {
		s.counters.FailedAuthCount.Add(1)
		return role, nil, errWrongPassword
	}
	return role, session, nil
}

func authenticate(c *client, user string, password []byte) error {
	role, session, err := c.server.openSession(user, string(password))
	if err != nil {
		return err
	}
	c.grantRole(user, role)
	c.endSession()
	c.stopSessionWatch = context.AfterFunc(session, c.socket.Kill)
	return nil
}

// endSession stops watching for the revocation of the connection's password.
func (c *client) endSession() {
	if c.stopSessionWatch != nil {
		c.stopSessionWatch()
		c.stopSessionWatch = nil
	}
}

func handleAuth(c *client, args [][]byte) error {
	user := auth.DefaultUserName
	switch {
	case len(args) > 3:
		return command.ErrSyntax
	case len(args) == 3:
		user = string(args[1])
	case c.server.config.Users == nil:
		return command.Error("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	}
	if err := authenticate(c, user, args[len(args)-1]); err != nil {
		return err
	}
	return replyOK(c, nil)
}

type helloRequest struct {
	protocol    int
	credentials [][]byte
	name        []byte
}

func parseHello(args [][]byte, currentProtocol int) (helloRequest, error) {
	if len(args) == 1 {
		return helloRequest{protocol: currentProtocol}, nil
	}
	version, err := command.ParseInt(args[1])
	if err != nil {
		return helloRequest{}, command.Error("ERR Protocol version is not an integer or out of range")
	}
	if version != resp.Protocol2 && version != resp.Protocol3 {
		return helloRequest{}, command.Error("NOPROTO unsupported protocol version")
	}
	request := helloRequest{protocol: int(version)}
	for options := args[2:]; len(options) > 0; {
		switch {
		case command.IsKeyword(options[0], "auth") && len(options) >= 3:
			request.credentials, options = options[1:3], options[3:]
		case command.IsKeyword(options[0], "setname") && len(options) >= 2:
			request.name, options = options[1], options[2:]
		default:
			return helloRequest{}, command.Errorf("ERR Syntax error in HELLO option '%.128s'", options[0])
		}
	}
	return request, validateClientText("Client names", request.name)
}

func handleHello(c *client, args [][]byte) error {
	request, err := parseHello(args, c.replies.protocol)
	if err == nil && request.credentials != nil {
		err = authenticate(c, string(request.credentials[0]), request.credentials[1])
	}
	if err != nil {
		return err
	}
	if c.role == auth.RoleNone {
		return command.Error("NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH <user> <pass> " +
			"option can be used to authenticate the client and select the RESP protocol version at the same time")
	}
	if request.name != nil {
		c.profile.name.set(string(request.name))
	}
	c.handshake.HasSentHello = true
	c.updateLibrary()
	switchProtocol(c, request.protocol)
	role := "replica"
	if c.server.getLeader() != nil {
		role = "master"
	}
	return c.reply([]field{
		{"server", "redis"}, {"version", compatibleVersion}, {"proto", c.replies.protocol}, {"id", c.id},
		{"mode", "cluster"}, {"role", role}, {"modules", []string{}},
	})
}

func switchProtocol(c *client, protocol int) {
	// A pending reply may still be replaced, which must happen in its own protocol.
	c.replies.resolvePendingReplies()
	c.replies.protocol, c.batch.output.Protocol = protocol, protocol
	c.profile.protocol.Store(int32(protocol))
}

func handleQuit(c *client, _ [][]byte) error {
	c.replies.isClosing = true
	return replyOK(c, nil)
}

func handleReset(c *client, _ [][]byte) error {
	c.resetSession()
	c.resetAuthentication()
	switchProtocol(c, resp.Protocol2)
	c.profile.name.set("")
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
