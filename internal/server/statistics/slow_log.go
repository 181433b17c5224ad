package statistics

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/redis/command"
)

const (
	// SlowLogCapacity is the number of entries that a SlowLog keeps.
	SlowLogCapacity        = 128
	defaultSlowLogCount    = 10
	maxLoggedArgumentCount = 31
	maxLoggedArgumentBytes = 128
)

// SlowEntry describes a slow batch by its longest command.
type SlowEntry struct {
	ID       int64
	Time     time.Time
	Duration time.Duration
	// Arguments ends with the waits, because clients fail on an entry with more than six fields.
	Arguments                 []string
	ClientAddress, ClientName string
}

// SlowLog keeps the latest slow batches.
type SlowLog struct {
	// Threshold is a time.Duration. A negative one disables the log.
	Threshold atomic.Int64

	mutex   sync.Mutex
	entries []SlowEntry
	nextID  int64
}

// IsSlow reports whether duration reaches the threshold.
func (l *SlowLog) IsSlow(duration time.Duration) bool {
	threshold := time.Duration(l.Threshold.Load())
	return threshold >= 0 && duration >= threshold
}

// AddEntry displaces the oldest entry of a full log.
func (l *SlowLog) AddEntry(longest *AbbreviatedCommand, duration time.Duration, waits, address, clientName string) {
	arguments := append(longest.formatArguments(), waits)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := SlowEntry{l.nextID, time.Now(), duration, arguments, address, clientName}
	l.nextID++
	l.entries = slices.Insert(l.entries[:min(len(l.entries), SlowLogCapacity-1)], 0, entry)
}

// ListEntries returns the newest entry first.
func (l *SlowLog) ListEntries() []SlowEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.entries)
}

// SelectRows returns the reply to the SLOWLOG GET command args.
func (l *SlowLog) SelectRows(args [][]byte) (rows []any, err error) {
	limit := int64(defaultSlowLogCount)
	if len(args) > 3 {
		return nil, command.NewArityError("slowlog|get")
	}
	if len(args) == 3 {
		if limit, err = command.ParseIntAtLeast(args[2], -1, command.Error("ERR count should be greater than or equal to -1")); err != nil {
			return nil, err
		}
	}
	entries := l.ListEntries()
	if limit >= 0 && limit < int64(len(entries)) {
		entries = entries[:limit]
	}
	for _, e := range entries {
		rows = append(rows, []any{e.ID, e.Time.Unix(), e.Duration.Microseconds(), e.Arguments, e.ClientAddress, e.ClientName})
	}
	return rows, nil
}

// ClearEntries keeps the sequence of IDs.
func (l *SlowLog) ClearEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = nil
}

// AbbreviatedCommand holds the prefixes of the first arguments of a command, in reusable buffers.
type AbbreviatedCommand struct {
	prefixes     []byte
	lengths      []int
	omittedCount int
}

// CopyFrom omits the arguments that can hold credentials.
func (a *AbbreviatedCommand) CopyFrom(cmd *command.Command, args [][]byte) {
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

func (a *AbbreviatedCommand) formatArguments() (texts []string) {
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
