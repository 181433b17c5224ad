package command

import (
	"bytes"
	"cmp"
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

func init() {
	const perID = "O(log N) per ID given"
	RegisterGroup(streamGroup,
		&Command{Name: "xack", Arity: -4, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Handler: runXAck, Complexity: perID},
		&Command{Name: "xclaim", Arity: -6, Flags: Write | Fast, Keys: FirstKey, Handler: runXClaim, Complexity: perID},
		&Command{Name: "xautoclaim", Arity: -6, Flags: Write | Fast, Keys: FirstKey, Handler: runXAutoClaim, Complexity: "O(log N) per entry of COUNT", Note: deliveryNote},
		&Command{Name: "xpending", Arity: -3, Flags: ReadOnly, Keys: FirstKey, Handler: runXPending, Note: "The reply is limited to 64 MB.",
			Complexity: "O(log N) per consumer, or per pending entry examined"},
	)
}

func runXAck(c *Context) error {
	return c.runOnStream(c.Args[1], func(s *keyspace.Stream) error {
		group := s.FindGroup(c.Args[2])
		if group == nil {
			c.Reply.WriteInt(0)
			return nil
		}
		ids, err := parseStreamIDs(c.Args[3:])
		var removedCount int64
		for ; len(ids) > 0 && err == nil; ids = ids[1:] {
			if pending := group.FindPending(ids[0]); pending.Exists() {
				group.RemovePending(&pending)
				removedCount++
			}
			err = s.CommitPartIfNeeded()
		}
		c.Reply.WriteInt(removedCount)
		return err
	})
}

// claim is one XCLAIM or XAUTOCLAIM.
type claim struct {
	minIdleMillis, deliveryMillis int64
	// deliveryCount replaces that of each entry unless it is negative.
	deliveryCount         int64
	isForced, omitsFields bool
	lastID                stream.ID

	claimed, removed []listedEntry
}

func (c *Context) newClaim(name string) (*claim, error) {
	minIdleMillis, err := ParseInt(c.Args[4])
	if err != nil {
		return nil, Errorf("ERR Invalid min-idle-time argument for %s", name)
	}
	return &claim{minIdleMillis: minIdleMillis, deliveryMillis: c.NowMillis, deliveryCount: -1}, checkStreamName("consumer", c.Args[3])
}

func (m *claim) parseOptions(args [][]byte, nowMillis int64) (err error) {
	parseValue := func() (value int64) {
		if value, err = ParseInt(args[1]); err != nil {
			err = Errorf("ERR Invalid %s option argument for XCLAIM", bytes.ToUpper(args[0]))
		}
		args = args[1:]
		return value
	}
	for ; len(args) > 0 && err == nil; args = args[1:] {
		switch name, hasValue := args[0], len(args) > 1; {
		case IsKeyword(name, "force"):
			m.isForced = true
		case IsKeyword(name, "justid"):
			m.omitsFields = true
		case IsKeyword(name, "idle") && hasValue:
			m.deliveryMillis = nowMillis - parseValue()
		case IsKeyword(name, "time") && hasValue:
			m.deliveryMillis = parseValue()
		case IsKeyword(name, "retrycount") && hasValue:
			m.deliveryCount = parseValue()
		case IsKeyword(name, "lastid") && hasValue:
			args = args[1:]
			m.lastID, err = parseStreamID(args[0])
		default:
			err = Errorf("ERR Unrecognized XCLAIM option '%.4096s'", name)
		}
	}
	if m.deliveryMillis < 0 || m.deliveryMillis > nowMillis {
		m.deliveryMillis = nowMillis
	}
	return err
}

// claimEntry transfers pending to the command's consumer, or removes it if its entry no longer exists.
func (m *claim) claimEntry(c *Context, s *keyspace.Stream, group *keyspace.StreamGroup, pending *keyspace.PendingEntry) error {
	switch entry := c.findListedEntry(s, pending.ID); {
	case !entry.exists:
		group.RemovePending(pending)
		m.removed = append(m.removed, entry)
	case !pending.Exists() && !m.isForced:
	case pending.Exists() && m.minIdleMillis > 0 && c.NowMillis-pending.DeliveryMillis < m.minIdleMillis:
	default:
		if !pending.Exists() {
			pending.DeliveryCount = 1
		}
		if m.deliveryCount >= 0 {
			pending.DeliveryCount = m.deliveryCount
		} else if !m.omitsFields {
			pending.DeliveryCount++
		}
		pending.Consumer, pending.DeliveryMillis = c.Args[3], m.deliveryMillis
		group.SavePending(pending)
		m.claimed = append(m.claimed, entry)
	}
	return s.CommitPartIfNeeded()
}

// commitClaim saves the consumer, commits the stream, and replies with the claimed entries.
func (m *claim) commitClaim(c *Context, s *keyspace.Stream, group *keyspace.StreamGroup) error {
	consumer := group.FindConsumer(c.Args[3])
	if len(m.claimed) > 0 {
		consumer.ActiveMillis = c.NowMillis
	}
	c.saveSeenConsumer(group, &consumer)
	s.Commit()
	return c.writeListedEntries(s, m.claimed, m.omitsFields)
}

func runXClaim(c *Context) error {
	return c.runOnGroup(c.Args[1], c.Args[2], "", func(s *keyspace.Stream, group *keyspace.StreamGroup) error {
		m, err := c.newClaim("XCLAIM")
		if err != nil {
			return err
		}
		ids, _ := parseStreamIDs(c.Args[5:]) // The options start at the first argument that is not an ID.
		if err := m.parseOptions(c.Args[5+len(ids):], c.NowMillis); err != nil {
			return err
		}
		if group.LastID.IsBelow(m.lastID) {
			group.LastID = m.lastID
			group.Save()
		}
		for _, id := range ids {
			if err := m.claimEntry(c, s, group, new(group.FindPending(id))); err != nil {
				return err
			}
		}
		return m.commitClaim(c, s, group)
	})
}

func runXAutoClaim(c *Context) error {
	// Valkey's bounds. A call examines up to examinedPerClaimed times COUNT entries.
	const defaultCount, maxCount, examinedPerClaimed = 100, math.MaxInt64 / 16, 10
	m, err := c.newClaim("XAUTOCLAIM")
	if err != nil {
		return err
	}
	first, err := parseStreamBound(c.Args[5], false)
	count := int64(defaultCount)
	for options := c.Args[6:]; len(options) > 0 && err == nil; options = options[1:] {
		switch {
		case IsKeyword(options[0], "count") && len(options) > 1:
			options = options[1:]
			if count, err = ParseInt(options[0]); count < 1 || count > maxCount {
				err = Error("ERR COUNT must be > 0")
			}
		case IsKeyword(options[0], "justid"):
			m.omitsFields = true
		default:
			err = ErrSyntax
		}
	}
	if err != nil {
		return err
	}
	count = min(count, computeDeliveryLimit(c.Args[3]))
	return c.runOnGroup(c.Args[1], c.Args[2], "", func(s *keyspace.Stream, group *keyspace.StreamGroup) (err error) {
		var cursor stream.ID
		var examinedCount int64
		group.SelectPending().Visit(first, stream.MaxID, func(pending *keyspace.PendingEntry) bool {
			if examinedCount == examinedPerClaimed*count || int64(len(m.claimed)+len(m.removed)) == count {
				cursor = pending.ID
				return false
			}
			examinedCount++
			err = m.claimEntry(c, s, group, pending)
			return err == nil
		})
		if err != nil {
			return err
		}
		c.Reply.WriteArrayHeader(3)
		writeStreamID(c.Reply, cursor)
		return cmp.Or(m.commitClaim(c, s, group), c.writeListedEntries(s, m.removed, true))
	})
}

// pendingQuery holds the arguments of the extended form of XPENDING.
type pendingQuery struct {
	minIdleMillis, count int64
	first, last          stream.ID
	consumers            [][]byte // only the first counts
}

// parse parses "[IDLE millis] start end count [consumer]".
func (q *pendingQuery) parse(args [][]byte) (err error) {
	if len(args) < 3 || len(args) > 6 {
		return ErrSyntax
	}
	if IsKeyword(args[0], "idle") {
		if q.minIdleMillis, err = ParseInt(args[1]); err != nil {
			return err
		} else if args = args[2:]; len(args) < 3 {
			return ErrSyntax
		}
	}
	if q.count, err = ParseInt(args[2]); err == nil {
		q.first, q.last, err = parseStreamInterval(args[0], args[1])
	}
	q.consumers = args[3:]
	return err
}

func runXPending(c *Context) error {
	var query pendingQuery
	if len(c.Args) == 3 {
		return c.runOnGroup(c.Args[1], c.Args[2], "", c.writePendingSummary)
	} else if err := query.parse(c.Args[3:]); err != nil {
		return err
	}
	return c.runOnGroup(c.Args[1], c.Args[2], "", func(_ *keyspace.Stream, group *keyspace.StreamGroup) error {
		list, page := group.SelectPending(), ScanPage{elements: c.newScratchWriter()}
		if len(query.consumers) > 0 {
			list = group.SelectPendingOf(query.consumers[0])
		}
		list.Visit(query.first, query.last, func(pending *keyspace.PendingEntry) bool {
			if idleMillis := c.Host.GetLeaderMillis(c) - pending.DeliveryMillis; query.count > 0 && (query.minIdleMillis == 0 || idleMillis >= query.minIdleMillis) {
				w := page.startArray(4)
				writeStreamID(w, pending.ID)
				w.WriteBulk(pending.Consumer)
				w.WriteInt(max(idleMillis, 0))
				w.WriteInt(pending.DeliveryCount)
			}
			return int64(page.elementCount) < query.count && page.hasCapacity()
		})
		page.writeElements(c.Reply)
		return c.CheckReplySize()
	})
}

func (c *Context) writePendingSummary(_ *keyspace.Stream, group *keyspace.StreamGroup) error {
	pendingCount := group.SelectPending().CountEntries()
	c.Reply.WriteArrayHeader(4)
	if c.Reply.WriteInt(pendingCount); pendingCount == 0 {
		c.Reply.WriteNull()
		c.Reply.WriteNull()
		c.Reply.WriteNullArray()
		return nil
	}
	first, last := group.SelectPending().GetIDRange()
	writeStreamID(c.Reply, first)
	writeStreamID(c.Reply, last)
	page := ScanPage{elements: c.newScratchWriter()}
	group.VisitConsumers(func(consumer keyspace.StreamConsumer) bool {
		if ownedCount := group.SelectPendingOf(consumer.Name).CountEntries(); ownedCount > 0 {
			w := page.startArray(2)
			w.WriteBulk(consumer.Name)
			w.WriteBulkInt(ownedCount)
		}
		return page.hasCapacity()
	})
	page.writeElements(c.Reply)
	return c.CheckReplySize()
}
