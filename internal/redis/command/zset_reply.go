package command

import (
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
)

// A range within both limits is cheaper to buffer than to freeze and stream.
const (
	maxBufferedRangeEntries = 4096
	maxBufferedRangeBytes   = 512 << 10
)

// entryFormat is the shape of a reply of sorted-set entries.
type entryFormat uint8

const (
	membersOnly  entryFormat = iota
	flatScores               // member, score, member, score
	pairedScores             // [member, score], [member, score]
)

// chooseEntryFormat returns the format of a command with an optional WITHSCORES.
func (c *Context) chooseEntryFormat(withScores bool) entryFormat {
	switch {
	case !withScores:
		return membersOnly
	case c.Reply.IsRESP3():
		return pairedScores
	}
	return flatScores
}

func (f entryFormat) writeHeader(w *resp.Writer, entryCount int64) {
	if f == flatScores {
		entryCount *= 2
	}
	w.WriteArrayHeader(int(entryCount))
}

func (f entryFormat) writeEntry(w *resp.Writer, entry ranktree.Entry) {
	if f == pairedScores {
		w.WriteArrayHeader(2)
	}
	if w.WriteBulk(entry.Member); f != membersOnly {
		w.WriteDouble(entry.Score)
	}
}

// rangeWriter writes a range of ranks in parts.
type rangeWriter struct {
	unwritten ranktree.Span
	isReverse bool
	format    entryFormat
}

// writeEntry writes the next entry, and reports whether w is still below maxLength.
func (r *rangeWriter) writeEntry(w *resp.Writer, entry ranktree.Entry, maxLength int) bool {
	r.format.writeEntry(w, entry)
	_, r.unwritten = r.unwritten.Split(1, r.isReverse)
	return w.Len() < maxLength
}

// writeRange replies with the entries of span. The reply of a long range is
// streamed, and does not see later changes of the set.
func (c *Context) writeRange(set *keyspace.SortedSet, span ranktree.Span, isReverse bool, format entryFormat) error {
	format.writeHeader(c.Reply, span.Len())
	writer, maxLength := rangeWriter{unwritten: span, isReverse: isReverse, format: format}, c.Reply.Len()+maxBufferedRangeBytes
	if span.Len() <= maxBufferedRangeEntries {
		set.Scan(span, isReverse, func(entry ranktree.Entry) bool { return writer.writeEntry(c.Reply, entry, maxLength) })
	}
	if writer.unwritten.Len() == 0 {
		return nil
	}
	entries := set.NewReader()
	return c.writeElementsWithin(writer.newElementWriter(entries), entries.GetBounds)
}

func (r rangeWriter) newElementWriter(set *keyspace.SortedSetReader) ElementWriter {
	return func(reader storage.Reader, w *resp.Writer) (more bool) {
		maxLength := w.Len() + replyPartBytes
		set.Scan(reader, r.unwritten, r.isReverse, func(entry ranktree.Entry) bool { return r.writeEntry(w, entry, maxLength) })
		return r.unwritten.Len() > 0
	}
}
