package server

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
)

const (
	slowLogCapacity        = 128
	maxLoggedArgumentCount = 32
	maxLoggedArgumentBytes = 128
	defaultSlowLogCount    = 10
)

func init() {
	const operator = command.Admin | stateful
	command.RegisterGroup("server", newContainer("slowlog",
		markLinear("the entries", newCommand("get", -2, operator, handleSlowLogGet, "Durations include holds and lock waits, but not the wait for a quorum.")),
		newCommand("len", 2, operator, newQuery(func(c *client) any { return len(c.server.slowLog.listEntries()) }), ""),
		newCommand("reset", 2, operator, handleSlowLogReset, ""),
	))
}

// slowLog keeps the latest slow commands, newest first.
type slowLog struct {
	mutex sync.Mutex
	// entries holds the values of the reply to SLOWLOG GET.
	entries []any
	nextID  int64
}

func (l *slowLog) record(c *client, cmd *command.Command, args [][]byte, duration time.Duration) {
	// The commands that are allowed before authentication are those that can carry a password.
	if cmd.Has(command.NoAuth) {
		args = args[:1]
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var entry any = []any{l.nextID, time.Now().Unix(), duration.Microseconds(), abbreviateArguments(args), c.socket.RemoteAddr().String(), c.profile.name.get()}
	l.nextID++
	l.entries = slices.Insert(l.entries[:min(len(l.entries), slowLogCapacity-1)], 0, entry)
}

func abbreviateArguments(args [][]byte) (texts []string) {
	for index, argument := range args {
		switch {
		case index == maxLoggedArgumentCount-1 && len(args) > maxLoggedArgumentCount:
			return append(texts, fmt.Sprintf("... (%d more arguments)", len(args)-index))
		case len(argument) > maxLoggedArgumentBytes:
			texts = append(texts, fmt.Sprintf("%s... (%d more bytes)", argument[:maxLoggedArgumentBytes], len(argument)-maxLoggedArgumentBytes))
		default:
			texts = append(texts, string(argument))
		}
	}
	return texts
}

func (l *slowLog) listEntries() []any {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.entries)
}

func handleSlowLogGet(c *client, args [][]byte) (err error) {
	limit := int64(defaultSlowLogCount)
	if len(args) > 3 {
		return command.NewArityError("slowlog|get")
	}
	if len(args) == 3 {
		if limit, err = command.ParseIntAtLeast(args[2], -1, command.Error("ERR count should be greater than or equal to -1")); err != nil {
			return err
		}
	}
	entries := c.server.slowLog.listEntries()
	if limit >= 0 && limit < int64(len(entries)) {
		entries = entries[:limit]
	}
	return c.reply(entries)
}

func handleSlowLogReset(c *client, _ [][]byte) error {
	log := &c.server.slowLog
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.entries = nil
	return replyOK(c, nil)
}
