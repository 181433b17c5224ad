package server

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const maxClientTextBytes = 1 << 10

func init() {
	command.RegisterGroup("connection", newContainer("client",
		newCommand("id", 2, 0, newQuery(func(c *client) any { return c.id }), ""),
		newCommand("getname", 2, 0, handleClientGetName, ""),
		newCommand("setname", 3, stateful, handleClientSetName, ""),
		newCommand("setinfo", 4, stateful, handleClientSetInfo, ""),
		newCommand("info", 2, 0, newQuery(func(c *client) any { return verbatim(describeClient(c, time.Now())) }), ""),
		markLinear("the connections", newCommand("list", 2, command.Admin|stateful, handleClientList, "Filters are not supported.")),
		markLinear("the connections", newCommand("kill", 4, command.Admin|stateful, handleClientKill, "Takes one filter: ID, ADDR or USER.")),
		newCommand("tracking", -3, stateful, handleClientTracking,
			"Requires RESP3. BCAST, PREFIX, REDIRECT and NOLOOP are not supported."),
		newCommand("caching", 3, stateful, handleClientCaching, ""),
		newCommand("no-evict", 3, 0, replyOK, "Has no effect."),
		newCommand("no-touch", 3, 0, replyOK, "Has no effect."),
		newCommand("capa", -3, 0, replyOK, "Has no effect."),
	))
}

// clientProfile is the part of a connection that CLIENT LIST reads from another goroutine.
type clientProfile struct {
	createdAt      time.Time
	protocol       atomic.Int32
	lastCommand    atomic.Pointer[command.Command]
	lastActiveUnix atomic.Int64
	// lastRedirectUnix is 0 before the first redirect.
	lastRedirectUnix atomic.Int64

	user, name, libraryName, libraryVersion atomicString
}

type atomicString struct{ value atomic.Value }

func (s *atomicString) set(text string) { s.value.Store(text) }

func (s *atomicString) get() string {
	text, _ := s.value.Load().(string)
	return text
}

func (p *clientProfile) initialize() {
	p.createdAt = time.Now()
	p.protocol.Store(resp.Protocol2)
	p.lastActiveUnix.Store(p.createdAt.Unix())
}

func (p *clientProfile) observeCommand(cmd *command.Command, now time.Time) {
	p.lastCommand.Store(cmd)
	p.lastActiveUnix.Store(now.Unix())
}

func describeClient(c *client, now time.Time) string {
	p := &c.profile
	commandName := "NULL"
	if cmd := p.lastCommand.Load(); cmd != nil {
		commandName = cmd.FullName
	}
	return fmt.Sprintf("id=%d addr=%s laddr=%s fd=%d name=%s age=%d idle=%d db=0 cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s\n",
		c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.socket.Descriptor, p.name.get(), now.Sub(p.createdAt)/time.Second,
		now.Unix()-p.lastActiveUnix.Load(), commandName, p.user.get(), p.protocol.Load(), p.libraryName.get(), p.libraryVersion.get())
}

// validateClientText keeps text from breaking the format of CLIENT LIST.
func validateClientText(subject string, text []byte) error {
	if len(text) > maxClientTextBytes {
		return command.Errorf("ERR %s cannot be longer than %d bytes.", subject, maxClientTextBytes)
	}
	if slices.ContainsFunc(text, func(character byte) bool { return character < '!' || character > '~' }) {
		return command.Errorf("ERR %s cannot contain spaces, newlines or special characters.", subject)
	}
	return nil
}

func handleClientGetName(c *client, _ [][]byte) error {
	if name := c.profile.name.get(); name != "" {
		return c.reply(name)
	}
	return c.reply(nil)
}

func handleClientSetName(c *client, args [][]byte) error {
	return setClientText(c, &c.profile.name, "Client names", args[2])
}

func handleClientSetInfo(c *client, args [][]byte) error {
	switch {
	case command.IsKeyword(args[2], "lib-name"):
		defer c.updateLibrary()
		return setClientText(c, &c.profile.libraryName, "lib-name", args[3])
	case command.IsKeyword(args[2], "lib-ver"):
		return setClientText(c, &c.profile.libraryVersion, "lib-ver", args[3])
	default:
		return command.Errorf("ERR Unrecognized option '%.128s'", args[2])
	}
}

func setClientText(c *client, target *atomicString, subject string, text []byte) error {
	if err := validateClientText(subject, text); err != nil {
		return err
	}
	target.set(string(text))
	return replyOK(c, nil)
}

func handleClientList(c *client, _ [][]byte) error {
	connections, now := c.server.listClients(), time.Now()
	slices.SortFunc(connections, func(first, second *client) int { return cmp.Compare(first.id, second.id) })
	var text strings.Builder
	for _, other := range connections {
		text.WriteString(describeClient(other, now))
	}
	return c.reply(verbatim(text.String()))
}

func handleClientKill(c *client, args [][]byte) error {
	var getProperty func(*client) string
	switch {
	case command.IsKeyword(args[2], "id"):
		getProperty = func(other *client) string { return strconv.FormatInt(other.id, 10) }
	case command.IsKeyword(args[2], "addr"):
		getProperty = func(other *client) string { return other.socket.RemoteAddr().String() }
	case command.IsKeyword(args[2], "user"):
		getProperty = func(other *client) string { return other.profile.user.get() }
	default:
		return command.ErrSyntax
	}
	var killedCount int64
	for _, other := range c.server.listClients() {
		if other != c && getProperty(other) == string(args[3]) {
			other.socket.Kill()
			killedCount++
		}
	}
	return c.reply(killedCount)
}
