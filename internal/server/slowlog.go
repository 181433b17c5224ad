package server

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// DefaultSlowThreshold is well above the latency of a commit, so that ordinary requests do not displace an incident.
const DefaultSlowThreshold = 100 * time.Millisecond

const (
	slowLogCapacity        = 128
	maxLoggedArgumentCount = 31
	maxLoggedArgumentBytes = 128
	defaultSlowLogCount    = 10
)

func init() {
	const operator = command.Admin | stateful
	command.RegisterGroup("server", newContainer("slowlog",
		markLinear("the entries", newCommand("get", -2, operator, handleSlowLogGet, "A duration is the time that the client waited. An additional last argument says where it went.")),
		newCommand("len", 2, operator, newQuery(func(c *client) any { return len(c.server.slowLog.listEntries()) }), ""),
		newCommand("reset", 2, operator, handleSlowLogReset, ""),
	))
}

// slowLog keeps the latest slow batches, newest first.
type slowLog struct {
	// threshold is a time.Duration. A negative one disables the log.
	threshold atomic.Int64

	mutex sync.Mutex
	// entries holds the values of the reply to SLOWLOG GET.
	entries []any
	nextID  int64
}

func (l *slowLog) isSlow(duration time.Duration) bool {
	threshold := time.Duration(l.threshold.Load())
	return threshold >= 0 && duration >= threshold
}

// record puts waits among the arguments, because clients fail on an entry with more than six fields.
func (l *slowLog) record(longest *abbreviatedCommand, duration time.Duration, waits, address, clientName string) {
	args := append(longest.formatArguments(), waits)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var entry any = []any{l.nextID, time.Now().Unix(), duration.Microseconds(), args, address, clientName}
	l.nextID++
	l.entries = slices.Insert(l.entries[:min(len(l.entries), slowLogCapacity-1)], 0, entry)
}

// abbreviatedCommand holds the prefixes of the first arguments of a command, in reusable buffers.
type abbreviatedCommand struct {
	prefixes     []byte
	lengths      []int
	omittedCount int
}

func (a *abbreviatedCommand) copyFrom(cmd *command.Command, args [][]byte) {
	// The commands that are allowed before authentication are those that can carry a password.
	if cmd.Has(command.NoAuth) {
		args = args[:1]
	} else if strings.HasPrefix(cmd.FullName, "slotkv|") || cmd.FullName == "config|set" {
		// The request of a method and the value of a parameter can hold credentials.
		args = args[:min(len(args), 3)]
	}
	kept := args[:min(len(args), maxLoggedArgumentCount)]
	a.prefixes, a.lengths, a.omittedCount = a.prefixes[:0], a.lengths[:0], len(args)-len(kept)
	for _, argument := range kept {
		a.prefixes = append(a.prefixes, argument[:min(len(argument), maxLoggedArgumentBytes)]...)
		a.lengths = append(a.lengths, len(argument))
	}
}

func (a *abbreviatedCommand) formatArguments() (texts []string) {
	rest := a.prefixes
	for _, length := range a.lengths {
		text := string(rest[:min(length, maxLoggedArgumentBytes)])
		if rest = rest[len(text):]; length > len(text) {
			text += fmt.Sprintf("... (%d more bytes)", length-len(text))
		}
		texts = append(texts, text)
	}
	if a.omittedCount > 0 {
		texts = append(texts, fmt.Sprintf("... (%d more arguments)", a.omittedCount))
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
