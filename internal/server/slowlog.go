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
		newCommand("len", 2, operator, handleSlowLogLen, ""),
		newCommand("reset", 2, operator, handleSlowLogReset, ""),
	))
}

type slowLogEntry struct {
	id                        int64
	time                      time.Time
	duration                  time.Duration
	args                      []string
	clientAddress, clientName string
}

// slowLog keeps the latest slow commands, newest first.
type slowLog struct {
	mutex   sync.Mutex
	entries []*slowLogEntry
	nextID  int64
}

func (l *slowLog) record(c *client, cmd *command.Command, args [][]byte, duration time.Duration) {
	// The commands that are allowed before authentication are those that can carry a password.
	if cmd.Has(command.NoAuth) {
		args = args[:1]
	}
	entry := &slowLogEntry{
		time: time.Now(), duration: duration, args: abbreviateArguments(args),
		clientAddress: c.socket.RemoteAddr().String(), clientName: c.profile.getText(&c.profile.name),
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry.id = l.nextID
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

func (l *slowLog) listEntries() []*slowLogEntry {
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
	output := &c.batch.output
	output.WriteArrayHeader(len(entries))
	for _, entry := range entries {
		output.WriteArrayHeader(6)
		output.WriteInt(entry.id)
		output.WriteInt(entry.time.Unix())
		output.WriteInt(entry.duration.Microseconds())
		writeStrings(output, entry.args)
		output.WriteBulkString(entry.clientAddress)
		output.WriteBulkString(entry.clientName)
	}
	return nil
}

func handleSlowLogLen(c *client, _ [][]byte) error {
	c.batch.output.WriteInt(int64(len(c.server.slowLog.listEntries())))
	return nil
}

func handleSlowLogReset(c *client, _ [][]byte) error {
	log := &c.server.slowLog
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.entries = nil
	return replyOK(c, nil)
}
