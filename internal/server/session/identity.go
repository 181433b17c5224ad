package session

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
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

const maxClientTextBytes = 1 << 10

// Identity is the part of a connection that CLIENT LIST reads from another goroutine.
type Identity struct {
	ID       int64
	Protocol atomic.Int32

	User, Name, LibraryName, LibraryVersion AtomicString

	conn           *clientconn.Conn
	createdAt      time.Time
	lastCommand    atomic.Pointer[command.Command]
	lastActiveUnix atomic.Int64
}

// AtomicString is safe for concurrent use. The zero value is empty.
type AtomicString struct{ value atomic.Value }

// Store replaces the text.
func (s *AtomicString) Store(text string) { s.value.Store(text) }

// Load returns the text.
func (s *AtomicString) Load() string {
	text, _ := s.value.Load().(string)
	return text
}

// Initialize describes a new connection.
func (i *Identity) Initialize(conn *clientconn.Conn) {
	i.conn, i.createdAt = conn, time.Now()
	i.Protocol.Store(resp.Protocol2)
	i.lastActiveUnix.Store(i.createdAt.Unix())
}

// ObserveCommand records the connection's latest command.
func (i *Identity) ObserveCommand(cmd *command.Command, now time.Time) {
	i.lastCommand.Store(cmd)
	i.lastActiveUnix.Store(now.Unix())
}

// GetNameReply returns the reply to CLIENT GETNAME.
func (i *Identity) GetNameReply() any {
	if name := i.Name.Load(); name != "" {
		return name
	}
	return nil
}

// SetName implements CLIENT SETNAME.
func (i *Identity) SetName(name []byte) error { return setClientText(&i.Name, "Client names", name) }

// SetInfo implements CLIENT SETINFO.
func (i *Identity) SetInfo(option, text []byte) error {
	switch {
	case command.IsKeyword(option, "lib-name"):
		return setClientText(&i.LibraryName, "lib-name", text)
	case command.IsKeyword(option, "lib-ver"):
		return setClientText(&i.LibraryVersion, "lib-ver", text)
	default:
		return command.Errorf("ERR Unrecognized option '%.128s'", option)
	}
}

func setClientText(target *AtomicString, subject string, text []byte) error {
	err := validateClientText(subject, text)
	if err == nil {
		target.Store(string(text))
	}
	return err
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

// DescribeClients returns the reply to CLIENT LIST. It sorts identities.
func DescribeClients(identities ...*Identity) Verbatim {
	slices.SortFunc(identities, func(first, second *Identity) int { return cmp.Compare(first.ID, second.ID) })
	var text strings.Builder
	text.Grow(EstimateDescriptionMemory(identities))
	now := time.Now()
	for _, i := range identities {
		commandName := "NULL"
		if cmd := i.lastCommand.Load(); cmd != nil {
			commandName = cmd.FullName
		}
		fmt.Fprintf(&text, "id=%d addr=%s laddr=%s fd=%d name=%s age=%d idle=%d db=0 cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s\n",
			i.ID, i.conn.RemoteAddr(), i.conn.LocalAddr(), i.conn.Descriptor, i.Name.Load(), now.Sub(i.createdAt)/time.Second,
			now.Unix()-i.lastActiveUnix.Load(), commandName, i.User.Load(), i.Protocol.Load(), i.LibraryName.Load(),
			i.LibraryVersion.Load())
	}
	return Verbatim(text.String())
}

// EstimateDescriptionMemory returns the size of the result of DescribeClients.
func EstimateDescriptionMemory(identities []*Identity) (byteCount int) {
	const fixedLineBytes = 256
	for _, i := range identities {
		byteCount += fixedLineBytes + len(i.Name.Load()) + len(i.User.Load()) + len(i.LibraryName.Load()) + len(i.LibraryVersion.Load())
	}
	return byteCount
}

// KillOthers implements CLIENT KILL with one filter.
func (i *Identity) KillOthers(identities []*Identity, filter, value []byte) (killedCount int, _ error) {
	var getProperty func(*Identity) string
	switch {
	case command.IsKeyword(filter, "id"):
		getProperty = func(other *Identity) string { return strconv.FormatInt(other.ID, 10) }
	case command.IsKeyword(filter, "addr"):
		getProperty = func(other *Identity) string { return other.conn.RemoteAddr().String() }
	case command.IsKeyword(filter, "user"):
		getProperty = func(other *Identity) string { return other.User.Load() }
	default:
		return 0, command.ErrSyntax
	}
	for _, other := range identities {
		if other != i && getProperty(other) == string(value) {
			other.conn.Kill()
			killedCount++
		}
	}
	return killedCount, nil
}
