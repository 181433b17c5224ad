package command

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

func init() {
	keys := KeySpec{AppendExtra: appendStreamKeys, Keyword: "STREAMS"}
	RegisterGroup(streamGroup,
		&Command{Name: "xread", Arity: -4, Flags: ReadOnly | Blocking, Keys: keys, Handler: runXRead, Complexity: "O(log N + M) for M entries returned"},
		&Command{Name: "xreadgroup", Arity: -7, Flags: Write | Blocking, Keys: keys, Handler: runXReadGroup, Complexity: "O(log N) per entry returned",
			Note: deliveryNote},
	)
}

const (
	deliveryNote = "One call returns at most 65,536 entries of a stream, and fewer for a longer consumer name; the next call continues."
	// seenTimeResolutionMillis keeps a consumer that polls an empty stream from writing each time.
	seenTimeResolutionMillis = 100
)

// computeDeliveryLimit returns the number of pending entries of consumer that one call may write.
func computeDeliveryLimit(consumer []byte) int64 {
	const maxBytes, overheadBytes = 4 << 20, 64
	return int64(max(maxBytes/(2*len(consumer)+overheadBytes), 1))
}

// streamRead holds the arguments of XREAD or XREADGROUP.
type streamRead struct {
	keys, ids       [][]byte
	group, consumer []byte
	hasGroup        bool
	count           int64
	timeout         time.Duration
	blocks          bool
	skipsPending    bool // NOACK
}

// appendStreamKeys tolerates invalid options, which the handler rejects.
func appendStreamKeys(dst, args [][]byte) [][]byte {
	for index := 1; index < len(args); index++ {
		switch option, rest := args[index], args[index+1:]; {
		case IsKeyword(option, "count") || IsKeyword(option, "block"):
			index++
		case IsKeyword(option, "group"):
			index += 2
		case IsKeyword(option, "streams") && len(rest)%2 == 0:
			return append(dst, rest[:len(rest)/2]...)
		case !IsKeyword(option, "noack"):
			return dst
		}
	}
	return dst
}

func (c *Context) parseStreamRead(name string, newEntriesID byte) (read streamRead, err error) {
	isGroupRead := name == "xreadgroup"
	for args := c.Args[1:]; len(args) > 0 && err == nil && read.keys == nil; args = args[1:] {
		switch option, values := args[0], args[1:]; {
		case IsKeyword(option, "block") && len(values) > 0:
			args, read.blocks = values, true
			read.timeout, err = parseTimeoutMillis(values[0], c.NowMillis)
		case IsKeyword(option, "count") && len(values) > 0:
			args = values
			read.count, err = ParseInt(values[0])
		case IsKeyword(option, "streams") && len(values)%2 != 0:
			err = Errorf("ERR Unbalanced '%s' list of streams: for each stream key an ID or '%c' must be specified.", name, newEntriesID)
		case IsKeyword(option, "streams") && len(values) > 0:
			read.keys, read.ids = values[:len(values)/2], values[len(values)/2:]
		case !isGroupRead && (IsKeyword(option, "group") && len(values) >= 2 || IsKeyword(option, "noack")):
			err = Errorf("ERR The %s option is only supported by XREADGROUP. You called XREAD instead.", bytes.ToUpper(option))
		case IsKeyword(option, "group") && len(values) >= 2:
			args, read.hasGroup, read.group, read.consumer = values[1:], true, values[0], values[1]
		case IsKeyword(option, "noack"):
			read.skipsPending = true
		default:
			err = ErrSyntax
		}
	}
	if read.count <= 0 {
		read.count = math.MaxInt64
	}
	switch {
	case err != nil:
		return read, err
	case read.keys == nil:
		return read, ErrSyntax
	case isGroupRead && !read.hasGroup:
		return read, Error("ERR Missing GROUP option for XREADGROUP")
	}
	return read, nil
}

func parseTimeoutMillis(argument []byte, nowMillis int64) (time.Duration, error) {
	millis, err := ParseInt(argument)
	switch {
	case err != nil:
		return 0, Error("ERR timeout is not an integer or out of range")
	case millis < 0:
		return 0, errNegativeTimeout
	case millis > math.MaxInt64-nowMillis:
		return 0, errTimeoutRange
	}
	return time.Duration(min(millis, maxTimeoutMillis)) * time.Millisecond, nil
}

