package command

import (
	"cmp"
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

func init() {
	RegisterGroup(streamGroup, &Command{Name: "xinfo", Arity: -2, Scope: ScopeConnection, Subcommands: []*Command{
		{Name: "stream", Arity: -3, Flags: ReadOnly, Keys: secondKey, Handler: runXInfoStream, Complexity: "O(log N); with FULL, per element returned",
			Note: "The radix-tree fields assume 100 entries per node. Apart from the entries, the reply is limited to 64 MB."},
		{Name: "groups", Arity: 3, Flags: ReadOnly, Keys: secondKey, Handler: runXInfoGroups, Complexity: "O(log N) per group"},
		{Name: "consumers", Arity: 4, Flags: ReadOnly, Keys: secondKey, Handler: runXInfoConsumers, Complexity: "O(log N) per consumer",
			Note: "A read that returns no entry updates `idle` at most every 100 ms."},
		NewHelpCommand("xinfo"),
	}})
}

func (c *Context) writeIntField(name string, value int64) {
	c.Reply.WriteBulkString(name)
	c.Reply.WriteInt(value)
}

func (c *Context) writeOptionalIntField(name string, value int64, exists bool) {
	if c.Reply.WriteBulkString(name); exists {
		c.Reply.WriteInt(value)
	} else {
		c.Reply.WriteNull()
	}
}

func (c *Context) writeIDField(name string, id stream.ID) {
	c.Reply.WriteBulkString(name)
	writeStreamID(c.Reply, id)
}

// startNamedMap starts the map of a group or consumer.
func (c *Context) startNamedMap(pairCount int, name []byte) {
	c.Reply.WriteMapHeader(pairCount)
	c.Reply.WriteBulkString("name")
	c.Reply.WriteBulk(name)
}

func (c *Context) writeGroupPosition(s *keyspace.Stream, group *keyspace.StreamGroup) {
	c.writeIDField("last-delivered-id", group.LastID)
	c.writeOptionalIntField("entries-read", group.ReadCount, group.ReadCount != stream.Unknown)
	lag, isKnown := s.ComputeLag(group.Position)
	c.writeOptionalIntField("lag", lag, isKnown)
}

func runXInfoGroups(c *Context) error {
	return c.runOnStream(c.Args[2], func(s *keyspace.Stream) error {
		if !s.Exists() {
			return ErrNoSuchKey
		}
		c.Reply.WriteArrayHeader(int(s.CountGroups()))
		s.VisitGroups(func(group *keyspace.StreamGroup) bool {
			c.startNamedMap(6, group.Name)
			c.writeIntField("consumers", group.CountConsumers())
			c.writeIntField("pending", group.SelectPending().CountEntries())
			c.writeGroupPosition(s, group)
			return c.CheckReplySize() == nil
		})
		return c.CheckReplySize()
	})
}

func runXInfoConsumers(c *Context) error {
	return c.runSubcommandOnGroup(ErrNoSuchKey, func(_ *keyspace.Stream, group *keyspace.StreamGroup) error {
		c.Reply.WriteArrayHeader(int(group.CountConsumers()))
		group.VisitConsumers(func(consumer keyspace.StreamConsumer) bool {
			inactiveMillis := int64(stream.Unknown)
			if consumer.ActiveMillis != stream.Unknown {
				inactiveMillis = max(c.Host.GetLeaderMillis(c)-consumer.ActiveMillis, 0)
			}
			c.startNamedMap(4, consumer.Name)
			c.writeIntField("pending", group.SelectPendingOf(consumer.Name).CountEntries())
			c.writeIntField("idle", max(c.Host.GetLeaderMillis(c)-consumer.SeenMillis, 0))
			c.writeIntField("inactive", inactiveMillis)
			return c.CheckReplySize() == nil
		})
		return c.CheckReplySize()
	})
}

// parseInfoLimit parses "FULL [COUNT count]", and returns the length of each list.
func (c *Context) parseInfoLimit(args [][]byte) (limit int64, err error) {
	const defaultLimit = 10
	if !IsKeyword(args[0], "full") || len(args) != 1 && (len(args) != 3 || !IsKeyword(args[1], "count")) {
		return 0, c.newSubcommandSyntaxError()
	}
	if limit = -1; len(args) == 3 {
		limit, err = ParseInt(args[2])
	}
	if limit < 0 {
		return defaultLimit, nil
	}
	return cmp.Or(limit, math.MaxInt64), err
}

func runXInfoStream(c *Context) error {
	return c.runOnStream(c.Args[2], func(s *keyspace.Stream) error {
		if !s.Exists() {
			return ErrNoSuchKey
		} else if len(c.Args) > 3 {
			return c.writeFullStreamInfo(s)
		}
		c.writeStreamSummary(s, 3)
		c.writeIntField("groups", s.CountGroups())
		for index, name := range []string{"first-entry", "last-entry"} {
			span, _ := ranktree.Span{End: s.Length}.Split(1, index == 1)
			if c.Reply.WriteBulkString(name); s.Length == 0 {
				c.Reply.WriteNull()
			} else if err := c.writeStreamEntries(s, span, false); err != nil {
				return err
			}
		}
		return nil
	})
}

// writeStreamSummary starts a map that extraPairCount pairs complete.
func (c *Context) writeStreamSummary(s *keyspace.Stream, extraPairCount int) {
	nodeCount := (s.Length + streamNodeLength - 1) / streamNodeLength
	c.Reply.WriteMapHeader(7 + extraPairCount)
	c.writeIntField("length", s.Length)
	c.writeIntField("radix-tree-keys", nodeCount)
	c.writeIntField("radix-tree-nodes", nodeCount+1)
	c.writeIDField("last-generated-id", s.LastID)
	c.writeIDField("max-deleted-entry-id", s.MaxDeletedID)
	c.writeIntField("entries-added", s.AddedCount)
	c.writeIDField("recorded-first-entry-id", s.FirstID)
}

func (c *Context) writeFullStreamInfo(s *keyspace.Stream) error {
	limit, err := c.parseInfoLimit(c.Args[3:])
	if err != nil {
		return err
	}
	c.writeStreamSummary(s, 2)
	c.Reply.WriteBulkString("entries")
	if err := c.writeStreamRange(s, ranktree.Span{End: min(limit, s.Length)}, false); err != nil {
		return err
	}
	c.Reply.WriteBulkString("groups")
	c.Reply.WriteArrayHeader(int(s.CountGroups()))
	s.VisitGroups(func(group *keyspace.StreamGroup) bool {
		c.startNamedMap(7, group.Name)
		c.writeGroupPosition(s, group)
		c.writePendingFields(group.SelectPending(), limit, true)
		c.Reply.WriteBulkString("consumers")
		c.Reply.WriteArrayHeader(int(group.CountConsumers()))
		group.VisitConsumers(func(consumer keyspace.StreamConsumer) bool {
			c.startNamedMap(5, consumer.Name)
			c.writeIntField("seen-time", consumer.SeenMillis)
			c.writeIntField("active-time", consumer.ActiveMillis)
			c.writePendingFields(group.SelectPendingOf(consumer.Name), limit, false)
			return c.CheckReplySize() == nil
		})
		return c.CheckReplySize() == nil
	})
	return c.CheckReplySize()
}

// writePendingFields writes the length of list and its first limit entries.
func (c *Context) writePendingFields(list keyspace.PendingList, limit int64, namesConsumers bool) {
	pendingCount := list.CountEntries()
	c.writeIntField("pel-count", pendingCount)
	c.Reply.WriteBulkString("pending")
	c.Reply.WriteArrayHeader(int(min(pendingCount, limit)))
	list.Visit(stream.ID{}, stream.MaxID, func(pending *keyspace.PendingEntry) bool {
		if namesConsumers {
			c.Reply.WriteArrayHeader(4)
			writeStreamID(c.Reply, pending.ID)
			c.Reply.WriteBulk(pending.Consumer)
		} else {
			c.Reply.WriteArrayHeader(3)
			writeStreamID(c.Reply, pending.ID)
		}
		c.Reply.WriteInt(pending.DeliveryMillis)
		c.Reply.WriteInt(pending.DeliveryCount)
		limit--
		return limit > 0 && c.CheckReplySize() == nil
	})
}
