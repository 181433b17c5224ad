package command

import (
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

const streamGroup = "stream"

func init() {
	const (
		inOutput = "O(log N + M) for M entries returned"
		trimNote = "With `~`, entries of up to 256 bytes are removed 100 at a time, and larger ones exactly."
	)
	RegisterGroup(streamGroup,
		&Command{Name: "xadd", Arity: -5, Flags: Write | Fast, Keys: FirstKey, Handler: runXAdd, Complexity: "O(log N)", Note: trimNote},
		&Command{Name: "xtrim", Arity: -4, Flags: Write | FreesSpace, Keys: FirstKey, Handler: runXTrim, Note: trimNote,
			Complexity: "O(log N); the space of a long range is reclaimed in the background"},
		&Command{Name: "xdel", Arity: -3, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Handler: runXDel, Complexity: "O(log N) per ID given"},
		&Command{Name: "xlen", Arity: 2, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: runXLen, Complexity: "O(1)"},
		&Command{Name: "xrange", Arity: -4, Flags: ReadOnly, Keys: FirstKey, Handler: newXRangeHandler(false), Complexity: inOutput},
		&Command{Name: "xrevrange", Arity: -4, Flags: ReadOnly, Keys: FirstKey, Handler: newXRangeHandler(true), Complexity: inOutput},
		&Command{Name: "xsetid", Arity: -3, Flags: Write | Fast, Keys: FirstKey, Handler: runXSetID, Complexity: "O(log N)"},
	)
}

func runXAdd(c *Context) error {
	var options trimOptions
	var requested requestedID
	rest, err := options.parse(c.Args[2:], true)
	if err == nil && len(rest) > 0 {
		requested, err = parseRequestedID(rest[0])
	}
	if err == nil {
		err = options.validate(true)
	}
	switch {
	case err != nil:
		return err
	case len(rest) < 3 || len(rest)%2 == 0:
		return NewArityError("xadd")
	case requested.hasSequence && requested.IsZero():
		return Error("ERR The ID specified in XADD must be greater than 0-0")
	}
	s, err := c.OpenStream(c.Args[1])
	if err != nil {
		return err
	}
	defer s.Close()
	if options.requiresKey && !s.Exists() {
		c.Reply.WriteNull()
		return nil
	}
	id, err := requested.resolve(s.LastID, c.NowMillis)
	if err != nil {
		return err
	}
	const maxLengthBytes = 5
	fieldBytes := maxLengthBytes
	for _, text := range rest[1:] {
		fieldBytes += maxLengthBytes + len(text)
	}
	c.Txn.ChargeScratch(fieldBytes)
	s.AppendEntry(id, stream.AppendFields(make([]byte, 0, fieldBytes), rest[1:]))
	options.trimStream(s)
	s.Commit()
	writeStreamID(c.Reply, id)
	return nil
}

func runXTrim(c *Context) error {
	var options trimOptions
	if _, err := options.parse(c.Args[2:], false); err != nil {
		return err
	} else if err := options.validate(false); err != nil {
		return err
	}
	s, err := c.OpenStream(c.Args[1])
	if err != nil {
		return err
	}
	defer s.Close()
	c.Reply.WriteInt(options.trimStream(s))
	s.Commit()
	return nil
}

func runXDel(c *Context) error {
	s, err := c.OpenStream(c.Args[1])
	if err != nil {
		return err
	}
	defer s.Close()
	ids, err := parseStreamIDs(c.Args[2:])
	if err != nil && s.Exists() {
		return err
	}
	oldLength := s.Length
	for _, id := range ids {
		if index, exists := s.FindEntry(id); exists {
			if s.RemoveEntries(ranktree.Span{Start: index, End: index + 1}); s.MaxDeletedID.IsBelow(id) {
				s.MaxDeletedID = id
			}
		}
		if err := s.CommitPartIfNeeded(); err != nil {
			return err
		}
	}
	s.Commit()
	c.Reply.WriteInt(oldLength - s.Length)
	return nil
}

func runXLen(c *Context) error {
	s, err := c.OpenStream(c.Args[1])
	if err == nil {
		c.Reply.WriteInt(s.Length)
	}
	return err
}

func newXRangeHandler(isReverse bool) func(*Context) error {
	return func(c *Context) error {
		start, end := c.Args[2], c.Args[3]
		if isReverse {
			start, end = end, start
		}
		first, last, err := parseStreamInterval(start, end)
		count := int64(math.MaxInt64)
		for options := c.Args[4:]; len(options) > 0 && err == nil; options = options[2:] {
			if len(options) < 2 || !IsKeyword(options[0], "count") {
				return ErrSyntax
			}
			count, err = ParseInt(options[1])
		}
		if err != nil {
			return err
		}
		s, err := c.OpenStream(c.Args[1])
		if err != nil {
			return err
		}
		defer s.Close()
		if count <= 0 && s.Exists() {
			c.Reply.WriteNullArray()
			return nil
		}
		span, _ := ranktree.Span{Start: s.CountEntriesBelow(first), End: s.CountEntriesThrough(last)}.Split(max(count, 0), isReverse)
		return c.writeStreamRange(s, span, isReverse)
	}
}

func runXSetID(c *Context) error {
	lastID, err := parseStreamID(c.Args[2])
	addedCount, maxDeletedID := int64(stream.Unknown), stream.ID{}
	for options := c.Args[3:]; len(options) > 0 && err == nil; options = options[2:] {
		switch {
		case len(options) >= 2 && IsKeyword(options[0], "entriesadded"):
			addedCount, err = parseNonNegative(options[1], "ERR entries_added must be positive")
		case len(options) >= 2 && IsKeyword(options[0], "maxdeletedid"):
			if maxDeletedID, err = parseStreamID(options[1]); err == nil && lastID.IsBelow(maxDeletedID) {
				err = Error("ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id")
			}
		default:
			return ErrSyntax
		}
	}
	if err != nil {
		return err
	}
	s, err := c.OpenStream(c.Args[1])
	if err != nil {
		return err
	}
	defer s.Close()
	switch {
	case !s.Exists():
		return ErrNoSuchKey
	case lastID.IsBelow(s.MaxDeletedID):
		return Error("ERR The ID specified in XSETID is smaller than current max_deleted_entry_id")
	case s.CountEntriesThrough(lastID) < s.Length:
		return Error("ERR The ID specified in XSETID is smaller than the target stream top item")
	case addedCount != stream.Unknown && addedCount < s.Length:
		return Error("ERR The entries_added specified in XSETID is smaller than the target stream length")
	}
	if s.LastID = lastID; addedCount != stream.Unknown {
		s.AddedCount = addedCount
	}
	if !maxDeletedID.IsZero() {
		s.MaxDeletedID = maxDeletedID
	}
	s.Commit()
	c.Reply.WriteOK()
	return nil
}
