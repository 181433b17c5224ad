package command

import (
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/stream"
)

// countStreamNodes returns the element count of rdb.NewEncoder for a stream.
func (c *Context) countStreamNodes(record *keyspace.Record) int64 {
	s := c.NewStream(*record)
	defer s.Close()
	var nodes rdb.StreamNodeCounter
	s.VisitEntryIDs(ranktree.Span{End: s.Length}, func(_ stream.ID, fieldBytes int64) { nodes.AddEntry(int(fieldBytes)) })
	return nodes.NodeCount
}

// runImportStream handles IMPORTSLOT STREAM key item..., which appends items to the listing of a stream.
func runImportStream(c *Context) error {
	return c.runOnStream(c.Args[2], func(s *keyspace.Stream) error {
		for index, encoded := range c.Args[3:] {
			if item, isValid := stream.DecodeItem(encoded); !isValid || !s.RestoreItem(&item) {
				return Errorf("ERR stream item %d is malformed, or does not continue the stream", index)
			} else if err := s.CommitPartIfNeeded(); err != nil {
				return err
			}
		}
		c.Reply.WriteOK()
		return nil
	})
}
