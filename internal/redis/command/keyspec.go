package command

import (
	"bytes"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// KeySpec locates the keys among a command's arguments. The zero value means no keys.
type KeySpec struct {
	// First, Last and Step are the indexes of the keys at fixed positions. A
	// negative Last counts from the end; First is 0 if there are none.
	First, Last, Step int
	// CountIndex, if not 0, is the index of a numkeys argument that is followed
	// by that many further keys.
	CountIndex int
	// AppendExtra, if set, appends further keys whose positions depend on the arguments.
	AppendExtra func(dst, args [][]byte) [][]byte
	// Keyword, if set, tells clients that the keys of AppendExtra are the first half of the arguments after it.
	Keyword string
	// HidesExtra lets clients route by First alone. For "movablekeys", redis-py asks one fixed node for the
	// keys of every call, and fails for good if that node dies.
	HidesExtra bool
	// written matters only for a command with the flag Write.
	written keySelection
}

// keySelection names the keys that a command writes itself. It only reads the others, or passes them to other commands.
type keySelection uint8

const (
	everyKey keySelection = iota
	onlyFirstKey
	keysAfterFirst
	noKey
)

func (s keySelection) selectKeys(keys [][]byte) [][]byte {
	switch s {
	case everyKey:
		return keys
	case onlyFirstKey:
		return keys[:1]
	case keysAfterFirst:
		return keys[1:]
	default:
		return nil
	}
}

// The common key positions.
var (
	FirstKey     = KeySpec{First: 1, Last: 1, Step: 1}
	secondKey    = KeySpec{First: 2, Last: 2, Step: 1}
	FirstTwoKeys = KeySpec{First: 1, Last: 2, Step: 1}
	AllKeys      = KeySpec{First: 1, Last: -1, Step: 1}
	// AllKeysButLast leaves out the timeout of a blocking command.
	AllKeysButLast = KeySpec{First: 1, Last: -2, Step: 1}

	destinationAndSource  = KeySpec{First: 1, Last: 2, Step: 1, written: onlyFirstKey}
	destinationAndSources = KeySpec{First: 1, Last: -1, Step: 1, written: onlyFirstKey}
	sourceAndDestination  = KeySpec{First: 1, Last: 2, Step: 1, written: keysAfterFirst}
)

// AppendKeys appends the keys among args, which must have passed Lookup. An
// invalid numkeys argument contributes none; the handler then rejects it.
func (c *Command) AppendKeys(dst, args [][]byte) [][]byte {
	dst = c.Keys.appendPositional(dst, args)
	if c.Keys.AppendExtra != nil {
		dst = c.Keys.AppendExtra(dst, args)
	}
	return dst
}

// FindSlot returns the slot of the keys among args, or ErrCrossSlot.
func (c *Command) FindSlot(args [][]byte) (id slot.ID, hasKeys bool, err error) {
	if c.Keys.AppendExtra != nil {
		return findCommonSlot(c.AppendKeys(make([][]byte, 0, 8), args))
	}
	if c.Keys.First != 0 && c.Keys.First == c.Keys.Last && c.Keys.CountIndex == 0 {
		return slot.HashKey(args[c.Keys.First]), true, nil
	}
	var keys [8][]byte
	return findCommonSlot(c.Keys.appendPositional(keys[:0], args))
}

func findCommonSlot(keys [][]byte) (id slot.ID, hasKeys bool, err error) {
	if len(keys) == 0 {
		return 0, false, nil
	}
	id = slot.HashKey(keys[0])
	for _, key := range keys[1:] {
		if slot.HashKey(key) != id {
			return 0, true, ErrCrossSlot
		}
	}
	return id, true, nil
}

func (s *KeySpec) appendPositional(dst, args [][]byte) [][]byte {
	if s.First != 0 {
		last := s.Last
		if last < 0 {
			last += len(args)
		}
		for index := s.First; index <= last; index += s.Step {
			dst = append(dst, args[index])
		}
	}
	if s.CountIndex != 0 {
		following := args[s.CountIndex+1:]
		if keyCount, err := ParseInt(args[s.CountIndex]); err == nil && keyCount > 0 && keyCount <= int64(len(following)) {
			dst = append(dst, following[:keyCount]...)
		}
	}
	return dst
}

func (s *KeySpec) isMovable() bool { return s.CountIndex != 0 || s.AppendExtra != nil }

// guessCommand returns the command of which args is a prefix, or nil.
func guessCommand(args [][]byte) *Command {
	if len(args) == 0 {
		return nil
	}
	command := findCommand(args[0])
	if command != nil && len(command.Subcommands) > 0 && len(args) > 1 {
		return command.findSubcommand(args[1])
	}
	return command
}

// GuessRunsOnShard reports whether args is a prefix of a command that needs more than its connection.
func GuessRunsOnShard(args [][]byte) bool {
	command := guessCommand(args)
	return command != nil && command.Scope != ScopeConnection
}

// GuessFirstKey returns the first key of a command of which args is a prefix, or nil. It validates nothing.
func GuessFirstKey(args [][]byte) []byte {
	if len(args) > requestPrefixLength && IsKeyword(args[0], "request") {
		args = args[requestPrefixLength:]
	}
	command := guessCommand(args)
	if command == nil {
		return nil
	}
	index := command.Keys.First
	if countIndex := command.Keys.CountIndex; index == 0 && countIndex != 0 && countIndex < len(args) && string(args[countIndex]) != "0" {
		index = countIndex + 1
	} else if keyword := command.Keys.Keyword; index == 0 && keyword != "" {
		index = 1 + slices.IndexFunc(args, func(argument []byte) bool { return bytes.EqualFold(argument, []byte(keyword)) })
	} else if command.Name == "msetex" {
		index = 2
	}
	if index == 0 || index >= len(args) {
		return nil
	}
	return args[index]
}
