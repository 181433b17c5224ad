package command

import (
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/stream"
	"github.com/slotkv/slotkv/internal/storage"
)

func writeStreamID(w *resp.Writer, id stream.ID) {
	var text [48]byte
	w.WriteBulk(id.AppendText(text[:0]))
}

func writeStreamEntry(w *resp.Writer, id stream.ID, fields stream.Fields) {
	w.WriteArrayHeader(2)
	writeStreamID(w, id)
	w.WriteArrayHeader(fields.CountTexts())
	for text := range fields.IterateTexts() {
		w.WriteBulk(text)
	}
}

// writeStreamRange replies with an array of the entries of span. The stream must be committed.
func (c *Context) writeStreamRange(s *keyspace.Stream, span ranktree.Span, isReverse bool) error {
	c.Reply.WriteArrayHeader(int(span.Len()))
	return c.writeStreamEntries(s, span, isReverse)
}

func (c *Context) writeStreamEntries(s *keyspace.Stream, span ranktree.Span, isReverse bool) error {
	if span.Len() == 0 {
		return nil
	}
	entries := s.NewReader()
	return c.writeElementsWithin(func(reader storage.Reader, w *resp.Writer) (more bool) {
		// A reply that the meter has refused stops growing, so the bytes are counted here.
		byteCount := 0
		entries.Scan(reader, span, isReverse, func(id stream.ID, fields stream.Fields) bool {
			writeStreamEntry(w, id, fields)
			_, span = span.Split(1, isReverse)
			byteCount += len(fields) + sliceHeaderBytes
			return byteCount < replyPartBytes
		})
		return span.Len() > 0
	}, entries.GetBounds)
}

// listedEntry is an entry that a reply names by its ID.
type listedEntry struct {
	id stream.ID
	// index is that of the entry in the stream, unless it has been removed.
	index  int64
	exists bool
}

// writeListedEntries replies with an array of entries, or only of their IDs. The stream must be committed.
func (c *Context) writeListedEntries(s *keyspace.Stream, listed []listedEntry, omitsFields bool) error {
	c.Reply.WriteArrayHeader(len(listed))
	entries := s.NewReader()
	return c.writeElementsWithin(func(reader storage.Reader, w *resp.Writer) (more bool) {
		if len(listed) == 0 {
			return false
		}
		switch entry := listed[0]; {
		case omitsFields:
			writeStreamID(w, entry.id)
		case entry.exists:
			entries.Scan(reader, ranktree.Span{Start: entry.index, End: entry.index + 1}, false, func(id stream.ID, fields stream.Fields) bool {
				writeStreamEntry(w, id, fields)
				return false
			})
		default:
			w.WriteArrayHeader(2)
			writeStreamID(w, entry.id)
			w.WriteNullArray()
		}
		listed = listed[1:]
		return true
	}, entries.GetBounds)
}
