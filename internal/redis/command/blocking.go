package command

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// BlockedError means that a blocking command found nothing. The caller runs the
// command again after one of Keys changes, or replies with a null array after Timeout.
type BlockedError struct {
	Keys    [][]byte      // aliases the command's arguments
	Type    keyspace.Type // the type that the command pops from
	Timeout time.Duration // 0 means no limit

	// Commands that wait for the same Group of a stream take its entries in turn. A command with
	// IsBroadcast consumes nothing, so it waits for no other.
	Group       string
	IsBroadcast bool
	// Prepare, if set, is a write that the caller runs once before it waits. It aliases the command's arguments.
	Prepare func(*Context) error

	// previousIDs are those of XREAD. "$" keeps the meaning that it had when the wait began.
	previousIDs []stream.ID
}

func (*BlockedError) Error() string { return "ERR command would block" }

// IsServable reports whether a WRONGTYPE error of the command, if run again in the transaction of c, ends
// its wait. For a pop, that requires that one of e.Keys holds e.Type.
func (e *BlockedError) IsServable(c *Context) bool {
	return e.Type == keyspace.TypeStream || slices.ContainsFunc(e.Keys, func(key []byte) bool { return c.LookupWithoutPayload(key).Type == e.Type })
}

// FindPopCondition returns the Keys and the Type for which a blocking pop with valid args waits, or nil for any other command.
func (c *Command) FindPopCondition(args [][]byte) *BlockedError {
	c, args = c.UnwrapOnce(args)
	switch c.Name {
	case "blpop", "brpop", "blmpop":
		return &BlockedError{Keys: c.AppendKeys(nil, args), Type: keyspace.TypeList}
	case "blmove", "brpoplpush":
		return &BlockedError{Keys: [][]byte{args[1]}, Type: keyspace.TypeList}
	case "bzpopmin", "bzpopmax", "bzmpop":
		return &BlockedError{Keys: c.AppendKeys(nil, args), Type: keyspace.TypeSortedSet}
	default:
		return nil
	}
}

// EncodeState returns what the command needs besides its arguments to resume its wait on another node, or nil.
func (e *BlockedError) EncodeState() (state [][]byte) {
	for _, id := range e.previousIDs {
		state = append(state, id.AppendText(nil))
	}
	return state
}

// DecodeBlockedState turns the result of EncodeState into a value for Context.Resumed.
func DecodeBlockedState(state [][]byte) (*BlockedError, error) {
	resumed := new(BlockedError)
	for _, text := range state {
		id, isValid := stream.ParseID(text, 0)
		if !isValid {
			return nil, Errorf("ERR the state of the blocked command has the invalid stream ID %.64q", text)
		}
		resumed.previousIDs = append(resumed.previousIDs, id)
	}
	return resumed, nil
}

// tryWait reports whether a blocking command that has found nothing may wait.
func (c *Context) tryWait() bool {
	c.hasSkippedWait = c.IsNested
	return !c.IsNested
}

// blockOnKeys ends a blocking command that found no value of valueType in keys.
func (c *Context) blockOnKeys(valueType keyspace.Type, keys [][]byte, timeout time.Duration) error {
	if !c.tryWait() {
		c.Reply.WriteNullArray()
		return nil
	}
	return &BlockedError{Keys: keys, Type: valueType, Timeout: timeout}
}

// FindBlockTimeout reports whether the command can block with args, and returns the BlockedError.Timeout that it would have.
// The timeout of invalid arguments is 0.
func (c *Command) FindBlockTimeout(args [][]byte) (timeout time.Duration, canBlock bool) {
	c, args = c.UnwrapOnce(args)
	if !c.Has(Blocking) {
		return 0, false
	}
	switch c.Name {
	case "xread", "xreadgroup":
		for options := args[1:]; len(options) > 2 && !IsKeyword(options[0], "streams"); options = options[1:] {
			if IsKeyword(options[0], "group") {
				options = options[2:]
			} else if IsKeyword(options[0], "block") {
				timeout, _ = parseTimeoutMillis(options[1], 0)
				canBlock = true
			}
		}
		return timeout, canBlock
	case "blmpop", "bzmpop":
		timeout, _ = ParseTimeout(args[1])
	default:
		timeout, _ = ParseTimeout(args[len(args)-1])
	}
	return timeout, true
}