// streamResult writes the entries of one key of a read.
type streamResult struct {
	key   []byte
	write func(*keyspace.Stream) error
}

// writeStreamResults replies with null if there are no results.
func (c *Context) writeStreamResults(results []streamResult) error {
	switch {
	case len(results) == 0:
		c.Reply.WriteNullArray()
	case c.Reply.IsRESP3():
		c.Reply.WriteMapHeader(len(results))
	default:
		c.Reply.WriteArrayHeader(len(results))
	}
	for _, result := range results {
		if !c.Reply.IsRESP3() {
			c.Reply.WriteArrayHeader(2)
		}
		c.Reply.WriteBulk(result.key)
		if err := cmp.Or(c.runOnStream(result.key, result.write), c.CheckReplySize()); err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) newRangeResult(key []byte, span ranktree.Span) streamResult {
	return streamResult{key, func(s *keyspace.Stream) error { return c.writeStreamRange(s, span, false) }}
}

func runXRead(c *Context) error {
	read, err := c.parseStreamRead("xread", '$')
	if err != nil {
		return err
	}
	var results []streamResult
	previousIDs, hasWrongType := make([]stream.ID, len(read.keys)), false
	for index, key := range read.keys {
		err := c.runOnStream(key, func(s *keyspace.Stream) (err error) {
			if c.Resumed != nil && index < len(c.Resumed.previousIDs) {
				previousIDs[index] = c.Resumed.previousIDs[index]
			} else if previousIDs[index], err = resolveReadID(s, read.ids[index]); err != nil {
				return err
			}
			if span, _ := (ranktree.Span{Start: s.CountEntriesThrough(previousIDs[index]), End: s.Length}).Split(read.count, false); span.Len() > 0 {
				results = append(results, c.newRangeResult(key, span))
			}
			return nil
		})
		if c.Resumed != nil && errors.Is(err, ErrWrongType) {
			hasWrongType = true
		} else if err != nil {
			return err
		}
	}
	switch {
	case len(results) == 0 && read.blocks && c.tryWait():
		// A value of another type does not end the wait.
		return &BlockedError{Keys: read.keys, Type: keyspace.TypeStream, Timeout: read.timeout, IsBroadcast: true, previousIDs: previousIDs}
	case hasWrongType:
		return ErrWrongType
	}
	return c.writeStreamResults(results)
}

// resolveReadID returns the ID after which XREAD starts.
func resolveReadID(s *keyspace.Stream, argument []byte) (stream.ID, error) {
	switch text := string(argument); {
	case text == "+" && s.Length > 0:
		id, _ := s.LastID.Decrement() // As in Valkey, nothing follows it if the newest entry was deleted.
		return id, nil
	case text == "+" || text == "$":
		return s.LastID, nil
	case text == ">":
		return stream.ID{}, Error("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
	}
	return parseStreamID(argument)
}

func runXReadGroup(c *Context) error {
	read, err := c.parseStreamRead("xreadgroup", '>')
	if err != nil {
		return err
	}
	var results []streamResult
	var staleKeys [][]byte
	for index, key := range read.keys {
		err := c.runOnGroup(key, read.group, " in XREADGROUP with GROUP option", func(s *keyspace.Stream, group *keyspace.StreamGroup) error {
			consumer, err := findNamedConsumer(group, read.consumer)
			if err != nil {
				return err
			}
			result, entryCount, err := c.readForConsumer(s, group, &read, index)
			if result.write != nil {
				results = append(results, result)
			}
			if entryCount > 0 && selectsNewEntries(read.ids[index]) && !read.skipsPending {
				consumer.ActiveMillis = c.NowMillis
			}
			if entryCount > 0 {
				c.saveSeenConsumer(group, &consumer)
			} else if !consumer.Exists() || c.NowMillis-consumer.SeenMillis >= seenTimeResolutionMillis {
				staleKeys = append(staleKeys, key)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	recordVisit := func(c *Context) error { return c.recordConsumerVisit(staleKeys, read.group, read.consumer) }
	if len(results) > 0 || !read.blocks || !c.tryWait() {
		if err := recordVisit(c); err != nil {
			return err
		}
		return c.writeStreamResults(results)
	}
	blocked := &BlockedError{Keys: read.keys, Type: keyspace.TypeStream, Timeout: read.timeout, Group: string(read.group)}
	if len(staleKeys) > 0 {
		blocked.Prepare = recordVisit
	}
	return blocked
}

// selectsNewEntries reports whether an ID of XREADGROUP is ">", or the greatest ID, which means the same to Valkey.
func selectsNewEntries(argument []byte) bool {
	if string(argument) == ">" {
		return true
	}
	id, isValid := stream.ParseID(argument, 0)
	return isValid && id == stream.MaxID
}

// recordConsumerVisit creates the consumer name, or updates its seen time, where the group exists.
func (c *Context) recordConsumerVisit(keys [][]byte, groupName, name []byte) error {
	for _, key := range keys {
		if s, err := c.OpenStream(key); err == nil {
			if group := s.FindGroup(groupName); group != nil {
				c.saveSeenConsumer(group, new(group.FindConsumer(name)))
			}
			s.Commit()
			s.Close()
		}
	}
	return c.CheckEffectSize()
}

// readForConsumer serves the key at index. The result has no write function if there is nothing to report.
func (c *Context) readForConsumer(s *keyspace.Stream, group *keyspace.StreamGroup, read *streamRead, index int) (result streamResult, entryCount int64, err error) {
	const meaninglessID = "ERR The %[1]s ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by specifying " +
		"a proper ID, or use the > ID to get new messages. The %[1]s ID would just return an empty result set."
	key, limit := read.keys[index], min(read.count, computeDeliveryLimit(read.consumer))
	switch text := string(read.ids[index]); {
	case text == "$" || text == "+":
		return result, 0, Errorf(meaninglessID, text)
	case selectsNewEntries(read.ids[index]):
		span, _ := ranktree.Span{Start: s.CountEntriesThrough(group.LastID), End: s.Length}.Split(limit, false)
		if span.Len() == 0 {
			return result, 0, nil
		}
		return c.newRangeResult(key, span), span.Len(), c.deliverEntries(s, group, read, span)
	}
	previousID, err := parseStreamID(read.ids[index])
	var listed []listedEntry
	if first, _ := previousID.Increment(); err == nil {
		group.SelectPendingOf(read.consumer).Visit(first, stream.MaxID, func(pending *keyspace.PendingEntry) bool {
			entry := c.findListedEntry(s, pending.ID)
			if listed = append(listed, entry); entry.exists {
				pending.DeliveryMillis, pending.DeliveryCount = c.NowMillis, pending.DeliveryCount+1
				group.SavePending(pending)
			}
			err = s.CommitPartIfNeeded()
			return err == nil && int64(len(listed)) < limit
		})
	}
	return streamResult{key, func(s *keyspace.Stream) error { return c.writeListedEntries(s, listed, false) }}, int64(len(listed)), err
}

func (c *Context) findListedEntry(s *keyspace.Stream, id stream.ID) listedEntry {
	const listedEntryBytes = 64
	c.Txn.ChargeScratch(listedEntryBytes)
	index, exists := s.FindEntry(id)
	return listedEntry{id: id, index: index, exists: exists}
}

// deliverEntries advances the group over span, and makes its entries pending.
func (c *Context) deliverEntries(s *keyspace.Stream, group *keyspace.StreamGroup, read *streamRead, span ranktree.Span) error {
	const idBytes = 16
	c.Txn.ChargeScratch(idBytes * int(span.Len()))
	ids := make([]stream.ID, 0, span.Len())
	s.VisitEntryIDs(span, func(id stream.ID, _ int64) { ids = append(ids, id) })
	for _, id := range ids {
		if group.Position = s.AdvancePosition(group.Position, id); read.skipsPending {
			continue
		}
		// After XGROUP SETID, the entry may be pending already.
		pending := group.FindPending(id)
		pending.Consumer, pending.DeliveryMillis, pending.DeliveryCount = read.consumer, c.NowMillis, 1
		group.SavePending(&pending)
		if err := s.CommitPartIfNeeded(); err != nil {
			return err
		}
	}
	group.Save()
	return nil
}
