package server

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const maxClientTextBytes = 1 << 10

func init() {
	command.RegisterGroup("connection", newContainer("client",
		newCommand("id", 2, 0, handleClientID, ""),
		newCommand("getname", 2, 0, handleClientGetName, ""),
		newCommand("setname", 3, stateful, handleClientSetName, ""),
		newCommand("setinfo", 4, stateful, handleClientSetInfo, ""),
		newCommand("info", 2, 0, handleClientInfo, ""),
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

	mutex                                   sync.Mutex
	user, name, libraryName, libraryVersion string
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

// setText and getText access one of the fields that the mutex guards.
func (p *clientProfile) setText(target *string, value string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*target = value
}

func (p *clientProfile) getText(source *string) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return *source
}

func (p *clientProfile) getUser() string { return p.getText(&p.user) }

func describeClient(c *client, now time.Time) string {
	p := &c.profile
	commandName := "NULL"
	if cmd := p.lastCommand.Load(); cmd != nil {
		commandName = cmd.FullName
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return fmt.Sprintf("id=%d addr=%s laddr=%s fd=%d name=%s age=%d idle=%d db=0 cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s\n",
		c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.socket.descriptor, p.name, now.Sub(p.createdAt)/time.Second,
		now.Unix()-p.lastActiveUnix.Load(), commandName, p.user, p.protocol.Load(), p.libraryName, p.libraryVersion)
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

func handleClientID(c *client, _ [][]byte) error {
	c.batch.output.WriteInt(c.id)
	return nil
}

func handleClientGetName(c *client, _ [][]byte) error {
	if name := c.profile.getText(&c.profile.name); name != "" {
		c.batch.output.WriteBulkString(name)
	} else {
		c.batch.output.WriteNull()
	}
	return nil
}

func handleClientSetName(c *client, args [][]byte) error {
	return setClientText(c, &c.profile.name, "Client names", args[2])
}

func handleClientSetInfo(c *client, args [][]byte) error {
	switch {
	case command.IsKeyword(args[2], "lib-name"):
		return setClientText(c, &c.profile.libraryName, "lib-name", args[3])
	case command.IsKeyword(args[2], "lib-ver"):
		return setClientText(c, &c.profile.libraryVersion, "lib-ver", args[3])
	default:
		return command.Errorf("ERR Unrecognized option '%.128s'", args[2])
	}
}

func setClientText(c *client, target *string, subject string, text []byte) error {
	if err := validateClientText(subject, text); err != nil {
		return err
	}
	c.profile.setText(target, string(text))
	return replyOK(c, nil)
}

func handleClientInfo(c *client, _ [][]byte) error {
	c.batch.output.WriteVerbatim(describeClient(c, time.Now()))
	return nil
}

func handleClientList(c *client, _ [][]byte) error {
	connections, now := c.server.listClients(), time.Now()
	slices.SortFunc(connections, func(first, second *client) int { return cmp.Compare(first.id, second.id) })
	var text strings.Builder
	for _, other := range connections {
		text.WriteString(describeClient(other, now))
	}
	c.batch.output.WriteVerbatim(text.String())
	return nil
}

func handleClientKill(c *client, args [][]byte) error {
	var getProperty func(*client) string
	switch {
	case command.IsKeyword(args[2], "id"):
		getProperty = func(other *client) string { return strconv.FormatInt(other.id, 10) }
	case command.IsKeyword(args[2], "addr"):
		getProperty = func(other *client) string { return other.socket.RemoteAddr().String() }
	case command.IsKeyword(args[2], "user"):
		getProperty = func(other *client) string { return other.profile.getUser() }
	default:
		return command.ErrSyntax
	}
	var killedCount int64
	for _, other := range c.server.listClients() {
		if other != c && getProperty(other) == string(args[3]) {
			other.socket.kill()
			killedCount++
		}
	}
	c.batch.output.WriteInt(killedCount)
	return nil
}
